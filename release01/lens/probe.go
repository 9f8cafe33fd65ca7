package lens

import (
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// Values returns what some slots of r's table hold in r, whether or not any version shows them.
func (t *Translator) Values(id string, r *Record, src Source, slots []schema.Slot) []any {
	wanted := t.lookUp(slots)
	return t.values(wanted[0].graph.newReading(wanted...), subject{id, r, src})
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
