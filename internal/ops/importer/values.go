package importer

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An overlay lays a row's value on a stored one. An object keeps the fields that the row leaves out, in an array or a map too.
// The keys of a map or of JSON are no fields, so those that the row leaves out go.
type overlay struct {
	keys items.Keys
	// route is the fields that have led from the outermost items to the value at hand.
	route []string
	// doubt, unless it is nil, is set if the result depends on a guess.
	doubt *error
}

func (o overlay) value(t schema.Type, have, given any) any {
	object, isObject := given.(map[string]any)
	array, isArray := given.([]any)
	switch {
	case isObject && (t.Kind == schema.Object || t.Kind == schema.Map):
		old, _ := have.(map[string]any)
		merged, inner := map[string]any{}, o
		if t.Kind == schema.Object {
			maps.Copy(merged, old)
		}
		for name, v := range object {
			if t.Kind == schema.Object {
				inner.route = append(slices.Clip(o.route), name)
			}
			merged[name] = inner.value(items.TypeAt(t, name), old[name], v)
		}
		return merged
	case isArray && t.Kind == schema.Array:
		old, _ := have.([]any)
		merged := slices.Clone(array)
		for i, at := range o.pair(t, old, array) {
			if at >= 0 {
				merged[i] = o.value(*t.Of, old[at], array[i])
			}
		}
		return merged
	}
	return given
}

// pair returns which stored item each of a row's is, or a negative number for a new one. t is the type of both arrays.
func (o overlay) pair(t schema.Type, stored, given []any) []int {
	pairs, sure := slices.Repeat([]int{items.Unpaired}, len(given)), overlay{keys: o.keys, route: o.route}
	if slices.EqualFunc(stored, given, func(have, want any) bool { return same(*t.Of, have, sure.value(*t.Of, have, want)) }) {
		for i := range pairs {
			pairs[i] = i
		}
		return pairs
	} else if t.Of.Kind != schema.Object {
		return pairs
	}
	spoken, key := spokenOf(*t.Of, given...), o.keys.At(t, o.route) // what no item gives cannot tell them apart
	if _, hasIDs := spoken.Fields["id"]; t.Keyed && hasIDs {
		key = "id"
	}
	plain := func(array []any) []any { return respell(t, array).([]any) }
	have, want := plain(stored), plain(given)
	pairs, _ = items.Match(spoken, have, want, nil, key)
	for i, at := range pairs {
		if at < 0 || isSurely(spokenOf(*t.Of, given[i]), key, want[i], at, have) {
			continue
		}
		pairs[i] = items.Unpaired
		unspoken := slices.DeleteFunc(slices.Sorted(maps.Keys(membersOf(have[at]))), func(name string) bool {
			_, isSpoken := membersOf(given[i])[name]
			return isSpoken || name == "id"
		})
		if len(unspoken) > 0 && o.doubt != nil {
			*o.doubt = fmt.Errorf("the item %.100s may be a new one, or %.100s with a change: give it an id, or its %s",
				expr.ToJSON(given[i]), expr.ToJSON(have[at]), strings.Join(unspoken, " and "))
		}
	}
	return pairs
}

// spokenOf returns a type of objects with only the fields that some items give.
func spokenOf(t schema.Type, given ...any) schema.Type {
	t.Fields = maps.Clone(t.Fields)
	maps.DeleteFunc(t.Fields, func(name string, _ schema.Type) bool {
		return !slices.ContainsFunc(given, func(item any) bool { _, isGiven := membersOf(item)[name]; return isGiven })
	})
	return t
}

// isSurely reports whether a row's item, whose fields are those of t, is the stored one that is most like it. It is if they have
// one key, or a text that no other has, or differ in no text.
func isSurely(t schema.Type, key string, item any, at int, stored []any) bool {
	isRenamed := false
	for name, kind := range t.Fields {
		want, have := membersOf(item)[name], membersOf(stored[at])[name]
		isShared := func(other any) bool { return reflect.DeepEqual(membersOf(other)[name], want) }
		switch {
		case name != key && kind.Kind != schema.String && kind.Kind != schema.File || want == nil || have == nil:
		case !isShared(stored[at]):
			isRenamed = true
		case name == key || !slices.ContainsFunc(stored[:at], isShared) && !slices.ContainsFunc(stored[at+1:], isShared):
			return true
		}
	}
	return !isRenamed
}

func membersOf(v any) map[string]any {
	members, _ := v.(map[string]any)
	return members
}

// same reports whether two values of a type mean the same.
func same(t schema.Type, a, b any) bool { return reflect.DeepEqual(respell(t, a), respell(t, b)) }

// respell returns a copy of a value with one spelling for each time and decimal in it, and no null fields in its objects.
func respell(t schema.Type, v any) any {
	if array, ok := v.([]any); ok && t.Kind == schema.Array {
		respelled := make([]any, len(array))
		for i := range array {
			respelled[i] = respell(*t.Of, array[i])
		}
		return respelled
	} else if members, ok := v.(map[string]any); ok && (t.Kind == schema.Object || t.Kind == schema.Map) {
		respelled := map[string]any{}
		for name, member := range members {
			if member != nil || t.Kind == schema.Map {
				respelled[name] = respell(items.TypeAt(t, name), member)
			}
		}
		return respelled
	}
	return canonical(t.Kind, v)
}

// canonical returns one spelling for all the values of a field that mean the same.
func canonical(kind schema.Kind, v any) any {
	text, isText := v.(string)
	if isText && kind == schema.Decimal {
		return withoutZeros(text)
	} else if t, err := time.Parse(time.RFC3339, text); kind == schema.Timestamp && err == nil {
		return t.UTC().Format(time.RFC3339Nano)
	}
	return v
}

// withoutZeros drops the zeros at the end of a plain number's fraction. It leaves any other text as it is.
func withoutZeros(text string) string {
	if strings.Contains(text, ".") && expr.ValidDecimal(text) {
		return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	return text
}
