package routing

import (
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
	stretches := k.rest[len(k.rest)-len(bodies):]
	for i, s := range weave.Stretches {
		stretches[i].Edits = bodies[i]
		if whole := &weave.Runs[s.Run]; whole.Seq == stretches[i].Seq {
			stretches[i].Whole = whole.Edits
		}
	}
	return nil
}
