package lead

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

// A large round lets go of its spaces while it is being committed, and is then in flight. The next round on those spaces works ahead, on
// the state that the flight will leave. So a hot space computes all the time. journal/deciding-ahead.md has the measurements.
//
//   - A round proposes nothing, and answers nobody, until every flight before it has landed. So a space still has one proposal at a time.
//   - If one of those has failed, all of the round's jobs run again, even those whose work has returned an error.
//   - Only the work of [Leader.DoAcross] runs ahead, or is in a flight.

// A flight is the commit of a round that has let go of its spaces.
type flight struct {
	all []*command.Transaction
	// hasFailed is set before landed is closed.
	landed    chan struct{}
	hasFailed bool
}

// mayFly reports whether a round that has finished its transactions is to let go of its spaces now. A small one is not, since the
// work that waits for it loses less than a snapshot costs.
func (r *round) mayFly() bool {
	return r.size() > smallBytes && !slices.ContainsFunc(r.ran, func(j *job) bool { return !j.mayOverlap }) &&
		!slices.ContainsFunc(r.held, func(q *queue) bool { return q.tx == nil || len(q.tx.affirmed) > 0 })
}

// takeOff ends a round's hold on its spaces and on their memos.
func (l *Leader) takeOff(r *round, all []*command.Transaction) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.flight = &flight{all: all, landed: make(chan struct{})}
	l.release(r)
}

// land ends a round's flight. The caller holds l.mu.
func (l *Leader) land(r *round, err error) {
	r.flight.hasFailed = err != nil
	close(r.flight.landed)
	for _, q := range r.held {
		if q.holder != nil { // which has the memos now
			continue
		} else if q.flight = nil; err != nil {
			q.memos = memos{}
			l.count(q)
		}
	}
	l.startNext(r.held)
}

// flightAhead returns a flight that the round must still wait for, or nil.
func (r *round) flightAhead() *flight {
	for _, q := range r.held {
		if f := q.flight; f != nil {
			select {
			case <-f.landed:
			default:
				return f
			}
		}
	}
	return nil
}

// awaitFlights waits for those before the round. It returns [store.ErrStale] if any has failed.
func (r *round) awaitFlights() (err error) {
	for _, q := range r.held {
		if f := q.flight; f != nil {
			if <-f.landed; f.hasFailed {
				err = store.ErrStale
			}
		}
	}
	return err
}

// beginAhead begins a transaction on the state that a queue's flight will leave. If it cannot, it waits for the flight, and returns nil.
func (l *Leader) beginAhead(r *round, q *queue) (*space.Tx, error) {
	f := q.flight
	earlier := f.all[slices.IndexFunc(f.all, func(t *command.Transaction) bool { return t.Space == q.name })]
	tx, err := l.beginInEpoch(r.replica, q.spaceID)
	if err == nil && tx.Facts().Loading == q.memos.loading && tx.Inherit(earlier) {
		return tx, nil
	} else if err == nil {
		err = tx.Close()
	}
	if <-f.landed; f.hasFailed {
		err = cmp.Or(err, store.ErrStale)
	}
	return nil, err
}
