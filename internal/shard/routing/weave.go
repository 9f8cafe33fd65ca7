package routing

import (
	"cmp"
	"fmt"
	"slices"
)

// unweave gives the runs that are stretches of a weave their bodies. It comes in the submission's first turn, so that nothing is unpacked
// for a push that has yet to be admitted (P17). From then on they are like any runs, and so can be cut, carried and staged.
func (k *carrier) unweave() error {
	weave := k.Weave
	bodies, err := weave.Vet()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadRun, err)
	}
	k.Weave, k.rest = nil, slices.Clone(k.rest)
	stretches, hasRepeats := k.rest[len(k.rest)-len(bodies):], repeatsANumber(k.rest)
	for i, s := range weave.Stretches {
		stretches[i].Edits = bodies[i]
		if whole := &weave.Runs[s.Run]; whole.Seq == stretches[i].Seq && !hasRepeats {
			stretches[i].Whole = whole.Edits
		}
	}
	return nil
}

// repeatsANumber reports whether two runs have an edit with the same space, writer and number. A leader could then decide one's body, and log the other's.
func repeatsANumber(runs []Run) bool {
	all := make([]numbers, len(runs))
	for i := range runs {
		all[i] = numbersOf(&runs[i])
	}
	slices.SortFunc(all, func(a, b numbers) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Seq, b.Seq))
	})
	for i := 1; i < len(all); i++ {
		if a, b := all[i-1], all[i]; a.Space == b.Space && a.Writer == b.Writer && a.Seq+a.Count > b.Seq {
			return true
		}
	}
	return false
}
