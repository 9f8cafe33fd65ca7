package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// maxShownStates is how many of a record's states a repair searches for the figure that an author was shown.
const maxShownStates = 16

// wasMisled reports whether the base of a write is a figure that a function showed before it was amended, and notes that.
func (s *step) wasMisled(f *compiledField, w *lens.Write) bool {
	if slices.Contains(s.note.misled, w.Slot) {
		return true
	} else if s.record == nil || w.Base == "" || !s.IsAmended(w.Slot, 0) {
		return false
	} else if s.repair != nil && !s.repair.present.IsAmended(w.Slot, s.repair.sound) {
		return false // an earlier repair may have replaced the logged cells, so nobody was shown what a former function makes of them
	}
	base := w.Base.Apply(w.Value)
	for t := range s.t.Replaced(0) {
		slot := t.Slot(w.Slot)
		shows := func(cells []lens.Cell) bool { return encode(t.FoldField(slot, cells)[slot.Index].Value) == base }
		var isShown bool
		switch {
		case slot == nil:
		case s.repair != nil:
			isShown = slices.ContainsFunc(s.repair.shown, func(state shownState) bool { return shows(state.cells) })
		case len(f.formulas) > 0 && (s.decision == nil || !s.decision.withholds(w.Slot)):
			isShown = encode(s.formulaValue(t, w.Slot, &s.record.Record, s.decision)) == base
		default:
			isShown = shows(s.claims.cells)
		}
		if isShown {
			s.note.misled = append(s.note.misled, w.Slot)
			return true
		}
	}
	return false
}

// reportRepeatedView reports a program's write, with no base, of the very value that a function showed in the field before it was amended.
// It may have read that, and only be saving it again. A typed value is spelled alike, so the write stands, and the conflict is with itself.
func (s *step) reportRepeatedView(f *compiledField, w *lens.Write, before []lens.Cell) {
	isUndated := s.by.Program && (w.Base == "" || s.by.WholeCopy) && !w.Increment
	if !isUndated || s.writesFromNote() || f == deletedField || !s.IsAmended(w.Slot, 0) {
		return
	}
	own := f.index(w.Slot)
	bare := func(v value.Raw) value.Raw { return encode(f.slots[own].Bare(v.Decode())) }
	replaced := encode(f.fold(before)[own].Value)
	isRepeated := func(view value.Raw) bool { return bare(view) == bare(w.Value) }
	if isRepeated(replaced) || slices.ContainsFunc(s.effect.Opened, f.isLostIn) { // a conflict offers the replaced value already
		return
	} else if !slices.Contains(s.note.misled, w.Slot) {
		if s.decision == nil || !slices.ContainsFunc(s.formerViews(w.Slot, before), isRepeated) || !s.predatesAmendment(f, before) {
			return
		}
		s.note.misled = append(s.note.misled, w.Slot)
	}
	s.doubt(w.Slot, replaced, encode(f.fold(s.claims.cells)[own].Value))
}

// predatesAmendment reports whether a field has been amended since it was last written, so that a former function has shown some cells.
func (s *step) predatesAmendment(f *compiledField, cells []lens.Cell) bool {
	var last lens.Stamp
	for i := range cells {
		if f.has(cells[i].Slot) {
			last = cells[i].Stamp
		}
	}
	s.readsBeyondHeads = true
	for _, raw := range s.record.entries(0) {
		if e, _ := raw.head(); e.stamp == last && (e.kind == stepEntry || e.kind == birthEntry) {
			return s.IsAmended(f.id(0), e.revision)
		}
	}
	return last != lens.Stamp{}
}

// A shownState is the logged cells on top of which a step was first decided, with the step's number in its record's history.
type shownState struct {
	cells []lens.Cell
	// repaired are the cells that the repair has given the record at that point.
	repaired []lens.Cell
	ordinal  int
}

// show adds the state before an entry, which follows so many steps of the replay.
func (how *repairing) show(cells, repaired []lens.Cell, e *entry, ordinal int) {
	if how.ordinals != nil {
		ordinal = how.ordinals[ordinal]
	}
	for len(how.shown) > 0 && how.shown[0].ordinal <= ordinal-maxShownStates {
		how.shown = how.shown[1:]
	}
	for _, start := range decodeNote(e.note).starts {
		cells, repaired = append([]lens.Cell{{Set: start}}, cells...), append([]lens.Cell{{Set: start}}, repaired...)
	}
	how.shown = append(how.shown, shownState{cells, slices.Clip(repaired), ordinal})
}
