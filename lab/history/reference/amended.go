package reference

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
)

// This file states "Former lenses" in section 8.8 of the spec, sentence by sentence.

// A form has the present items as they come back through the lenses of some earlier time, and through the present ones.
type form struct{ then, now []any }

// An amendedChange is a change to an array as its author would have made it under the present lenses.
type amendedChange struct {
	base, ours any
	ids        []any // unless nil, the present items are given these
	inDoubt    bool
}

func (f form) fields() (names []string) {
	for i := range f.now {
		for _, item := range []any{f.now[i], f.then[i]} {
			for name := range item.(object) {
				if name != "id" && !reflect.DeepEqual(member(f.now[i], name), member(f.then[i], name)) {
					names = append(names, name)
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// alike returns how many of some items have the values of another in some fields.
func alike(fields []string, item any, items ...any) (count int) {
	for _, other := range items {
		if !slices.ContainsFunc(fields, func(name string) bool { return !reflect.DeepEqual(member(item, name), member(other, name)) }) {
			count++
		}
	}
	return count
}

// show returns the present items as a form shows them, its evidence, and whether an item fits formerly by values that no present one has.
func (f form) show(base, present []any) (shown []any, evidence int, fitsByLostValues bool) {
	fields := f.fields()
	for i, item := range present {
		now, formerly := alike(fields, item, base...) > 0, alike(fields, f.then[i], base...) > 0
		if formerly && !now {
			evidence++
		}
		if formerly && alike(fields, f.then[i], present...) == 0 {
			fitsByLostValues = true
		}
		if onlyNow := now && !formerly; !onlyNow {
			for _, name := range fields {
				item = with(item, name, member(f.then[i], name))
			}
		}
		shown = append(shown, item)
	}
	return shown, evidence, fitsByLostValues
}

// fitsInPlace reports whether each field of a base has the present value in its place, or one that only some form gives there.
func fitsInPlace(base, present []any, forms []form) bool {
	if len(base) != len(present) {
		return false
	}
	for _, name := range (form{then: base, now: present}).fields() {
		for i, item := range base {
			has := func(items []any) bool { return len(items) == len(base) && alike([]string{name}, item, items[i]) > 0 }
			if !has(present) && !slices.ContainsFunc(forms, func(f form) bool { return has(f.then) && !has(f.now) }) {
				return false
			}
		}
	}
	return slices.EqualFunc(base, present, func(a, b any) bool { return alike([]string{"id"}, a, b) > 0 })
}

func amendChange(baseValue, presentValue, value any, forms []form) amendedChange {
	base, present, ours := objects(baseValue), objects(presentValue), objects(value)
	var fields []string
	var shown []any
	var pairings [][]int // by each form that is possible or has evidence
	most, mayFit := 0, false
	for _, f := range forms {
		if len(f.now) != len(present) || len(f.then) != len(present) {
			continue
		}
		items, evidence, fitsByLostValues := f.show(base, present)
		if fitsByLostValues || evidence > 0 {
			pairings = append(pairings, pair(withoutGuesses(base), withoutGuesses(items)))
		}
		if mayFit = mayFit || fitsByLostValues; evidence >= max(most, 1) {
			fields, shown, most = f.fields(), items, evidence
		}
	}
	if fitsInPlace(withoutGuesses(base), withoutGuesses(present), forms) {
		f := form{then: base, now: present}
		fields = f.fields()
		shown, _, _ = f.show(base, present)
	}
	if len(fields) == 0 || ours == nil {
		return amendedChange{base: baseValue, ours: value, inDoubt: mayFit}
	}

	inShown, inOurs := pair(withoutGuesses(base), withoutGuesses(shown)), pair(base, ours)
	newBase, newOurs := slices.Clone(base), slices.Clone(ours)
	change := amendedChange{base: newBase, ours: newOurs, ids: idsKnownTo(base, shown, inShown, fields)}
	change.inDoubt = change.ids != nil
	for n, item := range base {
		isPaired, isKept := inShown[n] >= 0, inOurs[n] >= 0
		for _, name := range fields {
			if !isPaired || reflect.DeepEqual(member(item, name), member(present[inShown[n]], name)) {
				continue
			}
			was, right := member(item, name), member(present[inShown[n]], name)
			_, isObject := was.(object)
			_, isArray := was.([]any)
			switch {
			case isKept && reflect.DeepEqual(member(ours[inOurs[n]], name), was):
				newOurs[inOurs[n]] = with(newOurs[inOurs[n]], name, right)
			case isObject || isArray:
				continue
			case !isKept || !reflect.DeepEqual(member(ours[inOurs[n]], name), right):
				change.inDoubt = true
			}
			newBase[n] = with(newBase[n], name, right)
		}
		isTouched := !isKept || !reflect.DeepEqual(item, ours[inOurs[n]])
		isShown := isPaired && alike(fields, item, shown[inShown[n]]) > 0
		hasLookalike := alike(fields, item, present...) > 0 || hasGuessedID(item) && alike([]string{"id"}, item, present...) > 0
		isPairedOtherwise := slices.ContainsFunc(pairings, func(other []int) bool { return other[n] != inShown[n] })
		if isTouched && (!isShown && hasLookalike || isPairedOtherwise) {
			change.inDoubt = true
		}
	}
	return change
}

// idsKnownTo returns the ids that the present items must be given for the author of a base, or nil if they keep their own.
func idsKnownTo(base, shown []any, inShown []int, fields []string) (ids []any) {
	id, misleads := []string{"id"}, false
	for i, item := range shown {
		n := slices.Index(inShown, i)
		switch {
		case n >= 0 && hasGuessedID(item) && hasGuessedID(base[n]):
			ids = append(ids, member(base[n], "id"))
			isSure := alike(fields, base[n], item) > 0 && alike(fields, item, base...) == 1
			isInBoth := alike(id, item, base...) > 0 || alike(id, base[n], shown...) > 0
			misleads = misleads || isSure && alike(id, item, base[n]) == 0 && isInBoth
		case hasGuessedID(item) && alike(id, item, base...) > 0:
			ids = append(ids, member(item, "id").(string)+"~")
		default:
			ids = append(ids, member(item, "id"))
		}
	}
	if !misleads {
		return nil
	}
	return ids
}

// pair returns, for each item, the index of its pair among others, or -1.
func pair(items, others []any) []int {
	if slices.ContainsFunc(slices.Concat(items, others), func(item any) bool { return member(item, "id") == nil }) {
		return expr.Align(items, others, "")
	}
	return expr.Align(items, others, "id")
}

func hasGuessedID(item any) bool {
	id, _ := member(item, "id").(string)
	return strings.HasPrefix(id, "~_")
}

func withoutGuesses(items []any) []any {
	items = slices.Clone(items)
	for i, item := range items {
		if hasGuessedID(item) {
			items[i] = with(item, "id", nil)
		}
	}
	return items
}

// objects returns the items of an array of objects, or nil for any other value.
func objects(v any) []any {
	items, _ := v.([]any)
	for _, item := range items {
		if _, isObject := item.(object); !isObject {
			return nil
		}
	}
	return items
}

func member(item any, name string) any {
	members, _ := item.(object)
	return members[name]
}

// with returns an object with one member set, or left out if it is null.
func with(item any, name string, v any) any {
	members := maps.Clone(item.(object))
	if delete(members, name); v != nil {
		members[name] = v
	}
	return members
}
