package reference

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
)

// This file is the merge of arrays with ids, written again from the spec's section 8.5.

type object = map[string]any

// A keyed is the items of one side, in order.
type keyed []object

// keyedOf copies an array's items. It fails unless each has an id of its own.
func keyedOf(array any) (k keyed, ok bool) {
	items, _ := array.([]any)
	for _, v := range items {
		item, _ := v.(object)
		if _, named := item["id"].(string); !named || k.find(item["id"]) != nil {
			return nil, false
		}
		k = append(k, maps.Clone(item))
	}
	return k, true
}

func (k keyed) find(id any) object {
	if i := slices.IndexFunc(k, func(item object) bool { return item["id"] == id }); i >= 0 {
		return k[i]
	}
	return nil
}

func (k keyed) ids() (all []any) {
	for _, item := range k {
		all = append(all, item["id"])
	}
	return all
}

// changedFields returns the names of the fields in which two objects differ. An absent one equals null.
func changedFields(a, b object) []string {
	return slices.DeleteFunc(namesIn(a, b), func(name string) bool { return reflect.DeepEqual(a[name], b[name]) })
}

func namesIn(objects ...object) (names []string) {
	for _, o := range objects {
		names = slices.AppendSeq(names, maps.Keys(o))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func mergeKeyed(base, theirs, ours any) (merged any, clashed, ok bool) {
	b, baseOK := keyedOf(base)
	t, theirsOK := keyedOf(theirs)
	o, oursOK := keyedOf(ours)
	if !baseOK || !theirsOK || !oursOK {
		return nil, false, false
	}
	separateTwins(b, t, o)
	clashed = followReturns(b, t, o)
	clashed = followBrought(b, t, o) || clashed
	var old []any // the ids of the base, less those that come back because we changed them
	for _, was := range b {
		their, our := t.find(was["id"]), o.find(was["id"])
		if their == nil && our != nil && len(changedFields(was, our)) > 0 {
			clashed = true
			continue
		}
		old = append(old, was["id"])
		clashed = clashed || our == nil && their != nil && len(changedFields(was, their)) > 0
	}
	items, order := []any{}, o.ids()
	if !slices.Equal(old, t.ids()) {
		order = mergeSet(old, t.ids(), order).([]any)
	}
	for _, id := range order {
		was, item, our := b.find(id), t.find(id), o.find(id)
		if item == nil {
			item = our
		} else if our != nil {
			for _, name := range changedFields(was, our) {
				clashed = clashed || !has([]any{was[name], our[name]}, item[name])
				if item[name] = our[name]; our[name] == nil {
					delete(item, name)
				}
			}
		}
		items = append(items, item)
	}
	if len(items) == 0 && ours == nil {
		return nil, clashed, true
	}
	return items, clashed, true
}

// separateTwins gives our item another id, wherever both sides added one whose id is only a guess.
func separateTwins(b, t, o keyed) {
	for _, item := range o {
		id := item["id"].(string)
		if !strings.HasPrefix(id, "~_") || b.find(id) != nil || t.find(id) == nil {
			continue
		}
		stem, _, _ := strings.Cut(id, "-")
		for n := 1; slices.Concat(b, t, o).find(id) != nil; n++ {
			id = fmt.Sprint(stem, "-", n)
		}
		item["id"] = id
	}
}

// followReturns renames the items that we changed or removed, and that they have under an id made from a key.
// It reports whether one that we removed may have returned under an id that is a guess.
func followReturns(b, t, o keyed) (doubt bool) {
	isOnlyTheirs := func(id any) bool { return t.find(id) != nil && b.find(id) == nil && o.find(id) == nil }
	nameless := func(item object) any { item = maps.Clone(item); item["id"] = nil; return item }
	var removed, guessed []any
	for _, was := range b {
		our, names := o.find(was["id"]), namesIn(was)
		if t.find(was["id"]) != nil || our != nil && len(changedFields(was, our)) == 0 {
			continue
		}
		key := slices.IndexFunc(names, func(name string) bool {
			return name != "id" && was[name] != nil && isOnlyTheirs(expr.KeyID(was[name]))
		})
		if key >= 0 {
			if was["id"] = expr.KeyID(was[names[key]]); our != nil {
				our["id"] = was["id"]
			}
		} else if our == nil {
			removed = append(removed, nameless(was))
		}
	}
	for _, item := range t {
		if isOnlyTheirs(item["id"]) && strings.HasPrefix(item["id"].(string), "~_") {
			guessed = append(guessed, nameless(item))
		}
	}
	return slices.ContainsFunc(expr.Align(guessed, removed, ""), func(at int) bool { return at >= 0 })
}

// followBrought renames the items that only we have, and that they have under an id made from a key. It reports whether
// one of them had an id that is no guess, or every field that theirs has.
func followBrought(b, t, o keyed) (doubt bool) {
	for _, our := range o {
		id, names := our["id"].(string), namesIn(our)
		key := slices.IndexFunc(names, func(name string) bool {
			other := expr.KeyID(our[name])
			return name != "id" && our[name] != nil && slices.Concat(b, o).find(other) == nil && reflect.DeepEqual(t.find(other)[name], our[name])
		})
		if key >= 0 && slices.Concat(b, t).find(id) == nil {
			their := t.find(expr.KeyID(our[names[key]]))
			addsField := slices.ContainsFunc(namesIn(their), func(name string) bool { return their[name] != nil && our[name] == nil })
			our["id"], doubt = their["id"], doubt || !strings.HasPrefix(id, "~_") || !addsField
		}
	}
	return doubt
}

// mergeLike merges arrays of objects that have no ids. Each has those in the same places of a keyed array.
func mergeLike(sides, like [3]any) (merged any, clashed, ok bool) {
	const mark = "." // before each name, so that no field is taken for the id
	for n, side := range sides {
		items, _ := side.([]any)
		ids, _ := like[n].([]any)
		if len(items) != len(ids) {
			return nil, false, false
		}
		items = slices.Clone(items)
		for i, item := range items {
			named := object{"id": ids[i].(object)["id"]}
			for name, v := range item.(object) {
				named[mark+name] = v
			}
			items[i], sides[n] = named, items
		}
	}
	merged, clashed, ok = mergeKeyed(sides[0], sides[1], sides[2])
	items, _ := merged.([]any)
	for i, named := range items {
		item := object{}
		for name, v := range named.(object) {
			if name, isField := strings.CutPrefix(name, mark); isField {
				item[name] = v
			}
		}
		items[i] = item
	}
	return merged, clashed, ok
}
