package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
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

// A shownState is the logged cells on top of which a step was first decided, with the step's number in its record's history.
type shownState struct {
	cells   []lens.Cell
	ordinal int
}

// show adds the state before an entry, which follows so many steps of the replay.
func (how *repairing) show(cells []lens.Cell, e *entry, ordinal int) {
	if how.ordinals != nil {
		ordinal = how.ordinals[ordinal]
	}
	for len(how.shown) > 0 && how.shown[0].ordinal <= ordinal-maxShownStates {
		how.shown = how.shown[1:]
	}
	for _, start := range decodeNote(e.note).starts {
		cells = append([]lens.Cell{{Set: start}}, cells...)
	}
	how.shown = append(how.shown, shownState{cells, ordinal})
}
