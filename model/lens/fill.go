package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A create usually sets only the fields that it is given, and the others read as their defaults. That is not enough
// for a field that a lens produces. Suppose that version 2 changes a default from 1 to 5. An older record with no
// cell for the field must go on reading 1, so a create at version 2 has to write the 5 explicitly. Any lens but an
// alter can be amended, so the default of a field that it produces is written even if the lens gives that value today.
//
// To write the default of one part of an empty field would give older versions a value, such as " m" for a depth that nobody
// has measured. So the fold passes over that fill for as long as the lens gives the same default.

// fills reports whether a create that leaves s out has to write its default, or null.
func (s *Slot) fills() bool {
	switch {
	case s.Def.Required && s.Def.Default == nil:
		return false // the create is invalid
	case s.Fallback != s.initial:
		return s.Fallback != value.Null || s.altered
	}
	if s.Fallback == value.Null {
		return s.nullShows()
	}
	return s.amendable && !s.IsStarted()
}

// IsChosen reports whether a cell has a value that its author gave. A fill can, since an edit of release 0.1
// does not say which of its fills are [Write.Retyped].
func (t *Translator) IsChosen(c *Cell) bool {
	if !c.Fill {
		return true
	}
	s := t.Slot(c.Slot)
	return s != nil && s.condition == nil && c.Value != s.Fallback && c.Value != value.Null
}

// findIdle notes whether s starts with its default, and is one part of an older field that starts empty.
func (s *Slot) findIdle() {
	s.idle = s.Fallback != value.Null && s.initial == s.Fallback && slices.ContainsFunc(s.graph.slots, func(older *Slot) bool {
		return older.ID.Version() < s.ID.Version() && s.Sets(older) && older.origin != s.origin && older.initial == value.Null
	})
}

// isIdle reports whether the fold passes over a cell of s.
func (s *Slot) isIdle(c *Cell) bool { return s.idle && c.Fill && c.Value == s.Fallback }

// nullShows reports whether writing null to s changes any slot of a record with no cells.
func (s *Slot) nullShows() bool {
	if len(s.route) == 0 {
		return false
	}
	values := make(Values, len(s.graph.slots))
	for _, other := range s.field {
		values[other.Index].Value = other.Initial()
	}
	values.Put(s, nil)
	return slices.ContainsFunc(s.field, func(other *Slot) bool { return Encoded(values[other.Index].Value) != other.initial })
}

// FillRequired gives a zero to each field that a create must set and does not.
func (t *Translator) FillRequired(version uint32, n *NamedOp) {
	sh := t.ShapeNamed(version, n.Collection)
	if sh == nil || n.Op != Create.String() {
		return
	}
	for _, f := range sh.Shown {
		_, given := LookUp(n.Set, f.Path)
		if !given && find(sh.fills, f.ID) == nil && f.Def.Required && f.Def.Default == nil {
			n.Set = With(n.Set, f.Path, f.Def.Type.Zero())
		}
	}
}

// Fill adds to a create what it has to write for the fields that it leaves out.
func (sh *Shape) Fill(op *Op) {
	given := op.Writes
	for _, w := range sh.fills {
		if op.Find(w.Slot) == nil && !sh.unpins(w.Slot, given) {
			op.Writes = append(op.Writes, w)
		}
	}
}
