package lens

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Ana adds a part in an edit that is held, and removes it again before she knows that. Her removal finds nothing to remove. So a
// server notes which pieces it named, and leaves those out when it comes to apply the held edit.

// mostTakenBack bounds the pieces that one write can have a server note.
const mostTakenBack = 32

// pieceNames returns a name for each item or word of a value, in order.
func pieceNames(v any) (names []string) {
	if words, isText := v.(string); isText {
		return strings.Split(words, " ")
	}
	items, _ := v.([]any)
	for _, item := range items {
		if object, _ := item.(map[string]any); object["id"] != nil {
			item = object["id"]
		}
		names = append(names, expr.ToJSON(item))
	}
	return names
}

// surplus returns the indexes of the pieces that one value has more often than another. Of equal ones, those are the last.
func surplus(v, other any) (indexes []int) {
	counts := map[string]int{}
	for _, name := range pieceNames(other) {
		counts[name]++
	}
	for i, name := range pieceNames(v) {
		if counts[name]--; counts[name] < 0 {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// sidesOf returns the base and the value of a set whose field merges by items, members or words.
func (t *Translator) sidesOf(set *Set) (base, ours any, ok bool) {
	s := t.slot(set.Slot)
	if s == nil || set.Base == "" || !s.hasPieces() && t.rule(s, &Origin{Revision: t.catalog.Revision()}) != Text {
		return nil, nil, false
	}
	return set.Base.Apply(set.Value).Decode(), set.Value.Decode(), true
}

// TakenBack returns the names of the items and words that a write on top of a pending edit removes or changes, and of the members that it replaces.
func (t *Translator) TakenBack(op *Op, set *Set) (names []string) {
	base, ours, ok := t.sidesOf(set)
	if !ok || !op.followsPending() {
		return nil
	}
	all := pieceNames(base)
	for _, i := range surplus(base, ours) {
		names = append(names, all[i])
	}
	// To change an item that the record lacks brings it in, so the held edit must not add it again.
	former, _ := base.([]any)
	items, _ := ours.([]any)
	for i, at := range threeway.Pair(items, former) {
		if at >= 0 && !same(items[i], former[at]) {
			names = append(names, all[at])
		}
	}
	was, _ := base.(map[string]any)
	is, _ := ours.(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(was)) {
		if !same(was[name], is[name]) && itemsIn(is[name]) == 0 { // one with pieces of its own merges
			names = append(names, name)
		}
	}
	return names[max(len(names)-mostTakenBack, 0):]
}

// WithoutPieces returns a write without some of the items, words and members that it adds or sets. It reports whether that changed the write.
func (t *Translator) WithoutPieces(set Set, isLeftOut func(name string) bool) (_ Set, changed bool) {
	base, ours, ok := t.sidesOf(&set)
	if !ok {
		return set, false
	}
	names := pieceNames(ours)
	items, _ := ours.([]any)
	former, _ := base.([]any)
	pairs := threeway.Pair(items, former) // an item that the write only changes must stay
	for _, i := range slices.Backward(surplus(ours, base)) {
		if items != nil && pairs[i] >= 0 || !isLeftOut(names[i]) {
			continue
		} else if changed, names = true, slices.Delete(names, i, i+1); items != nil {
			items = slices.Delete(items, i, i+1)
		}
	}
	switch is := ours.(type) {
	case string:
		ours = strings.Join(names, " ")
	case []any:
		ours = items
	case map[string]any:
		was, _ := base.(map[string]any)
		for name := range is {
			if same(was[name], is[name]) || !isLeftOut(name) {
				continue
			} else if changed, is[name] = true, was[name]; is[name] == nil {
				delete(is, name)
			}
		}
	}
	if !changed {
		return set, false
	}
	raw, _ := value.Encode(ours) // it came from a set
	return Set{set.Slot, raw, value.MakeDiff(set.Base.Apply(set.Value), raw)}, true
}
