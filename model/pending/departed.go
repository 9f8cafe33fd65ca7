package pending

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// lastViewOfDeparted returns the view that the app has last been given, or has saved, of a record that has left the space, or nil.
// A form's save is compared with that. Otherwise a second save of the same values would add to a sum again.
func (s *Space) lastViewOfDeparted(version uint32, name lens.Name) *View {
	shape := s.device.t.Catalog().Version(version)
	if shape == nil || shape.Table(name.Collection) == nil || s.Record(shape.Table(name.Collection).Slot, name.ID).Exists() {
		return nil
	}
	for _, v := range slices.Backward(s.views.of(name)) {
		if v.version == version {
			return v
		}
	}
	return nil
}

// checkItems is for a save that is made from its Base alone, with no copy of the record that fits that. It fails if it would have to guess
// which items it means.
func (f *form) checkItems() error {
	for _, field := range f.device.t.SavedBy(f.version, &f.judged, f.shown) {
		if field.Value == field.Base || field.Value == "" || field.Base == "" {
			continue
		}
		was, is := field.Base.Decode(), field.Value.Decode()
		list, parent := field.List()
		if field.HasHiddenIDs() && len(itemsOf(was)) > 0 || list != nil && !f.Record(list.Link.Table, parent).Exists() && needsEntries(list, was, is) {
			return f.lacks(field.Path)
		}
	}
	return nil
}

// needsEntries reports whether a change to a list does more than add entries at its end, and change plain fields of those that have ids.
func needsEntries(list *lens.Shape, was, is any) bool {
	if list.List.Form == schema.AsFirst {
		return was != nil && (is == nil || needsItems(list, was, is))
	}
	wanted := itemsOf(is)
	for i, entry := range itemsOf(was) {
		id := idOf(entry)
		if i >= len(wanted) || id == "" && !isCopyOf(entry, wanted[i]) || id != "" && (id != idOf(wanted[i]) || needsItems(list, entry, wanted[i])) {
			return true
		}
	}
	return false
}

// needsItems is [needsEntries] for the lists and the arrays of one entry.
func needsItems(list *lens.Shape, was, is any) bool {
	before, _ := was.(map[string]any)
	after, _ := is.(map[string]any)
	isChanged := func(path string) bool {
		v, isGiven := lens.LookUp(after, path)
		return isGiven && !isSame(v, lens.ValueAt(before, path))
	}
	return slices.ContainsFunc(list.Shown, func(f *lens.Field) bool {
		return f.HasHiddenIDs() && isChanged(f.Path) && len(itemsOf(lens.ValueAt(before, f.Path))) > 0
	}) || slices.ContainsFunc(list.Lists, func(inner *lens.Shape) bool {
		path := inner.List.Path
		return isChanged(path) && needsEntries(inner, lens.ValueAt(before, path), lens.ValueAt(after, path))
	})
}

func (f *form) lacks(path string) error {
	return &lens.Error{Code: lens.RecordMissing, Reason: fmt.Sprintf("%s %q is not on this device, and the change to %s depends on what it holds", f.op.Collection, f.op.ID, path)}
}

// homeOfDeparted returns the home that a record had in any view that the space has given out, or else the space's own name.
// An entry of a list is read with its parent, so an op on it may have no view of its own to say that, once the two have moved away.
func (s *Space) homeOfDeparted(key lens.Key) string {
	if !s.device.moved[key] {
		return s.name
	}
	for _, some := range [...]map[lens.Name][]*View{s.views.newer, s.views.older} {
		for _, recent := range some {
			for _, v := range recent {
				if c := v.records[key]; c.sight.hasCopy {
					return c.sight.home
				}
			}
		}
	}
	return s.name
}
