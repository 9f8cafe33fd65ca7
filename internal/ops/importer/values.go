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
	"github.com/shapeshift-sync/shapeshift/model/lens"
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
		pairs, _ := o.pair(t, old, array)
		for i, at := range pairs {
			if at >= 0 {
				merged[i] = o.value(*t.Of, old[at], array[i])
			}
		}
		return merged
	}
	return given
}

// pair returns which stored item each of a row's is, or a negative number for a new one. t is the type of both arrays.
// replaced has, by the index of a new item, that of a stored one which it may as well be, with a change.
func (o overlay) pair(t schema.Type, stored, given []any) (pairs []int, replaced map[int]int) {
	pairs, replaced = slices.Repeat([]int{items.Unpaired}, len(given)), map[int]int{}
	sure := overlay{keys: o.keys, route: o.route}
	if slices.EqualFunc(stored, given, func(have, want any) bool { return same(*t.Of, have, sure.value(*t.Of, have, want)) }) {
		for i := range pairs {
			pairs[i] = i
		}
		return pairs, nil
	} else if t.Of.Kind != schema.Object {
		return pairs, nil
	}
	spoken, key := spokenOf(*t.Of, given...), o.keys.At(t, o.route) // what no item gives cannot tell them apart
	if _, hasIDs := spoken.Fields["id"]; t.Keyed && hasIDs {
		key = "id"
	}
	have, want := respell(t, stored).([]any), respell(t, given).([]any)
	likest, _ := items.Match(spoken, have, want, nil, key)
	isTaken, at := lens.SetOf(likest), -1
	for i := range likest {
		if likest[i] >= 0 {
			at = likest[i]
		} else if at+1 < len(have) && !isTaken[at+1] && membersOf(want[i])[key] == nil { // it stands where that one did
			at++
		} else {
			continue
		}
		if likest[i] >= 0 && isSurely(spoken, key, want[i], at, have) {
			pairs[i] = at
			continue
		}
		replaced[i] = at
		for name := range membersOf(have[at]) {
			if _, isSpoken := membersOf(given[i])[name]; !isSpoken && name != "id" && o.doubt != nil {
				*o.doubt = errMayReplace(given[i], have[at])
			}
		}
	}
	return pairs, replaced
}

func errMayReplace(given, stored any) error {
	return fmt.Errorf("the item %.100s may replace %.150s, which has values that the row lacks, or be that item with a change: "+
		"give it an id or all its fields, or leave it out of one import", expr.ToJSON(given), expr.ToJSON(stored))
}

// spokenOf returns a type of objects with only the fields that some items give.
func spokenOf(t schema.Type, given ...any) schema.Type {
	t.Fields = maps.Clone(t.Fields)
	maps.DeleteFunc(t.Fields, func(name string, _ schema.Type) bool {
		return !slices.ContainsFunc(given, func(item any) bool { _, isGiven := membersOf(item)[name]; return isGiven })
	})
	return t
}

// isSurely reports whether a row's item is the stored one that is most like it. It is if they have one key, or differ in no text,
// or alone have some text in a field that tells as many of the stored items apart as any other does.
func isSurely(t schema.Type, key string, item any, at int, stored []any) bool {
	var shared, changed []string
	for name, kind := range t.Fields {
		switch want, have := membersOf(item)[name], membersOf(stored[at])[name]; {
		case name != key && kind.Kind != schema.String && kind.Kind != schema.File || want == nil || have == nil:
		case reflect.DeepEqual(want, have):
			shared = append(shared, name)
		default:
			changed = append(changed, name)
		}
	}
	texts := func(name string) map[string]int {
		counts := map[string]int{}
		for _, other := range stored {
			counts[expr.ToJSON(membersOf(other)[name])]++
		}
		return counts
	}
	return changed == nil || slices.Contains(shared, key) || slices.ContainsFunc(shared, func(name string) bool {
		counts := texts(name)
		return counts[expr.ToJSON(membersOf(item)[name])] == 1 && !slices.ContainsFunc(changed, func(other string) bool { return len(texts(other)) > len(counts) })
	})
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
