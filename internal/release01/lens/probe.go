package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
)

// A Crossing is one direction of one lens, for tools that try a lens on its own.
type Crossing struct{ hop *hop }

// Crossings returns both directions of l, which must be a lens of t's catalog.
func (t *Translator) Crossings(l *schema.Lens) (up, down Crossing) {
	first := t.slot(l.Introduces[0])
	lenses := first.graph.lenses
	found := lenses[slices.IndexFunc(lenses, func(e edge) bool { return slices.Contains(e.up.to, first) })]
	return Crossing{found.up}, Crossing{found.down}
}

// Run carries values across as the fold would, and reports whether any output failed. Each value
// must be null, or of its slot's type. A conversion of items runs without its memories, which would hide its mistakes.
func (c Crossing) Run(in []any) (out []any, failed bool) {
	f := newFold(c.hop.from[0].graph)
	defer f.release()
	for i, s := range c.hop.from {
		f.states[s.index] = state{value: in[i]}
	}
	converts := c.hop.items != nil && c.hop.items.Computes()
	if converts && len(in) > 1 {
		f.states[c.hop.from[1].index] = state{}
	}
	f.run(c.hop)
	out = make([]any, len(c.hop.to))
	for i, s := range c.hop.to {
		out[i], failed = f.states[s.index].value, failed || f.states[s.index].untranslated
	}
	if converts {
		clear(out[1:])
		failed = failed || len(c.hop.items.Gaps(in[0], out[0])) > 0
	}
	return out, failed
}

// Values returns what some slots of r's table hold in r, whether or not any version shows them.
func (t *Translator) Values(id string, r *Record, src Source, slots []schema.Slot) []any {
	wanted := t.lookUp(slots)
	return t.values(wanted[0].graph.newReading(wanted...), subject{id, r, src})
}

// Inputs returns what the formula of a slot reads in r.
func (t *Translator) Inputs(id string, r *Record, src Source, slot schema.Slot) []any {
	f, of := t.formulaOf(slot), subject{id, r, src}
	return t.inputs(f, of, t.started(f.own.formulas, of))
}

// Compute runs the formula of a slot.
func (t *Translator) Compute(slot schema.Slot, inputs []any) (_ any, failed bool) {
	raw, failed := t.formulaOf(slot).run(inputs)
	return raw.Decode(), failed
}

func (t *Translator) formulaOf(slot schema.Slot) *formula {
	formulas := t.slot(slot).graph.formulas
	return formulas[slices.IndexFunc(formulas, func(f *formula) bool { return f.Slot == slot })]
}

// Moves reports whether a write to one slot sets another, directly or through lenses.
func (t *Translator) Moves(written, other schema.Slot) bool {
	s := t.slot(written)
	return s != nil && s.sets(t.slot(other))
}

// Reaches reports whether a version sees anything of a write to a field's slot.
func (t *Translator) Reaches(written schema.Slot, version uint32) bool {
	s := t.slot(written)
	for _, sh := range t.shapesOf(version, s.def.Table) {
		for _, f := range sh.bySlot {
			if !f.hidden && s.sets(f.slot) {
				return true
			}
		}
	}
	return false
}
