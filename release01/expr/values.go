package expr

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// equal never fails: values of different types are unequal.
func equal(a, b any) bool {
	switch a := a.(type) {
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, equal)
	case map[string]any:
		b, ok := b.(map[string]any)
		return ok && maps.EqualFunc(a, b, equal)
	case time.Time:
		b, ok := b.(time.Time)
		return ok && a.Equal(b)
	case *Pattern:
		return false
	}
	return a == b
}

// compare orders two scalars of one type. UTF-8 bytes sort as their code points do.
func compare(a, b any) int {
	switch a := a.(type) {
	case float64:
		return cmp.Compare(a, as[float64](b))
	case string:
		return strings.Compare(a, as[string](b))
	case time.Time:
		return a.Compare(as[time.Time](b))
	case time.Duration:
		return cmp.Compare(a, as[time.Duration](b))
	}
	switch a, b := as[bool](a), as[bool](b); {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

func typeName(v any) string {
	switch v.(type) {
	case nil:
		return "null_type"
	case bool:
		return "bool"
	case float64:
		return "double"
	case string:
		return "string"
	case []any:
		return "list"
	case map[string]any:
		return "map"
	case time.Time:
		return "google.protobuf.Timestamp"
	case time.Duration:
		return "google.protobuf.Duration"
	}
	panic(errType)
}

func add(a, b any) any {
	switch a := a.(type) {
	case float64:
		return a + as[float64](b)
	case string:
		return a + as[string](b)
	case []any:
		return append(slices.Clip(a), as[[]any](b)...)
	case time.Time:
		return shift(a, as[time.Duration](b))
	}
	if t, ok := b.(time.Time); ok {
		return shift(t, as[time.Duration](a))
	}
	return addDurations(as[time.Duration](a), as[time.Duration](b))
}

func subtract(a, b any) any {
	switch b := b.(type) {
	case float64:
		return as[float64](a) - b
	case time.Time:
		return checkDuration(as[time.Time](a).Sub(b)) // Sub saturates, beyond maxDuration
	}
	return add(a, -as[time.Duration](b))
}

func size(v any) float64 {
	switch v := v.(type) {
	case string:
		return float64(length(v))
	case []any:
		return float64(len(v))
	}
	return float64(len(as[map[string]any](v)))
}

// toKey returns the map key for a string, number or bool. JSON has only text keys.
func toKey(v any) string {
	switch v.(type) {
	case float64, bool:
		return toString(v)
	}
	return as[string](v)
}

func lookup(container, key any) (any, bool) {
	if items, ok := container.([]any); ok {
		i := asInt(key)
		if i < 0 || i >= int64(len(items)) {
			return nil, false
		}
		return items[i], true
	}
	item, ok := as[map[string]any](container)[toKey(key)]
	return item, ok
}

func index(container, key any) any {
	item, ok := lookup(container, key)
	require(ok, errMissing)
	return item
}

func tryIndex(container, key any) any {
	if container == nil {
		return nil
	}
	item, _ := lookup(container, key)
	return item
}

func has(container, key any) any {
	_, ok := lookup(container, key)
	return ok
}

func in(r *run, args []any) any {
	if items, ok := args[1].([]any); ok {
		return includes(r, items, args[0])
	}
	return has(args[1], args[0])
}

// includes pays for a list or map at each comparison: JavaScript must walk a map to size it.
func includes(r *run, items []any, item any) bool {
	_, isText := item.(string)
	return slices.ContainsFunc(items, func(other any) bool {
		if !isText {
			r.weigh(item, 0)
		}
		return equal(other, item)
	})
}

// object makes a map of alternating keys and values.
func object(_ *run, args []any) any {
	require(len(args)%2 == 0, errType)
	entries := make(map[string]any, len(args)/2)
	for i := 0; i < len(args); i += 2 {
		entries[toKey(args[i])] = args[i+1]
	}
	require(len(entries) == len(args)/2, "a map has the same key twice")
	return entries
}

// MapItems returns the list that has f of each item.
func MapItems[T any](items []T, f func(T) any) []any {
	results := make([]any, len(items))
	for i, item := range items {
		results[i] = f(item)
	}
	return results
}

func slice(_ *run, args []any) any {
	items := as[[]any](args[0])
	end := asIndex(args[2], len(items))
	return items[asIndex(args[1], end):end]
}

func flatten(_ *run, args []any) any {
	depth := 1
	if len(args) > 1 {
		depth = asIndex(args[1], maxValueDepth)
	}
	return appendFlat([]any{}, as[[]any](args[0]), depth)
}

func appendFlat(flat, items []any, depth int) []any {
	for _, item := range items {
		if inner, ok := item.([]any); ok && depth > 0 {
			flat = appendFlat(flat, inner, depth-1)
		} else {
			flat = append(flat, item)
		}
	}
	return flat
}

// distinct compares each item with all those kept so far, and pays for that.
func distinct(r *run, args []any) any {
	kept := []any{}
	for _, item := range as[[]any](args[0]) {
		r.weigh(kept, 0)
		if !includes(r, kept, item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// sortItems sorts stably, by the items themselves or by a second list of keys.
func sortItems(_ *run, args []any) any {
	items, keys := as[[]any](args[0]), as[[]any](args[len(args)-1])
	require(len(items) == len(keys), errRange)
	order := make([]int, len(items))
	for i, key := range keys {
		compare(keys[0], key) // fails on mixed types, whichever pairs the sort would have met
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return compare(keys[i], keys[j]) })
	return MapItems(order, func(i int) any { return items[i] })
}

func countTo(_ *run, args []any) any {
	items := make([]any, asIndex(args[0], Budget))
	for i := range items {
		items[i] = float64(i)
	}
	return items
}
