package items

import (
	"maps"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Rematch gives the items in a write's base and value the hidden ids that they have in the present value. It is for a write whose
// ids are provisional: its author worked them out from content that may have changed since. An item that is not found keeps an id
// that no present item has. guessed has the items that the write touches, and that may have been matched wrongly.
func Rematch(t schema.Type, keys Keys, present, base, value any) (newBase, newValue any, guessed []string) {
	r := rematcher{keys: keys}
	newBase, newValue = r.rematch(t, nil, present, base, value)
	return newBase, newValue, r.guessed
}

type rematcher struct {
	keys    Keys
	guessed []string
}

// rematch does so for a part of the value, to which some fields lead.
func (r *rematcher) rematch(t schema.Type, route []string, present, base, value any) (any, any) {
	if !HasIDs(t) {
		return base, value
	}
	switch before := base.(type) {
	case []any:
		now, _ := present.([]any)
		after, hasValue := value.([]any)
		if before, after = slices.Clone(before), slices.Clone(after); hasValue {
			value = after
		}
		if IsList(t) {
			r.rematchList(t, route, now, before, after)
		}
		for i := 0; !IsList(t) && i < min(len(now), len(before), len(after)); i++ {
			before[i], after[i] = r.rematch(*t.Of, route, now[i], before[i], after[i])
		}
		return before, value
	case map[string]any:
		now, _ := present.(map[string]any)
		after, hasValue := value.(map[string]any)
		if before, after = maps.Clone(before), maps.Clone(after); hasValue {
			value = after
		}
		for _, name := range slices.Sorted(maps.Keys(before)) {
			inner := route
			if t.Of == nil {
				inner = append(slices.Clip(route), name)
			}
			var part any
			if before[name], part = r.rematch(TypeAt(t, name), inner, now[name], before[name], after[name]); part != nil {
				after[name] = part
			}
		}
		return before, value
	}
	return base, value
}

// rematchList replaces, in place, the items of a base and a value.
func (r *rematcher) rematchList(t schema.Type, route []string, present, base, value []any) {
	pairs, unsure := pairWithPresent(t, r.keys.At(t, route), len(route) > 0, present, base)
	touched, matched, taken := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, change := range Cut(t, base, value) {
		touched[change.ID] = true
	}
	for _, id := range IDs(slices.Concat(present, base, value)) {
		taken[id] = true
	}
	for _, j := range pairs {
		if j >= 0 {
			matched[ID(present[j])] = true
		}
	}
	// apart returns the id of an item that is none of those which have been matched.
	apart := func(id string) string {
		for isUsed := matched[id]; isUsed; isUsed = taken[id] {
			if id += "+"; len(id) > MaxIDBytes {
				id = "~" + strconv.Itoa(len(taken))
			}
		}
		taken[id] = true
		return id
	}

	added := map[string]int{}
	for k, id := range IDs(value) {
		added[id] = k
	}
	for i, j := range pairs {
		var now, after any
		old := ID(base[i])
		k, stays := added[old]
		if delete(added, old); stays {
			after = value[k]
		}
		var id string
		if j < 0 {
			id = apart(old)
		} else if now, id = present[j], ID(present[j]); touched[old] && slices.Contains(unsure, j) {
			r.guessed = append(r.guessed, id)
		}
		before, after := r.rematch(*t.Of, route, now, base[i], after)
		if base[i] = renamed(before, id); stays {
			value[k] = renamed(after, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(added)) {
		value[added[id]] = renamed(value[added[id]], apart(id))
	}
}

func renamed(item any, id string) Item {
	fields := Item{}
	own, _ := item.(Item)
	maps.Copy(fields, own)
	fields[IDKey] = id
	return fields
}

// pairWithPresent returns the index of the present item that each item of a base is, or a negative number, and those in doubt.
// Equal content counts for more than an equal id, since an id that came from content may have passed to another item.
// The id of a nested item came from its place, and so says nothing by itself.
func pairWithPresent(t schema.Type, key string, isNested bool, present, base []any) (pairs, unsure []int) {
	pairs, used := slices.Repeat([]int{Unpaired}, len(base)), map[int]bool{}
	content := func(item any) string {
		fields, _ := item.(Item)
		return Content(*t.Of, fields)
	}
	names := []func(any) string{func(item any) string { return content(item) + ID(item) }, content}
	if !isNested {
		names = append(names, ID)
	}
	for _, name := range names {
		waiting := map[string][]int{}
		for j, item := range present {
			if !used[j] {
				text := name(item)
				waiting[text] = append(waiting[text], j)
			}
		}
		for i, item := range base {
			if pairs[i] >= 0 {
				continue
			} else if text := name(item); len(waiting[text]) > 0 {
				pairs[i], waiting[text] = waiting[text][0], waiting[text][1:]
				used[pairs[i]] = true
			}
		}
	}
	if !slices.Contains(pairs, Unpaired) || len(used) == len(present) {
		return pairs, nil
	}
	pairs, unsure = Match(*t.Of, present, base, pairs, key)
	for i, j := range pairs {
		// A newcomer may stand just where a removed item stood, so its place alone is no evidence.
		if j >= 0 && !used[j] && !areAlike(t, base[i], present[j]) {
			pairs[i] = Unpaired
		}
	}
	return pairs, unsure
}

// areAlike reports whether two items of an array have the same chosen id, if any, and share a value that says something.
func areAlike(t schema.Type, a, b any) bool {
	ours, _ := a.(Item)
	theirs, _ := b.(Item)
	if t.Keyed && ours["id"] != theirs["id"] {
		return false
	}
	for name, field := range t.Of.Fields {
		v := Strip(field, ours[name])
		if _, isBool := v.(bool); !isBool && v != nil && v != "" && v != 0.0 && Equal(field, v, Strip(field, theirs[name])) {
			return true
		}
	}
	return false
}
