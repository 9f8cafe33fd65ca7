package threeway

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
)

// Pipes of 100, 200 and 300 mm have no key, and a wrong lens shows them as 100, 200 and 300 cm. Somebody paints the first. Once
// the lens is amended they read 10, 20 and 30 cm, so nothing in that write says which pipe it means. But the former lens is still
// known, and the write's base can be compared with what that makes of the present items.

// An Amendment is what a lens makes of some items now, and what it made of them before it was amended.
type Amendment struct{ Now, Former any }

// An Amended is a change to an array as its author would have made it under the present lenses.
type Amended struct {
	Base, Ours any
	// IDs, unless nil, are those by which the author knows the present items. One has come to have the id that another had.
	IDs []any
	// InDoubt says that the change must not merge in silence.
	InDoubt bool
}

// Amend returns a change as it is, unless its base shows that it was made under a former lens. It is in doubt if the base fits
// several lenses in different ways, or if the author has changed or removed a value that reads otherwise now, since that may be somebody's correction.
func Amend(base, present, ours any, amendments []Amendment) Amended {
	was, is, written := objectsOf(base), objectsOf(present), objectsOf(ours)
	var best fit
	var others [][]int // how each lens that may be the author's pairs the base
	mayFit := false
	for _, a := range amendments {
		f := a.fit(was, is)
		if f.isPossible || f.evidence > 0 {
			others = append(others, f.pair(was))
		}
		if mayFit = mayFit || f.isPossible; f.evidence > 0 && f.evidence >= best.evidence {
			best = f
		}
	}
	if fitsInPlace(was, is, amendments) {
		best = Amendment{Now: is, Former: was}.fit(was, is)
	}
	if best.fields == nil || written == nil {
		return Amended{Base: base, Ours: ours, InDoubt: mayFit}
	}
	pairs, fates := best.pair(was), Pair(was, written)
	ids := best.ids(was, pairs)
	newBase, newOurs, inDoubt := slices.Clone(was), slices.Clone(written), ids != nil
	for n, at := range pairs {
		i, values := fates[n], best.values(was[n])
		isChanged := i < 0 || !reflect.DeepEqual(was[n], written[i])
		inDoubt = inDoubt || isChanged && slices.ContainsFunc(others, func(other []int) bool { return other[n] != at })
		if isChanged && (at < 0 || values != best.values(best.shown[at])) {
			// No item has the values of this one, but another may have come to read as it did, or to have its id.
			hasItsID := func(item any) bool { return isGuessed(idOf(item)) && idOf(item) == idOf(was[n]) }
			inDoubt = inDoubt || best.inPresent[values] > 0 || slices.ContainsFunc(is, hasItsID)
		}
		if at < 0 {
			continue
		}
		for _, name := range best.fields {
			seen, now := memberOf(was[n], name), memberOf(is[at], name)
			if reflect.DeepEqual(seen, now) {
				continue
			} else if i >= 0 && reflect.DeepEqual(memberOf(written[i], name), seen) {
				newOurs[i] = withMember(newOurs[i], name, now)
			} else if hasParts(seen) {
				continue // which merge one by one
			} else {
				inDoubt = inDoubt || i < 0 || !reflect.DeepEqual(memberOf(written[i], name), now)
			}
			newBase[n] = withMember(newBase[n], name, now)
		}
	}
	return Amended{newBase, newOurs, ids, inDoubt}
}

// fitsInPlace reports whether each value of a base is what some lens, present or former, makes of the item in the same place.
// That is so if its author had missed nothing, even if the items were entered behind different lenses.
func fitsInPlace(base, present []any, amendments []Amendment) bool {
	if len(base) != len(present) {
		return false
	}
	base, present = withoutGuessedIDs(base), withoutGuessedIDs(present)
	for i, item := range base {
		for name := range either(item.(map[string]any), present[i].(map[string]any)) {
			isIn := func(array any) bool {
				items, _ := array.([]any)
				if len(items) != len(base) {
					return false
				}
				object, _ := items[i].(map[string]any)
				return reflect.DeepEqual(object[name], memberOf(item, name))
			}
			if !isIn(present) && (name == "id" || !slices.ContainsFunc(amendments, func(a Amendment) bool { return isIn(a.Former) && !isIn(a.Now) })) {
				return false
			}
		}
	}
	return true
}

// A fit says how well a former lens explains a base.
type fit struct {
	fields     []string       // that the amendment has changed
	inBase     map[string]int // counts the items of the base by their values of those
	inPresent  map[string]int // likewise the present ones
	shown      []any          // the present items as the former lens would show them
	evidence   int            // how many of those are in the base only as it shows them
	isPossible bool           // it explains an item of the base that the present lens does not
}

func (f *fit) values(item any) string {
	return expr.ToJSON(expr.MapItems(f.fields, func(name string) any { return memberOf(item, name) }))
}

// pair returns the place of the present item that each item of a base is, or -1.
func (f *fit) pair(base []any) []int {
	return Pair(withoutGuessedIDs(base), withoutGuessedIDs(f.shown))
}

func (f *fit) count(items []any) map[string]int {
	counts := map[string]int{}
	for _, item := range items {
		counts[f.values(item)]++
	}
	return counts
}

func (a Amendment) fit(base, present []any) (f fit) {
	now, former := objectsOf(a.Now), objectsOf(a.Former)
	if len(now) != len(present) || len(former) != len(present) {
		return f
	}
	for i := range now {
		for name := range either(now[i].(map[string]any), former[i].(map[string]any)) {
			if name != "id" && !slices.Contains(f.fields, name) && !reflect.DeepEqual(memberOf(now[i], name), memberOf(former[i], name)) {
				f.fields = append(f.fields, name)
			}
		}
	}
	f.inBase, f.inPresent, f.shown = f.count(base), f.count(present), slices.Clone(present)
	for i, item := range present {
		then := f.values(former[i])
		fitsNow, fitsFormerly := f.inBase[f.values(item)] > 0, f.inBase[then] > 0
		if f.isPossible = f.isPossible || fitsFormerly && f.inPresent[then] == 0; fitsFormerly && !fitsNow {
			f.evidence++
		}
		for k := 0; (fitsFormerly || !fitsNow) && k < len(f.fields); k++ { // a value that was entered on this side has not changed
			f.shown[i] = withMember(f.shown[i], f.fields[k], memberOf(former[i], f.fields[k]))
		}
	}
	return f
}

// ids returns those that the present items have in a base, if their own would mislead. An id may come from an item's content,
// so a pipe that now reads 100 cm has that of the one which did before.
func (f *fit) ids(base []any, pairs []int) []any {
	known, own := expr.MapItems(base, idOf), expr.MapItems(f.shown, idOf)
	ids, misleads := slices.Clone(own), false
	for i, id := range own {
		if isGuessed(id) && slices.Contains(known, id) {
			ids[i] = id.(string) + "~" // unless it is paired
		}
	}
	for n, at := range pairs {
		if at < 0 || !isGuessed(known[n]) || !isGuessed(own[at]) {
			continue
		}
		values := f.values(base[n])
		isSure := f.inBase[values] == 1 && values == f.values(f.shown[at])
		misleads = misleads || isSure && known[n] != own[at] && (slices.Contains(own, known[n]) || slices.Contains(known, own[at]))
		ids[at] = known[n]
	}
	if !misleads {
		return nil
	}
	return ids
}

// objectsOf returns the items of an array that has nothing but objects, or else nil.
func objectsOf(v any) []any {
	items, _ := v.([]any)
	if slices.ContainsFunc(items, func(item any) bool { _, ok := item.(map[string]any); return !ok }) {
		return nil
	}
	return items
}

func withoutGuessedIDs(items []any) []any {
	return expr.MapItems(items, func(item any) any {
		if isGuessed(idOf(item)) {
			return withMember(item, "id", nil)
		}
		return item
	})
}

func idOf(item any) any { return memberOf(item, "id") }

func isGuessed(id any) bool {
	text, _ := id.(string)
	return expr.IsGuessed(text)
}

func hasParts(v any) bool {
	_, isArray := v.([]any)
	_, isObject := v.(map[string]any)
	return isArray || isObject
}

func memberOf(object any, name string) any { return object.(map[string]any)[name] }

// withMember returns a copy of an object with one member set. Null takes the member away.
func withMember(object any, name string, v any) any {
	members := maps.Clone(object.(map[string]any))
	if members[name] = v; v == nil {
		delete(members, name)
	}
	return members
}
