package client

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Decode returns some records as structs, such as those that `shapeshift gen` writes.
func Decode[T any](records ...Record) ([]T, error) {
	all := make([]T, len(records))
	for i, r := range records {
		if err := convert(r.Fields, &all[i]); err != nil {
			return nil, fmt.Errorf("record %q: %w", r.ID(), err)
		}
	}
	return all, nil
}

// Encode returns the fields of such a struct, for [Space.Save] or [Space.Create]. A nil field that has a default or a formula gets
// that in a new record or item. In any other it is cleared if it can be null. Otherwise a nil pointer leaves it alone, and any other nil is an error.
func Encode(record any) (fields map[string]any, err error) {
	err = convert(record, &fields)
	markBlanks(reflect.ValueOf(record), fields)
	return fields, err
}

func convert(from, to any) error {
	text, err := json.Marshal(from)
	if err = cmp.Or(err, value.CheckNumbers(text)); err != nil {
		return err
	}
	return json.Unmarshal(text, to)
}

// A blank is the nil of a struct's field that has a formula or a default, and in which nil may also be meant as a value. Only an op can tell.
type blank struct{}

func (blank) MarshalJSON() ([]byte, error) { return []byte("null"), nil }

// markBlanks puts the blanks into the encoding of a value.
func markBlanks(v reflect.Value, encoded any) {
	v = reflect.Indirect(v)
	if items, ok := encoded.([]any); ok && v.Kind() == reflect.Slice {
		for i := range min(len(items), v.Len()) {
			markBlanks(v.Index(i), items[i])
		}
	} else if object, ok := encoded.(map[string]any); ok && v.Kind() == reflect.Struct {
		for field, inner := range v.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			given, isGiven := object[name]
			if field.Anonymous && name == "" {
				markBlanks(inner, object)
			} else if isGiven && given == nil && field.Tag.Get("shapeshift") != "" {
				object[name] = blank{}
			} else {
				markBlanks(inner, given)
			}
		}
	}
}

// withoutBlanks returns ops in which each blank has become null, or is left out. It changes none of the app's values.
func withoutBlanks(named ...lens.NamedOp) []lens.NamedOp {
	if !slices.ContainsFunc(named, func(n lens.NamedOp) bool { return hasBlank(n.Set, 0) || hasBlank(n.Base, 0) }) {
		return named
	}
	named = slices.Clone(named)
	for i, n := range named {
		if hasBlank(n.Base, 0) { // it shows all its own fields
			named[i].Base = settleBlanks(n.Base, n.Base)
		}
		if !hasBlank(n.Set, 0) {
			continue
		}
		shown := n.Base
		if n.Op == lens.Create.String() {
			shown = map[string]any{}
		}
		named[i].Set = settleBlanks(n.Set, shown)
	}
	return named
}

// hasBlank gives up on a value that is too deep to be valid, since that may contain itself.
func hasBlank(v any, depth int) bool {
	if depth > value.MaxDepth {
		return false
	}
	switch v := v.(type) {
	case blank:
		return true
	case []any:
		return slices.ContainsFunc(v, func(item any) bool { return hasBlank(item, depth+1) })
	case map[string]any:
		for _, inner := range v {
			if hasBlank(inner, depth+1) {
				return true
			}
		}
	}
	return false
}

// settleBlanks makes a blank null if its field was shown, and otherwise leaves it out. With no record shown, only an item with no id is new.
func settleBlanks(given, shown map[string]any) map[string]any {
	settled := maps.Clone(given)
	for name, v := range given {
		if !hasBlank(v, 0) {
			continue
		}
		was, wasShown := shown[name]
		switch v := v.(type) {
		case blank:
			if settled[name] = nil; shown != nil && !wasShown {
				delete(settled, name)
			}
		case map[string]any:
			settled[name] = settleBlanks(v, within(shown, was))
		case []any:
			items := slices.Clone(v)
			for i, item := range items {
				if item, ok := item.(map[string]any); ok {
					items[i] = settleBlanks(item, shownItem(shown, was, item))
				}
			}
			settled[name] = items
		}
	}
	return settled
}

// within returns an object that lies in what was shown. It is empty if that lacks it, and nil if nothing was shown.
func within(shown map[string]any, inner any) map[string]any {
	object, _ := inner.(map[string]any)
	if object == nil && shown != nil {
		return map[string]any{}
	}
	return object
}

// shownItem is [within] for the item of a list.
func shownItem(shown map[string]any, list any, item map[string]any) map[string]any {
	id, _ := item["id"].(string)
	if id == "" {
		return map[string]any{}
	}
	items, _ := list.([]any)
	for _, other := range items {
		if other, ok := other.(map[string]any); ok && other["id"] == id {
			return other
		}
	}
	return within(shown, nil)
}
