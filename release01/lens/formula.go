package lens

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A formula gives a slot its value until it is first written: `due` starts as `created + 30 days`.
//
// The fold knows nothing of this. A reader evaluates the formula over the record as it is now, and
// puts the result in front of the record's cells, as if it had been written before any of them. So
// a real write replaces it, later lenses carry it, and no verdict, conflict or pruning involves it.
type formula struct {
	*schema.Formula
	slot    *slot
	program *expr.Program
	own     *reading   // of the inputs that are in the record itself, if there are any
	others  []*reading // for each input that is in another record
}

// A reading is some slots of one table, and all that a fold needs in order to give their values.
type reading struct {
	slots    []*slot
	shape    *shape     // it has only a graph and the slots to show
	formulas []*formula // those on which the slots may depend, oldest first
}

// A subject is a record that is being read. src, its space, may be nil.
type subject struct {
	id string
	*Record
	src Source
}

// A recall is a space, with what one read has worked out in other records. Each of a site's readings may need the site's
// mean, which needs every reading. Without it, the work would multiply with each formula in such a chain.
type recall struct {
	Source
	inputs map[recalled]any
}

// recalled names an input of a formula, in the record or the children that have this id.
type recalled struct {
	*reading
	id string
}

// recalling returns the value of an input in other records, which it finds only once in a read.
func recalling(src Source, r *reading, id string, find func(Source) any) any {
	known, ok := src.(*recall)
	if src == nil {
		return find(nil)
	} else if !ok {
		return find(&recall{src, map[recalled]any{}})
	}
	v, ok := known.inputs[recalled{r, id}]
	if !ok {
		v = find(known)
		known.inputs[recalled{r, id}] = v
	}
	return v
}

// newReading returns a reading of some slots, which are all of g. It takes in the formulas that g
// has so far, which for an input of a formula are only the older ones: so there are no cycles.
func (g *graph) newReading(slots ...*slot) *reading {
	r := &reading{slots: slots, shape: &shape{graph: g, shown: g.newSet()}}
	r.shape.shown.add(slots...)
	linked := g.withLensed(slices.Clone(r.shape.shown))
	for _, f := range slices.Backward(g.formulas) {
		if linked.has(f.slot) {
			r.formulas = append(r.formulas, f)
			linked.add(f.own.slots...)
			g.withLensed(linked)
		}
	}
	slices.Reverse(r.formulas)
	return r
}

// withLensed adds to a set every slot that lenses join to one of its own, and returns it.
func (g *graph) withLensed(set slotSet) slotSet {
	for grew := len(g.formulas) > 0; grew; {
		before := slices.Clone(set)
		for _, l := range g.lenses {
			if set.hasAny(l.up.from) || set.hasAny(l.up.to) {
				set.add(l.up.from...)
				set.add(l.up.to...)
			}
		}
		grew = !slices.Equal(before, set)
	}
	return set
}

func (t *Translator) addFormula(from *schema.Formula) (err error) {
	f := &formula{Formula: from, slot: t.slot(from.Slot), others: make([]*reading, len(from.Inputs))}
	if f.program, err = expr.Compile(from.Value); err != nil {
		return fmt.Errorf("the formula of %s: %w", f.slot.def.Name, err)
	}
	var own []*slot
	for i, in := range from.Inputs {
		switch in.From {
		case schema.FromRecord:
			own = append(own, t.slot(in.Slot))
		case schema.FromReferenced:
			own = append(own, t.slot(in.Via))
		case schema.FromChildren:
			t.slot(in.Via).link = true
			if in.Key != 0 {
				own = append(own, t.slot(in.Key))
			}
		}
		if in.Via != 0 {
			f.others[i] = t.slot(in.Slot).graph.newReading(t.slot(in.Slot))
		}
	}
	f.own = f.slot.graph.newReading(own...)
	f.slot.graph.formulas = append(f.slot.graph.formulas, f)
	return nil
}

// started returns the cells of a record, after one for each of these formulas that has a value.
func (t *Translator) started(formulas []*formula, of subject) []Cell {
	cells, count := of.Cells, 0
	if len(formulas) > 0 && slices.ContainsFunc(cells, Cell.isSummary) { // it would hide the formulas' cells
		cells = slices.DeleteFunc(slices.Clone(cells), Cell.isSummary)
	}
	var informed []*formula
	for _, f := range formulas {
		inputs := t.inputs(f, of, t.withAmendedConstants(f, cells, of.Cells))
		if f.isInformed(inputs) {
			informed = append(informed, f)
		}
		if f.slot.condition != nil {
			cells = t.withoutLapsedPin(f, cells, informed)
		}
		if v, _ := f.run(inputs); v != value.Null {
			cells = slices.Insert(slices.Clip(cells), count, Cell{Set: Set{Slot: f.Slot, Value: v}})
			count++
		}
	}
	return cells
}

// run returns the formula's value, which is null if it fails.
func (f *formula) run(inputs []any) (_ value.Raw, failed bool) {
	v, err := f.program.Eval(inputs)
	if err != nil || v != nil && !fits(&f.slot.def.Type, v) {
		return value.Null, true
	}
	raw, _ := value.Encode(v)
	return raw, false
}

// inputs returns the inputs of f, given cells that start with those of the formulas before it.
func (t *Translator) inputs(f *formula, of subject, cells []Cell) []any {
	own, inputs := t.valuesIn(f.own, cells), make([]any, len(f.Inputs))
	for i, in := range f.Inputs {
		switch in.From {
		case schema.FromID:
			inputs[i] = of.id
		case schema.FromRecord:
			inputs[i], own = own[0], own[1:]
		case schema.FromReferenced:
			id := text(own[0])
			inputs[i], own = recalling(of.src, f.others[i], id, func(src Source) any { return t.referenced(f.others[i], id, src) }), own[1:]
		case schema.FromChildren:
			id := of.id
			if in.Key != 0 {
				id, own = text(own[0]), own[1:]
			}
			inputs[i] = recalling(of.src, f.others[i], id, func(src Source) any { return t.ofChildren(f.others[i], in.Via, subject{id, nil, src}) })
		}
	}
	return inputs
}

func (t *Translator) referenced(r *reading, id string, src Source) any {
	if src == nil || id == "" {
		return nil
	}
	if record := src.Record(r.slots[0].def.Table, id); record.Status() == Live {
		return t.values(r, subject{id, record, src})[0]
	}
	return nil
}

func (t *Translator) ofChildren(r *reading, link schema.Slot, parent subject) []any {
	var children []subject
	if parent.src != nil && parent.id != "" {
		for id, child := range parent.src.Children(r.slots[0].def.Table, link, parent.id) {
			if child.Status() == Live && child.Text(link) == parent.id {
				children = append(children, subject{id, child, parent.src})
			}
		}
	}
	slices.SortFunc(children, func(a, b subject) int { return cmp.Compare(a.Born, b.Born) })
	values := []any{}
	for _, child := range children {
		if v := t.values(r, child)[0]; v != nil {
			values = append(values, v)
		}
	}
	return values
}

// values returns what the slots of a reading hold in a record.
func (t *Translator) values(r *reading, of subject) []any {
	return t.valuesIn(r, t.started(r.formulas, of))
}

func (t *Translator) valuesIn(r *reading, cells []Cell) []any {
	f := t.fold(r.shape, cells)
	defer f.release()
	values := make([]any, len(r.slots))
	for i, s := range r.slots {
		values[i] = f.states[s.index].value
	}
	return values
}
