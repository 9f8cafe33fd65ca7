package reference

import (
	"math"
	"reflect"
	"slices"
)

// This file has the merge rules of the spec's section 8.5. A rule that the reference took from the server
// would agree with the server's bugs. So sums, sets and lists are written again here, and arrays with ids in keyed.go.
// The server's merges of text and of rebased writes are held to the bounds in bounds.go.

func mergeSum(base, theirs, ours any) (any, bool) {
	if theirs == nil || ours == nil {
		return nil, false
	}
	b, _ := base.(float64)
	sum := theirs.(float64) + (ours.(float64) - b)
	return sum, !math.IsInf(sum, 0)
}

func mergeSet(base, theirs, ours any) any {
	b, t, o := distinct(base), distinct(theirs), distinct(ours)
	order := slices.Concat(t, o)
	if len(b) > 0 && len(o) > 0 && !reflect.DeepEqual(b[0], o[0]) || !reflect.DeepEqual(shared(b, o), shared(o, b)) {
		order = slices.Concat(o, t)
	}
	merged := slices.DeleteFunc(distinct(order), func(item any) bool { return has(b, item) && !(has(t, item) && has(o, item)) })
	if len(merged) == 0 && ours == nil {
		return nil
	}
	return merged
}

// mergeList merges as a set, once each item says which of the equal ones it is, and who added it.
func mergeList(base, theirs, ours any) any {
	label := func(side any, adder string) any {
		items, _ := side.([]any)
		labelled := []any{}
		for i, item := range items {
			if nth := count(items[:i], item); nth < count(base, item) {
				labelled = append(labelled, []any{item, nth})
			} else {
				labelled = append(labelled, []any{item, nth, adder})
			}
		}
		return labelled
	}
	merged := []any{}
	for _, labelled := range mergeSet(label(base, ""), label(theirs, "theirs"), label(ours, "ours")).([]any) {
		merged = append(merged, labelled.([]any)[0])
	}
	if len(merged) == 0 && ours == nil {
		return nil
	}
	return merged
}

func count(array, item any) int {
	items, _ := array.([]any)
	return len(shared(items, []any{item}))
}

func has(items []any, item any) bool {
	return slices.ContainsFunc(items, func(other any) bool { return reflect.DeepEqual(item, other) })
}

// distinct returns the first of each of an array's equal items.
func distinct(array any) []any {
	items, _ := array.([]any)
	first := []any{}
	for _, item := range items {
		if !has(first, item) {
			first = append(first, item)
		}
	}
	return first
}

func shared(items, others []any) []any {
	return slices.DeleteFunc(slices.Clone(items), func(item any) bool { return !has(others, item) })
}
