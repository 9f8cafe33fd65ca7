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
	f := r.t.fold(r.graph, r.wanted, r.t.started(r.formulas, Subject{id, record, nil}))
	defer f.release()
	values := make([]Value, len(r.slots))
	for i, s := range r.slots {
		values[i] = f.shown(s)
	}
	return values
}

// IsPlain reports whether the values depend only on the slots, values and fills of a record's cells. They do unless a formula has a say.
func (r Reading) IsPlain() bool { return len(r.formulas) == 0 }

// OfLast returns the first value of [Reading.Of] for any record that ends with some cells. It fails unless those alone decide it.
func (r Reading) OfLast(cells []Cell) (_ Value, ok bool) {
	if !r.IsPlain() {
		return Value{}, false
	}
	f := r.t.planFold(r.graph, r.wanted, cells)
	defer f.release()
	for range f.wanted.indexes {
		return Value{}, false
	}
	r.t.runFold(f, r.graph, nil)
	return f.shown(r.slots[0]), true
}

func (f *fold) shown(s *Slot) Value {
	got := f.values[s.Index]
	if got.Value == nil && s.Def.Required && !got.Untranslated {
		got.Value = s.Def.Type.Zero()
	}
	return Value{Value: s.Bare(got.Value), Untranslated: got.Untranslated}
}
