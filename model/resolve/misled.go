package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// maxShownStates is how many of a record's states a repair searches for the figure that an author was shown.
const maxShownStates = 16

// wasMisled reports whether the base of a write is a figure that a function showed before it was amended, and notes that.
func (s *step) wasMisled(f *compiledField, w *lens.Write) bool {
	if slices.Contains(s.note.misled, w.Slot) {
		return true
	} else if s.record == nil || w.Base == "" || !s.IsAmended(w.Slot, 0) {
		return false
	}
	base := w.Base.Apply(w.Value)
	for t := range s.t.Replaced(0) {
		slot := t.Slot(w.Slot)
		shows := func(cells []lens.Cell) bool { return encode(t.FoldField(slot, cells)[slot.Index].Value) == base }
		var isShown bool
		switch {
		case slot == nil:
		case s.repair != nil:
			isShown = slices.ContainsFunc(s.repair.shown, shows)
		case len(f.formulas) > 0:
			isShown = encode(t.Values(s.key.ID, &s.record.Record, s.decision, []schema.Slot{w.Slot})[0]) == base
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

// show adds the logged cells on top of which an entry was first decided.
func (how *repairing) show(cells []lens.Cell, e *entry) {
	for _, start := range decodeNote(e.note).starts {
		cells = append([]lens.Cell{{Set: start}}, cells...)
	}
	how.shown = append(how.shown[max(len(how.shown)+1-maxShownStates, 0):], cells)
}
