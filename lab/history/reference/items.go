package reference

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// This file has the spec's section 8.8, on writes to arrays that lenses over items join.

// tracking is what a tracked cell has in place of the rule of its own slot.
const tracking schema.MergeRule = "tracking"

func (c *cell) tracked() bool { return c.contested[c.slot] == tracking }

// memories returns how many memories the lenses over items on a slot's route have: the most of any that reads one.
func (t *Translator) memories(slot schema.Slot, horizon uint32) (most int) {
	t.carry(slot, func(l lens, up bool) {
		if from, to := l.sides(up); l.Kind == schema.Itemwise && l.version <= horizon && len(from) > 1 {
			most = max(most, len(to))
		}
	})
	return most
}

// track makes a plain cell a tracked one if it should be, and returns the earlier cell whose place it then takes, or nil.
func (t *Translator) track(c *cell, base *any, met, alive []*cell, from *Origin, m *meeting) *cell {
	horizon := max(from.Latest, from.Version)
	if t.slot(c.slot) != nil && t.slot(c.slot).Type.Of == nil {
		if earlier := cmp.Or(from.Then, t).trackWhole(c, met, horizon); earlier != nil && !t.isReadSince(earlier, c, alive) {
			return earlier
		}
		return nil
	}
	memories := t.memories(c.slot, horizon)
	if c.contested != nil || c.with != nil || memories == 0 || !slices.ContainsFunc(met, func(other *cell) bool { return other.slot != c.slot }) {
		return nil
	}
	last := met[len(met)-1]
	if base == nil && (last.slot != c.slot || last.contested != nil && !last.tracked()) {
		return nil
	} else if base == nil {
		base = &last.value
	}
	c.base, c.contested, c.horizon = *base, map[schema.Slot]schema.MergeRule{c.slot: tracking}, horizon
	m.doubts = cmp.Or(t.doubts(c, met), m.doubts)
	if last.slot != c.slot || !last.tracked() || t.memories(c.slot, last.horizon) != memories || t.isReadSince(last, c, alive) ||
		!reflect.DeepEqual(last.value, c.base) || !composes(last.base, c.base, c.value, memories > 1, t.names(c.slot, horizon)) {
		return nil
	}
	c.base = last.base
	return last
}

// empties reports whether a plain cell leaves nothing of an array whose items a lens converts, and so drops the cells before it.
func (t *Translator) empties(c *cell, horizon uint32) bool {
	items, _ := c.value.([]any)
	members, _ := c.value.(map[string]any)
	isAlone := true
	t.carry(c.slot, func(l lens, up bool) {
		from, _ := l.sides(up)
		isAlone = isAlone && (l.version > horizon || l.Kind == schema.Itemwise || len(from) == 1)
	})
	return t.slot(c.slot).Type.Of != nil && len(items)+len(members) == 0 && c.contested == nil && c.with == nil && isAlone && t.memories(c.slot, horizon) > 1
}

// doubts returns the last cell of another slot that c overwrites, if a lens may have to guess which item is which.
func (t *Translator) doubts(c *cell, met []*cell) *cell {
	if t.memories(c.slot, c.horizon) == 0 {
		return nil
	}
	doubt := c.contested == nil && threeway.HasStrangers(c.value)
	t.carry(c.slot, func(l lens, up bool) {
		if from, _ := l.sides(up); l.Kind == schema.Itemwise && l.version <= c.horizon && len(from) > 1 {
			_, guessed := threeway.Sure(c.base, c.value, l.itemsUp.Key)
			doubt = doubt || guessed || c.contested == nil && l.itemsUp.Key != ""
		}
	})
	for _, other := range slices.Backward(met) {
		if doubt && other.slot != c.slot {
			return other
		}
	}
	return nil
}

func composes(first, middle, last any, converts, names bool) bool {
	if reflect.DeepEqual(first, middle) || reflect.DeepEqual(middle, last) {
		return true
	}
	was, _ := first.(map[string]any)
	between, _ := middle.(map[string]any)
	if is, ok := last.(map[string]any); ok {
		fields := slices.Concat(slices.Collect(maps.Keys(was)), slices.Collect(maps.Keys(between)))
		return (was == nil || between != nil) && !slices.ContainsFunc(fields, func(name string) bool {
			wentBack := reflect.DeepEqual(was[name], is[name]) && !reflect.DeepEqual(was[name], between[name])
			return converts && wentBack || !composes(was[name], between[name], is[name], converts, names)
		})
	}
	a, _ := first.([]any)
	b, _ := middle.([]any)
	c, _ := last.([]any)
	for i, direct := range threeway.Pair(c, a) {
		via, followed := threeway.Pair(c, b)[i], -1
		if via >= 0 {
			followed = threeway.Pair(b, a)[via]
		}
		if direct != followed || direct >= 0 && !composes(a[direct], b[via], c[i], converts, names) ||
			names && direct < 0 && via >= 0 && !reflect.DeepEqual(b[via], c[i]) {
			return false
		}
	}
	return true
}

// names reports whether a lens over items on a slot's route gives ids to its items.
func (t *Translator) names(slot schema.Slot, horizon uint32) (found bool) {
	t.carry(slot, func(l lens, up bool) {
		from, to := l.sides(up)
		found = found || l.Kind == schema.Itemwise && l.version <= horizon && len(from) > 1 && t.slot(to[0]).Type.Keyed
	})
	return found && !t.slot(slot).Type.Keyed
}

// runAfresh runs a lens for a contested cell. The memory of one over items is its other side as that stands.
func (t *Translator) runAfresh(l lens, up bool, s slots) {
	if isCut(l, up) {
		t.recut(l, up, s, false)
		return
	} else if from, to := l.sides(up); l.Kind == schema.Itemwise && len(from) > 1 && !s[to[0]].untranslated {
		defer func(memory held) { s[from[1]] = memory }(s[from[1]])
		s[from[1]] = s[to[0]]
	}
	t.run(l, up, s)
}

// family returns a cell's slot and the others that hold the same items, and calls hop for each lens that joins two of them.
func (t *Translator) family(c *cell, hop func(l lens, up bool)) []schema.Slot {
	family := []schema.Slot{c.slot}
	t.carry(c.slot, func(l lens, up bool) {
		from, to := l.sides(up)
		joins := l.Kind == schema.Itemwise || l.Kind == schema.Alter && t.slot(from[0]).Type.Of != nil
		if joins && l.version <= c.horizon && slices.Contains(family, from[0]) {
			family = append(family, to[0])
			hop(l, up)
		}
	})
	return family
}

// mergeItems returns the outcome by items, or nil if there is none.
func (t *Translator) mergeItems(c *cell, base, before, ours slots) (after slots, clashed bool) {
	change, before, isAmended := t.amend(c, before)
	if isAmended {
		base = t.writeWithin(before, c.slot, change.base, c.horizon)
		ours = t.writeWithin(base, c.slot, change.ours, c.horizon)
	}
	theirs, renamed, remembered := maps.Clone(before), false, map[schema.Slot]schema.Slot{}
	var converted []string
	family := t.family(c, func(l lens, up bool) {
		from, to := l.sides(up)
		if len(from) > 1 && len(to) > 1 {
			converted = append(converted, l.itemsUp.Changes()...)
		}
		if len(from) > 1 {
			remembered[from[1]] = to[0]
		}
		if l.Kind == schema.Itemwise && !up && l.itemsDown.DropsIDs() && before[to[1]].value == nil && !before[to[0]].untranslated {
			theirs, renamed = t.writeWithin(base, to[0], before[to[0]].value, c.horizon), true
		}
	})
	for _, slot := range family {
		if !renamed && t.slot(slot).Type.Keyed && t.memories(c.slot, c.horizon) > 1 {
			theirs[slot] = held{value: threeway.WithFormerIDs(before[slot].value, base[slot].value, converted), untranslated: before[slot].untranslated}
		}
		items, isArray := before[slot].value.([]any)
		if ids, _ := theirs[slot].value.([]any); renamed && isArray && len(items) == len(ids) {
			items = slices.Clone(items)
			for i := 0; t.slot(slot).Type.Keyed && i < len(items); i++ {
				item := maps.Clone(items[i].(map[string]any))
				item["id"], items[i] = ids[i].(map[string]any)["id"], item
			}
			theirs[slot] = held{value: items, untranslated: theirs[slot].untranslated}
		}
	}
	starts := slices.Sorted(maps.Keys(c.contested))
	i := slices.IndexFunc(starts, func(slot schema.Slot) bool { return c.contested[slot] == schema.MergeSet && t.slot(slot).Type.Keyed })
	if i < 0 || len(family) == 1 || slices.ContainsFunc(starts, func(slot schema.Slot) bool { return !slices.Contains(family, slot) }) {
		return nil, false
	}
	family = slices.DeleteFunc(family, func(slot schema.Slot) bool { return t.slot(slot).Type.Of.Kind != schema.Object })
	sides := func(slot schema.Slot) [3]any { return [3]any{base[slot].value, theirs[slot].value, ours[slot].value} }
	after = maps.Clone(ours)
	if ids := starts[i]; !renamed {
		_, clashed, _ = mergeKeyed(base[ids].value, before[ids].value, ours[ids].value)
	}
	for _, slot := range family {
		merged, clashes, ok := mergeKeyed(base[slot].value, theirs[slot].value, ours[slot].value)
		if !t.slot(slot).Type.Keyed {
			merged, clashes, ok = mergeLike(sides(slot), sides(starts[i]))
		}
		if ok && !base[slot].untranslated && !theirs[slot].untranslated && !ours[slot].untranslated {
			after[slot], clashed = held{value: merged}, clashed || clashes
		} else if slot == family[0] || slot == starts[i] {
			return nil, false
		}
	}
	after = t.writeWithin(after, family[0], after[family[0]].value, c.horizon)
	for memory, slot := range remembered {
		after[memory] = after[slot]
	}
	return after, clashed || change.inDoubt
}

// amend returns a cell's change as its author would have made it under the present lenses, and the record with the ids that the author knows.
func (t *Translator) amend(c *cell, before slots) (change amendedChange, known slots, isAmended bool) {
	var forms []form
	type way func(lenses []lens, v any) any // back to the cell's slot, with no memories
	ways := map[schema.Slot]way{c.slot: func(_ []lens, v any) any { return v }}
	family := t.family(c, func(l lens, up bool) {
		from, to := l.sides(up)
		among := func(lenses []lens) lens {
			if i := slices.IndexFunc(lenses, func(was lens) bool { return slices.Equal(was.Introduces, l.Introduces) }); i >= 0 && l.Kind == schema.Itemwise {
				return lenses[i]
			}
			return l
		}
		back := func(lenses []lens, v any) any {
			in, out := make([]any, len(to)), make([]any, len(from))
			if in[0] = v; v != nil {
				was := among(lenses)
				was.call(!up, in, out)
			}
			return ways[from[0]](lenses, out[0])
		}
		ways[to[0]] = back
		for _, lenses := range t.former {
			if was := among(lenses); !reflect.DeepEqual(was.Up, l.Up) || !reflect.DeepEqual(was.Down, l.Down) {
				forms = append(forms, form{then: objects(back(lenses, before[to[0]].value)), now: objects(back(t.lenses, before[to[0]].value))})
			}
		}
	})
	change, known = amendChange(c.base, before[c.slot].value, c.value, forms), maps.Clone(before)
	for _, slot := range family {
		if items, _ := before[slot].value.([]any); t.slot(slot).Type.Keyed && change.ids != nil && len(items) == len(change.ids) {
			renamed := before[slot]
			items = slices.Clone(items)
			for i, id := range change.ids {
				item := maps.Clone(items[i].(map[string]any))
				item["id"], items[i] = id, item
			}
			renamed.value = items
			known[slot] = renamed
		}
	}
	return change, known, len(forms) > 0
}

// destroys reports whether a contested cell removes or replaces something in another slot's items that its author cannot see.
func (t *Translator) destroys(c *cell, before slots, slot schema.Slot) bool {
	if !slices.Contains(t.family(c, func(lens, bool) {})[1:], slot) {
		return false
	}
	base := t.writeWithin(before, c.slot, c.base, c.horizon)
	undone := t.writeWithin(t.writeWithin(base, c.slot, c.value, c.horizon), c.slot, c.base, c.horizon)
	return lacks(undone[slot].value, base[slot].value, t.slot(slot).Type.Keyed)
}

// changesRemoved reports whether a cell whose items have no ids would change one that a lost write has removed, if that were put back.
func (t *Translator) changesRemoved(c *cell, before slots, lost *cell, met []*cell) bool {
	if t.slot(c.slot).Type.Keyed || !t.slot(lost.slot).Type.Keyed || !slices.Contains(t.family(c, func(lens, bool) {}), lost.slot) {
		return false
	}
	twin := func(array, item any) any {
		items, _ := array.([]any)
		for _, other := range items {
			if other.(map[string]any)["id"] == item.(map[string]any)["id"] {
				return other
			}
		}
		return nil
	}
	present, _ := before[lost.slot].value.([]any)
	all := slices.Clone(present)
	for _, other := range met {
		base, _ := other.base.([]any)
		for _, item := range base {
			if other.Position == lost.Position && other.slot == lost.slot && other.contested != nil && twin(other.value, item) == nil && twin(all, item) == nil {
				all = append(all, item)
			}
		}
	}
	if len(all) == len(present) {
		return false
	}
	base := t.writeWithin(t.writeWithin(before, lost.slot, all, c.horizon), c.slot, c.base, c.horizon)
	ours := t.writeWithin(base, c.slot, c.value, c.horizon)
	return slices.ContainsFunc(all[len(present):], func(item any) bool {
		was, is := twin(base[lost.slot].value, item), twin(ours[lost.slot].value, item)
		return was != nil && is != nil && !reflect.DeepEqual(was, is)
	})
}

func lacks(is, was any, keyed bool) bool {
	switch was := was.(type) {
	case nil:
		return false
	case float64:
		is, ok := is.(float64)
		return !ok || math.Abs(was-is) > 1e-12*math.Abs(was)
	case []any:
		is, _ := is.([]any)
		return !slices.EqualFunc(is, was, func(is, was any) bool { return !lacks(is, was, keyed) })
	case map[string]any:
		is, _ := is.(map[string]any)
		return slices.ContainsFunc(slices.Collect(maps.Keys(was)), func(name string) bool {
			return !(keyed && name == "id") && lacks(is[name], was[name], false)
		})
	}
	return is != was
}
