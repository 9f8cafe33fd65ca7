package items

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// TypeAt returns the type of a field of an object, or that of the parts of an array or a map.
func TypeAt(t schema.Type, name string) schema.Type {
	if t.Of != nil {
		return *t.Of
	}
	return t.Fields[name]
}

// Equal reports whether two values of type t are the same, with the same hidden ids. In an object, a null field counts as absent.
func Equal(t schema.Type, a, b any) bool {
	if IsPacked(a) || IsPacked(b) {
		return equalPacked(&t, a, b)
	}
	switch a := a.(type) {
	case []any:
		if b, ok := b.([]any); ok && t.Of != nil {
			return slices.EqualFunc(a, b, func(a, b any) bool { return Equal(*t.Of, a, b) })
		}
	case map[string]any:
		if b, ok := b.(map[string]any); ok && t.Of != nil {
			return maps.EqualFunc(a, b, func(a, b any) bool { return Equal(*t.Of, a, b) })
		} else if ok && t.Kind == schema.Object {
			return equalObjects(t, a, b)
		}
	}
	return expr.Equal(a, b)
}

// equalPacked is [Equal] for two values, of which at least one is a packed item.
func equalPacked(t *schema.Type, a, b any) bool {
	first, _ := a.(*Packed)
	second, _ := b.(*Packed)
	switch {
	case first != nil && second != nil:
		isEqual := first.id == second.id
		if isEqual && first.raw != second.raw {
			first.differing(t, second, func(string) bool { isEqual = false; return false })
		}
		return isEqual
	case first != nil:
		return b != nil && Equal(*t, Open(a), b)
	}
	return a != nil && Equal(*t, a, Open(b))
}

// equalItems is [Equal] for two items of type t.
func equalItems(t *schema.Type, a, b any) bool {
	if IsPacked(a) || IsPacked(b) {
		return equalPacked(t, a, b)
	}
	return equalObjects(*t, Open(a), Open(b))
}

// asItem returns an item, or nil for anything else.
func asItem(v any) any {
	if IsPacked(v) || Open(v) != nil {
		return v
	}
	return nil
}

func equalObjects(t schema.Type, a, b Item) bool {
	if reflect.ValueOf(a).UnsafePointer() == reflect.ValueOf(b).UnsafePointer() {
		return true
	}
	shared := 0
	for name, v := range a {
		other, ok := b[name]
		if ok {
			shared++
		}
		switch v.(type) {
		case []any, map[string]any:
			if !Equal(t.Fields[name], v, other) {
				return false
			}
		default:
			if v != other {
				return false
			}
		}
	}
	if shared < len(b) {
		for name, v := range b {
			if v != nil && a[name] == nil {
				return false
			}
		}
	}
	return true
}

func list(v any) []any {
	array, _ := v.([]any)
	return array
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

// with sets one entry of an object, in place. Null takes the entry away.
func with(object map[string]any, name string, v any) map[string]any {
	if object == nil {
		object = map[string]any{}
	}
	if object[name] = v; v == nil {
		delete(object, name)
	}
	return object
}

func indexesOf(ids []string) map[string]int {
	indexes := make(map[string]int, len(ids))
	for i, id := range ids {
		indexes[id] = i
	}
	return indexes
}
