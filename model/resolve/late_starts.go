package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A merging field starts from what its formula showed to its first writer. If her write was held or lost, a later one may have ended
// the formula from another value. Her start is then noted all the same, and the replay in turn begins with it.
// But if hers is out of date, and a value has been typed over the newer one, she notes that one.

// noteLateStart notes the start that a write would have given a formula's slot in its turn, unless that is the one which it has.
// A program's write has none, since nothing says what the formula's inputs were when it was made.
func (s *step) noteLateStart(f *compiledField, formula int, w *lens.Write) {
	slot, own := f.slots[formula], f.index(w.Slot)
	if s.record == nil || s.logged != nil || !isOutOfTurn(s.by) || s.by.Program || s.writesFromNote() || w.Base == "" || f.items != nil || f.Rule(own) == "" {
		return
	} else if s.decision == nil { // a repair evaluates it again, if the formula has been amended
		if s.note.startOf(slot.ID) != "" {
			s.evaluate(f, slot, w)
		}
		return
	}
	entries := s.record.writesTo(f, 0)
	if len(entries) == 0 || s.t.IsWritten(slot, s.record.start()) {
		return
	}
	first := slices.MinFunc(entries, func(a, b *entry) int { return a.actor().Turn().Compare(b.actor().Turn()) })
	if first.op == nil || !s.by.Turn().Before(first.actor().Turn()) {
		return
	} else if s.evaluate(f, slot, w); s.note.startOf(slot.ID) == "" {
		s.note.starts = append(s.note.starts, f.startFrom(formula, w))
	}
	present := new(decodeNote(first.note)).startOf(slot.ID)
	if i := slices.IndexFunc(first.op.Writes, func(w lens.Write) bool { return f.has(w.Slot) && w.Base != "" }); present == "" && i >= 0 {
		present = f.startFrom(formula, &first.op.Writes[i]).Value
	}
	i := slices.IndexFunc(s.note.starts, func(start lens.Set) bool { return start.Slot == slot.ID })
	if hers := s.note.starts[i].Value; hers == present {
		s.note.starts = slices.Delete(s.note.starts, i, i+1)
	} else if present != "" && s.isStartOutdated(f, slot, hers, entries) {
		s.note.starts[i].Value = present
	}
}

// isStartOutdated reports whether the formula has left a late write's start behind, and somebody has typed over the present one.
// A typed value counts as a difference from its base, and would be lost on the older start. Its author would have seen the late write,
// had that been there. An edit that raced with it, or that has returned too, meets it as it would have in turn.
func (s *step) isStartOutdated(f *compiledField, formula *lens.Slot, late value.Raw, entries []*entry) bool {
	now := s.formulaValue(s.t, formula.ID, s.unwritten(&s.record.Record, formula), s.decision)
	if s.isSameBare(formula.ID, now, late.Decode()) {
		return false
	}
	isTyped := func(w lens.Write) bool { return f.has(w.Slot) && !w.Increment && w.Base != "" }
	return slices.ContainsFunc(entries, func(e *entry) bool {
		if e.op == nil || WasApplied(e.op) || !slices.ContainsFunc(e.op.Writes, isTyped) {
			return false
		}
		read := field.Rank{Cursor: e.op.Seen.Cursor}
		return read.Position == 0 || read.Epoch == e.stamp.Epoch && !read.Before(s.by.Turn())
	})
}

// startFrom returns the value for which the base of a write stands in a formula's slot.
func (f *compiledField) startFrom(formula int, w *lens.Write) lens.Set {
	return lens.Set{Slot: f.id(formula), Value: encode(f.Plain(f.fold(nil), f.index(w.Slot), w.Base.Apply(w.Value).Decode())[formula].Value)}
}

// startsAgain reports whether the step, which has been overtaken, gives a field another start.
func (s *step) startsAgain(f *compiledField) bool {
	return slices.ContainsFunc(s.note.starts, func(start lens.Set) bool { return f.has(start.Slot) })
}

// unwritten returns a record in which a slot still follows its formula.
func (s *step) unwritten(r *lens.Record, formula *lens.Slot) *lens.Record {
	if !s.t.IsWritten(formula, r.Cells) {
		return r
	}
	bare := *r
	bare.Cells = slices.DeleteFunc(slices.Clone(r.Cells), func(c lens.Cell) bool { return s.t.IsWritten(formula, []lens.Cell{c}) })
	return &bare
}
