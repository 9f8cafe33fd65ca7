package decide

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// The node that takes an edit charges for its work only when the leader has answered. By then a subject could have sent a costly edit to
// every shard, or have hung up. So the leader keeps accounts too: it decides one subject's large edits one at a time, and charges at once.

// slowWorkPoll is how often the request that has a subject's turn looks whether its slow small edits are done.
const slowWorkPoll = 5 * time.Millisecond

// Bytes returns the size of the run's edits, once they are unpacked.
func (run *Run) Bytes() int {
	bytes := run.Edits.Size()
	for _, draft := range run.Drafts {
		bytes += len(draft.Text)
	}
	return bytes
}

// A doer has the leader run some work, as [lead.Leader.DoAcross] does.
type doer func(work func([]*lead.Tx) error) error

// inTurn has a doer run a function that decides so many bytes of a request, and returns how much work that was.
//
// A small edit to a large value is costly too, and only its progress shows that. So small runs also take the subject's turn, if its
// others are proving slow when they come to begin. They wait outside the transaction, where they hold up nobody else.
func (d *Decider) inTurn(ctx context.Context, do doer, q *Request, bytes int, f func([]*lead.Tx) (time.Duration, error)) error {
	if q.Unmetered {
		return do(func(txs []*lead.Tx) error {
			_, err := f(txs)
			return err
		})
	}
	account := d.accounts.Open(strings.Clone(q.Subject)) // the account outlasts the request
	defer account.Close()
	if bytes >= quota.LargeValueBytes {
		return d.alone(ctx, do, account, f)
	}
	timed := func(txs []*lead.Tx) (time.Duration, error) {
		defer account.BeginLight()()
		return f(txs)
	}
	mustWait := false
	err := do(func(txs []*lead.Tx) (err error) {
		if mustWait = account.IsLightWorkSlow(); !mustWait {
			_, err = timed(txs)
		}
		return err
	})
	if err != nil || !mustWait {
		return err
	}
	return d.alone(ctx, do, account, timed)
}

// alone runs f once the subject has no other heavy job, and charges for it.
func (d *Decider) alone(ctx context.Context, do doer, account *budget.Account, f func([]*lead.Tx) (time.Duration, error)) error {
	done, err := account.TurnToCompute(ctx)
	if err != nil {
		return ctx.Err()
	}
	for account.IsLightWorkSlow() && pause.For(ctx, slowWorkPoll) {
	}
	var hasBegun atomic.Bool
	end := sync.OnceFunc(done)
	err = do(func(txs []*lead.Tx) error {
		hasBegun.Store(true)
		defer end()
		work, err := f(txs)
		account.Spend(work)
		return err
	})
	if !hasBegun.Load() {
		end()
	}
	return err
}
