package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A merging field starts from what its formula showed to its first writer. If her write was held or lost, a later one may have ended
// the formula from another value. Her start is then noted all the same, and the replay in turn begins with it.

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
	s.note.starts = slices.DeleteFunc(s.note.starts, func(start lens.Set) bool { return start == lens.Set{Slot: slot.ID, Value: present} })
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
