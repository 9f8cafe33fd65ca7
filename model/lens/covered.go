package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// IsList reports whether a slot holds an array whose items have ids.
func (t *Translator) IsList(slot schema.Slot) bool {
	s := t.slot(slot)
	return s != nil && s.def.Type.Keyed
}

// Covers reports whether a device's write replaces something that the stored cells hold, and that its pending edits keep
// off the screen. The shown cells are the stored ones with those edits applied. A write that merges replaces nothing, unless it
// changes an item of a list.
func (t *Translator) Covers(stored, shown []Cell, set Set, from *Origin) bool {
	own := t.slot(set.Slot)
	if own == nil || t.rule(own, from) != Last && !own.def.Type.Keyed {
		return false
	}
	slots := []*slot{own}
	for _, s := range own.graph.slots {
		if s.id > own.id && s.origin != own.origin && own.sets(s) {
			slots = append(slots, s)
		}
	}
	written := append(shown[:len(shown):len(shown)], Cell{Set: Set{Slot: set.Slot, Value: set.Value}})
	theirs, base, ours := t.statesOf(slots, stored), t.statesOf(slots, shown), t.statesOf(slots, written)
	replaces := func(i int) bool {
		theirs, base, ours := theirs[i].value, base[i].value, ours[i].value
		if same(theirs, base) || same(theirs, ours) || i > 0 && (same(base, ours) || t.rule(slots[i], from) != Last) {
			return false
		}
		_, clashed, ok := mergeChanges(base, theirs, ours)
		return clashed || !ok
	}
	for i := 1; i < len(slots); i++ { // a field that lenses have cut up merges by its parts
		if replaces(i) {
			return replaces(0)
		}
	}
	return len(slots) == 1 && replaces(0)
}

// CoversItem is [Translator.Covers] for a list, given the device's pending writes to it in order. A colleague must have removed an
// item, or written a field of it, since the first of those that added, changed or removed that item.
func (t *Translator) CoversItem(stored, shown []Cell, set Set, pending []Set) bool {
	s := t.slot(set.Slot)
	theirs, base, ours := itemsByID(t.stateOf(s, stored).value), itemsByID(t.stateOf(s, shown).value), itemsByID(set.Value.Decode())
	open := maps.Clone(base)
	maps.Copy(open, ours)
	maps.DeleteFunc(open, func(id string, _ any) bool { return same(base[id], ours[id]) || same(base[id], theirs[id]) })
	for i := 0; i < len(pending) && len(open) > 0; i++ {
		if pending[i].Base == "" {
			return true // it has hidden the whole list
		}
		before, after := itemsByID(pending[i].Base.Apply(pending[i].Value).Decode()), itemsByID(pending[i].Value.Decode())
		for id := range open {
			if same(before[id], after[id]) {
				continue
			} else if replacesChange(before[id], theirs[id], base[id], ours[id]) {
				return true
			}
			delete(open, id)
		}
	}
	return false
}

// replacesChange reports whether our change to an item that is shown undoes some of theirs to it as it first was. Nil is no item.
func replacesChange(first, theirs, shown, ours any) bool {
	if theirs == nil {
		return first != nil && ours != nil
	}
	t := theirs.(map[string]any)
	was, _ := first.(map[string]any)
	b, _ := shown.(map[string]any)
	o, _ := ours.(map[string]any)
	return slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(t)), func(name string) bool {
		return !same(t[name], was[name]) && !same(t[name], b[name]) && !same(t[name], o[name]) && !same(b[name], o[name])
	})
}
