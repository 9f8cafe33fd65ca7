package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/expr"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// IsList reports whether a slot holds an array whose items have ids.
func (t *Translator) IsList(slot schema.Slot) bool {
	s := t.slot(slot)
	return s != nil && s.def.Type.Keyed
}

// A Cover says what a device's write does to a colleague's that its pending edits have kept off the screen.
type Cover uint8

// Each asks more of the write than the last.
const (
	// Uncovered: it replaces nothing of theirs.
	Uncovered Cover = iota
	// Covered: it must not claim to have seen theirs, and is then a conflict.
	Covered
	// Masked: it must also be disputed, since the two would merge with no conflict.
	Masked
)

// Covering compares a device's write with the stored cells, given its pending writes to one slot in order. The shown cells are the stored
// ones with all its pending edits applied. held is what that slot has in the stored ones.
func (t *Translator) Covering(stored, shown []Cell, set Set, pending []Set, held value.Raw, from *Origin) Cover {
	own, first := t.slot(set.Slot), pending[0]
	if own == nil {
		return Uncovered
	}
	list := t.listOf(own, from)
	if own.def.Type.Keyed {
		list = own
	}
	if list != nil {
		// An old app's pending writes do not say which item is which, if the ids come from their content. And a delete hides all.
		ids := slices.Collect(maps.Keys(itemsByID(t.stateOf(list, shown).value)))
		isSure := own == list && first.Slot == own.id || set.Value != value.Null && !slices.ContainsFunc(ids, expr.IsGuessed)
		if cover := t.coversItem(list, stored, shown, set, pending); cover != Uncovered || isSure {
			return cover
		}
	}
	if (first.Base == "" || first.Base.Apply(first.Value) != held) && t.covers(own, stored, shown, set, from) {
		return Covered
	} else if first.Slot == own.id && bringsBack(pending, held.Decode(), set) {
		return Masked
	}
	return Uncovered
}

// bringsBack reports whether a write changes an item that the device has had from the server, and that the server no longer holds.
func bringsBack(pending []Set, held any, set Set) bool {
	if set.Base == "" || slices.ContainsFunc(pending, func(p Set) bool { return p.Base == "" }) {
		return false
	}
	carries := func(base any) bool {
		_, trouble := threeway.Changes(base, held, set.Value.Decode())
		return trouble.Carried
	}
	if !carries(set.Base.Apply(set.Value).Decode()) {
		return false
	}
	had := pending[0].Base.Apply(pending[0].Value).Decode()
	for i := 1; i < len(pending); i++ { // a base differs from the write before it by what has come in between
		had, _ = threeway.Changes(pending[i-1].Value.Decode(), had, pending[i].Base.Apply(pending[i].Value).Decode())
	}
	return carries(had)
}

// covers reports whether a write replaces something that the stored cells hold and the shown ones do not. One that merges
// replaces nothing, unless it changes an item of a list.
func (t *Translator) covers(own *slot, stored, shown []Cell, set Set, from *Origin) bool {
	if t.rule(own, from) != Last && !own.def.Type.Keyed {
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

// coversItem is [Translator.Covering] for any form of a list. A colleague must have removed an item, or written a field of it, since
// the first of the pending writes that added, changed or removed that item.
func (t *Translator) coversItem(list *slot, stored, shown []Cell, set Set, pending []Set) (cover Cover) {
	written := append(slices.Clip(shown), Cell{Set: Set{Slot: set.Slot, Value: set.Value}})
	items := func(cells []Cell) map[string]any { return itemsByID(t.stateOf(list, cells).value) }
	theirs, base, ours := items(stored), items(shown), items(written)
	open := maps.Clone(base)
	maps.Copy(open, ours)
	maps.DeleteFunc(open, func(id string, _ any) bool { return same(base[id], ours[id]) || same(base[id], theirs[id]) })
	for i := 0; i < len(pending) && len(open) > 0; i++ {
		p := &pending[i]
		if p.Base == "" {
			return max(cover, Covered) // it has hidden the whole list
		}
		before, after := t.itemsAs(list, p.Slot, p.Base.Apply(p.Value)), t.itemsAs(list, p.Slot, p.Value)
		for id := range open {
			if !same(before[id], after[id]) {
				cover = max(cover, replacesChange(before[id], theirs[id], base[id], ours[id]))
				delete(open, id)
			}
		}
	}
	return cover
}

// replacesChange says whether our change to an item that is shown undoes some of theirs to it as it first was. Nil is no item.
func replacesChange(first, theirs, shown, ours any) (cover Cover) {
	if theirs == nil && first != nil && ours != nil {
		return Covered
	} else if theirs == nil {
		return Uncovered
	}
	t := theirs.(map[string]any)
	was, _ := first.(map[string]any)
	b, _ := shown.(map[string]any)
	o, _ := ours.(map[string]any)
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(t)) {
		switch {
		case same(t[name], was[name]) || same(t[name], o[name]) || same(b[name], o[name]):
		case !same(t[name], b[name]):
			cover = Covered
		case shown == nil: // they have cleared it, which a merge cannot tell from an item that is new
			return Masked
		}
	}
	return cover
}
