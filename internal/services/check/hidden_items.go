package check

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// itemHolders remembers which slots may hold the values of each field of items. All the forms of one field share the answer.
type itemHolders struct {
	*lens.Translator
	slots map[itemField]map[schema.Slot]bool
}

// An itemField is a slot, and the names that lead to a field inside it, each after a dot.
type itemField struct {
	slot  schema.Slot
	names string
}

// of returns the holders of a field, whose slot has some path in a version. It returns nil if other values are computed from the field.
func (h *itemHolders) of(f itemField, version uint32, path string) map[schema.Slot]bool {
	if _, isKnown := h.slots[f]; !isKnown {
		places, _ := h.Catalog().ItemFieldsOf(version, path+f.names)
		slots := map[schema.Slot]bool{}
		h.slots[f] = nil
		for _, place := range places {
			form := itemField{slot: place.Slot}
			for _, step := range place.Path {
				if step != schema.EachPart {
					form.names += "." + step
				}
			}
			slots[place.Slot], h.slots[form] = true, slots
		}
	}
	return h.slots[f]
}

// hidden returns the paths of the fields that a reader cannot see inside those arrays and maps of a version that it can.
func (h *itemHolders) hidden(v *schema.Version, reader uint32) (paths []string) {
	var shown []schema.Slot
	for _, table := range h.Catalog().Version(reader).Tables {
		for _, f := range table.Fields {
			if h.Catalog().Slot(f.Slot).Type.Of != nil {
				shown = append(shown, f.Slot)
			}
		}
	}
	var visit func(path string, outer itemField, of schema.Type)
	visit = func(path string, outer itemField, of schema.Type) {
		for of.Of != nil {
			of = *of.Of
		}
		for _, name := range slices.Sorted(maps.Keys(of.Fields)) {
			f := itemField{outer.slot, outer.names + "." + name}
			if holds := h.of(f, v.Number, path); holds != nil && !slices.ContainsFunc(shown, func(s schema.Slot) bool { return holds[s] }) {
				paths = append(paths, path+f.names)
			} else {
				visit(path, f, of.Fields[name])
			}
		}
	}
	for _, table := range v.Tables {
		for _, f := range table.Fields {
			if h.Reaches(f.Slot, reader) {
				visit(table.FullPath(f), itemField{slot: f.Slot}, h.Catalog().Slot(f.Slot).Type)
			}
		}
	}
	return paths
}
