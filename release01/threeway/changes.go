package threeway

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
)

// A Trouble says what a merge by [Changes] could not keep apart.
type Trouble struct {
	// Clashed says that both sides changed one thing, and ours won.
	Clashed bool
	// Carried says that we changed an item which they do not have, or may not. The result then has more of it than we changed.
	Carried bool
}

// Changes makes the change from base to ours in theirs, for an array, a map or any JSON that has no rule of its own.
// Members go by their names, and items are followed as [Pair] does. Wherever both sides changed one thing, ours wins.
func Changes(base, theirs, ours any) (merged any, trouble Trouble) {
	if _, isObject := ours.(map[string]any); isObject && !reflect.DeepEqual(theirs, base) && !reflect.DeepEqual(ours, base) {
		// A field with no value is an empty map, although a missing member is not.
		if base == nil {
			base = map[string]any{}
		} else if theirs == nil {
			theirs = map[string]any{}
		}
	}
	merged = trouble.merge(base, theirs, ours)
	return merged, trouble
}

func (tr *Trouble) merge(base, theirs, ours any) any {
	if reflect.DeepEqual(ours, base) {
		return theirs
	} else if reflect.DeepEqual(theirs, base) || reflect.DeepEqual(ours, theirs) {
		return ours
	}
	switch ours := ours.(type) {
	case map[string]any:
		b, wasObject := base.(map[string]any)
		if t, isObject := theirs.(map[string]any); wasObject && isObject {
			return tr.mergeMembers(b, t, ours)
		}
		tr.Carried = tr.Carried || wasObject
	case []any:
		b, wasArray := base.([]any)
		if t, isArray := theirs.([]any); (wasArray || base == nil) && (isArray || theirs == nil) {
			return tr.mergeItems(b, t, ours)
		}
		tr.Carried = tr.Carried || wasArray
	}
	tr.Clashed = true
	return ours
}

func (tr *Trouble) mergeMembers(base, theirs, ours map[string]any) any {
	merged := either(theirs, nil)
	for name := range either(base, ours) {
		was, had := base[name]
		if is, has := ours[name]; had == has && reflect.DeepEqual(was, is) {
			continue
		} else if merged[name] = tr.merge(was, theirs[name], is); merged[name] == nil && !has {
			delete(merged, name)
		}
	}
	return merged
}

func (tr *Trouble) mergeItems(base, theirs, ours []any) any {
	// Each item gets a number: its index in the base, or else one after those.
	t, o := Pair(theirs, base), Pair(ours, base)
	theirItems, ourItems, added := map[int]any{}, map[int]any{}, map[string][]int{}
	for i, item := range theirs {
		if t[i] < 0 {
			t[i] = len(base) + i
			added[identity(item)] = append(added[identity(item)], t[i])
		}
		theirItems[t[i]] = item
	}
	for i, item := range ours {
		if o[i] < 0 {
			o[i] = len(base) + len(theirs) + i
			if alike := added[identity(item)]; len(alike) > 0 {
				o[i], added[identity(item)] = alike[0], alike[1:]
			}
		}
		ourItems[o[i]] = item
	}
	items := map[int]any{}
	for n, item := range theirItems {
		if _, kept := ourItems[n]; kept || n >= len(base) {
			items[n] = item
		} else if !reflect.DeepEqual(item, base[n]) {
			tr.Clashed = true
		}
	}
	for n, item := range ourItems {
		other, shared := theirItems[n]
		switch {
		case n >= len(base):
			items[n], tr.Clashed = item, tr.Clashed || shared && !reflect.DeepEqual(item, other)
		case reflect.DeepEqual(item, base[n]):
		case shared:
			_, guessed := Sure([]any{base[n]}, []any{other})
			items[n] = tr.merge(base[n], other, item)
			tr.Carried = tr.Carried || guessed
		default:
			items[n], tr.Clashed, tr.Carried = item, true, true
		}
	}
	lead, other := t, o
	isReordered := !slices.IsSorted(slices.DeleteFunc(slices.Clone(o), func(n int) bool { return n >= len(base) }))
	if isReordered {
		lead, other = o, t
	}
	// An item that we put first stays first, since an app from before a wrap sees no other.
	first := []any{}
	if len(o) > 0 && (isReordered || o[0] >= len(base)) {
		if item, kept := items[o[0]]; kept {
			first = append(first, item)
			delete(items, o[0])
		}
	}
	return append(first, weave(lead, other, items)...)
}

// identity returns a text that two items share if they are equal, or have one id.
func identity(item any) string {
	if object, _ := item.(map[string]any); object["id"] != nil {
		return "id " + expr.ToJSON(object["id"])
	}
	return expr.ToJSON(item)
}

// weave returns some items in the order of lead. One that only the other side has comes before the next that lead has too.
func weave(lead, other []int, items map[int]any) []any {
	inLead, before := map[int]bool{}, map[int][]any{}
	for _, n := range lead {
		inLead[n] = true
	}
	woven, waiting := []any{}, []any(nil)
	for _, n := range other {
		if item, kept := items[n]; kept && inLead[n] {
			before[n], waiting = waiting, nil
		} else if kept {
			waiting = append(waiting, item)
		}
	}
	for _, n := range lead {
		if item, kept := items[n]; kept {
			woven = append(append(woven, before[n]...), item)
		}
	}
	return append(woven, waiting...)
}
