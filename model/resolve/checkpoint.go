package resolve

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A stored ledger has a checkpoint of its claims, so that nobody need follow more than the end of its history. The leader that folds a
// busy record has just resolved its contested writes, and still has their fields' heads. So it lends those, and only the other
// fields' writes are followed. journal/cost-of-resolving.md has the measurements.

// A Loan is the head of a field, for use on another goroutine than that which goes on with the field.
type Loan struct {
	field   schema.Slot
	through uint64
	head    Head
	encoded string // unless it is empty, it stands for the head
}

// Lend returns a head that has had every step up to a position.
func (h Head) Lend(through uint64) Loan {
	h.claims = h.claims.clone()
	for i := range h.claims.fields {
		f := &h.claims.fields[i]
		f.book, f.decoded = f.book.Detached(), nil
	}
	return Loan{field: h.slot.ID, through: through, head: h}
}

// LendEncoded is [Head.Lend] for the bytes of a head.
func LendEncoded(slot schema.Slot, encoded string, through uint64) Loan {
	return Loan{field: slot, through: through, encoded: encoded}
}

// NeedsCheckpoint reports whether [Resolver.Pack] would first call [Resolver.Checkpoint].
func (r *Record) NeedsCheckpoint() bool { return r.unchecked > checkpointEntries }

// Checkpoint gives a record's ledger its present claims, and returns how many of some loans have served. Each is for another of
// the record's fields, has had no step that the record lacks, and lacks only ordinary ones. The checkpoint is the same without them.
func (res *Resolver) Checkpoint(table schema.Slot, r *Record, loans []Loan) (used int) {
	res.prune(table, r)
	var encoder field.Encoder
	c, used := res.claimsFromLoans(table, r, loans)
	if encoder.Reunites = used > 0; used == 0 {
		c = res.claimsOf(table, r)
	}
	r.checkpoint, r.unchecked = c.encodeWith(&encoder), 0
	return used
}

// claimsFromLoans is [Resolver.claimsOf] for a pruned record. It returns how many loans it has used, and no claims if that is none.
func (res *Resolver) claimsFromLoans(table schema.Slot, r *Record, loans []Loan) (_ *claims, used int) {
	if len(loans) == 0 || r.claims != nil {
		return nil, 0
	}
	r.claims = res.startingClaims(r) // which is not wasted if the loans are of no use
	steps, ok := res.ordinarySteps(r, r.claims.offset)
	if !ok {
		return nil, 0
	}
	lastWrites := map[schema.Slot]int{} // by field, in their order
	var writes int
	for _, s := range steps {
		for _, name := range s.fields {
			writes++
			lastWrites[name] = writes
		}
	}
	lent := map[schema.Slot]*Loan{}
	for _, loan := range loans {
		if name := res.fieldName(loan.field); lastWrites[name] > 0 && loan.through >= steps[0].position {
			if loan.encoded != "" {
				loan.head = res.DecodeHead(loan.field, loan.encoded)
			}
			loan.head.claims, lent[name] = loan.head.claims.scratch(), &loan
		}
	}
	isLent := func(slot schema.Slot) bool { return lent[res.fieldName(slot)] != nil }
	c := r.claims.scratch()
	for _, s := range steps {
		for i, name := range s.fields {
			if loan := lent[name]; loan != nil && s.position > loan.through && !slices.Contains(s.fields[:i], name) {
				res.followOnly(table, loan.head.claims, s.raw, loan.head.has)
			}
		}
		if slices.ContainsFunc(s.fields, func(name schema.Slot) bool { return lent[name] == nil }) {
			res.followOnly(table, c, s.raw, func(slot schema.Slot) bool { return !isLent(slot) })
		}
	}
	c.fields = slices.DeleteFunc(c.fields, func(f fieldClaims) bool { return isLent(f.slot) })
	for _, loan := range lent {
		c.fields = append(c.fields, loan.head.claims.fields...)
	}
	slices.SortStableFunc(c.fields, func(a, b fieldClaims) int { // each write has moved its field to the end
		return cmp.Compare(lastWrites[res.fieldName(a.slot)], lastWrites[res.fieldName(b.slot)])
	})
	c.offset, c.cells = len(r.history), r.Cells
	return c, len(lent)
}

// An ordinaryStep is an entry of a history, with the field of each of its writes.
type ordinaryStep struct {
	raw      rawEntry
	position uint64
	fields   []schema.Slot
}

// ordinarySteps returns the steps from an offset of a history on, if all are ordinary and found their fields as those now are.
func (res *Resolver) ordinarySteps(r *Record, offset int) (steps []ordinaryStep, ok bool) {
	peek := peeks.Get().(*wire.Edit)
	defer peeks.Put(peek)
	var fields []schema.Slot
	for _, raw := range r.entries(offset) {
		if raw.kind() != stepEntry {
			continue
		}
		e, _ := raw.head()
		op, note := raw.peek(peek)
		if !IsOrdinary(op, note) || res.era(e.revision) != res.era(res.revision) {
			return nil, false
		}
		for i := range op.Writes {
			fields = append(fields, res.fieldName(op.Writes[i].Slot))
		}
		steps = append(steps, ordinaryStep{raw, e.stamp.Position, fields[len(fields)-len(op.Writes):]})
	}
	return steps, true
}

// fieldName returns the lowest slot of a slot's field.
func (res *Resolver) fieldName(slot schema.Slot) schema.Slot {
	if s := res.t.Slot(slot); s != nil && slot != lens.DeletedSlot {
		return s.Field()[0].ID
	}
	return slot
}
