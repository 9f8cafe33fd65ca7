package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A create usually sets only the fields that it is given, and the others read as their defaults. That is not enough
// for a field that a lens produces. Suppose that version 2 changes a default from 1 to 5. An older record with no
// cell for the field must go on reading 1, so a create at version 2 has to write the 5 explicitly. Any lens but an
// alter can be amended, so the default of a field that it produces is written even if the lens gives that value today.
//
// To write the default of one part of an empty field would give older versions a value, such as " m" for a depth that nobody
// has measured. So that fill keeps its base, and the fold passes over it for as long as the lens gives the same default.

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
	return s.amendable && !s.isStarted()
}

// findPart notes whether s has a default and is only a part of an older field, and whether its fill is then idle.
func (s *slot) findPart() {
	isEmpty := false
	for _, older := range s.graph.slots {
		if s.fallback != value.Null && older.id.Version() < s.id.Version() && s.sets(older) && older.origin != s.origin {
			s.part, isEmpty = true, isEmpty || older.initial == value.Null
		}
	}
	s.idle = isEmpty && s.initial == s.fallback
}

// keepsFill reports whether a set fills in the default of a part, and so keeps its base.
func (w *write) keepsFill(cells []Cell, set *Set) bool {
	return w.slot.part && w.op.Kind == Create && set.Value == w.slot.fallback && set.IsFill() && w.lastOverwritten(cells, w.slot) < 0
}

// isIdle reports whether the fold passes over a cell of s.
func (s *slot) isIdle(c *Cell) bool { return s.idle && c.Merge == nil && c.IsFill() }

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

// fill adds to a create what it has to write for the fields that it leaves out.
func (sh *shape) fill(op *Op) {
	given := op.Sets
	for _, set := range sh.fills {
		if _, found := op.find(set.Slot); !found && !sh.unpins(set.Slot, given) {
			op.Sets = append(op.Sets, set)
		}
	}
}
