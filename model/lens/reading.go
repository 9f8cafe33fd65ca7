package lens

import "github.com/shapeshift-sync/shapeshift/model/schema"

// A Reading gives the values of some slots of one table, for a caller that asks about many records.
type Reading struct {
	t *Translator
	*reading
}

// Reading prepares to read some slots of one table, whether or not any version shows them.
func (t *Translator) Reading(slots []schema.Slot) Reading {
	wanted := t.lookUp(slots)
	return Reading{t, wanted[0].graph.newReading(wanted...)}
}

// Of returns the values as a view would show them. A formula finds no other record.
func (r Reading) Of(id string, record *Record) []Value {
	f := r.t.fold(r.graph, r.wanted, r.t.started(r.formulas, subject{id, record, nil}))
	defer f.release()
	values := make([]Value, len(r.slots))
	for i, s := range r.slots {
		got := f.values[s.Index]
		if got.Value == nil && s.Def.Required && !got.Untranslated {
			got.Value = s.Def.Type.Zero()
		}
		values[i] = Value{Value: s.Bare(got.Value), Untranslated: got.Untranslated}
	}
	return values
}
