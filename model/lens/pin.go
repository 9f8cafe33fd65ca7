package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An app creates a record in `repairs`, and gives it no kind. Only the collection says which side of the partition it is on, and the
// create writes whatever kind the condition asks for. If the condition is then amended, the record must stay a repair.
// So the create also writes the condition's own slot. That pin holds until somebody writes a field that the condition reads.

// pin has a create write each of the table's conditions that its fills alone decide.
func (t *Translator) pin(sh *shape) {
	var cells []Cell
	for _, set := range sh.fills {
		if !slices.ContainsFunc(cells, func(c Cell) bool { return c.Slot == set.Slot }) {
			cells = append(cells, Cell{Set: set})
		}
	}
	slices.SortFunc(cells, func(a, b Cell) int { return int(a.Slot) - int(b.Slot) })
	for _, condition := range sh.Where {
		s := t.slot(condition.Slot)
		s.condition = s.graph.formulas[slices.IndexFunc(s.graph.formulas, func(f *formula) bool { return f.slot == s })]
		if sh.Part == nil && s.condition.readsOnlyCells() && t.values(s.graph.newReading(s), subject{Record: &Record{Cells: cells}})[0] == condition.Is {
			is, _ := value.Encode(condition.Is)
			sh.fills = append(sh.fills, Set{Slot: s.id, Value: is, Base: value.MakeDiff(is, is)})
		}
	}
}

// unpins reports whether a slot is a condition that reads something which a create was given.
func (sh *shape) unpins(id schema.Slot, given []Set) bool {
	f := sh.bySlot[id].condition
	return f != nil && slices.ContainsFunc(given, func(set Set) bool { return f.reads(sh.bySlot[set.Slot].slot) })
}

// withoutLapsedPin returns some cells without the one that pins a condition, unless that still holds.
func (t *Translator) withoutLapsedPin(f *formula, cells []Cell) []Cell {
	pin := slices.IndexFunc(cells, func(c Cell) bool { return c.Slot == f.Slot })
	if pin < 0 || f.readsOnlyCells() && !slices.ContainsFunc(cells[pin:], func(c Cell) bool { return f.reads(t.slot(c.Slot)) }) {
		return cells
	}
	return slices.Delete(slices.Clone(cells), pin, pin+1)
}

// readsOnlyCells reports whether the value of f can change only by a write to its own record.
func (f *formula) readsOnlyCells() bool {
	return len(f.own.formulas) == 0 && !slices.ContainsFunc(f.Inputs, func(in schema.Operand) bool { return in.From != schema.FromRecord })
}

// reads reports whether a write to s, which may be nil, sets an input of f.
func (f *formula) reads(s *slot) bool { return s != nil && slices.ContainsFunc(f.own.slots, s.sets) }
