package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// An app often saves a whole record that it has read. An old one reads the status "escalated" as "in progress", and to write
// that back would undo what it cannot see. So a value that is only sent back is not written. If it has a base, it is one that
// equals that: see [Translator.Resolve]. Otherwise only the record can tell.

// asksForZeros reports whether an op sets nothing but zeros that may stand in for values which its version cannot show. Its author
// has then singled them out, and they are written.
func (t *Translator) asksForZeros(op *Op) bool {
	return !slices.ContainsFunc(op.Sets, func(set Set) bool {
		s := t.slot(set.Slot)
		return !s.def.Required || len(s.route) == 0 || !same(set.Value.Decode(), s.def.Type.Zero())
	})
}

// SinglesOut reports whether an op updates one field and no other. An HTTP writer means such a value, even if its version shows
// that already. It has no other way to clear a text that a lens fails on, or to keep the side of a conflict that shows as the other does.
func (op *Op) SinglesOut() bool { return op.Kind == Update && len(op.Sets) == 1 }

// MaySendBack reports whether a set has no base, and could replace something that its version does not show.
func (t *Translator) MaySendBack(set *Set) bool {
	s := t.slot(set.Slot)
	return set.Base == "" && s != nil && len(s.route) > 0 && s.condition == nil && !t.IsStructure(set.Slot)
}

// SentBack returns the slots to which a valid op writes, with no base, what its version shows already, if to write that would
// change what another version shows.
func (t *Translator) SentBack(version uint32, op *Op, src Source) (slots []schema.Slot) {
	if !slices.ContainsFunc(op.Sets, func(set Set) bool { return t.MaySendBack(&set) }) {
		return nil
	}
	r := src.Record(op.Table, op.ID)
	if r.Status() != Live {
		return nil
	}
	for _, sh := range t.shapesOf(version, op.Table) {
		view, untranslated := t.view(sh, subject{op.ID, r, src})
		for _, set := range op.Sets {
			f := sh.bySlot[set.Slot]
			if f == nil || !t.MaySendBack(&set) || slices.Contains(slots, set.Slot) {
				continue
			}
			shown, ok := lookUp(view, f.path)
			isMeant := t.asksForZeros(op) && slices.ContainsFunc(untranslated, func(u Untranslated) bool { return u.Field == f.path })
			if set.Base = value.MakeDiff(set.Value, set.Value); ok && !isMeant && same(shown, set.Value.Decode()) &&
				t.lastOverwritten(r.Cells, f.slot) >= 0 && !t.accountsFor(r.Cells, f.slot, &set) {
				slots = append(slots, set.Slot)
			}
		}
	}
	return slots
}

// Clears reports whether one of some ops deletes the part of a record that has a slot. Its write to that is never only sent back.
func (t *Translator) Clears(version uint32, named []NamedOp, id string, slot schema.Slot) bool {
	return slices.ContainsFunc(named, func(n NamedOp) bool {
		if n.Op != Delete.String() || n.ID != id {
			return false
		}
		sh := t.shapeNamed(version, n.Collection)
		return sh != nil && sh.Part != nil && sh.bySlot[slot] != nil
	})
}

// mayUndoHeld reports whether a held edit of the author may change a field of an item. To set what that shows now is then a change.
func (d *draft) mayUndoHeld(sh *shape, record string, item map[string]any, name string) bool {
	space, sighted := d.under.(SightedSpace)
	return sighted && slices.ContainsFunc(space.Held(sh.Slot, record), func(held Set) bool {
		if held.Slot != sh.fields[0].id {
			return d.Overlaps(held.Slot, sh.fields[0].id)
		}
		items := keyed(held.Value.Decode())
		i := slices.IndexFunc(items, func(other map[string]any) bool { return other["id"] == item["id"] })
		return i < 0 || !same(items[i][name], item[name])
	})
}

// LeaveOut makes an op write nothing to some slots of a record that exists. A create keeps them as fills.
func (op *Op) LeaveOut(slots []schema.Slot) {
	isLeftOut := func(set Set) bool { return slices.Contains(slots, set.Slot) }
	if op.Kind != Create {
		op.Sets = slices.DeleteFunc(op.Sets, isLeftOut)
	}
	for i, set := range op.Sets {
		if isLeftOut(set) {
			op.Sets[i].Base = value.MakeDiff(set.Value, set.Value)
		}
	}
}

// Overlaps reports whether a write to one slot sets another, directly or through lenses, or whether both set a third.
func (t *Translator) Overlaps(a, b schema.Slot) bool {
	x, y := t.slot(a), t.slot(b)
	return x.graph == y.graph && slices.ContainsFunc(x.graph.slots, func(s *slot) bool { return x.sets(s) && y.sets(s) })
}
