package lens

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file describes a device's edits in terms by which it can tell that one repeats another.

// A Saved is a field or a list for which a named op has both a value and a base.
type Saved struct {
	Path        string
	Base, Value value.Raw
	// Doubles says that an item which is added twice with no id is there twice.
	Doubles bool
}

// SavedBy returns those of an op.
func (t *Translator) SavedBy(version uint32, n *NamedOp) (all []Saved) {
	add := func(path string, doubles bool) {
		v, isGiven := lookUp(n.Set, path)
		if base, isSaid := lookUp(n.Base, path); isGiven && isSaid {
			saved := Saved{Path: path, Doubles: doubles}
			saved.Base, _ = value.Encode(base) // the op is yet to be validated
			saved.Value, _ = value.Encode(v)
			all = append(all, saved)
		}
	}
	sh := t.shapeNamed(version, n.Collection)
	if sh == nil {
		for name := range n.Set {
			add(name, false)
		}
		return all
	}
	for _, f := range sh.fields {
		add(f.path, t.doubles(f.Slot, version))
	}
	for _, list := range sh.lists {
		add(list.List.Path, true)
	}
	return all
}

func (t *Translator) doubles(s *Slot, version uint32) bool {
	return s.hasItems || t.MergeRule(s, version) == schema.MergeList
}

// PlacesAddedTo names the places where some valid ops would count twice if they were entered twice: each collection or list in
// which they create a record, and each field that they write and that merges.
func (t *Translator) PlacesAddedTo(version uint32, ops []Op) (places []string) {
	for _, op := range ops {
		if op.Create {
			parent := ""
			if sh := t.shape(version, op.Table); sh != nil && sh.Link != nil {
				parent = op.Text(sh.Link.Slot)
			}
			places = append(places, fmt.Sprintln("below", op.Table, parent))
			continue
		}
		for _, w := range op.Writes {
			if s := t.Slot(w.Slot); s != nil && (s.hasItems || t.MergeRule(s, version) != "") {
				places = append(places, fmt.Sprintln("in", s.Field()[0].ID, op.ID))
			}
		}
	}
	return places
}
