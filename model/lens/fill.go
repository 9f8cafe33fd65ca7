package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A create usually sets only the fields that it is given, and the others read as their defaults. That is not enough
// for a field that a lens produces. Suppose that version 2 changes a default from 1 to 5. An older record with no
// cell for the field must go on reading 1, so a create at version 2 has to write the 5 explicitly. Any lens but an
// alter can be amended, so the default of a field that it produces is written even if the lens gives that value today.

// IsFill reports whether a set of a create is only for a record that the create makes. Its base says so, by being
// its value: the author changed nothing.
func (set *Set) IsFill() bool {
	return set.Base != "" && same(set.Base.Apply(set.Value).Decode(), set.Value.Decode())
}

// WithoutFills returns the sets that a create writes to a record which exists.
func WithoutFills(sets []Set) []Set {
	return slices.DeleteFunc(slices.Clone(sets), func(set Set) bool { return set.IsFill() })
}

// fills reports whether a create that leaves s out has to write its default, or null.
func (s *slot) fills() bool {
	switch {
	case s.def.Required && s.def.Default == nil:
		return false // the create is invalid
	case s.fallback != s.initial:
		return s.fallback != value.Null || s.altered
	}
	if s.fallback == value.Null {
		return s.nullShows()
	}
	return s.amendable && !s.disturbs()
}

// disturbs reports whether to write the default of s would end a formula, or would give a value to an empty field of which s is only a part.
func (s *slot) disturbs() bool {
	ends := func(f *formula) bool { return f.Slot.Version() <= s.id.Version() && s.sets(f.slot) }
	isPart, isEmpty := false, true
	for _, older := range s.graph.slots {
		if older.id.Version() < s.id.Version() && s.sets(older) {
			isPart, isEmpty = isPart || older.origin != s.origin, isEmpty && older.initial == value.Null
		}
	}
	return isPart && isEmpty || slices.ContainsFunc(s.graph.formulas, ends)
}

// nullShows reports whether writing null to s changes any slot of a record with no cells.
func (s *slot) nullShows() bool {
	f := newFold(s.graph)
	defer f.release()
	for _, h := range s.route {
		for _, input := range h.from {
			f.states[input.index] = state{value: input.initial.Decode()}
		}
	}
	return slices.ContainsFunc(s.route, func(h *hop) bool {
		f.run(h)
		return slices.ContainsFunc(h.to, func(output *slot) bool {
			now, _ := value.Encode(f.states[output.index].value) // run lets only values through
			return now != output.initial
		})
	})
}

// FillRequired gives a zero to each field that a create must set and does not.
func (t *Translator) FillRequired(version uint32, n *NamedOp) {
	sh := t.shapeNamed(version, n.Collection)
	if sh == nil || n.Op != Create.String() {
		return
	}
	for _, f := range sh.fields {
		_, given := lookUp(n.Set, f.path)
		filled := slices.ContainsFunc(sh.fills, func(set Set) bool { return set.Slot == f.id })
		if !given && !filled && f.def.Required && f.def.Default == nil {
			n.Set = set(n.Set, f.path, f.def.Type.Zero())
		}
	}
}

// fill adds to a create what it has to write for the fields that it leaves out.
func (sh *shape) fill(op *Op) {
	for _, set := range sh.fills {
		if _, given := op.find(set.Slot); !given {
			op.Sets = append(op.Sets, set)
		}
	}
}
