package routing

import (
	"cmp"
	"fmt"
	"slices"
)

// numbers are those of a run.
type numbers struct {
	Space              string
	Writer, Seq, Count uint64
}

func numbersOf(run *Run) numbers { return numbers{run.Space, run.Writer, run.Seq, uint64(run.Count())} }

// checkNumbers fails if two of a device's edits have the same space, writer and number. A carrier and its leaders name an edit by those
// alone, so what they had found out about one edit, such as where it may be applied, would be taken to hold of the other.
func checkNumbers(runs []Run) error {
	if len(runs) < 2 {
		return nil
	}
	all := make([]numbers, len(runs))
	for i := range runs {
		all[i] = numbersOf(&runs[i])
	}
	slices.SortFunc(all, func(a, b numbers) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Seq, b.Seq))
	})
	for i := 1; i < len(all); i++ {
		if a, b := all[i-1], all[i]; a.Space == b.Space && a.Writer == b.Writer && a.Seq+a.Count > b.Seq {
			return fmt.Errorf("%w: two edits of writer %d to %s have the number %d", ErrBadRun, b.Writer, b.Space, b.Seq)
		}
	}
	return nil
}
