package routing

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
)

// Price returns the work of deciding the submission. In a long one, a run that the leader will join to an earlier run costs only what one
// more edit does.
func (s *Submission) Price() time.Duration {
	edits, bytes := s.Size()
	if len(s.Runs) <= 1 {
		return budget.Edits(len(s.Runs), edits, bytes)
	}
	spaces, continuing := survey(s.Runs)
	joined := min(continuing, max(len(s.Runs)-stretchRuns, 0))
	return budget.Edits(len(s.Runs)-joined, edits+joined, bytes) + time.Duration(spaces-1)*budget.Space
}

// survey returns how many spaces some runs are for, and how many of the runs take up their space's last, after one for another space.
func survey(runs []Run) (spaces, continuing int) {
	type sequel struct {
		writer, seq uint64
		version     uint32
	}
	next := map[string]sequel{}
	for i, run := range runs {
		if i > 0 && next[run.Space] == (sequel{run.Writer, run.Seq, run.Version}) && runs[i-1].Space != run.Space && !run.Forbidden {
			continuing++
		}
		next[run.Space] = sequel{run.Writer, run.Seq + uint64(run.Count()), run.Version}
	}
	return len(next), continuing
}
