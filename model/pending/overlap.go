package pending

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file tells how the changes of two saves from the same values relate. The SDK's edit/overlap.ts has the same tests.

// A leeway says where a later value may differ from a saved one, and still count as going on from it.
type leeway struct {
	// mayChange lets it replace any value that was saved, and mayChangeNew those in an item that was added.
	mayChange, mayChangeNew bool
	// isOther says that the later value may be a second form's, so an item that has more than an added one is another.
	isOther bool
}

// goesOn reports whether a later value keeps all that a saved one has changed. It may wrongly say no, and must never wrongly say yes.
func (how leeway) goesOn(shown, saved, later any) bool {
	if isSame(saved, shown) || isSame(saved, later) {
		return true
	} else if isSame(later, shown) {
		return false
	}
	switch saved := saved.(type) {
	case map[string]any:
		if is, ok := later.(map[string]any); ok {
			was, _ := shown.(map[string]any)
			isKept := func(name string, _ any) bool { return how.goesOn(was[name], saved[name], is[name]) }
			return everyMember(was, isKept) && everyMember(saved, isKept)
		}
	case []any:
		if is, ok := later.([]any); ok {
			return how.goOnInPlace(itemsOf(shown), saved, is) || how.itemsGoOn(itemsOf(shown), saved, is)
		}
	}
	return how.mayChange
}

// goOnInPlace is for objects with no ids, to which the saved value has added none.
func (how leeway) goOnInPlace(was, saved, later []any) bool {
	if len(was) != len(saved) || len(was) > len(later) {
		return false
	}
	for i, item := range was {
		if _, isObject := item.(map[string]any); !isObject || idOf(item) != "" || !how.goesOn(item, saved[i], later[i]) {
			return false
		}
	}
	return true
}

func (how leeway) itemsGoOn(was, saved, later []any) bool {
	inSaved, inLater := pair(was, saved), pair(was, later)
	var inBoth []int
	for i, item := range was {
		if inLater[i] < 0 {
			continue
		} else if inSaved[i] < 0 || !how.goesOn(item, saved[inSaved[i]], later[inLater[i]]) {
			return false
		}
		inBoth = append(inBoth, i)
	}
	added, fresh := unpaired(saved, inSaved), unpaired(later, inLater)
	for i, at := range how.pair(added, fresh) {
		if at < 0 || !how.mayChangeNew && !isPartOf(added[i], fresh[at]) {
			return false
		}
	}
	order := func(places []int) []int {
		return slices.SortedFunc(slices.Values(inBoth), func(a, b int) int { return cmp.Compare(places[a], places[b]) })
	}
	return slices.IsSorted(order(inSaved)) || slices.Equal(order(inSaved), order(inLater))
}

// addsAgain reports whether a later value adds, at any depth, an item that a saved one has added.
func (how leeway) addsAgain(shown, saved, later any) bool {
	added := func(v any) []any { return unpaired(itemsIn(v), pair(itemsIn(shown), itemsIn(v))) }
	return slices.ContainsFunc(how.pair(added(saved), added(later)), func(at int) bool { return at >= 0 })
}

func itemsIn(v any) []any {
	members, _ := v.(map[string]any)
	all := slices.Clone(itemsOf(v))
	for _, item := range itemsOf(v) {
		all = append(all, itemsIn(item)...)
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		all = append(all, itemsIn(members[name])...)
	}
	return all
}

// typesOn reports whether a saved text only has one more piece than was shown, and a later one has one more again.
func typesOn(shown, saved, later any) bool {
	if shown == nil {
		shown = ""
	}
	return isOneInsertion(shown, saved) && isOneInsertion(saved, later)
}

func isOneInsertion(before, after any) bool {
	was, wasText := before.(string)
	is, isText := after.(string)
	if !wasText || !isText || len(is) < len(was) {
		return false
	}
	start := 0
	for start < len(was) && was[start] == is[start] {
		start++
	}
	return strings.HasSuffix(is, was[start:])
}

// addedIDs returns the ids of the entries that a list has gained, if it still has those that were shown, unchanged and in their order.
func addedIDs(shown, present any) (added []string) {
	was := itemsOf(shown)
	for _, item := range itemsOf(present) {
		if len(was) > 0 && isPartOf(was[0], item) {
			was = was[1:]
		} else {
			added = append(added, idOf(item))
		}
	}
	if len(was) > 0 || slices.Contains(added, "") {
		return nil
	}
	return added
}

// pair returns the index that each item has among some others, or -1. They pair by id, or else by value, and never by a guess.
func pair(items, others []any) []int { return leeway{}.pair(items, others) }

func (how leeway) pair(items, others []any) []int {
	found, free := slices.Repeat([]int{-1}, len(items)), make([]int, len(others))
	for i := range free {
		free[i] = i
	}
	for _, agree := range []func(a, b any) bool{isSame, how.isAlike} {
		for at, item := range items {
			if found[at] >= 0 {
				continue
			} else if i := slices.IndexFunc(free, func(other int) bool { return agree(item, others[other]) }); i >= 0 {
				found[at] = free[i]
				free = slices.Delete(free, i, i+1)
			}
		}
	}
	return found
}

// unpaired returns the items whose indexes are not among some.
func unpaired(items []any, paired []int) (rest []any) {
	for i, item := range items {
		if !slices.Contains(paired, i) {
			rest = append(rest, item)
		}
	}
	return rest
}

func (how leeway) isAlike(a, b any) bool {
	if idOf(a) != "" && idOf(b) != "" {
		return idOf(a) == idOf(b)
	}
	return isPartOf(b, a) || !how.isOther && isPartOf(a, b)
}

// isPartOf allows for a form's item that lacks its id and its defaults.
func isPartOf(part, whole any) bool {
	some, isObject := part.(map[string]any)
	all, isWholeObject := whole.(map[string]any)
	return isObject && isWholeObject && everyMember(some, func(name string, v any) bool { return isSame(v, all[name]) })
}

// isCopyOf is [isSame], except that an item of the copy may lack the id that it was given, and its null members.
func isCopyOf(copied, original any) bool {
	items, isArray := copied.([]any)
	if !isArray || original == nil {
		return isSame(copied, original)
	}
	return slices.EqualFunc(items, itemsOf(original), func(a, b any) bool {
		x, isObject := a.(map[string]any)
		y, isOtherObject := b.(map[string]any)
		if !isObject || !isOtherObject {
			return isCopyOf(a, b)
		}
		agrees := func(name string, _ any) bool { return name == "id" && x[name] == nil || isCopyOf(x[name], y[name]) }
		return everyMember(x, agrees) && everyMember(y, agrees)
	})
}

func everyMember(object map[string]any, passes func(name string, v any) bool) bool {
	for name, v := range object {
		if !passes(name, v) {
			return false
		}
	}
	return true
}

func itemsOf(v any) []any {
	items, _ := v.([]any)
	return items
}

func idOf(item any) string {
	members, _ := item.(map[string]any)
	id, _ := members["id"].(string)
	return id
}

func isSame(a, b any) bool { return encoded(a) == encoded(b) }

// encoded returns "" for a value that is not valid, which its op will be refused for.
func encoded(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}
