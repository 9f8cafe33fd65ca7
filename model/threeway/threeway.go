// Package threeway combines two changes to one value, each made from the same base without sight of
// the other. "Theirs" is the one that was logged first, and "ours" the one that meets it.
//
// Each function takes values that are null or of one type, and says whether it has a result. A result
// that may lack a part of one side's change has clashed, and is a conflict too. spec/server.md, section 5, is
// the normative text. Package resolve decides when to call them.
package threeway

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Set keeps a member of the base unless a side removed it, and adds what either side added.
//
// The order is theirs, with our additions at the end. If we changed which member comes first, or
// reordered the old ones, it is ours instead: an app from before a wrap sees only the first.
func Set(base, theirs, ours any) (_ any, clashed, ok bool) {
	b, t, o := membersOf(base), membersOf(theirs), membersOf(ours)
	lead, other := t, o
	if len(b.keys) > 0 && len(o.keys) > 0 && o.keys[0] != b.keys[0] || !slices.Equal(b.among(o), o.among(b)) {
		lead, other = o, t
	}
	merged := []any{}
	for _, key := range slices.Concat(lead.keys, other.keys) {
		_, old := b.items[key]
		item, inLead := lead.items[key]
		otherItem, inOther := other.items[key]
		if !inLead {
			item = otherItem
		}
		if inLead && inOther || !old && (inLead || inOther) {
			merged = append(merged, item)
		}
		delete(lead.items, key) // so that it is taken once
		delete(other.items, key)
	}
	if len(merged) == 0 && ours == nil {
		return nil, false, true
	}
	return merged, false, true
}

// List is [Set] for an array whose equal items are different items, so each side's additions all arrive. Where both
// sides removed a value that the base repeats, they may not have meant the same item, and the merge clashes.
// So it does where both have put something in place of one item, since the result then has both replacements.
func List(base, theirs, ours any) (_ any, clashed, ok bool) {
	var counts [3]map[value.Raw]int
	var sides [3]any
	var values []any // by the number that stands for each item
	type identity struct {
		key        value.Raw
		nth, adder int
	}
	numbers := map[identity]float64{}
	for side, v := range [...]any{base, theirs, ours} {
		array, _ := v.([]any)
		items := make([]any, len(array))
		counts[side] = map[value.Raw]int{}
		for i, item := range array {
			key, _ := value.Encode(item)
			counts[side][key]++
			id := identity{key, counts[side][key], 0}
			if id.nth > counts[0][key] {
				id.adder = side
			}
			if _, known := numbers[id]; !known {
				numbers[id], values = float64(len(values)), append(values, item)
			}
			items[i] = numbers[id]
		}
		sides[side] = items
	}
	for key, count := range counts[0] {
		t, o := counts[1][key], counts[2][key]
		clashed = clashed || min(t, o) > 0 && max(t, o) < count
	}
	theirReplaced, ourReplaced := replaced(sides[0].([]any), sides[1].([]any)), replaced(sides[0].([]any), sides[2].([]any))
	for item := range ourReplaced {
		clashed = clashed || theirReplaced[item]
	}
	order, _, _ := Set(sides[0], sides[1], sides[2])
	merged := order.([]any)
	for i, number := range merged {
		merged[i] = values[int(number.(float64))]
	}
	if len(merged) == 0 && ours == nil {
		return nil, clashed, true
	}
	return merged, clashed, true
}

// replaced returns the items of a base that a side lacks, where it has a new one behind the same old item. No item is there twice.
func replaced(base, side []any) map[any]bool {
	isOld, isKept, isFollowed := map[any]bool{}, map[any]bool{}, map[any]bool{}
	for _, item := range base {
		isOld[item] = true
	}
	var last any // the start of the list is nil
	for _, item := range side {
		if isOld[item] {
			isKept[item], last = true, item
		} else {
			isFollowed[last] = true
		}
	}
	found, last := map[any]bool{}, nil
	for _, item := range base {
		if isKept[item] {
			last = item
		} else if isFollowed[last] {
			found[item] = true
		}
	}
	return found
}

// members are the distinct items of an array, by their encoding.
type members struct {
	keys  []value.Raw
	items map[value.Raw]any
}

func membersOf(v any) members {
	array, _ := v.([]any)
	m := members{items: make(map[value.Raw]any, len(array))}
	for _, item := range array {
		key, _ := value.Encode(item)
		if _, known := m.items[key]; !known {
			m.keys, m.items[key] = append(m.keys, key), item
		}
	}
	return m
}

// among returns, in order, the keys of m that other has too.
func (m members) among(other members) []value.Raw {
	return slices.DeleteFunc(slices.Clone(m.keys), func(key value.Raw) bool {
		_, ok := other.items[key]
		return !ok
	})
}
