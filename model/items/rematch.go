package items

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Rematch gives the items in a write's base and value the hidden ids that they have in the present value. It is for a write whose
// ids are provisional: its author worked them out from content that may have changed since. An item that is not found keeps an id
// that no present item has. guessed has the items that the write touches, and that may have been matched wrongly.
// first is the value in which the present ids were given, or nil. An item that is the same there has the right id already.
func Rematch(t schema.Type, keys Keys, first, present, base, value any) (newBase, newValue any, guessed []string) {
	r := rematcher{keys: keys}
	newBase, newValue = r.rematch(t, nil, first, present, base, value)
	return newBase, newValue, r.guessed
}

// RematchAlone is [Rematch] for one item of a list, which keeps its id unless it is surely found. The items that stood beside it are
// not there to claim their own, so one that merely resembles it is no match.
func RematchAlone(t schema.Type, keys Keys, first, present, item any) any {
	base, _, guessed := Rematch(t, keys, first, present, []any{item}, nil)
	now, _ := present.([]any)
	found := base.([]any)[0]
	at := Index(now, ID(found))
	if len(guessed) > 0 || at < 0 {
		return item
	}
	if same, different := compareTelling(t, item, now[at]); len(same) <= len(different) && len(different) > 0 && !slices.Contains(same, keys.At(t, nil)) {
		return item
	}
	return found
}

type rematcher struct {
	keys    Keys
	guessed []string
}

// rematch does so for a part of the value, to which some fields lead.
func (r *rematcher) rematch(t schema.Type, route []string, first, present, base, value any) (any, any) {
	if !HasIDs(t) {
		return base, value
	}
	switch before := base.(type) {
	case []any:
		then, _ := first.([]any)
		now, _ := present.([]any)
		after, hasValue := value.([]any)
		if before, after = slices.Clone(before), slices.Clone(after); hasValue {
			value = after
		}
		if IsList(t) {
			r.rematchList(t, route, first, now, before, after)
		}
		for i := 0; !IsList(t) && i < min(len(now), len(before), len(after)); i++ {
			before[i], after[i] = r.rematch(*t.Of, route, partAt(then, i), now[i], before[i], after[i])
		}
		return before, value
	case map[string]any:
		then, _ := first.(map[string]any)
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
			if before[name], part = r.rematch(TypeAt(t, name), inner, then[name], now[name], before[name], after[name]); part != nil {
				after[name] = part
			}
		}
		return before, value
	}
	return base, value
}

func partAt(list []any, i int) any {
	if i < len(list) {
		return list[i]
	}
	return nil
}

// rematchList replaces, in place, the items of a base and a value.
func (r *rematcher) rematchList(t schema.Type, route []string, first any, present, base, value []any) {
	var then map[string]any
	if list, isKnown := first.([]any); isKnown {
		then = map[string]any{}
		for _, item := range list {
			then[ID(item)] = item
		}
	}
	pairs, unsure := pairWithPresent(t, r.keys.At(t, route), len(route) > 0, then, present, base)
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
		before, after := r.rematch(*t.Of, route, then[id], now, base[i], after)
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

// removed stands for an item of a base that is surely none of the present ones.
const removed = Unpaired - 1

// pairWithPresent returns the index of the present item that each item of a base is, or a negative number, and those in doubt.
// then has items by their ids, as they were when they got those. It is nil if that is not known.
//
// An id that came from content may have passed to another item, and so may the content. Where the two disagree, the one that accounts
// for more items decides. The id of a nested item came from its place, and so says nothing by itself.
func pairWithPresent(t schema.Type, key string, isNested bool, then map[string]any, present, base []any) (pairs, unsure []int) {
	content := func(item any) string {
		fields, _ := item.(Item)
		return Content(*t.Of, fields)
	}
	sure := pairByNames(present, base, slices.Repeat([]int{Unpaired}, len(base)), ID)
	for i, j := range sure {
		was, own := then[ID(base[i])], content(base[i])
		if isRight := was != nil && content(was) == own; isRight && j < 0 {
			sure[i] = removed
		} else if !isRight && j >= 0 && content(present[j]) != own {
			sure[i] = Unpaired
		}
	}
	if pairs = pairByNames(present, base, sure, content); !isNested {
		pairs, unsure = betterOf(pairByNames(present, base, pairs, ID), pairByNames(present, base, sure, ID, content))
	}
	guesses, doubted := Match(*t.Of, present, base, pairs, key)
	for i, j := range guesses {
		if j == pairs[i] {
			continue
		}
		// Of the items that have come since, the author knows only those that she has added. One that came before may stand just
		// where a removed item stood, so its place alone is no evidence.
		id := ID(present[j])
		isOwn := strings.TrimRight(id, "+") == strings.TrimRight(ID(base[i]), "+")
		mayBeKnown := then == nil || then[id] != nil || isOwn
		if !mayBeKnown || !areAlike(t, base[i], present[j]) {
			continue
		}
		pairs[i] = j
		if mayHaveReplaced(t, key, base[i], present[j], then[id]) {
			unsure = append(unsure, j)
		}
	}
	return pairs, append(unsure, doubted...)
}

// pairByNames returns some pairs with those added, in order, that agree in the first of some names, or else in the next.
func pairByNames(present, base []any, known []int, names ...func(any) string) []int {
	pairs, used := slices.Clone(known), map[int]bool{}
	for _, j := range known {
		used[j] = true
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
			if pairs[i] != Unpaired {
				continue
			} else if text := name(item); len(waiting[text]) > 0 {
				pairs[i], waiting[text] = waiting[text][0], waiting[text][1:]
				used[pairs[i]] = true
			}
		}
	}
	return pairs
}

// betterOf returns the pairs that leave fewer items over. If neither do, it returns the first, and doubts all that the others contradict.
func betterOf(pairs, others []int) (better, unsure []int) {
	lead := 0
	for i, j := range pairs {
		if j >= 0 && j != others[i] {
			lead, unsure = lead+1, append(unsure, j)
		}
		if others[i] >= 0 && j != others[i] {
			lead--
		}
	}
	if lead < 0 {
		return others, nil
	} else if lead > 0 {
		return pairs, nil
	}
	return pairs, unsure
}

// areAlike reports whether two items of an array have the same chosen id, if any, and share a value that says something.
func areAlike(t schema.Type, a, b any) bool {
	same, _ := compareTelling(t, a, b)
	return len(same) > 0 && (!t.Keyed || Field(a, "id") == Field(b, "id"))
}

// mayHaveReplaced reports whether a present item that is like that of a base contradicts it, and has no chosen id or key in common with
// it. Nothing then says whether a colleague has changed the one, or has put the other in its place. first is the present item as it
// was when it got its id, or nil. A value that it has got only since then is no contradiction, and nor are the items inside it.
func mayHaveReplaced(t schema.Type, key string, base, present, first any) bool {
	same, different := compareTelling(t, base, present)
	if t.Keyed || slices.Contains(same, key) {
		return false
	}
	differedFirst := different
	if first != nil {
		_, differedFirst = compareTelling(t, base, first)
	}
	return slices.ContainsFunc(different, func(name string) bool {
		return slices.Contains(differedFirst, name) && !HasIDs(t.Of.Fields[name])
	})
}

// compareTelling goes through the fields in which two items both have a value that says something.
func compareTelling(t schema.Type, a, b any) (same, different []string) {
	isTelling := func(v any) bool {
		_, isBool := v.(bool)
		return !isBool && v != nil && v != "" && v != 0.0
	}
	for name, inner := range t.Of.Fields {
		if ours, theirs := Strip(inner, Field(a, name)), Strip(inner, Field(b, name)); !isTelling(ours) || !isTelling(theirs) {
			continue
		} else if Equal(inner, ours, theirs) {
			same = append(same, name)
		} else {
			different = append(different, name)
		}
	}
	return same, different
}
