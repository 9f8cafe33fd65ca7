package lens

import "github.com/shapeshift-sync/shapeshift/release01/schema"

// A Reading gives the values of some slots of one table, for a caller that asks about many records.
type Reading struct {
	t *Translator
	*reading
}

// A Value is what a slot holds in a record.
type Value struct {
	Value        any
	Untranslated bool // a lens failed on the way to the slot, or an enum used its fallback
}

// Reading prepares to read some slots of one table, whether or not any version shows them.
func (t *Translator) Reading(slots []schema.Slot) Reading {
	wanted := t.lookUp(slots)
	return Reading{t, wanted[0].graph.newReading(wanted...)}
}

// Of returns the values as a view would show them. A formula finds no other record.
func (r Reading) Of(id string, record *Record) []Value {
	f := r.t.fold(r.shape, r.t.started(r.formulas, subject{id, record, nil}))
	defer f.release()
	values := make([]Value, len(r.slots))
	for i, s := range r.slots {
		got := f.states[s.index]
		if got.value == nil && s.def.Required && !got.untranslated {
			got.value = s.def.Type.Zero()
		}
		values[i] = Value{got.value, got.untranslated}
	}
	return values
}
