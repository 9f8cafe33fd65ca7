package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// An app creates a record in `repairs`, and gives it no kind. Only the collection says which side of the partition it is on, and the
// create writes whatever kind the condition asks for. If the condition is then amended, the record must stay a repair.
// So the create also writes the condition's own slot. That pin holds until somebody writes a field that the condition reads,
// and for as long as the condition finds nothing in other records.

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
		if sh.Part == nil && !s.condition.restsOn((*formula).readsID) && t.values(s.graph.newReading(s), subject{Record: &Record{Cells: cells}})[0] == condition.Is {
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

// createAgain returns the sets that a create writes to a record which exists. It leaves out its fills, but for a pin whose condition its
// other sets decide. Those would otherwise end the pin of the first create.
func (t *Translator) createAgain(cells []Cell, sets []Set) []Set {
	written := WithoutFills(sets)
	isWritten := func(s *slot) bool {
		return slices.ContainsFunc(written, func(set Set) bool { return set.Slot == s.id })
	}
	isInDoubt := func(s *slot) bool {
		marks := func(set Set) bool { from := t.slot(set.Slot); return from != nil && from.sets(s) }
		return !isWritten(s) && (slices.ContainsFunc(sets, marks) || slices.ContainsFunc(cells, func(c Cell) bool { return marks(c.Set) }))
	}
	for _, set := range sets {
		if s := t.slot(set.Slot); s != nil && s.condition != nil && set.IsFill() && !s.condition.restsOn((*formula).readsID) &&
			s.condition.watches(isWritten) && !s.condition.watches(isInDoubt) {
			written = append(written, set)
		}
	}
	return written
}

// RestOfCreate returns what an update must set to stand for some of a create's sets, in a record that exists. It keeps the pins, unless
// nothing else is left. An update that has a pin is applied as a second create is.
func (t *Translator) RestOfCreate(sets []Set) []Set {
	if len(WithoutFills(sets)) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(sets), func(set Set) bool { return set.IsFill() && !t.isPin(set) })
}

func (t *Translator) isPin(set Set) bool {
	s := t.slot(set.Slot)
	return s != nil && s.condition != nil
}

// pinsLast returns the sets of a create with its pins at the end, so that its own fills are not taken for later writes.
func (t *Translator) pinsLast(sets []Set) []Set {
	if !slices.ContainsFunc(sets, t.isPin) {
		return sets
	}
	pins := slices.DeleteFunc(slices.Clone(sets), func(set Set) bool { return !t.isPin(set) })
	return append(slices.DeleteFunc(slices.Clone(sets), t.isPin), pins...)
}

// withoutLapsedPin returns some cells without the one that pins a condition, unless that still holds. informed are the formulas that have
// something to go by besides the record's cells.
func (t *Translator) withoutLapsedPin(f *formula, cells []Cell, informed []*formula) []Cell {
	isPin, pin := func(c Cell) bool { return c.Slot == f.Slot }, len(cells)-1
	for pin >= 0 && !isPin(cells[pin]) {
		pin--
	}
	if pin < 0 || !f.restsOn(func(other *formula) bool { return slices.Contains(informed, other) }) &&
		!slices.ContainsFunc(cells[pin:], func(c Cell) bool { return f.reads(t.slot(c.Slot)) }) {
		return cells
	}
	return slices.DeleteFunc(slices.Clone(cells), isPin)
}

// withAmendedConstants returns the cells by which a condition is judged. A create that pinned it also wrote what it asked for. If an
// amendment has since asked for something else, that counts instead, so the record stays on its side even once the pin has lapsed.
// own are those of the cells that no formula gave.
func (t *Translator) withAmendedConstants(f *formula, cells, own []Cell) []Cell {
	pin := len(cells) - 1
	for pin >= 0 && (f.slot.condition == nil || cells[pin].Slot != f.Slot) {
		pin--
	}
	if pin < 0 {
		return cells
	}
	constants := f.Else
	if cells[pin].Value.Decode() == true {
		constants = f.Then
	}
	for i := pin - 1; i >= 0 && cells[i].Position == cells[pin].Position; i-- {
		isFor := func(k schema.Constant) bool { return k.Slot == cells[i].Slot }
		isAsked := func(other *formula) bool {
			return slices.ContainsFunc(slices.Concat(other.Then, other.Else), func(k schema.Constant) bool { return isFor(k) && same(k.Value, cells[i].Value.Decode()) })
		}
		if at := slices.IndexFunc(constants, isFor); at >= 0 && !cells[i].contested() && !slices.ContainsFunc(f.slot.graph.formulas, isAsked) {
			cells = slices.Clone(cells)
			cells[i].Value, _ = value.Encode(constants[at].Value) // the catalog has checked it
		}
	}
	for _, k := range constants { // it may ask for another field altogether
		if !slices.ContainsFunc(own, func(c Cell) bool { s := t.slot(c.Slot); return s != nil && s.sets(t.slot(k.Slot)) }) {
			v, _ := value.Encode(k.Value)
			cells = slices.Insert(slices.Clip(cells), pin, Cell{Set: Set{Slot: k.Slot, Value: v}})
			pin++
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
func (f *formula) reads(s *slot) bool { return s != nil && f.watches(s.sets) }

// watches reports whether a test holds for some slot of its own record on which f depends.
func (f *formula) watches(test func(*slot) bool) bool {
	return f.restsOn(func(f *formula) bool { return slices.ContainsFunc(f.own.slots, test) })
}
