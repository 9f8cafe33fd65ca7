package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Crossing is one direction of one lens, for tools that try a lens on its own.
type Crossing struct{ hop *Hop }

// Crossings returns both directions of l, which must be a lens of t's catalog.
func (t *Translator) Crossings(l *schema.Lens) (up, down Crossing) {
	first := t.Slot(l.Introduces[0])
	lenses := first.graph.lenses
	found := lenses[slices.IndexFunc(lenses, func(up *Hop) bool { return slices.Contains(up.To, first) })]
	return Crossing{found}, Crossing{found.Back}
}

// Run carries values across as the fold would, and reports whether any output failed. Each value
// must be null, or of its slot's type. A conversion of items runs without its memories, which would hide its mistakes.
func (c Crossing) Run(in []any) (out []any, failed bool) {
	values := make(Values, len(c.hop.From[0].graph.slots))
	for i, s := range c.hop.From {
		values[s.Index] = Value{Value: s.identified(in[i])}
	}
	converts := c.hop.Items != nil && c.hop.Items.Computes()
	if converts && len(in) > 1 {
		values[c.hop.From[1].Index] = Value{}
	}
	c.hop.Run(values)
	out = make([]any, len(c.hop.To))
	for i, s := range c.hop.To {
		out[i], failed = s.Bare(values[s.Index].Value), failed || values[s.Index].Untranslated
	}
	if converts {
		clear(out[1:])
		failed = failed || len(c.hop.Items.Gaps(in[0], out[0])) > 0
	}
	return out, failed
}

// Values returns what some slots of r's table hold in r, whether or not any version shows them.
func (t *Translator) Values(id string, r *Record, src Source, slots []schema.Slot) []any {
	wanted := t.lookUp(slots)
	return t.values(wanted[0].graph.newReading(wanted...), Subject{id, r, src})
}

// Inputs returns what the formula of a slot reads in r.
func (t *Translator) Inputs(id string, r *Record, src Source, slot schema.Slot) []any {
	f, of := t.formulaOf(slot), Subject{id, r, src}
	return t.inputs(f, of, t.started(f.own.formulas, of))
}

// Compute runs the formula of a slot.
func (t *Translator) Compute(slot schema.Slot, inputs []any) (_ any, failed bool) {
	raw, failed := t.formulaOf(slot).run(inputs)
	return raw.Decode(), failed
}

func (t *Translator) formulaOf(slot schema.Slot) *formula {
	formulas := t.Slot(slot).graph.formulas
	return formulas[slices.IndexFunc(formulas, func(f *formula) bool { return f.Slot == slot })]
}

// Moves reports whether a write to one slot sets another, directly or through lenses.
func (t *Translator) Moves(written, other schema.Slot) bool {
	s := t.Slot(written)
	return s != nil && s.Sets(t.Slot(other))
}

// Reaches reports whether a version sees anything of a write to a field's slot.
func (t *Translator) Reaches(written schema.Slot, version uint32) bool {
	s := t.Slot(written)
	for _, sh := range t.shapesOf(version, s.Def.Table) {
		for _, other := range s.Field() {
			if f := sh.BySlot[other.ID]; f != nil && !f.hidden && s.Sets(other) {
				return true
			}
		}
	}
	return false
}
