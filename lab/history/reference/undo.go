package reference

import (
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// This file says when a write may take back part of the one before it, as section 8.2 of the spec does.

var oneWord = regexp.MustCompile(`^[A-Za-z0-9]*$`)

func mayTakeBack(first, middle, last any) bool {
	var texts [][]string
	for _, v := range []any{first, middle, last} {
		if text, ok := v.(string); ok || v == nil {
			texts = append(texts, strings.Split(text, ""))
		}
	}
	if len(texts) < 3 || slices.Equal(texts[0], texts[1]) || slices.Equal(texts[1], texts[2]) || slices.Equal(texts[0], texts[2]) {
		return restores([]any{first}, middle, last)
	}
	a, b, c := texts[0], texts[1], texts[2]
	for range 2 { // the start, and then the end
		for len(a) > 0 && len(b) > 0 && len(c) > 0 && a[0] == b[0] && a[0] == c[0] {
			a, b, c = a[1:], b[1:], c[1:]
		}
		slices.Reverse(a)
		slices.Reverse(b)
		slices.Reverse(c)
	}
	typesOn := len(a) == 0 && strings.HasPrefix(strings.Join(c, ""), strings.Join(b, ""))
	endReturns := len(a) > 0 && len(c) > 0 && (a[0] == c[0] || a[len(a)-1] == c[len(c)-1])
	return !typesOn && (endReturns || !oneWord.MatchString(strings.Join(slices.Concat(a, b, c), "")))
}

func restores(earlier []any, was, now any) bool {
	if earlier = lacking(earlier, []any{was}); len(earlier) == 0 || reflect.DeepEqual(was, now) {
		return false
	} else if has(earlier, now) {
		return true
	}
	member := func(v any, key string) any { object, _ := v.(map[string]any); return object[key] }
	items := func(v any) []any { array, _ := v.([]any); return array }
	if object, ok := was.(map[string]any); ok {
		other, _ := now.(map[string]any)
		return slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(object)), maps.Keys(other)), func(key string) bool {
			var members []any
			for _, v := range earlier {
				members = append(members, member(v, key))
			}
			return restores(members, object[key], other[key])
		})
	} else if _, ok := was.([]any); !ok {
		return false
	}
	var gone []any
	for _, v := range earlier {
		gone = append(gone, lacking(items(v), items(was))...)
	}
	removed, added := lacking(items(was), items(now)), lacking(items(now), items(was))
	if len(gone) == 0 || len(added) == 0 || len(removed) == 0 {
		return slices.ContainsFunc(added, func(item any) bool { return has(gone, item) })
	}
	return len(removed) > 1 || len(added) > 1 || restores(gone, removed[0], added[0])
}

func lacking(items, others []any) []any {
	return slices.DeleteFunc(slices.Clone(items), func(item any) bool { return has(others, item) })
}
