package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Suppose that a sum is 10, and that Ana adds 100 and then 1. If her first edit is rejected, her second still goes from
// 110 to 111, and must make 11. She has missed nobody's write, so nothing else would make it merge.
//
// The log does not say that the earlier edit was rejected, only that there was one. So every such write merges with
// whatever the record holds. If that is its base, as it usually is, the result is its value. rebase.go does the same for a field with no rule.

// isOnTop reports whether the write is a difference from a base that the record may never have held: one that an
// edit of its device had made while that had no verdict. A rejected edit that is made again no longer says so, and counts too.
func (w *write) isOnTop() bool {
	return w.op.followsPending() && w.rule(w.slot, &w.from) != Last
}

func (op *Op) followsPending() bool {
	for e := range op.Follows.All {
		if e.Shown || e.Seq == 0 {
			return true
		}
	}
	return false
}

// groundOf returns the last cell that the write overwrites, if the write must merge with it even though its author had seen it.
func (w *write) groundOf(cells []Cell, base value.Diff) *Cell {
	if i := w.lastOverwritten(cells, w.slot); i >= 0 && w.isOnTop() {
		return &cells[i]
	}
	return w.finerSum(cells, base)
}

// mergeOntoNothing merges a write that is on top with a slot that has no value, if that is known without a lens. It
// reports whether it did.
func (w *write) mergeOntoNothing(cells []Cell, diff value.Diff) bool {
	if !w.isOnTop() || w.endsFormula(cells) {
		return false
	}
	s, rule := w.slot, w.rule(w.slot, &w.from)
	var theirs any
	switch i := w.lastOverwritten(cells, s); {
	case i < 0 && !s.altered && !s.amendable:
		theirs = s.fallback.Decode()
	case i < 0 || cells[i].Slot != s.id || cells[i].Value != value.Null || cells[i].Merge != nil || !w.saw(&cells[i].Stamp):
		return false
	}
	base, ok := w.baseOf(diff)
	if rule == Sum && theirs == nil && base != nil {
		theirs = 0.0
	}
	merged, _, fits := rule.merge(s, base, theirs, w.cell.Value.Decode())
	if !ok || !fits {
		return false
	}
	w.cell.Value, _ = value.Encode(merged) // it fits the slot
	return true
}

// contestNothing is for a write that is on top, if nothing has given its field a value, and only a lens can tell what it
// then holds. An amendment may change that, so the fold merges the write with it. It reports whether the cell is now contested.
func (w *write) contestNothing(cells []Cell, diff value.Diff) bool {
	s := w.slot
	if !w.isOnTop() || w.endsFormula(cells) || w.finerSum(cells, diff) != nil && w.lastOverwritten(cells, s) < 0 {
		return false
	} else if i := w.lastOverwritten(cells, s); i >= 0 && (cells[i].Value != value.Null || cells[i].Merge != nil || cells[i].Slot == s.id) {
		return false
	} else if i < 0 && !s.altered && !s.amendable {
		return false
	}
	base, ok := w.baseOf(diff)
	if !ok || base == nil || w.cell.Value == value.Null || same(base, w.cell.Value.Decode()) {
		return false
	}
	w.cell.Base, w.cell.Merge = diff, &Merge{Contested: []Contest{{s.id, w.rule(s, &w.from)}}, Horizon: max(w.era(&w.from).latest, w.from.Version)}
	return true
}

// FigureUnder returns the base of a write to a sum, if the write is on top and both of its figures are numbers.
func (t *Translator) FigureUnder(op *Op, set *Set, from *Origin) (base value.Raw, ok bool) {
	s := t.slot(set.Slot)
	if s == nil || set.Base == "" || !op.followsPending() || t.rule(s, from) != Sum || !s.def.Type.Holds(set.Value) {
		return "", false
	}
	base = set.Base.Apply(set.Value)
	return base, s.def.Type.Holds(base)
}

// Races reports whether a record has a write to a field that the author of an op had not seen.
func (t *Translator) Races(record *Record, op *Op, field schema.Slot, from *Origin) bool {
	return slices.ContainsFunc(record.Cells, func(c Cell) bool {
		return t.Moves(c.Slot, field) && slices.ContainsFunc(c.writers(), func(s Stamp) bool { return !from.saw(&s, op.Follows) })
	})
}
