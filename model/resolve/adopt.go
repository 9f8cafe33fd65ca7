package resolve

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// These give a record what an upgrade brings from release 0.1.

// Release 0.1 knew a rejected edit by a ticket: the sum of its device's launch and its number, or its position if a program made it.
// Each move added a multiple of 2^32. The key of an op that is known only so has the ticket as its writer, and one of these numbers,
// which no writer reaches. The second says that the ticket has been given the form that it has in every space.
const TicketSeq, WholeTicketSeq = 1 << 32, 2 << 32

// everyOp is the index in a key that stands for a whole edit.
const everyOp = lens.MaxOps - 1

func isTicket(key lens.OpKey) bool { return key.Seq == TicketSeq || key.Seq == WholeTicketSeq }

// findByTicket returns the offset of an entry that has a key, when either of the two is known only by its ticket.
func (index *historyIndex) findByTicket(key lens.OpKey) (offset int, ok bool) {
	if !isTicket(key) && !index.hasTickets {
		return 0, false
	}
	for other, at := range index.ops {
		isSame := uint32(key.Writer+key.Seq) == uint32(other.Writer+other.Seq) && (isTicket(key) || isTicket(other.OpKey))
		if key.Seq == WholeTicketSeq && other.Seq == WholeTicketSeq {
			isSame = key.Writer == other.Writer
		}
		if isSame && (other.Index == key.Index || other.Index == everyOp) && (!ok || at < offset) {
			offset, ok = at, true
		}
	}
	return offset, ok
}

// hadBeforeUpgrade reports whether release 0.1 had applied an op's edit to the record. Such a record has no entry for its birth.
// Its stamps do not say which op of an edit wrote a cell, and each move has added a multiple of 2^32 to their numbers.
func (r *Record) hadBeforeUpgrade(key lens.OpKey) bool {
	past := r.Logged()
	isOfEdit := func(op lens.OpKey) bool { return op.Writer == key.Writer && op.Seq%TicketSeq == key.Seq }
	return past.Birth.Op.IsZero() && (slices.ContainsFunc(past.Start, func(c lens.Cell) bool { return isOfEdit(c.Op) }) ||
		slices.ContainsFunc(past.Steps, func(s PastStep) bool { return isOfEdit(s.Stamp.Op) }))
}

// AdoptTickets notes that the edits with some tickets had been applied to a record by a cursor, so that none is applied again.
func AdoptTickets(r *Record, tickets []lens.OpKey, by lens.Cursor) {
	slices.SortFunc(tickets, func(a, b lens.OpKey) int { return cmp.Compare(a.Writer, b.Writer) })
	for _, key := range slices.Compact(tickets) {
		key.Index = everyOp
		r.append(&entry{kind: keyEntry, stamp: lens.Stamp{Epoch: by.Epoch, Position: by.Position, Op: key}, op: &lens.Op{}})
	}
}

// AdoptOutlived notes that a record's history does not have all that an amendment needs to repair a field: see [Record.Outlived].
func (res *Resolver) AdoptOutlived(r *Record, slot schema.Slot) {
	r.append(&entry{kind: outlivedEntry, revision: res.revision, effect: lens.Effect{Omitted: []schema.Slot{slot}}})
}

// bySettlement stands for the subject of an op whose hidden work a settlement has kept. If release 0.1 had rejected that work, the
// settlement has written it, and a retry must not. A conflict of that release names the first op of its edit, whichever did the work.
const bySettlement = "\x00settlement"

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
		supposed := new(Record).claimsOn(res.t, a.Claimed)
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
