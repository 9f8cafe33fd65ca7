package lens

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/model/items"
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

// Additions returns a text for each item and entry that some valid ops add. It has the place and the values, and no id.
func (t *Translator) Additions(version uint32, ops []Op) (added []string) {
	for _, op := range ops {
		sh, entry := t.shape(version, op.Table), []any{}
		for _, w := range op.Writes {
			s := t.Slot(w.Slot)
			if s == nil || sh == nil {
				continue
			} else if op.Create && sh.List != nil && !s.IsOrder() {
				entry = append(entry, w.Slot, encoded(items.Strip(s.Def.Type, w.Value.Decode())))
			} else if w.Base != "" && t.doubles(s, version) {
				surplus := map[value.Raw]int{}
				for step, raw := range map[int]value.Raw{1: w.Value, -1: w.Base.Apply(w.Value)} {
					array, _ := items.Strip(s.Def.Type, raw.Decode()).([]any)
					for _, item := range array {
						surplus[encoded(item)] += step
					}
				}
				for item, count := range surplus {
					if count > 0 {
						added = append(added, fmt.Sprintln(w.Slot, op.ID, item))
					}
				}
			}
		}
		if len(entry) > 0 {
			added = append(added, fmt.Sprintln(entry...))
		}
	}
	return added
}
