package threeway

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
)

// Items merges arrays of objects that have ids, item by item and field by field. Where both sides
// changed one field, or one removed an item that the other changed, ours wins there and nowhere
// else, and clashed is true. The order is as for [Set].
func Items(base, theirs, ours any) (merged any, clashed, ok bool) {
	var ids [3][]any
	var sides [3]map[any]map[string]any
	for i, side := range [...]any{base, theirs, ours} {
		if ids[i], sides[i], ok = byID(side); !ok {
			return nil, false, false
		}
	}
	b, t, o := sides[0], sides[1], sides[2]
	// Two new items that are merely alike are two items, so ours takes another id.
	suffixes := map[string]int{}
	for i, id := range ids[2] {
		if name := id.(string); expr.IsGuessed(name) && b[id] == nil && t[id] != nil {
			stem, _, _ := strings.Cut(name, "-")
			for b[name] != nil || t[name] != nil || o[name] != nil {
				suffixes[stem]++
				name = stem + "-" + strconv.Itoa(suffixes[stem])
			}
			ids[2][i], o[name] = name, either(o[id], map[string]any{"id": name})
			delete(o, id)
		}
	}
	clashed = findReturned(&ids, sides)
	clashed = findBrought(ids[2], sides) || clashed
	// An item that they removed and we changed comes back, as if we had added it.
	ids[0] = slices.DeleteFunc(ids[0], func(id any) bool {
		revived := t[id] == nil && o[id] != nil && differ(o[id], b[id])
		clashed = clashed || revived || o[id] == nil && t[id] != nil && differ(t[id], b[id])
		return revived
	})
	items := append([]any{}, ids[2]...) // each new item stays where we put it, unless they have added, removed or moved some
	if !slices.Equal(ids[0], ids[1]) {
		order, _, _ := Set(ids[0], ids[1], ids[2])
		items = order.([]any)
	}
	for i, id := range items {
		if t[id] == nil || o[id] == nil {
			items[i] = either(t[id], o[id])
			continue
		}
		item := maps.Clone(t[id])
		for name := range either(b[id], o[id]) {
			if reflect.DeepEqual(o[id][name], b[id][name]) {
				continue
			}
			clashed = clashed || !reflect.DeepEqual(item[name], b[id][name]) && !reflect.DeepEqual(item[name], o[id][name])
			if item[name] = o[id][name]; item[name] == nil {
				delete(item, name)
			}
		}
		items[i] = item
	}
	if len(items) == 0 && ours == nil {
		return nil, clashed, true
	}
	return items, clashed, true
}

// findReturned looks for the items that we changed or removed, and that they have under another id. That happens when one is
// removed, and an older app that still has it writes it again. If the new id comes from a key, the item takes that id on
// every side. If it is only a guess, findReturned reports whether an item that we removed may have come back.
func findReturned(ids *[3][]any, sides [3]map[any]map[string]any) (doubt bool) {
	b, t, o := sides[0], sides[1], sides[2]
	isNew := func(id any) bool { return t[id] != nil && b[id] == nil && o[id] == nil }
	anonymous := func(item map[string]any) any { return either(item, map[string]any{"id": nil}) }
	var removed, guessed []any
	renamed := map[any]any{}
	for i, id := range ids[0] {
		if t[id] != nil || o[id] != nil && !differ(o[id], b[id]) {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(b[id])) {
			if name == "id" || b[id][name] == nil || renamed[id] != nil {
				continue
			} else if other := expr.KeyID(b[id][name]); isNew(other) {
				ids[0][i], renamed[id], b[other] = other, other, either(b[id], map[string]any{"id": other})
			}
		}
		if renamed[id] == nil && o[id] == nil {
			removed = append(removed, anonymous(b[id]))
		}
	}
	for i, id := range ids[2] {
		if other := renamed[id]; other != nil {
			ids[2][i], o[other] = other, either(o[id], map[string]any{"id": other})
		}
	}
	for _, id := range ids[1] {
		if isNew(id) && expr.IsGuessed(id.(string)) {
			guessed = append(guessed, anonymous(t[id]))
		}
	}
	return slices.ContainsFunc(expr.Align(guessed, removed, ""), func(at int) bool { return at >= 0 })
}

// findBrought looks for the items that we add, and that they have under an id made from a key. That happens when an addition
// is made again, after an older app's change to the item has brought it along. The item takes their id, and findBrought reports
// whether it so loses one that somebody chose, or leaves no trace of theirs. They may then have cleared a field, or have added
// an item of their own, which would go unnoticed if we took ours back.
func findBrought(ours []any, sides [3]map[any]map[string]any) (doubt bool) {
	b, t, o := sides[0], sides[1], sides[2]
	for i, id := range ours {
		if b[id] != nil || t[id] != nil {
			continue
		}
		item := o[id]
		for _, name := range slices.Sorted(maps.Keys(item)) {
			if name == "id" || item[name] == nil {
				continue
			} else if other := expr.KeyID(item[name]); b[other] == nil && o[other] == nil && reflect.DeepEqual(t[other][name], item[name]) {
				ours[i], o[other], doubt = other, either(item, map[string]any{"id": other}), doubt || !expr.IsGuessed(id.(string)) || covers(item, t[other])
				delete(o, id)
				break
			}
		}
	}
	return doubt
}

// covers reports whether an item has a value in each field in which another has one.
func covers(item, other map[string]any) bool {
	for name, v := range other {
		if v != nil && item[name] == nil {
			return false
		}
	}
	return true
}

// byID fails unless each item has an id of its own.
func byID(v any) (ids []any, items map[any]map[string]any, ok bool) {
	array, _ := v.([]any)
	ids, items = []any{}, map[any]map[string]any{}
	for _, v := range array {
		item, _ := v.(map[string]any)
		id, named := item["id"].(string)
		if !named || items[id] != nil {
			return nil, nil, false
		}
		ids, items[id] = append(ids, id), item
	}
	return ids, items, true
}

// either returns the fields of both.
func either(a, b map[string]any) map[string]any {
	all := map[string]any{}
	maps.Copy(all, a)
	maps.Copy(all, b)
	return all
}

// differ takes a field that is null for one that is absent.
func differ(a, b map[string]any) bool {
	for name := range either(a, b) {
		if !reflect.DeepEqual(a[name], b[name]) {
			return true
		}
	}
	return false
}
