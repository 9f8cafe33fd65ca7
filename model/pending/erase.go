package pending

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// ErasedReason replaces the reason for which an edit was invalid, since that may have quoted an erased value.
const ErasedReason = "erased"

// Erase takes the values of some records and fields out of a device's edits, and forgets the views of them. The addresses have their
// homes spelled out, and a field has its slot for a table and no id. The edits are all that the device keeps, oldest first,
// whether or not they are on show.
//
// A record that is only pending goes with its parent. Any other may have a new parent, and waits for the server to name it.
// The ops stay, so each edit still gets its verdict. Erase returns the edits that it has changed.
func (d *Device) Erase(edits []*Edit, addresses []lens.Address) (changed []*Edit) {
	erased := map[lens.Address]bool{}
	for _, a := range addresses {
		if a.ID == "" {
			a.Home = ""
		}
		erased[a] = true
	}
	isChanged := map[*Edit]bool{}
	for _, e := range edits {
		ops := slices.Clone(e.Ops)
		for i := range ops {
			q := queued{e, i}
			wasApplied := e.Verdict != nil && e.Verdict.Code == "" || q.op().Again != nil && len(q.op().Again.Former) > 0
			if s, _ := d.newest(q.address()); s == nil && !wasApplied && (q.op().Create || !q.op().Needs.IsZero()) &&
				slices.ContainsFunc(d.createdBelow(q), func(p lens.Parent) bool { return erased[p.Address] }) {
				erased[q.address()] = true
			}
			if d.blank(&ops[i], q, erased) {
				isChanged[e] = true
			}
		}
		if !isChanged[e] {
			continue
		}
		if e.Ops = ops; e.Verdict != nil && e.Verdict.Code == lens.Invalid {
			verdict := *e.Verdict
			verdict.Reason, e.Verdict = ErasedReason, &verdict
		}
	}
	d.forgetViewsOf(erased)
	for _, e := range edits {
		if e.HasDigests() {
			e.unerased, isChanged[e] = e.Notes, true
			e.blankNotes()
		}
		if e.isNotedOn(erased) {
			e.unerased = nil
		}
	}
	d.invalidateAll()
	return slices.DeleteFunc(slices.Clone(edits), func(e *Edit) bool { return !isChanged[e] })
}

// blank takes the erased values out of a copy of an op, and reports whether there were any.
func (d *Device) blank(op *lens.Op, q queued, erased map[lens.Address]bool) bool {
	isGone, had := erased[q.address()], len(op.Writes)
	if had == 1 && !op.Create { // an op that only makes room in a list has no value, and must not sink its edit
		slot := d.t.Slot(op.Writes[0].Slot)
		isGone = isGone && (slot == nil || !slot.IsOrder())
	}
	op.Writes = slices.DeleteFunc(slices.Clone(op.Writes), func(w lens.Write) bool {
		return isGone && w.Slot != lens.DeletedSlot || erased[lens.Address{Key: lens.Key{Table: w.Slot}}]
	})
	if m := op.Move; m != nil && (isGone || erased[lens.Address{Key: lens.Key{Table: m.Slot}}]) {
		bare := *m
		bare.Value, _ = value.Encode(items.Item{items.IDKey: m.Item})
		op.Move = &bare
		return bare.Value != m.Value
	}
	if isGone && op.Create { // with no values it would be invalid, and would show
		op.Create, op.Parents = false, d.parentsOf(q)
		return true
	}
	return len(op.Writes) < had
}
