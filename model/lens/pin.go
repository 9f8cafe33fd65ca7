package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An app creates a record in `repairs`, and gives it no kind. Only the collection says which side of the partition it is on, and the
// create writes whatever kind the condition asks for. If the condition is then amended, the record must stay a repair.
// So the create also writes the condition's own slot. That pin holds until somebody writes a field that the condition reads,
// and for as long as the condition finds nothing in other records.

// pin has a create write each of the table's conditions that its fills alone decide.
func (t *Translator) pin(sh *Shape) {
	var cells []Cell
	for _, w := range sh.fills {
		if !slices.ContainsFunc(cells, func(c Cell) bool { return c.Slot == w.Slot }) {
			cells = append(cells, Cell{Set: w.Set})
		}
	}
	slices.SortFunc(cells, func(a, b Cell) int { return int(a.Slot) - int(b.Slot) })
	for _, condition := range sh.Where {
		s := t.Slot(condition.Slot)
		s.condition = s.graph.formulas[slices.IndexFunc(s.graph.formulas, func(f *formula) bool { return f.slot == s })]
		if sh.Part == nil && !s.condition.restsOn((*formula).readsID) && t.values(s.graph.newReading(s), Subject{Record: &Record{Cells: cells}})[0] == condition.Is {
			sh.fills = append(sh.fills, Write{Set: Set{s.ID, Encoded(condition.Is)}, Fill: true})
		}
	}
}

// unpins reports whether a slot is a condition that reads something which a create was given.
func (sh *Shape) unpins(id schema.Slot, given []Write) bool {
	f := sh.BySlot[id].condition
	return f != nil && slices.ContainsFunc(given, func(w Write) bool { return f.reads(sh.BySlot[w.Slot].Slot) })
}

// CreateAgain returns the writes that a create makes to a record which exists, and has these cells. It leaves out the fills,
// but for a pin whose condition the other writes decide. Those would otherwise end the pin of the first create.
func (t *Translator) CreateAgain(cells []Cell, writes []Write) []Write {
	isWritten := func(s *Slot) bool {
		w := find(writes, s.ID)
		return w != nil && !w.Fill
	}
	isInDoubt := func(s *Slot) bool {
		return !isWritten(s) && (t.IsWritten(s, cells) || slices.ContainsFunc(writes, func(w Write) bool { return t.Moves(w.Slot, s.ID) }))
	}
	return slices.DeleteFunc(slices.Clone(writes), func(w Write) bool {
		s := t.Slot(w.Slot)
		return w.Fill && (s == nil || s.condition == nil || s.condition.restsOn((*formula).readsID) ||
			!s.condition.watches(isWritten) || s.condition.watches(isInDoubt))
	})
}

// lastPin returns the index of the last cell of a condition, or -1, and that of the first later cell of another op.
func lastPin(f *formula, cells []Cell) (pin, end int) {
	for pin = len(cells) - 1; pin >= 0 && cells[pin].Slot != f.Slot; {
		pin--
	}
	for end = pin + 1; pin >= 0 && end < len(cells) && cells[end].Stamp == cells[pin].Stamp; {
		end++
	}
	return pin, end
}

// withoutLapsedPin returns some cells without the one that pins a condition, unless that still holds. informed are the formulas that have
// something to go by besides the record's cells.
func (t *Translator) withoutLapsedPin(f *formula, cells []Cell, informed []*formula) []Cell {
	pin, end := lastPin(f, cells)
	overtakes := func(c Cell) bool { return f.watches(func(s *Slot) bool { return t.cellSets(&c, s) }) }
	if pin < 0 || !f.restsOn(func(other *formula) bool { return slices.Contains(informed, other) }) && !slices.ContainsFunc(cells[end:], overtakes) {
		return cells
	}
	return slices.DeleteFunc(slices.Clone(cells), func(c Cell) bool { return c.Slot == f.Slot })
}

// withAmendedConstants returns the cells by which a condition is judged. A create that pinned it also wrote what it asked for. If an
// amendment has since asked for something else, that counts instead, so the record stays on its side even once the pin has lapsed.
// own are those of the cells that no formula gave.
func (t *Translator) withAmendedConstants(f *formula, cells, own []Cell) []Cell {
	if f.slot.condition == nil {
		return cells
	}
	pin, end := lastPin(f, cells)
	if pin < 0 {
		return cells
	}
	constants := f.Else
	if cells[pin].Value.Decode() == true {
		constants = f.Then
	}
	for i := end - 1; i >= 0 && cells[i].Position == cells[pin].Position; i-- {
		isFor := func(k schema.Constant) bool { return k.Slot == cells[i].Slot }
		isAsked := func(other *formula) bool {
			return slices.ContainsFunc(slices.Concat(other.Then, other.Else), func(k schema.Constant) bool { return isFor(k) && Same(k.Value, cells[i].Value.Decode()) })
		}
		if at := slices.IndexFunc(constants, isFor); at >= 0 && cells[i].Wide == nil && !slices.ContainsFunc(f.slot.graph.formulas, isAsked) {
			cells = slices.Clone(cells)
			cells[i].Value = Encoded(constants[at].Value)
		}
	}
	for _, k := range constants { // it may ask for another field altogether
		if !t.IsWritten(t.Slot(k.Slot), own) {
			cells = slices.Insert(slices.Clip(cells), end, Cell{Set: Set{k.Slot, Encoded(k.Value)}})
			end++
		}
	}
	return cells
}

// isInformed reports whether some inputs of f hold the record's id, or anything from another record.
func (f *formula) isInformed(inputs []any) bool {
	for i, in := range f.Inputs {
		children, _ := inputs[i].([]any)
		if in.From == schema.FromID || in.From == schema.FromReferenced && inputs[i] != nil || in.From == schema.FromChildren && len(children) > 0 {
			return true
		}
	}
	return false
}

// restsOn reports whether a test holds for f, or for a formula on which its inputs in the record may depend.
func (f *formula) restsOn(test func(*formula) bool) bool {
	return test(f) || slices.ContainsFunc(f.own.formulas, test)
}

func (f *formula) readsID() bool {
	return slices.ContainsFunc(f.Inputs, func(in schema.Operand) bool { return in.From == schema.FromID })
}

// reads reports whether a write to s, which may be nil, sets something on which f depends.
func (f *formula) reads(s *Slot) bool { return s != nil && f.watches(s.Sets) }

// watches reports whether a test holds for some slot of its own record on which f depends.
func (f *formula) watches(test func(*Slot) bool) bool {
	return f.restsOn(func(f *formula) bool { return slices.ContainsFunc(f.own.slots, test) })
}
