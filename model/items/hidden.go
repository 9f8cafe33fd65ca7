package items

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The functions of this file compare a value in some form with what a writer's own form implies for it: the value that the
// lenses would give if nobody else had written.

// Hides reports whether a value holds something that is not implied. An empty text, array or map holds nothing.
func Hides(v, implied any) bool {
	switch v := v.(type) {
	case *Packed:
		return !(IsPacked(implied) && v.raw == implied.(*Packed).raw) && Hides(Open(v), Open(implied))
	case map[string]any:
		for name, part := range v {
			if name != IDKey && Hides(part, Field(implied, name)) {
				return true
			}
		}
		return false
	case []any:
		return len(v) > 0 && !slices.EqualFunc(v, list(implied), func(part, shown any) bool { return !Hides(part, shown) })
	}
	return v != nil && v != "" && v != implied
}

// HoldsObjects reports whether a map or an array inside values of type t has objects. Only those can have hidden values.
func HoldsObjects(t schema.Type) bool {
	if t.Of != nil {
		return t.Of.Kind == schema.Object || HoldsObjects(*t.Of)
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(t.Fields)), HoldsObjects)
}

// PutBack compares a value that is written whole, before and after a write. It returns the latter with those of the removed members
// and items that [Hides] reports, and with the fields that only it had, and whether there are any. An array that has lost one comes back as it was.
func PutBack(t schema.Type, before, implied, after any) (_ any, hasLost bool) {
	if t.Kind == schema.Array {
		if losesItem(t, list(before), list(implied), list(after)) {
			return before, true
		}
		return after, false
	}
	members, _ := before.(map[string]any)
	back := map[string]any{}
	for name, member := range members {
		shown, next := Field(implied, name), Field(after, name)
		if next == nil && (t.Kind == schema.Map || shown == nil) && Hides(member, shown) {
			back[name] = member
		} else if inner, isLost := PutBack(TypeAt(t, name), member, shown, next); isLost {
			back[name] = inner
		}
	}
	if len(back) == 0 {
		return after, false
	}
	kept, _ := after.(map[string]any)
	for name, member := range kept {
		if back[name] == nil {
			back[name] = member
		}
	}
	return back, true
}

// losesItem is [PutBack] for an array. Its items are known by their ids, or else by their indexes while its length stays.
func losesItem(t schema.Type, before, implied, after []any) bool {
	for i, item := range before {
		var shown any
		if i < len(implied) {
			shown = implied[i]
		}
		if !Hides(item, shown) {
			continue
		}
		at := i
		if IsList(t) {
			at = Index(after, ID(item))
		} else if len(after) != len(before) {
			at = slices.IndexFunc(after, func(other any) bool { return reflect.DeepEqual(item, other) })
		}
		if at < 0 {
			return true
		} else if _, isLost := PutBack(*t.Of, item, shown, after[at]); isLost {
			return true
		}
	}
	return false
}
