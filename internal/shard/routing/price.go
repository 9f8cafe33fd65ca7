package routing

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
)

// Price returns the work of deciding the submission. In a long one, a run that the leader will join to an earlier run costs only what one
// more edit does.
func (s *Submission) Price() time.Duration {
	edits, bytes := s.Size()
	joined := 0
	if len(s.Runs) > stretchRuns {
		joined = min(countContinuing(s.Runs), len(s.Runs)-stretchRuns)
	}
	return budget.Edits(len(s.Runs)-joined, edits+joined, bytes)
}

// countContinuing returns how many runs take up their space's last, after a run for another space.
func countContinuing(runs []Run) (count int) {
	type sequel struct {
		writer, seq uint64
		version     uint32
	}
	next := map[string]sequel{}
	for i, run := range runs {
		if i > 0 && next[run.Space] == (sequel{run.Writer, run.Seq, run.Version}) && runs[i-1].Space != run.Space && !run.Forbidden {
			count++
		}
		next[run.Space] = sequel{run.Writer, run.Seq + uint64(run.Count()), run.Version}
	}
	return count
}
