package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// These give a record what an upgrade brings from release 0.1.

// TicketSeq is the number in the key of an op that is known only by a ticket. No writer gets so far.
const TicketSeq = 1 << 32

// ticketKey returns the key under which a record notes an edit that it had before the upgrade. Release 0.1 knew an edit by a ticket,
// which is the sum of its writer and its number, and of which a move kept only the low 32 bits.
func ticketKey(ticket uint64) lens.OpKey {
	return lens.OpKey{Writer: TicketSeq + ticket%TicketSeq, Seq: TicketSeq}
}

// bySettlement stands for the subject of an op whose hidden work a settlement has kept. If release 0.1 had rejected that work, the
// settlement has written it, and a retry must not. A conflict of that release names the first op of its edit, whichever did the work.
const bySettlement = "\x00settlement"

// AdoptTickets notes that the edits with some tickets had been applied to a record by a cursor, so that none is applied again.
func AdoptTickets(r *Record, tickets []uint64, by lens.Cursor) {
	for _, ticket := range slices.Compact(slices.Sorted(slices.Values(tickets))) {
		r.append(&entry{kind: keyEntry, stamp: lens.Stamp{Epoch: by.Epoch, Position: by.Position, Op: ticketKey(ticket)}, op: &lens.Op{}})
	}
}

// An Attribution says whose work the value of one field is, where its history is not known. It is a history that would have led to that value.
type Attribution struct {
	// Slot is any of the field's.
	Slot schema.Slot
	// Undone follow the record's cells, and take the work of the Steps out again.
	Undone []lens.Cell
	// Claimed have the field as that leaves it. The op of each has a claim on all of it.
	Claimed []lens.Cell
	Steps   []lens.Step
}

// Attribute replaces the claims of some of a record's fields, until the retention has passed. It changes no value and no history.
func (res *Resolver) Attribute(table schema.Slot, r *Record, all []Attribution) {
	if len(all) == 0 {
		return
	}
	res.prune(table, r)
	kept := res.claimsOf(table, r).clone()
	for _, a := range all {
		isPart := func(f fieldClaims) bool { return res.sameField(f.slot, a.Slot) }
		supposed := new(Record).claimsOn(a.Claimed)
		supposed.cells = slices.Concat(r.Cells, a.Undone, a.Claimed)
		for _, step := range a.Steps {
			res.follow(table, supposed, &entry{revision: res.revision, stamp: step.Stamp, op: step.Op})
		}
		kept.fields = append(slices.DeleteFunc(kept.fields, isPart), supposed.fields...)
	}
	r.append(&entry{kind: trimmedEntry, stamp: lens.Stamp{Position: r.last}})
	kept.offset = len(r.history)
	r.claims, r.checkpoint, r.unchecked = kept, kept.encode(), 0
}
