package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A node holds at most so many unheard verdicts, each for so long.
const unheardVerdicts, unheardFor = 1 << 15, time.Minute

// unheard holds the outcomes of pushes that had late edits, and whose connections ended before they were decided.
//
// The receipt of a late edit is with its record, and to find it takes several trips to other shards. A device whose connections are
// too short for that would never hear its verdicts (P13). To forget an outcome is safe, since the receipts give it again.
type unheard struct {
	mu       sync.Mutex
	outcomes map[string]wire.Outcome
	verdicts int
}

func newUnheard() *unheard { return &unheard{outcomes: map[string]wire.Outcome{}} }

// unheardKey has the revision of the catalog, since a device asks about its held edits afresh when the rules have changed.
func unheardKey(epoch, revision uint64, subject string, run *routing.Run) string {
	b := wire.AppendString(wire.AppendString(wire.AppendUint(wire.AppendUint(nil, epoch), revision), subject), run.Space)
	return wire.Freeze(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, run.Writer), run.Seq), uint64(run.Count())))
}

// keep takes the outcomes of the first runs of a submission.
func (u *unheard) keep(epoch, revision uint64, s *routing.Submission, outcomes []wire.Outcome) {
	isLate := func(v wire.Verdict) bool { return v.Space != "" }
	if !slices.ContainsFunc(outcomes, func(o wire.Outcome) bool { return slices.ContainsFunc(o.Verdicts, isLate) }) {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for i, outcome := range outcomes {
		key := unheardKey(epoch, revision, s.Subject, &s.Runs[i])
		if outcome.Status != wire.Decided || u.verdicts+weigh(outcome) > unheardVerdicts {
			return
		} else if _, isKept := u.outcomes[key]; !isKept {
			u.outcomes[key], u.verdicts = outcome, u.verdicts+weigh(outcome)
			time.AfterFunc(unheardFor, func() { u.forget(key) })
		}
	}
}

func (u *unheard) forget(key string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.verdicts -= weigh(u.outcomes[key])
	delete(u.outcomes, key)
}

// find returns the outcomes of as many of a submission's first runs as it has.
func (u *unheard) find(epoch, revision uint64, s *routing.Submission) (outcomes []wire.Outcome) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for i := 0; len(u.outcomes) > 0 && i < len(s.Runs); i++ {
		outcome, isKept := u.outcomes[unheardKey(epoch, revision, s.Subject, &s.Runs[i])]
		if !isKept {
			break
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

// weigh counts an outcome's verdicts, with those on single ops.
func weigh(outcome wire.Outcome) (verdicts int) {
	for _, v := range outcome.Verdicts {
		verdicts += 1 + len(v.Earlier)
	}
	return verdicts
}
