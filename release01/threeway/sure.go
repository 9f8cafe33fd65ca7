package threeway

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
)

// Sure returns base without the items whose fate in ours can only be guessed, at any depth, and reports whether there are any.
//
// A worn elbow of size 4 has gone from an array, and a spare one of size 9 has come. That may be a correction, or another
// part. There is no doubt about an item that has an id or one of the keys, or if no stranger has come that could be it.
// But there is if the key itself may have been corrected.
func Sure(base, ours any, keys ...string) (sure any, doubt bool) {
	if reflect.DeepEqual(base, ours) {
		return base, false
	} else if was, isObject := base.(map[string]any); isObject {
		is, _ := ours.(map[string]any)
		members := maps.Clone(was)
		for name, v := range was {
			member, inside := Sure(v, is[name], keys...)
			members[name], doubt = member, doubt || inside
		}
		return members, doubt
	}
	rawWas, _ := base.([]any)
	rawIs, _ := ours.([]any)
	was, is := objects(rawWas), objects(rawIs)
	if len(was) == 0 || len(is) == 0 {
		return base, false
	}
	key := ""
	for _, name := range append([]string{"id"}, keys...) {
		if key == "" && slices.ContainsFunc(was, func(item map[string]any) bool { return item[name] != nil }) {
			key = name
		}
	}
	pairs := expr.Align(rawIs, rawWas, key)
	holders := countHolders(was, is, pairs)
	successors, stranger := make([]any, len(was)), false
	for i, at := range pairs {
		if at >= 0 && (is[i][key] != nil || resembles(was[at], is[i], i == at && len(is) == len(was), holders)) {
			successors[at] = is[i]
		} else if is[i][key] == nil {
			stranger = true
		}
	}
	items, corrected := []any{}, rekeyed(rawWas, rawIs, keys)
	for at, item := range was {
		if corrected[at] || stranger && successors[at] == nil && item[key] == nil {
			doubt = true
			continue
		}
		kept, inside := Sure(item, successors[at], keys...)
		items, doubt = append(items, kept), doubt || inside
	}
	return items, doubt
}

// rekeyed returns the indexes of the former objects whose key has gone, while one has come that is much the same but for its key.
// That one has the same id, or else keeps at least half of the other values. A lens takes it for a new item.
func rekeyed(former, items []any, keys []string) map[int]bool {
	found := map[int]bool{}
	for _, key := range keys {
		if key == "" || key == "id" {
			continue
		}
		keyless := func(item any) any { return either(item.(map[string]any), map[string]any{key: nil}) }
		var come, gone []any
		var places []int
		stays := map[int]bool{}
		for i, at := range expr.Align(items, former, key) {
			if stays[at] = true; at < 0 {
				come = append(come, keyless(items[i]))
			}
		}
		for at, item := range former {
			if !stays[at] {
				gone, places = append(gone, keyless(item)), append(places, at)
			}
		}
		for i, at := range expr.Align(come, gone, "id") {
			if at < 0 {
				continue
			}
			was := gone[at].(map[string]any)
			if kept, changed := compare(was, come[i].(map[string]any)); was["id"] != nil || len(kept) >= changed {
				found[places[at]] = true
			}
		}
	}
	return found
}

// compare returns the fields of was, nulls aside, whose values is has kept, and counts the others.
func compare(was, is map[string]any) (kept []string, changed int) {
	for name, v := range was {
		if v != nil && reflect.DeepEqual(v, is[name]) {
			kept = append(kept, name)
		} else if v != nil {
			changed++
		}
	}
	return kept, changed
}

// HasStrangers reports whether any array in v has an object with no id. Only such an item, or a key, can leave a doubt.
func HasStrangers(v any) bool {
	members, _ := v.(map[string]any)
	items, _ := v.([]any)
	return slices.ContainsFunc(objects(items), func(item map[string]any) bool { return item["id"] == nil }) ||
		slices.ContainsFunc(slices.AppendSeq(slices.Clip(items), maps.Values(members)), HasStrangers)
}

// objects returns nothing unless all the items are objects.
func objects(items []any) (all []map[string]any) {
	for _, item := range items {
		object, ok := item.(map[string]any)
		if !ok {
			return nil
		}
		all = append(all, object)
	}
	return all
}

// An entry is a field's name, and its value as JSON.
type entry [2]string

// countHolders counts the items that have each entry, in both arrays, but for the pairs that are equal.
func countHolders(was, is []map[string]any, pairs []int) map[entry]int {
	changed := slices.Clone(was)
	for i, at := range pairs {
		if at >= 0 && !differ(was[at], is[i]) {
			changed[at] = nil
		} else {
			changed = append(changed, is[i])
		}
	}
	holders := map[entry]int{}
	for _, item := range changed {
		for name, v := range item {
			holders[entry{name, expr.ToJSON(v)}]++
		}
	}
	return holders
}

// resembles reports whether an item is surely a former one. It must keep most of that one's values, or one of two, and
// either its place or a value that only the two have.
func resembles(was, is map[string]any, inPlace bool, holders map[entry]int) bool {
	if !differ(was, is) {
		return true
	}
	kept, changed := compare(was, is)
	unique := slices.ContainsFunc(kept, func(name string) bool { return holders[entry{name, expr.ToJSON(was[name])}] == 2 })
	return (len(kept) > changed || len(kept) == 1 && changed == 1) && (inPlace || unique)
}
