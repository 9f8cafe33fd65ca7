package decide

import (
	"context"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A call that has taken callTime begins no further pass, and a pass that has taken passTime no further run. The call then answers with
// the outcomes that it has, and its caller sends the other runs again. So no call outlasts its caller's patience, however slow a commit
// is, and other callers get their turns (P13, P17).
const (
	callTime = 50 * time.Millisecond
	passTime = 250 * time.Millisecond
	// guestTime replaces passTime if the pass holds a space of another group than its edits were sent to.
	guestTime = 20 * time.Millisecond
)

func (d *Decider) answer(ctx context.Context, shard uint32, encoded []byte) ([]byte, error) {
	var q Request
	if err := q.decode(encoded); err != nil {
		return nil, err
	}
	var reply Reply
	// A pass begins only once the one before is committed, which keeps an author's order.
	for began := d.config.Now(); len(reply.Outcomes) < len(q.Runs); {
		next, err := d.decide(ctx, shard, &q, q.Runs[len(reply.Outcomes):])
		if err != nil && len(reply.Outcomes) == 0 {
			return nil, err
		} else if err != nil {
			break // the call for the other runs meets any error that lasts
		}
		next.Outcomes, next.Work = append(reply.Outcomes, next.Outcomes...), reply.Work+next.Work
		if reply = next; reply.Stop != NotStopped || d.config.Now().Sub(began) > callTime {
			break
		}
	}
	return reply.encode(), nil
}

// decide makes one pass over the first of some runs, and as many more as it can.
func (d *Decider) decide(ctx context.Context, shard uint32, q *Request, runs []Run) (Reply, error) {
	maxSpaces := 1
	if len(runs) > 1 && d.config.Leader.MayBatch() {
		maxSpaces = maxPassSpaces
	}
	for ; ; maxSpaces = (maxSpaces + 1) / 2 {
		p := q.planOf(runs, maxSpaces)
		if p == nil {
			return Reply{Outcomes: []wire.Outcome{{}}, Stop: Malformed}, nil
		}
		reply, err := d.carryOut(ctx, shard, q, p, func(work func([]*lead.Tx) error) error {
			if q.IsPatient {
				return d.config.Leader.DoPatiently(ctx, shard, p.spaces, work)
			}
			return d.config.Leader.DoAcross(ctx, shard, p.spaces, work)
		}, nil)
		stop := stopFor(err)
		if maxSpaces = len(p.spaces); stop == NotStopped {
			return reply, err
		} else if maxSpaces == 1 { // otherwise the runs before the space that has stopped it can still be decided
			return Reply{Outcomes: []wire.Outcome{{}}, Stop: stop}, nil
		}
	}
}

// carryOut has a doer make a pass over a plan, and then takes note of what that has done. mayBegin, unless it is nil, is
// asked first in the same transactions.
func (d *Decider) carryOut(ctx context.Context, shard uint32, q *Request, planned *plan, do doer, mayBegin func([]*lead.Tx) bool) (Reply, error) {
	end, err := d.brakes.await(ctx, q, planned)
	if err != nil {
		return Reply{}, err
	}
	defer end()
	now := d.config.Now()
	var p pass
	do, lease := d.backlogs.inOrder(ctx, q, planned, do)
	err = d.inTurn(ctx, workplace{shard, planned.spaces, do, planned.holdsStages}, q, planned.bytes, func(txs []*lead.Tx) (time.Duration, error) {
		p = pass{plan: planned, totals: totals{core: pause.Yielder{Lease: lease, IsUrgent: planned.holdsStages}, today: d.meter.Add(now, shard, q.Subject, 0)}}
		if mayBegin != nil && !mayBegin(txs) {
			return 0, nil
		}
		works := newWorks(len(txs))
		for i, tx := range txs {
			c, err := d.compiled(shard, tx)
			if err != nil {
				return 0, err
			}
			w := &works[i]
			w.Decider, w.compiled, w.tx, w.request, w.now = d, c, tx, q, uint64(max(now.UnixMilli(), 1))
		}
		watch, hadWaited := pause.StartStopwatch(), waited(txs)
		p.decideAll(works, d.timerOf(planned, txs[0]))
		p.reply.Work += watch.Work(p.core.Waited + waited(txs) - hadWaited)
		for _, tx := range txs {
			d.brakes.note(tx.Name(), tx.TailBytes())
		}
		if planned.isWhole && !p.isComplete() {
			return p.reply.Work, errNotWhole
		}
		return p.reply.Work, nil
	})
	if err != nil {
		return p.reply, err
	}
	d.meter.Add(now, shard, q.Subject, p.written)
	for i := range p.works {
		d.note(shard, &p.works[i])
	}
	releaseWorks(p.works)
	return p.reply, nil
}

// timerOf returns what reports whether a pass that begins now has had its time.
func (d *Decider) timerOf(p *plan, tx *lead.Tx) (isOver func() bool) {
	if len(p.steps) == 1 {
		return func() bool { return false }
	}
	began, limit := d.config.Now(), passTime
	if p.least > 0 { // it sets the length of the other shares, which must not run out of time
		limit = min(passTime, tx.PromptTime()/3)
	} else if p.isWhole { // all of its work is then lost
		limit = tx.PromptTime()
	}
	if p.isGuest && (p.least > 0 || !p.isWhole) { // another group waits, and little is lost if it ends early
		limit = min(limit, guestTime)
	}
	return func() bool { return d.config.Now().Sub(began) > limit }
}

// note counts the edits of a work that has been committed, and the chores that it has left.
func (d *Decider) note(shard uint32, w *work) {
	d.shortcuts.Add(w.applied - w.resolved)
	d.resolved.Add(w.resolved)
	d.FollowUp(shard, w.ordering)
	if w.hasUnblocked {
		d.unblocked.Store(shard, true)
	}
	if w.hasNotices {
		d.noticed.Store(shard, true)
	}
}

func stopFor(err error) Stop {
	switch {
	case space.Is(err, space.ErrQuarantined):
		return Quarantined
	case space.Is(err, space.ErrRestoring):
		return Restoring
	case space.Is(err, space.ErrMoved):
		return ShardSplit
	}
	return NotStopped
}
