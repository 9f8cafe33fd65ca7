package expr

import (
	"hash/fnv"
	"slices"
	"strconv"
)

// The items of an array have no identity. These functions give them one, so that what a newer
// version keeps about an item can follow it when an older version writes the whole array again.

// Align is the function align without a key, for a writer that must pair a list's items. If that
// would take more than the budget, it pairs none.
func Align(items, former []any) []int {
	found := slices.Repeat([]int{-1}, len(items))
	paired, _ := (&run{left: Budget}).attempt(func(r *run) any { return align(r, []any{items, former}) }).([]any)
	for i, index := range paired {
		found[i] = int(index.(float64))
	}
	return found
}

// Identify is the function identify without a key. It returns v as it is unless that is an array of objects.
func Identify(v any) any {
	if identified, ok := new(run).attempt(func(r *run) any { return identify(r, []any{v}) }).([]any); ok {
		return identified
	}
	return v
}

// ToJSON is the function toJson, of a JSON value.
func ToJSON(v any) string { return toJSON(v) }

// align returns, for each item, the index of the former item that it is, or -1. Equal items are
// paired first, in order. With a key only that field is compared. Without one, a map that is left
// over takes the former map with which it shares most fields, so an item survives an edit.
func align(r *run, args []any) any {
	items, former := as[[]any](args[0]), as[[]any](args[1])
	waiting := map[string][]int{}
	for i, item := range former {
		name := identity(item, args[2:])
		waiting[name] = append(waiting[name], i)
	}
	found, taken := make([]int, len(items)), make([]bool, len(former))
	for i, item := range items {
		name := identity(item, args[2:])
		if found[i] = -1; len(waiting[name]) > 0 {
			found[i], waiting[name] = waiting[name][0], waiting[name][1:]
			taken[found[i]] = true
		}
	}
	for i, item := range items {
		if entries, ok := item.(map[string]any); ok && found[i] < 0 && len(args) == 2 {
			found[i] = takeNearest(r, entries, former, taken)
		}
	}
	return MapItems(found, func(i int) any { return float64(i) })
}

// identity returns the text by which an item is known: that of its key field if there is a key,
// and else of all that it has but nulls.
func identity(item any, key []any) string {
	if len(key) > 0 {
		item = as[map[string]any](item)[as[string](key[0])]
	} else if entries, ok := item.(map[string]any); ok {
		item = with(entries, entries)
	}
	return toJSON(item)
}

func takeNearest(r *run, item map[string]any, former []any, taken []bool) int {
	nearest, most := -1, 0
	r.spend(len(former) / 64)
	for i, candidate := range former {
		entries, ok := candidate.(map[string]any)
		if !ok || taken[i] {
			continue
		}
		r.spend(1)
		r.weigh(item, 0)
		shared := 0
		for key, v := range item {
			if v != nil && equal(v, entries[key]) {
				shared++
			}
		}
		if shared > most {
			nearest, most = i, shared
		}
	}
	if nearest >= 0 {
		taken[nearest] = true
	}
	return nearest
}

// identify gives an id to each map that has none, or has that of an earlier one. The id comes from
// the item's content, so every device finds the same.
func identify(_ *run, args []any) any {
	items, owners := as[[]any](args[0]), map[string]int{}
	for i := len(items) - 1; i >= 0; i-- {
		if id, ok := as[map[string]any](items[i])["id"].(string); ok {
			owners[id] = i + 1
		}
	}
	identified, repeats := make([]any, len(items)), map[string]int{}
	for i, item := range items {
		entries := as[map[string]any](item)
		id, ok := entries["id"].(string)
		if !ok || owners[id] != i+1 {
			hash := fnv.New32a()
			hash.Write([]byte(identity(item, args[1:])))
			stem := "~" + strconv.FormatUint(uint64(hash.Sum32()), 36)
			for id = stem; owners[id] != 0; id = stem + "-" + strconv.Itoa(repeats[stem]) {
				repeats[stem]++
			}
			owners[id] = i + 1
		}
		identified[i] = with(entries, map[string]any{"id": id})
	}
	return identified
}
