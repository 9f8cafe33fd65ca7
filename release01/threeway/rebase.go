package threeway

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
)

// Rebase makes a change to an array or a map again, on the same items as an amended lens now shows them. Whatever
// the author left as it was in base takes its present value, and all else is as the author wrote it.
func Rebase(base, present, ours any) any {
	if reflect.DeepEqual(base, present) || base == nil {
		return ours
	}
	part := func(base, present, ours any) any {
		if base != nil && reflect.DeepEqual(base, ours) {
			return present
		}
		return Rebase(base, present, ours)
	}
	switch ours := ours.(type) {
	case []any:
		was, _ := base.([]any)
		is, _ := present.([]any)
		if is = withDerivedIDs(is, was); !inStep(was, is) {
			return ours
		}
		items := make([]any, len(ours))
		for i, at := range Pair(ours, was) {
			if items[i] = ours[i]; at >= 0 {
				items[i] = part(was[at], is[at], ours[i])
			}
		}
		return items
	case map[string]any:
		was, _ := base.(map[string]any)
		is, ok := present.(map[string]any)
		if !ok {
			return ours
		}
		members := map[string]any{}
		for name := range either(is, ours) {
			_, inBase := was[name]
			if v, written := ours[name]; written {
				members[name] = part(was[name], is[name], v)
			} else if !inBase {
				members[name] = is[name]
			}
			if members[name] == nil && ours[name] != nil {
				delete(members, name)
			}
		}
		return members
	}
	return ours
}

// withDerivedIDs returns the present items with the ids that those in their places had. An id that is derived from an item's
// content changes when an amendment converts that otherwise. Only such an id is replaced, and only by one that no item has now.
func withDerivedIDs(present, base []any) []any {
	idOf := func(item any) string {
		object, _ := item.(map[string]any)
		id, _ := object["id"].(string)
		return id
	}
	taken := map[string]bool{}
	for _, item := range present {
		taken[idOf(item)] = true
	}
	items := slices.Clone(present)
	for i := 0; len(items) == len(base) && i < len(items); i++ {
		if was := idOf(base[i]); strings.HasPrefix(was, "~") && strings.HasPrefix(idOf(items[i]), "~") && !taken[was] {
			object := maps.Clone(items[i].(map[string]any))
			object["id"], items[i] = was, object
		}
	}
	return items
}

// WithFormerIDs returns an array in which an item has the id that it had in a base, if it surely is the same one. That is only
// for ids which were guessed from an item's content, and which the other array lacks: an amendment changes those.
// It also changes the fields that a lens converts, so the items that are left are aligned once more without those, which count as kept.
func WithFormerIDs(present, base any, converted []string) any {
	return withFormerIDs(withFormerIDs(present, base, nil), base, converted)
}

func withFormerIDs(present, base any, ignored []string) any {
	strays := func(array, other any) (places []int, items []any) {
		others, _ := other.([]any)
		taken := map[any]bool{}
		for _, item := range others {
			taken[item.(map[string]any)["id"]] = true
		}
		all, _ := array.([]any)
		for i, item := range all {
			if id, _ := item.(map[string]any)["id"].(string); expr.IsGuessed(id) && !taken[id] {
				rest := maps.Clone(item.(map[string]any))
				maps.DeleteFunc(rest, func(name string, _ any) bool { return name == "id" || slices.Contains(ignored, name) })
				places, items = append(places, i), append(items, rest)
			}
		}
		return places, items
	}
	is, come := strays(present, base)
	was, gone := strays(base, present)
	if len(come) == 0 || len(gone) == 0 {
		return present
	}
	items := slices.Clone(present.([]any))
	for i, at := range expr.Align(come, gone, "") {
		if at < 0 {
			continue
		}
		former, kept := base.([]any)[was[at]].(map[string]any), map[string]any{}
		for _, name := range ignored {
			kept[name] = former[name]
		}
		if _, doubt := Sure([]any{either(gone[at].(map[string]any), kept)}, []any{either(come[i].(map[string]any), kept)}); !doubt {
			items[is[i]] = either(items[is[i]].(map[string]any), map[string]any{"id": former["id"]})
		}
	}
	return items
}

// inStep reports whether two arrays may hold the same items in the same places.
func inStep(a, b []any) bool {
	if len(a) != len(b) {
		return false
	}
	for i, at := range Pair(a, b) {
		if object, _ := a[i].(map[string]any); at != i && (at >= 0 || object["id"] != nil) {
			return false
		}
	}
	return true
}

// Pair returns the index of the former item that each item is, or -1. It goes by id if all of them have one.
func Pair(items, former []any) []int {
	for _, all := range [...][]any{items, former} {
		for _, item := range all {
			if object, _ := item.(map[string]any); object["id"] == nil {
				return expr.Align(items, former, "")
			}
		}
	}
	return expr.Align(items, former, "id")
}

// ItemsLike is [Items] for arrays whose objects have no ids. Each has those of the items in the same places of another array.
func ItemsLike(sides, keyed [3]any) (merged any, clashed, ok bool) {
	const prefix = "." // so that no field is called id
	for side := range sides {
		items, _ := sides[side].([]any)
		ids, _ := keyed[side].([]any)
		if len(items) != len(ids) {
			return nil, false, false
		} else if sides[side] == nil {
			continue
		}
		named := make([]any, len(items))
		for i, item := range items {
			fields := map[string]any{"id": ids[i].(map[string]any)["id"]}
			for name, v := range item.(map[string]any) {
				fields[prefix+name] = v
			}
			named[i] = fields
		}
		sides[side] = named
	}
	merged, clashed, ok = Items(sides[0], sides[1], sides[2])
	items, _ := merged.([]any)
	for i, item := range items {
		fields := map[string]any{}
		for name, v := range item.(map[string]any) {
			if name != "id" {
				fields[name[len(prefix):]] = v
			}
		}
		items[i] = fields
	}
	return merged, clashed, ok
}
