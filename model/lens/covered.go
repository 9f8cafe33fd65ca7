package lens

// Covers reports whether a device's write replaces something that the stored cells hold, and that its pending edits keep
// off the screen. The shown cells are the stored ones with those edits applied. A write that merges replaces nothing.
func (t *Translator) Covers(stored, shown []Cell, set Set, from *Origin) bool {
	own := t.slot(set.Slot)
	if own == nil || t.rule(own, from) != Last {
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
