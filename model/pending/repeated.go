package pending

import (
	"maps"
	"slices"
)

// Two forms that show equal values and add an equal item make the very calls of one form that saves twice. Its user must say which it was.

// A repeat is one value as a form showed it, as that very form has saved it, as its base has it, and as it is saved now.
type repeat struct{ shown, own, base, later any }

// withItems adds to what the form showed, which into stands for, the items with no id that the base leaves unwritten, but for its own.
func (v repeat) withItems(into any) any {
	if isSame(v.shown, v.base) || isSame(v.shown, v.later) || isSame(v.own, v.later) {
		return into
	}
	if members, ok := v.later.(map[string]any); ok {
		for name := range members {
			at := func(object any) any { all, _ := object.(map[string]any); return all[name] }
			if with := (repeat{at(v.shown), at(v.own), at(v.base), at(v.later)}).withItems(at(into)); !isSame(with, at(into)) {
				old, _ := into.(map[string]any)
				changed := map[string]any{}
				maps.Copy(changed, old)
				changed[name], into = with, changed
			}
		}
		return into
	}
	shown, items := itemsOf(v.shown), slices.Clone(itemsOf(into))
	own, base, later := changesTo(shown, v.own), changesTo(shown, v.base), changesTo(shown, v.later)
	for at := range items {
		items[at] = repeat{shown[at], own.kept[at], base.kept[at], later.kept[at]}.withItems(items[at])
	}
	inOwn, inBase := pair(own.added, later.added), pair(base.added, later.added)
	for at, item := range later.added {
		if idOf(item) == "" && slices.Contains(inBase, at) && !slices.Contains(inOwn, at) {
			items = append(items, item)
		}
	}
	if len(items) == 0 {
		return into
	}
	return items
}

// itemChanges are what has become of each item that was shown, or nil, and the new ones.
type itemChanges struct{ kept, added []any }

func changesTo(shown []any, saved any) itemChanges {
	all, changes := itemsOf(saved), itemChanges{kept: make([]any, len(shown))}
	places := pair(shown, all)
	for at, item := range all {
		isInPlace := at < len(shown) && places[at] < 0 && idOf(shown[at]) == "" // of one with no id, which has thus been changed
		if was := slices.Index(places, at); was >= 0 {
			changes.kept[was] = item
		} else if !isInPlace {
			changes.added = append(changes.added, item)
		}
	}
	return changes
}
