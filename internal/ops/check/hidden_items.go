package check

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// hiddenInItems returns the paths of the fields that a reader cannot see inside those arrays and maps of a version that it can.
func hiddenInItems(t *lens.Translator, v *schema.Version, reader uint32) (paths []string) {
	catalog, isShown := t.Catalog(), map[schema.Slot]bool{}
	for _, table := range catalog.Version(reader).Tables {
		for _, f := range table.Fields {
			isShown[f.Slot] = true
		}
	}
	var visit func(path string, of schema.Type)
	visit = func(path string, of schema.Type) {
		for of.Of != nil {
			of = *of.Of
		}
		for _, name := range slices.Sorted(maps.Keys(of.Fields)) {
			// An error says that other values are computed from the field, so the reader may see something of it.
			places, err := catalog.ItemFieldsOf(v.Number, path+"."+name)
			if err == nil && !slices.ContainsFunc(places, func(f schema.ItemField) bool { return isShown[f.Slot] }) {
				paths = append(paths, path+"."+name)
			} else {
				visit(path+"."+name, of.Fields[name])
			}
		}
	}
	for _, table := range v.Tables {
		for _, f := range table.Fields {
			if t.Reaches(f.Slot, reader) {
				visit(table.FullPath(f), catalog.Slot(f.Slot).Type)
			}
		}
	}
	return paths
}
