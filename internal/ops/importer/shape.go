package importer

import (
	"reflect"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A shape says which parts of a value are fields, which a row may leave out. The keys of a map or of JSON are none.
type shape struct {
	fields   map[string]*shape // of an object
	item     *shape            // of a list or an array
	kind     schema.Kind
	fallback any // the default
}

func shapeOfType(t schema.Type) *shape {
	s := &shape{kind: t.Kind}
	if t.Kind == schema.Array {
		s.item = shapeOfType(*t.Of)
	}
	for name, field := range t.Fields {
		s.put(name, shapeOfType(field))
	}
	return s
}

// addTable adds the fields and the lists of a table to an object.
func (s *shape) addTable(catalog *schema.Catalog, version *schema.Version, table *schema.Table) *shape {
	for _, field := range table.Fields {
		slot := catalog.Slot(field.Slot)
		s.put(field.Path, shapeOfType(slot.Type)).fallback = slot.Default
	}
	for _, list := range version.ListsOf(table) {
		item := new(shape).addTable(catalog, version, list)
		if list.List.Scalar {
			item = item.at(schema.ScalarField)
		}
		if list.List.Form == schema.AsFirst {
			s.put(list.List.Path, item).fallback = nil
		} else {
			s.put(list.List.Path, &shape{item: item})
		}
	}
	return s
}

func (s *shape) put(path string, field *shape) *shape {
	if s.fields == nil {
		s.fields = map[string]*shape{}
	}
	if name, rest, isNested := strings.Cut(path, "."); isNested {
		return s.put(name, s.at(name)).put(rest, field)
	}
	s.fields[path] = field
	return field
}

// at returns the shape of a field, or that of a plain value if there is none.
func (s *shape) at(path string) *shape {
	for name := range strings.SplitSeq(path, ".") {
		if s = s.fields[name]; s == nil {
			return new(shape)
		}
	}
	return s
}

// withDefaults puts the default in the place of each null field that has one. It changes the value that it is given.
func (s *shape) withDefaults(v any) any {
	switch v := v.(type) {
	case nil:
		return s.fallback
	case []any:
		for i := 0; i < len(v) && s.item != nil; i++ {
			v[i] = s.item.withDefaults(v[i])
		}
	case map[string]any:
		for key := range v {
			v[key] = s.at(key).withDefaults(v[key])
		}
	}
	return v
}

// canonical returns a value with one spelling for each time and decimal in it.
func (s *shape) canonical(v any) any {
	if items, ok := v.([]any); ok && s.item != nil {
		respelled := make([]any, len(items))
		for i := range items {
			respelled[i] = s.item.canonical(items[i])
		}
		return respelled
	} else if members, ok := v.(map[string]any); ok && s.fields != nil {
		respelled := map[string]any{}
		for key := range members {
			respelled[key] = s.at(key).canonical(members[key])
		}
		return respelled
	}
	return canonical(s.kind, v)
}

// agrees reports whether a stored value has all that a row's says.
func (s *shape) agrees(have, want any) bool {
	return reflect.DeepEqual(s.canonical(s.onlyLike(have, want)), s.canonical(want))
}

// onlyLike returns a stored value without the fields that a row's leaves out, such as the ids and defaults of items.
func (s *shape) onlyLike(have, want any) any {
	switch want := want.(type) {
	case []any:
		if items, ok := have.([]any); ok && len(items) == len(want) && s.item != nil {
			like := make([]any, len(items))
			for i := range items {
				like[i] = s.item.onlyLike(items[i], want[i])
			}
			return like
		}
	case map[string]any:
		if members, ok := have.(map[string]any); ok && s.fields != nil {
			like := map[string]any{}
			for key := range want {
				member, _ := valueAt(members, key)
				like[key] = s.at(key).onlyLike(member, want[key])
			}
			return like
		}
	}
	return have
}
