package schema

import (
	"maps"
	"slices"
	"strings"
)

// A Column is one value of a collection's records, other than the id, as a table or a CSV file would hold it.
// The fields of an object are columns of their own, and a whole list is one column of JSON.
type Column struct {
	Path string
	Kind Kind
}

// Columns returns those of one of v's [Version.Collections].
func (c *Catalog) Columns(v *Version, collection string) (columns []Column) {
	add := func(path string, kind Kind) {
		switch i := slices.IndexFunc(columns, func(c Column) bool { return c.Path == path }); {
		case path == "" || path == "id":
		case i < 0:
			columns = append(columns, Column{path, kind})
		case columns[i].Kind != kind: // the sources of a union disagree
			columns[i].Kind = JSON
		}
	}
	for i := range v.Tables {
		t := &v.Tables[i]
		if t.List != nil || t.Collection() != collection {
			continue
		}
		if t.Source != nil && t.Source.Kind == Items {
			item := c.Slot(t.Fields[0].Slot).Type.Of
			add(t.Source.Parent, String)
			add(t.Source.Position, Int)
			for _, name := range slices.Sorted(maps.Keys(item.Fields)) {
				if name != t.Source.Position {
					add(name, item.Fields[name].Kind)
				}
			}
			continue
		}
		if t.Part != nil {
			add(t.Part.Owner, String)
		}
		for _, f := range t.Fields {
			add(f.Path, c.Slot(f.Slot).Type.Kind)
		}
		for _, list := range v.ListsOf(t) {
			if list.List.Form == AsFirst && list.List.Scalar {
				add(list.List.Path, c.Slot(list.Fields[0].Slot).Type.Kind)
			} else {
				add(list.List.Path, JSON)
			}
		}
	}
	return columns
}

// FlatName returns the column's path as one word: site_city for site.city.
func (c Column) FlatName() string { return strings.ReplaceAll(c.Path, ".", "_") }
