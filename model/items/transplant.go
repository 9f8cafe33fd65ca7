package items

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Transplant makes a change in another translation of the value on which it was made. shown is what a wrong lens gave, right is what
// the right one gives, and saved is what somebody made of the former. Whatever she typed stays as it is, and all else is taken from the
// right value, hidden ids included. It reports false if it would have to guess which item is which.
func Transplant(t schema.Type, shown, right, saved any) (_ any, ok bool) {
	if reflect.DeepEqual(saved, shown) {
		return right, true
	} else if reflect.DeepEqual(shown, right) || reflect.DeepEqual(saved, right) {
		return saved, true
	}
	switch saved := saved.(type) {
	case []any:
		return transplantItems(t, list(shown), list(right), saved)
	case map[string]any:
		if shown != nil || Open(right) != nil {
			return transplantMembers(t, Open(shown), Open(right), saved)
		}
	}
	return saved, true
}

func transplantMembers(t schema.Type, shown, right, saved Item) (_ any, ok bool) {
	result, names := Item{}, Item{}
	maps.Copy(result, right)
	maps.Copy(names, shown)
	maps.Copy(names, saved)
	for name := range names {
		if reflect.DeepEqual(shown[name], saved[name]) {
			continue
		} else if t.Kind != schema.Object && shown[name] != nil && right[name] == nil { // the lenses give other keys
			return nil, false
		}
		from := name
		if t.Kind != schema.Object && shown[name] == nil {
			from = cmp.Or(formerKey(shown, saved, name), name)
		}
		if result[name], ok = Transplant(partType(t, name), shown[from], right[from], saved[name]); !ok {
			return nil, false
		} else if _, isSaved := saved[name]; !isSaved {
			delete(result, name)
		}
	}
	return result, true
}

// formerKey returns the key that a new member had before it was saved under another, or "".
func formerKey(shown, saved Item, key string) string {
	for _, former := range sortedKeys(shown) {
		if saved[former] == nil && reflect.DeepEqual(shown[former], saved[key]) {
			return former
		}
	}
	return ""
}

// partType is [TypeAt] for JSON too, whose parts are JSON.
func partType(t schema.Type, name string) schema.Type {
	if t.Kind == schema.JSON {
		return t
	}
	return TypeAt(t, name)
}

func transplantItems(t schema.Type, shown, right, saved []any) (_ any, ok bool) {
	origins := expr.Align(saved, shown, "")
	if IsList(t) {
		places := indexesOf(IDs(shown))
		for i, id := range IDs(saved) {
			if at, isShown := places[id]; isShown {
				origins[i] = at
			} else {
				origins[i] = Unpaired
			}
		}
	}
	return TransplantPaired(partType(t, ""), shown, right, saved, origins)
}

// TransplantPaired is [Transplant] for arrays of items of type t. origins has the index of the shown item that each saved one is, or -1.
// An item that only the right lens gives stays behind the one that it follows there.
func TransplantPaired(t schema.Type, shown, right, saved []any, origins []int) (_ any, ok bool) {
	partners := counterparts(shown, right)
	if slices.Contains(partners, Unpaired) {
		return nil, false
	}
	isSaved, isShown, rightAt := make([]bool, len(right)), make([]bool, len(right)), map[string]int{}
	for at, item := range right {
		rightAt[expr.ToJSON(Strip(t, item))] = at
	}
	for _, at := range partners {
		isShown[at] = true
	}
	for i, origin := range origins {
		at, isRight := rightAt[expr.ToJSON(Strip(t, saved[i]))]
		if origin < 0 && isRight { // she has put back by hand what the wrong lens hid
			isShown[at] = true
		} else if origin >= 0 && origin != i && isRight && !reflect.DeepEqual(right[at], right[partners[origin]]) {
			return nil, false // she may have moved a wrong value here, or typed a right one
		} else if origin >= 0 {
			isSaved[partners[origin]] = true
		}
	}
	if !slices.IsSorted(partners) && mayRetype(len(shown), saved, origins) {
		return nil, false // a new value belongs in one place if it replaces an old one, and in another if it does not
	}
	saved, origins = inRightOrder(saved, origins, partners)
	result := []any{}
	addUnshown := func(from int) {
		for at := from; at < len(right) && !isSaved[at]; at++ {
			if !isShown[at] {
				result = append(result, right[at])
			}
		}
	}
	addUnshown(0)
	for i, item := range saved {
		if origins[i] < 0 {
			result = append(result, item)
			continue
		}
		at := partners[origins[i]]
		if item, ok = Transplant(t, shown[origins[i]], right[at], item); !ok {
			return nil, false
		}
		result = append(result, item)
		addUnshown(at + 1)
	}
	return result, true
}

// mayRetype reports whether one of so many items is gone, and a single value is new.
func mayRetype(count int, saved []any, origins []int) bool {
	var hasNew bool
	for i, origin := range origins {
		if origin >= 0 {
			count--
		} else if Open(saved[i]) == nil {
			hasNew = true
		}
	}
	return hasNew && count > 0
}

// inRightOrder gives the items that were kept the order of their partners, unless any was moved. New items keep their places.
func inRightOrder(saved []any, origins, partners []int) (_ []any, _ []int) {
	var kept []int
	for i, origin := range origins {
		if origin >= 0 {
			kept = append(kept, i)
		}
	}
	if !slices.IsSortedFunc(kept, func(a, b int) int { return origins[a] - origins[b] }) {
		return saved, origins
	}
	ordered, orderedOrigins := slices.Clone(saved), slices.Clone(origins)
	for k, from := range slices.SortedFunc(slices.Values(kept), func(a, b int) int { return partners[origins[a]] - partners[origins[b]] }) {
		ordered[kept[k]], orderedOrigins[kept[k]] = saved[from], origins[from]
	}
	return ordered, orderedOrigins
}

// counterparts returns the index that each item of one translation has in another, or Unpaired. Items go by their labels, as when a lens
// sorts or filters wrongly, unless the other has more with that label. If that leaves any, they go by their places, provided that there are
// equally many and that no texts speak against it.
func counterparts(shown, right []any) []int {
	free, count := map[string][]int{}, map[string]int{}
	for at, item := range right {
		free[labelOf(item)] = append(free[labelOf(item)], at)
	}
	for _, item := range shown {
		count[labelOf(item)]++
	}
	partners := slices.Repeat([]int{Unpaired}, len(shown))
	for i, item := range shown {
		if label := labelOf(item); len(free[label]) == count[label] {
			partners[i], free[label] = free[label][0], free[label][1:]
			count[label]--
		}
	}
	if slices.Contains(partners, Unpaired) && slices.EqualFunc(shown, right, mayBeOne) {
		for i := range partners {
			partners[i] = i
		}
	}
	return partners
}

// textsOf returns a text, or the texts in an object's fields, in lower case and without the spaces around them.
func textsOf(item any) (texts []string) {
	parts := []any{item}
	for _, name := range sortedKeys(Open(item)) {
		if name != IDKey {
			parts = append(parts, Field(item, name))
		}
	}
	for _, part := range parts {
		if isText(part) {
			texts = append(texts, strings.ToLower(strings.TrimSpace(part.(string))))
		}
	}
	return texts
}

// labelOf returns the texts of an item, or else all of it.
func labelOf(item any) string {
	if texts := textsOf(item); texts != nil {
		return strings.Join(texts, "\x00")
	} else if object := Open(item); object != nil {
		item = With(object, IDKey, nil)
	}
	return expr.ToJSON(item)
}

// mayBeOne reports whether two items have a text in common, or have none at all.
func mayBeOne(a, b any) bool {
	these, those := textsOf(a), textsOf(b)
	return these == nil && those == nil || slices.ContainsFunc(these, func(text string) bool { return slices.Contains(those, text) })
}
