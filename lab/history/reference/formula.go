package reference

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

type formula struct {
	*schema.Formula
	version uint32
	program *expr.Program
}

// values returns the slots of a record as the first so many formulas and then its cells leave them.
func (s *Space) values(t *Translator, k Key, formulas int) slots {
	r, first, informed := s.record(k), []*cell(nil), []schema.Slot(nil)
	for i, f := range t.formulas[:formulas] {
		if t.slot(f.Slot).Table != k.Table {
			continue
		}
		own, inputs := t.asAmended(r, f).foldAfter(t, k.Table, first), make([]any, len(f.Inputs))
		for j, in := range f.Inputs {
			inputs[j] = s.operand(t, in, k.ID, own, i)
			if in.From == schema.FromReferenced && inputs[j] != nil || in.From == schema.FromChildren && len(inputs[j].([]any)) > 0 {
				informed = append(informed, f.Slot)
			}
		}
		if v, err := f.program.Eval(inputs); err == nil && holds(t.slot(f.Slot).Type, v) {
			first = append(first, &cell{Stamp: Stamp{Version: f.version}, slot: f.Slot, value: v})
		}
	}
	return t.unpinned(r, informed).foldAfter(t, k.Table, first)
}

func (s *Space) operand(t *Translator, in schema.Operand, id string, own slots, formulas int) any {
	switch in.From {
	case schema.FromID:
		return id
	case schema.FromRecord:
		return own[in.Slot].value
	case schema.FromReferenced:
		target, _ := own[in.Via].value.(string)
		if k := (Key{t.slot(in.Slot).Table, target}); s.record(k).live() {
			return s.values(t, k, formulas)[in.Slot].value
		}
		return nil
	}
	if in.Key != 0 {
		id, _ = own[in.Key].value.(string)
	}
	born := map[Key]uint64{}
	for _, k := range s.keys() {
		if r := s.record(k); k.Table == t.slot(in.Slot).Table && r.live() && id != "" && r.text(in.Via) == id {
			born[k] = r.born
		}
	}
	all := []any{}
	for _, k := range slices.SortedFunc(maps.Keys(born), func(a, b Key) int { return cmp.Compare(born[a], born[b]) }) {
		if v := s.values(t, k, formulas)[in.Slot].value; v != nil {
			all = append(all, v)
		}
	}
	return all
}

// asAmended returns a record as a condition judges it: what a create wrote to meet the condition is what that now asks for.
func (t *Translator) asAmended(r *record, f formula) *record {
	pin := -1
	for i, c := range r.cells {
		if c.slot == f.Slot && t.conditions[f.Slot] {
			pin = i
		}
	}
	if pin < 0 {
		return r
	}
	var asked []schema.Constant
	for _, other := range t.formulas {
		asked = slices.Concat(asked, other.Then, other.Else)
	}
	cells := slices.Clone(r.cells)
	for i, c := range cells[:pin] {
		isAsked := slices.ContainsFunc(asked, func(k schema.Constant) bool { return k.Slot == c.slot && reflect.DeepEqual(k.Value, c.value) })
		for _, k := range map[any][]schema.Constant{true: f.Then, false: f.Else}[cells[pin].value] {
			if k.Slot == c.slot && c.Position == cells[pin].Position && c.contested == nil && !isAsked {
				cells[i] = &cell{Stamp: c.Stamp, slot: c.slot, value: k.Value}
			}
		}
	}
	var added []*cell
	for _, k := range map[any][]schema.Constant{true: f.Then, false: f.Else}[cells[pin].value] {
		if !slices.ContainsFunc(cells, func(c *cell) bool { return slices.Contains(t.carry(c.slot, func(lens, bool) {}), k.Slot) }) {
			added = append(added, &cell{Stamp: cells[pin].Stamp, slot: k.Slot, value: k.Value})
		}
	}
	return &record{cells: slices.Insert(cells, pin, added...)}
}

// foldAfter returns the record's slots as they would be had these cells come before its own.
func (r *record) foldAfter(t *Translator, table schema.Slot, first []*cell) slots {
	if first == nil {
		return r.fold(t, table)
	}
	return (&record{cells: slices.Concat(first, r.cells)}).fold(t, table)
}

// meets reports whether a record meets the conditions of a table of v.
func (s *Space) meets(t *Translator, v *schema.Version, table *schema.Table, id string) bool {
	conditions := slices.Clone(table.Where)
	for _, other := range t.versions {
		for _, slot := range other.Narrows {
			if t.slot(slot).Table == table.Slot && !t.descends(v.Number, other.Number) && !t.knowsInputs(v, slot) {
				conditions = append(conditions, schema.Condition{Slot: slot, Is: true})
			}
		}
	}
	if len(conditions) == 0 {
		return true
	}
	values := s.values(t, Key{table.Slot, id}, len(t.formulas))
	return !slices.ContainsFunc(conditions, func(c schema.Condition) bool { return values[c.Slot].value != c.Is })
}

// knowsInputs reports whether a version, or an ancestor, shows, consumes or reads a slot that a condition reads.
func (t *Translator) knowsInputs(v *schema.Version, condition schema.Slot) bool {
	var used []schema.Slot
	for ; v != nil; v = t.versions[v.Parent] {
		for _, f := range t.fields(v.Number, condition) {
			used = append(used, f.Slot)
		}
		for _, l := range v.Lenses {
			used = append(used, l.Consumes...)
		}
		for _, f := range v.Formulas {
			for _, in := range f.Inputs {
				if in.From != schema.FromID {
					used = append(used, in.Slot)
				}
			}
		}
	}
	return slices.ContainsFunc(t.formulas, func(f formula) bool {
		return f.Slot == condition && slices.ContainsFunc(f.Inputs, func(in schema.Operand) bool { return slices.Contains(used, in.Slot) })
	})
}

// meet adds to a create what makes the table's conditions hold, the newest first.
func (t *Translator) meet(table *schema.Table, op *Op) {
	for _, c := range slices.Backward(table.Where) {
		f := t.formulas[slices.IndexFunc(t.formulas, func(f formula) bool { return f.Slot == c.Slot })]
		for _, set := range map[bool][]schema.Constant{true: f.Then, false: f.Else}[c.Is] {
			if op.find(set.Slot) < 0 {
				op.Sets = append(op.Sets, Set{Slot: set.Slot, Value: set.Value})
			}
		}
	}
}

// pinned returns the formulas on which a condition rests, itself among them, and the slots that they read in the record. It is
// not ok if any reads the id.
func (t *Translator) pinned(condition schema.Slot) (basis, inputs []schema.Slot, ok bool) {
	joined := []schema.Slot{condition}
	for _, f := range slices.Backward(t.formulas) {
		if !slices.Contains(joined, f.Slot) {
			continue
		}
		basis = append(basis, f.Slot)
		for _, in := range f.Inputs {
			if in.From == schema.FromID {
				return nil, nil, false
			}
			own := map[schema.OperandSource]schema.Slot{schema.FromRecord: in.Slot, schema.FromReferenced: in.Via, schema.FromChildren: in.Key}[in.From]
			if own != 0 {
				inputs, joined = append(inputs, own), append(joined, own)
			}
		}
		for j := 0; j < len(joined); j++ {
			for _, l := range t.lenses {
				if sides := slices.Concat(l.Consumes, l.Introduces); slices.Contains(sides, joined[j]) {
					joined = append(joined, slices.DeleteFunc(sides, func(s schema.Slot) bool { return slices.Contains(joined, s) })...)
				}
			}
		}
	}
	return basis, inputs, true
}

func (t *Translator) marksAny(slot schema.Slot, others []schema.Slot) bool {
	return slices.ContainsFunc(t.marks(slot), func(s schema.Slot) bool { return slices.Contains(others, s) })
}

// pin adds to a create each condition that it meets, and that reads nothing which it was given.
func (t *Translator) pin(table *schema.Table, given []Set, op *Op) {
	trial, r := NewSpace(), &record{}
	for _, set := range slices.SortedFunc(slices.Values(op.Sets), func(a, b Set) int { return cmp.Compare(a.Slot, b.Slot) }) {
		r.cells = append(r.cells, &cell{slot: set.Slot, value: set.Value, fill: t.fillsPart(set)})
	}
	trial.records[op.Key] = r
	for _, c := range table.Where {
		_, inputs, ok := t.pinned(c.Slot)
		if ok && !slices.ContainsFunc(given, func(set Set) bool { return t.marksAny(set.Slot, inputs) }) && trial.values(t, op.Key, len(t.formulas))[c.Slot].value == c.Is {
			op.Sets = append(op.Sets, Set{Slot: c.Slot, Value: c.Is, Base: new(any(c.Is))})
		}
	}
}

// createAgain returns the sets of a create whose record exists.
func (t *Translator) createAgain(r *record, sets []Set) []Set {
	isFill := func(set Set) bool { return set.Base != nil && reflect.DeepEqual(*set.Base, set.Value) }
	return slices.DeleteFunc(slices.Clone(sets), func(set Set) bool {
		if !isFill(set) || !t.conditions[set.Slot] {
			return isFill(set)
		}
		_, watched, _ := t.pinned(set.Slot)
		decides := false
		for _, slot := range watched {
			marks := func(other schema.Slot) bool { return slices.Contains(t.marks(other), slot) }
			if slices.ContainsFunc(sets, func(s Set) bool { return s.Slot == slot && !isFill(s) }) {
				decides = true
			} else if slices.ContainsFunc(sets, func(s Set) bool { return marks(s.Slot) }) || slices.ContainsFunc(r.cells, func(c *cell) bool { return marks(c.slot) }) {
				return true
			}
		}
		return !decides
	})
}

// pinsLast returns an op's sets in the order in which they are applied.
func (t *Translator) pinsLast(op Op) (sets []Set) {
	var pins []Set
	for _, set := range op.Sets {
		if t.conditions[set.Slot] {
			pins = append(pins, set)
		} else {
			sets = append(sets, set)
		}
	}
	return append(sets, pins...)
}

// unpinned returns a record without the pins that have lapsed, given the formulas that have found something in other records.
func (t *Translator) unpinned(r *record, informed []schema.Slot) *record {
	for i := 0; r != nil && i < len(r.cells); i++ {
		if !t.conditions[r.cells[i].slot] {
			continue
		}
		basis, inputs, ok := t.pinned(r.cells[i].slot)
		if !ok || slices.ContainsFunc(basis, func(f schema.Slot) bool { return slices.Contains(informed, f) }) ||
			slices.ContainsFunc(r.cells[i:], func(c *cell) bool { return t.marksAny(c.slot, inputs) }) {
			return t.unpinned(&record{cells: slices.Concat(r.cells[:i], r.cells[i+1:])}, informed)
		}
	}
	return r
}

// asPart makes an update of an op on a table that shows part of another's records.
func (t *Translator) asPart(table *schema.Table, op *Op) {
	for i := 0; op.Kind == Delete && i < len(table.Fields); i++ {
		def := t.slot(table.Fields[i].Slot)
		blank := def.Default
		if blank == nil && def.Required {
			blank = def.Type.Zero()
		}
		op.Sets = append(op.Sets, Set{Slot: table.Fields[i].Slot, Value: blank})
	}
	op.Kind = Update
}
