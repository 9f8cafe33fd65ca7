package decide

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An Arrival is what has become of an edit that has travelled with the record which it moves: see transfer.go.
type Arrival struct {
	// IsApplied says that the transaction has applied the edit. Otherwise it must not be committed.
	IsApplied bool
	// Refusal is nil if the edit was applied, or cannot be decided just now.
	Refusal *lens.Error

	work *work
}

// Arrive decides an encoded request for one such edit, in the transaction that has taken its record in. Its visit names only its records.
// Once that transaction has been committed, [Decider.NoteArrival] must follow.
func (d *Decider) Arrive(shard uint32, tx *lead.Tx, encoded []byte) (Arrival, error) {
	var q Request
	if err := q.decode(encoded); err != nil || q.Visit == nil || len(q.Visit.Named) == 0 {
		return Arrival{}, cmp.Or(err, wire.ErrMalformed)
	}
	first := seat.Rebase(q.Visit.Named[0], "", tx.Name())
	anchor := seat.Read(tx.View, first.Key).Of(first.Home)
	if !anchor.IsHere() {
		return Arrival{Refusal: parted()}, nil
	}
	// Any record of the edit that has not come along is apart from this one.
	q.Visit.Space, q.Visit.Stay, q.Visit.Apart = tx.Name(), anchor.Stay, true
	planned := q.planOf(q.Runs, 1)
	c, err := d.compiled(shard, tx)
	if err != nil || planned == nil {
		return Arrival{}, cmp.Or(err, wire.ErrMalformed)
	}
	now := d.config.Now()
	p := pass{plan: planned, totals: totals{today: d.meter.Add(now, shard, q.Subject, 0)}}
	works := []work{{Decider: d, compiled: c, tx: tx, request: &q, now: uint64(max(now.UnixMilli(), 1)), isArriving: true}}
	if p.decideAll(works, d.timerOf(planned, tx)); p.reply.Stop != NotStopped || tx.Err() != nil {
		return Arrival{}, tx.Err()
	} else if v := p.reply.Outcomes[0].Verdicts[0]; v.Code != "" {
		return Arrival{Refusal: &lens.Error{Code: v.Code, Reason: v.Reason}}, nil
	}
	return Arrival{IsApplied: true, work: &works[0]}, nil
}

// NoteArrival counts the edit of an arrival, and has the chores done that it has left.
func (d *Decider) NoteArrival(shard uint32, a Arrival) {
	if a.IsApplied {
		d.meter.Add(d.config.Now(), shard, a.work.request.Subject, a.work.written)
		d.note(shard, a.work)
	}
}
