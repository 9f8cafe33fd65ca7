package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A sum is 10. Ana mistypes 500, which is rejected, and on top of that she writes 12. Nothing says whether she meant "12" or
// "488 fewer", and the merge makes -478. Only a shard knows of the rejection, so it marks each edit whose figure includes rejected
// additions. A write on top that goes the other way is disputed. One that just undoes the rejected write cancels it.

// unappliedMark counts the rejected additions in one direction that the figure of an edit includes.
func unappliedMark(op *lens.Op, field schema.Slot, sign int, ticket uint64) mark {
	return mark{recordOf(op), digestOf(key{markIncluded, byte(sign)}.slot(field)), ticket, 0}
}

// rejectedMark says that an addition was rejected, in the edit that first made it.
func rejectedMark(op *lens.Op, set *lens.Set, ticket uint64) mark {
	what := key{markRejected}.slot(set.Slot).text(string(set.Value)).rest(string(set.Base.Apply(set.Value)))
	return mark{recordOf(op), digestOf(what), ticket, 1}
}

// retriesMark counts the retried additions to a sum in one direction, from when that first mattered. With a ticket, it has the
// count at which all those that a rejected correction goes against may have been applied.
func retriesMark(op *lens.Op, field schema.Slot, sign int, ticket uint64) mark {
	return mark{recordOf(op), digestOf(key{markRetries, byte(sign)}.slot(field)), ticket, 0}
}

// shownIn returns the tickets of the pending edits that an op's bases include.
func (d *decision) shownIn(op *lens.Op) (tickets []uint64) {
	for e := range op.Follows.All {
		if launch := cmp.Or(e.Launch, d.run.Launch); e.Shown && launch != 0 {
			tickets = append(tickets, lens.Ticket(d.run.Space, launch, e.Seq, 0))
		}
	}
	return tickets
}

// unappliedIn returns how many rejected additions in one direction the base of a write includes.
func (d *decision) unappliedIn(op *lens.Op, field schema.Slot, sign int) (count uint64) {
	for _, ticket := range d.shownIn(op) {
		count = max(count, d.space.countOf(unappliedMark(op, field, sign, ticket)))
	}
	return count
}

// passOn returns the marks of an edit for one of its additions. They count those in its base, and change more in one direction.
func (d *decision) passOn(op *lens.Op, field schema.Slot, seq uint64, sign int, change int) (marks []mark) {
	for _, direction := range []int{-1, 1} {
		k := unappliedMark(op, field, direction, d.ticketAt(seq))
		if k.count = d.unappliedIn(op, field, direction); direction == sign {
			k.count = uint64(max(int(k.count)+change, 0))
		}
		if k.count > 0 {
			marks = append(marks, k)
		}
	}
	return marks
}

func (d *decision) ticketAt(seq uint64) uint64 {
	return lens.Ticket(d.run.Space, d.run.Launch, d.loggedSeq(seq), 0)
}

// meetCorrections changes the edit just decoded, if it takes back some of a rejected addition. It returns the marks to add once the edit is applied.
func (d *decision) meetCorrections(seq uint64) (marks []mark, changed bool) {
	kept := d.edit.Ops[:0]
	for _, op := range d.edit.Ops {
		given := len(op.Sets)
		if op.Kind == lens.Update && (op.Follows != "" || d.isRetry()) {
			op.Sets = slices.DeleteFunc(op.Sets, func(set lens.Set) bool {
				field, sign := d.translator.Load().Addition(&set, d.origin(seq))
				if field == 0 {
					return false
				} else if ticket := d.ticketOf(&op); ticket != 0 {
					if d.space.countOf(retriesMark(&op, field, -sign, 0)) < d.space.countOf(retriesMark(&op, field, -sign, ticket)) {
						op.Dispute(set.Slot)
						changed = true
					}
					retries := retriesMark(&op, field, sign, 0)
					if retries.count = d.space.countOf(retries) + 1; retries.count > 1 {
						marks = append(marks, retries)
					}
					return false
				} else if d.unappliedIn(&op, field, -sign) == 0 {
					marks = append(marks, d.passOn(&op, field, seq, sign, 0)...)
					return false
				}
				switch undone, ticket := d.undoneBy(&op, &set); {
				case ticket == 0:
					marks, changed = append(marks, d.passOn(&op, field, seq, sign, 0)...), true
					op.Dispute(set.Slot)
					return false
				case d.isRepeated(&op, &undone, ticket): // so there is something to undo
					marks = append(marks, d.passOn(&op, field, seq, -sign, -1)...)
					return false
				default:
					marks, changed = append(marks, d.passOn(&op, field, seq, -sign, -1)...), true
					marks = append(marks, d.setMark(&op, &undone, ticket, markBased))
					return true
				}
			})
		}
		if given == 0 || len(op.Sets) > 0 {
			kept = append(kept, op)
		}
	}
	d.edit.Ops = kept
	return marks, changed
}

// undoneBy returns the rejected write that a write reverses exactly, and the ticket of its edit, or 0.
func (d *decision) undoneBy(op *lens.Op, set *lens.Set) (undone lens.Set, ticket uint64) {
	base := set.Base.Apply(set.Value)
	undone = lens.Set{Slot: set.Slot, Value: base, Base: value.MakeDiff(set.Value, base)}
	for _, ticket := range d.shownIn(op) {
		if d.space.countOf(rejectedMark(op, &undone, ticket)) != 0 && d.findsHere(op) {
			return undone, ticket
		}
	}
	return undone, 0
}

// noteRejectedAdditions marks the additions of a device's edit that has been rejected.
func (d *decision) noteRejectedAdditions(body string, seq uint64) {
	var edit wire.Edit
	if d.run.Launch == 0 || d.run.Again != 0 || (&Draft{Body: body}).isUnwieldy() || edit.Decode(body) != nil {
		return
	}
	for i := range edit.Ops {
		op := &edit.Ops[i]
		for j := range op.Sets {
			field, sign := d.translator.Load().Addition(&op.Sets[j], d.origin(seq))
			if field == 0 || !d.space.has(recordOf(op)) && (d.space.moves.departed == 0 || d.onwardRoute(recordOf(op)) == 0) {
				continue
			}
			marks := d.passOn(op, field, seq, sign, 1)
			if op.Repeats() == 0 && sign != 0 {
				marks = append(marks, rejectedMark(op, &op.Sets[j], d.ticketAt(seq)))
			}
			if against := d.unappliedIn(op, field, -sign); against > 0 {
				retries, needed := retriesMark(op, field, -sign, 0), retriesMark(op, field, -sign, d.ticketAt(seq))
				retries.count = max(d.space.countOf(retries), 1)
				needed.count = retries.count + against
				marks = append(marks, retries, needed)
			}
			d.addMarks(marks)
		}
	}
}

// addMarks adds some marks, which count as written.
func (d *decision) addMarks(marks []mark) {
	for _, k := range marks {
		d.standing.written += movedMarkBytes
		d.space.addMark(k)
	}
}
