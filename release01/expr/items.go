package expr

import (
	"cmp"
	"hash/fnv"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The items of an array have no identity. These functions give them one, so that what a newer
// version keeps about an item can follow it when an older version writes the whole array again.

const (
	// alignReach bounds the work of align. Where many items share an entry, each is compared with only those that are
	// this near to its own place among them.
	alignReach = 8
	// uniqueVote is what it counts that an item shares an entry with just one former item.
	uniqueVote = 1 << 20
	// entrySteps is what align spends on each entry of an item that has changed.
	entrySteps = 32
)

// guessedMark starts an id that was made from all of an item's content, and not from a key.
const guessedMark = "~_"

// IsGuessed reports whether an id says only what its item held, so that two items which were made apart may share it.
func IsGuessed(id string) bool { return strings.HasPrefix(id, guessedMark) }

// KeyID returns the id that identify gives to the first item whose key has a value.
func KeyID(key any) string { return "~" + hashOf(toJSON(key)) }

func hashOf(text string) string {
	hash := fnv.New32a()
	hash.Write([]byte(text))
	return strconv.FormatUint(uint64(hash.Sum32()), 36)
}

// Align is the function align, with no limit on its steps. key may be "", and otherwise each item must be a map.
func Align(items, former []any, key string) []int {
	if equal(items, former) {
		same := make([]int, len(items))
		for i := range same {
			same[i] = i
		}
		return same
	}
	return pair(&run{left: math.MaxInt}, items, former, keyArgument(key))
}

// Identify is the function identify. key may be "". It returns v as it is unless that is an array of objects.
func Identify(v any, key string) any {
	if identified, ok := new(run).attempt(func(r *run) any { return identify(r, append([]any{v}, keyArgument(key)...)) }).([]any); ok {
		return identified
	}
	return v
}

func keyArgument(key string) []any {
	if key == "" {
		return nil
	}
	return []any{key}
}

// Equal is the function eq.
func Equal(a, b any) bool { return equal(a, b) }

// ToJSON is the function toJson, of a JSON value.
func ToJSON(v any) string { return toJSON(v) }

func align(r *run, args []any) any {
	return MapItems(pair(r, as[[]any](args[0]), as[[]any](args[1]), args[2:]), func(i int) any { return float64(i) })
}

// A pairing says which former item each item is.
type pairing struct {
	found []int  // by item: an index of a former item, or -1
	taken []bool // by former item
}

// pair returns, for each item, the index of the former item that it is, or -1. It pairs the surest first: equal
// items that have not moved, then other equal items, and then those that share the most, so that an item survives an edit.
func pair(r *run, items, former, key []any) []int {
	p := pairing{slices.Repeat([]int{-1}, len(items)), make([]bool, len(former))}
	if len(items) == 0 || len(former) == 0 {
		return p.found
	}
	is, was := textsOf(items, content), textsOf(former, content)
	shorter := min(len(is), len(was))
	for i := 0; i < shorter && (is[i] == was[i] || len(is) == len(was)); i++ {
		if is[i] == was[i] {
			p.join(i, i)
		}
	}
	for n := 1; n <= shorter && is[len(is)-n] == was[len(was)-n]; n++ {
		p.join(len(is)-n, len(was)-n)
	}
	p.inOrder(is, was)

	keyOf := func(item any) string { return keyText(item, key) }
	is, was = textsOf(items, keyOf), textsOf(former, keyOf)
	p.byLikeness(r, items, former, is, was)
	p.inOrder(is, was)
	return p.found
}

func textsOf(items []any, text func(any) string) []string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(item)
	}
	return texts
}

// content returns the text of all that an item has but nulls.
func content(item any) string {
	if entries, ok := item.(map[string]any); ok {
		item = with(entries, entries)
	}
	return toJSON(item)
}

// keyText returns the text of an item's key field, or "" if there is no key or the field is null.
func keyText(item any, key []any) string {
	if len(key) == 0 {
		return ""
	} else if v := as[map[string]any](item)[as[string](key[0])]; v != nil {
		return toJSON(v)
	}
	return ""
}

// join pairs two items, if both are free.
func (p *pairing) join(item, former int) {
	if p.found[item] < 0 && !p.taken[former] {
		p.found[item], p.taken[former] = former, true
	}
}

// inOrder gives each free item the first free former item that has the same text, unless that is empty.
func (p *pairing) inOrder(is, was []string) {
	waiting := map[string][]int{}
	for i, text := range was {
		if !p.taken[i] && text != "" {
			waiting[text] = append(waiting[text], i)
		}
	}
	for i, text := range is {
		if p.found[i] < 0 && len(waiting[text]) > 0 {
			p.join(i, waiting[text][0])
			waiting[text] = waiting[text][1:]
		}
	}
}

// byLikeness pairs free maps that have the same key and share entries, the best matches first. A rare entry counts
// for more than a common one.
func (p *pairing) byLikeness(r *run, items, former []any, keys, formerKeys []string) {
	type entry struct{ name, value string }
	type holders struct {
		former []int
		items  int // how many have been seen
	}
	index := map[string]map[entry]*holders{}
	for i, item := range former {
		entries, _ := item.(map[string]any)
		if p.taken[i] {
			continue
		} else if index[formerKeys[i]] == nil {
			index[formerKeys[i]] = map[entry]*holders{}
		}
		group := index[formerKeys[i]]
		for name, v := range entries {
			if e := (entry{name, toJSON(v)}); v != nil {
				group[e] = cmp.Or(group[e], &holders{})
				group[e].former = append(group[e].former, i)
			}
		}
	}
	type match struct{ item, former, votes int }
	var matches []match
	for i, item := range items {
		entries, _ := item.(map[string]any)
		if p.found[i] >= 0 {
			continue
		}
		r.spend(entrySteps * len(entries))
		votes, group := map[int]int{}, index[keys[i]]
		for name, v := range entries {
			if h := group[entry{name, toJSON(v)}]; h != nil {
				place := min(h.items, len(h.former)-1)
				for _, at := range h.former[max(place-alignReach, 0):min(place+alignReach+1, len(h.former))] {
					votes[at] += uniqueVote / len(h.former)
				}
				h.items++
			}
		}
		for at, sum := range votes {
			matches = append(matches, match{i, at, sum})
		}
	}
	slices.SortFunc(matches, func(a, b match) int { return cmp.Or(b.votes-a.votes, a.item-b.item, a.former-b.former) })
	for _, m := range matches {
		p.join(m.item, m.former)
	}
}

// identify gives an id to each map that has none, or has that of an earlier one. The id comes from
// the item's key, or else its content, so every device finds the same.
func identify(_ *run, args []any) any {
	items, owners := as[[]any](args[0]), map[string]int{}
	for i := len(items) - 1; i >= 0; i-- {
		if id, ok := as[map[string]any](items[i])["id"].(string); ok {
			owners[id] = i + 1
		}
	}
	identified, repeats := make([]any, len(items)), map[string]int{}
	for i, item := range items {
		entries := as[map[string]any](item)
		id, ok := entries["id"].(string)
		if !ok || owners[id] != i+1 {
			mark, text := "~", keyText(item, args[1:])
			if text == "" {
				mark, text = guessedMark, content(item)
			}
			stem := mark + hashOf(text)
			for id = stem; owners[id] != 0; id = stem + "-" + strconv.Itoa(repeats[stem]) {
				repeats[stem]++
			}
			owners[id] = i + 1
		}
		identified[i] = with(entries, map[string]any{"id": id})
	}
	return identified
}
