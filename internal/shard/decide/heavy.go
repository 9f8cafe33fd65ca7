package decide

import (
	"context"
	"slices"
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

// slowWorkPoll is how often the request that has a subject's turn looks whether its slow small edits are done, and whether it is in the way.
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

// A workplace is some spaces of a shard, and how to have work done on them.
type workplace struct {
	shard  uint32
	spaces []string
	do     doer
	// holdsStages says that spaces on other shards may be staged until the work is done.
	holdsStages bool
}

// inTurn has a workplace run a function that decides so many bytes of a request, and returns how much work that was.
//
// A small edit to a large value is costly too, and only its progress shows that. So small runs also take the subject's turn, if its
// others are proving slow when they come to begin. They wait outside the transaction, where they hold up nobody else.
func (d *Decider) inTurn(ctx context.Context, at workplace, q *Request, bytes int, f func([]*lead.Tx) (time.Duration, error)) error {
	if q.Unmetered {
		return at.do(func(txs []*lead.Tx) error {
			_, err := f(txs)
			return err
		})
	}
	account := d.accounts.Open(strings.Clone(q.Subject)) // the account outlasts the request
	defer account.Close()
	if bytes >= quota.LargeValueBytes {
		return d.alone(ctx, at, q.Subject, account, f)
	}
	timed := func(txs []*lead.Tx) (time.Duration, error) {
		defer account.BeginLight()()
		return f(txs)
	}
	mustWait := false
	err := at.do(func(txs []*lead.Tx) (err error) {
		if mustWait = account.IsLightWorkSlow(); !mustWait {
			_, err = timed(txs)
		}
		return err
	})
	if err != nil || !mustWait {
		return err
	}
	return d.alone(ctx, at, q.Subject, account, timed)
}

// alone runs f once the subject has no other heavy job, and charges for it.
func (d *Decider) alone(ctx context.Context, at workplace, subject string, account *budget.Account, f func([]*lead.Tx) (time.Duration, error)) error {
	for {
		done, err := d.awaitTurn(ctx, at, subject, account)
		if err != nil {
			return ctx.Err()
		}
		t := turn{end: sync.OnceFunc(done)}
		stopWatching := t.giveWayWhen(ctx, func() bool {
			return d.stagers.has(subject) && slices.ContainsFunc(at.spaces, d.config.Leader.Replica(at.shard).IsStaged)
		})
		err = at.do(func(txs []*lead.Tx) error {
			if !t.settle(used) {
				return nil
			}
			defer t.end()
			work, err := f(txs)
			account.Spend(work)
			return err
		})
		stopWatching()
		if t.end(); err != nil || t.settle(used) {
			return err
		}
	}
}

func (d *Decider) awaitTurn(ctx context.Context, at workplace, subject string, account *budget.Account) (done func(), err error) {
	if at.holdsStages {
		d.stagers.add(subject, 1)
		defer d.stagers.add(subject, -1)
	}
	done, err = account.TurnToCompute(ctx)
	for err == nil && account.IsLightWorkSlow() && pause.For(ctx, slowWorkPoll) {
	}
	return done, err
}

// A turn is a job's hold on its subject's turn. A job that waits for a staged space gives way to the subject's shares whose senders have
// staged something, since the release may wait for one of those. It then does nothing in its transaction, and waits for another turn.
type turn struct {
	fate atomic.Int32 // 0 until it is settled
	end  func()
}

// The fates of a turn.
const (
	used = iota + 1
	givenUp
)

// settle gives the turn a fate unless it has one, and reports whether it now has this one.
func (t *turn) settle(fate int32) bool {
	return t.fate.CompareAndSwap(0, fate) || t.fate.Load() == fate
}

// giveWayWhen ends the turn if it is in the way before it is used.
func (t *turn) giveWayWhen(ctx context.Context, isInTheWay func() bool) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		// In an overload hundreds wait, so each looks less often the longer it has.
		for began := time.Now(); pause.For(ctx, max(slowWorkPoll, time.Since(began)/4)) && t.fate.Load() == 0; {
			if isInTheWay() && t.settle(givenUp) {
				t.end()
			}
		}
	}()
	return stop
}

// A tally counts things that are under way, by name.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (s *tally) add(name string, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	if s.counts[name] += n; s.counts[name] == 0 {
		delete(s.counts, name)
	}
}

func (s *tally) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts[name] > 0
}
