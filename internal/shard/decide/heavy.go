package decide

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// The node that takes an edit charges for its work only when the leader has answered. By then a subject could have sent a costly edit to
// every shard, or have hung up. So the leader keeps accounts too: it decides one subject's large edits one at a time, and charges at once.

func areLarge(runs []Run) bool {
	bytes := 0
	for i := range runs {
		bytes += runs[i].Bytes()
	}
	return bytes >= quota.LargeValueBytes
}

// Bytes returns the size of the run's edits, once they are unpacked.
func (run *Run) Bytes() int {
	bytes := run.Edits.Size()
	for _, draft := range run.Drafts {
		bytes += len(draft.Text)
	}
	return bytes
}

// inTurn is [lead.Leader.Do] for a function that decides some runs of a request, and returns how much work that was.
func (d *Decider) inTurn(ctx context.Context, shard uint32, name string, q *Request, runs []Run, f func(*lead.Tx) (time.Duration, error)) error {
	var account *budget.Account
	var hasBegun atomic.Bool
	end := func() {}
	if !q.Unmetered && areLarge(runs) {
		account = d.accounts.Open(strings.Clone(q.Subject)) // the account outlasts the request
		defer account.Close()
		done, err := account.TurnToCompute(ctx)
		if err != nil {
			return ctx.Err()
		}
		end = sync.OnceFunc(done)
	}
	err := d.config.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
		hasBegun.Store(true)
		defer end()
		work, err := f(tx)
		account.Spend(work)
		return err
	})
	if !hasBegun.Load() {
		end()
	}
	return err
}
