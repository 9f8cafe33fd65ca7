package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// An app writes an array whole, but means only what it changed. A plain cell cannot say that: a lens over items would
// compare it with the array as the other side last wrote it, however many writes have come between, and an amendment
// could not tell the values that the author entered from those that a wrong lens had shown it.
//
// So once another version has written an array, a write to it is tracked. Its cell keeps its base, and the fold makes
// just that change to the array as it stands. To pruning it is a contested cell with no rival.

// tracking stands in a tracked cell where a contested one has the rule of its own slot.
const tracking Rule = 5

func (c *Cell) tracked() bool { return c.ownRule() == tracking }

// remembers reports whether h is of a lens over items, and reads a memory.
func (h *hop) remembers() bool { return h.items != nil && len(h.from) > 1 }

// remembered reports whether a write to s passes through such a hop, of a lens that was published by some version.
func (s *slot) remembered(horizon uint32) bool {
	return slices.ContainsFunc(s.route, func(h *hop) bool { return h.remembers() && h.version() <= horizon })
}

// converts reports whether a lens that was published by some version converts the items of s. Only such a lens has two memories.
func (s *slot) converts(horizon uint32) bool {
	return slices.ContainsFunc(s.route, func(h *hop) bool { return h.remembers() && len(h.to) > 1 && h.version() <= horizon })
}

// named reports whether a lens that was published by some version gives ids to the items of s.
func (s *slot) named(horizon uint32) bool {
	return !s.def.Type.Keyed && slices.ContainsFunc(s.route, func(h *hop) bool {
		return h.remembers() && h.to[0].def.Type.Keyed && h.version() <= horizon
	})
}

// track makes a cell that would be plain a tracked one, if its slot needs that. base is what its author saw,
// or is empty if that is not the array as it stands.
func (w *write) track(cells []Cell, base value.Diff) {
	s := w.slot
	if w.cell.Merge != nil {
		return
	} else if s.def.Type.Of == nil {
		w.trackWhole(cells)
		return
	}
	horizon := max(w.era(&w.from).latest, w.from.Version)
	if !s.remembered(horizon) || !slices.ContainsFunc(cells, func(c Cell) bool { return c.Slot != s.id && w.overwrites(&c) }) {
		return
	}
	if base != "" {
		if _, ok := w.baseOf(base); !ok {
			base = ""
		}
	}
	if last := &cells[w.lastOverwritten(cells, s)]; base == "" && last.Slot == s.id && (last.tracked() || !last.contested()) {
		base = value.MakeDiff(last.Value, w.cell.Value)
	}
	if base != "" {
		w.cell.Base, w.cell.Merge = base, &Merge{Contested: []Contest{{s.id, tracking}}, Horizon: horizon}
	}
}

// empties reports whether the write leaves nothing of an array whose items a lens converts. The earlier cells, which an
// amendment would have needed, are then dropped. Pruning would keep them all, since each lens goes on to read its memory.
func (w *write) empties() bool {
	s := w.slot
	if s.def.Type.Of == nil || !w.cell.Clears() || w.cell.Merge != nil && !w.cell.tracked() {
		return false
	}
	horizon := w.horizon()
	return s.converts(horizon) && !slices.ContainsFunc(s.route, func(h *hop) bool { return h.version() <= horizon && h.items == nil && len(h.from) > 1 })
}

// outlasting returns the cells that stay when the write empties its array. A restatement that writes null spares those of
// each other author's last edit, so that a late write can still tell who has lost something.
func (w *write) outlasting(cells []Cell) []Cell {
	last := map[string]uint64{}
	for i := 0; w.spares(&w.cell) && i < len(cells); i++ {
		if c := &cells[i]; w.overwrites(c) && c.Author != w.cell.Author {
			last[c.Author] = c.Position
		}
	}
	return slices.DeleteFunc(cells, func(c Cell) bool {
		position, isSpared := last[c.Author]
		return w.overwrites(&c) && (!isSpared || position != c.Position)
	})
}

func (t *Translator) spares(c *Cell) bool {
	return c.Value == value.Null && t.restates(c.Version, c.Slot)
}

// pushTracked appends a tracked cell. It takes the place of the one that it follows, whoever wrote that, if one
// change from that cell's base says as much as the two.
func (t *Translator) pushTracked(cells []Cell, c Cell) []Cell {
	s := t.slot(c.Slot)
	i := t.lastOverwritten(cells, s)
	if i < 0 || cells[i].Slot != c.Slot || !cells[i].tracked() {
		return append(cells, c)
	}
	// To take a cell away from under a contest that has read it would change how that merged.
	if slices.ContainsFunc(cells[i+1:], func(later Cell) bool { return !later.tracked() && t.reads(&later, s) }) {
		return append(cells, c)
	}
	converts := s.converts(c.Merge.Horizon)
	if converts != s.converts(cells[i].Merge.Horizon) {
		return append(cells, c) // the earlier change was not rebased, and now would be
	}
	rawFirst := cells[i].Base.Apply(cells[i].Value)
	if len(rawFirst) > mergeSlackBytes+2*len(c.Value) {
		return append(cells, c)
	}
	middle := c.Base.Apply(c.Value).Decode()
	if !same(cells[i].Value.Decode(), middle) || !composes(rawFirst.Decode(), middle, c.Value.Decode(), converts, s.named(c.Merge.Horizon)) {
		return append(cells, c)
	}
	c.Base = value.MakeDiff(rawFirst, c.Value)
	return append(slices.Delete(cells, i, i+1), c)
}

// composes reports whether each item of last, at any depth, is the same item of first, whether or not it is followed through middle.
// If a lens converts the items, no field may have gone back to its first value either, since that is a change. If a lens names
// them, one that was new in middle may not have changed, since its id comes from what it held then.
func composes(first, middle, last any, converts, names bool) bool {
	if same(first, middle) || same(middle, last) {
		return true
	}
	if is, isObject := last.(map[string]any); isObject {
		was, _ := first.(map[string]any)
		between, _ := middle.(map[string]any)
		for _, fields := range [...]map[string]any{was, between} {
			for name := range fields {
				if converts && same(was[name], is[name]) && !same(was[name], between[name]) {
					return false
				}
			}
		}
		for name := range is {
			if !composes(was[name], between[name], is[name], converts, names) {
				return false
			}
		}
		return was == nil || between != nil
	}
	a, _ := first.([]any)
	b, _ := middle.([]any)
	c, _ := last.([]any)
	earlier, direct := threeway.Pair(b, a), threeway.Pair(c, a)
	for i, at := range threeway.Pair(c, b) {
		switch {
		case at < 0 && direct[i] >= 0, at >= 0 && direct[i] != earlier[at]:
			return false
		case direct[i] >= 0 && !composes(a[direct[i]], b[at], c[i], converts, names):
			return false
		case direct[i] < 0 && at >= 0 && names && !same(b[at], c[i]):
			return false
		}
	}
	return true
}

// family returns the contest's own slot, and those that hold the same items: lenses over items, and alters, join them.
func (k *contest) family() []*slot {
	slots := []*slot{k.own}
	for _, h := range k.own.route {
		copies := h.items != nil || h.from[0].def.Type.Of != nil && (h.from[0].altered && h.from[0].source == h.to[0] || h.to[0].altered && h.to[0].source == h.from[0])
		if copies && k.within(h) && slices.Contains(slots, h.from[0]) {
			slots = append(slots, h.to[0])
		}
	}
	return slots
}

// run runs a hop for a contest. The memory of a lens over items is then its other side as that stands.
func (t *trial) run(h *hop) {
	if h.cutter != nil {
		t.cut(h)
		return
	} else if !h.remembers() || t.f.states[h.to[0].index].untranslated {
		t.f.run(h)
		return
	}
	memory := &t.f.states[h.from[1].index]
	kept := *memory
	*memory = t.f.states[h.to[0].index]
	t.f.run(h)
	*memory = kept
}

// follow returns the world after a tracked cell.
func (t *trial) follow(base, ours any) world {
	if !t.at(t.before, t.own).untranslated && t.own.converts(t.horizon) {
		if change, amended := t.amend(base, ours); amended != nil {
			t, base, ours = amended, change.Base, change.Ours
		}
		ours = threeway.Rebase(base, t.at(t.before, t.own).value, ours)
	}
	return t.write(t.before, t.own, ours)
}

// mergeItems merges an array whose items have ids, in every slot that holds them, so that each side keeps what only
// its own version can show. It gives nothing unless those slots are all that is contested.
func (t *trial) mergeItems() (after world, clashed, ok bool) {
	if len(t.items) == 1 {
		return nil, false, false
	}
	var keyed *slot
	for _, c := range t.contested {
		i := slices.IndexFunc(t.items, func(s *slot) bool { return s.id == c.Slot })
		if i < 0 {
			return nil, false, false
		} else if keyed == nil && c.Rule == Members && t.items[i].def.Type.Keyed {
			keyed = t.items[i]
		}
	}
	if keyed == nil {
		return nil, false, false
	}
	theirs, converted := slices.Clone(t.before), []string{}
	for _, h := range t.own.route {
		if h.remembers() && len(h.to) > 1 && t.within(h) && slices.Contains(t.items, h.to[0]) {
			converted = append(converted, h.items.Changes()...)
		}
	}
	for _, s := range t.items {
		if s.def.Type.Keyed && t.own.converts(t.horizon) {
			theirs[slices.Index(t.from, s)].value = threeway.WithFormerIDs(t.at(t.before, s).value, t.at(t.base, s).value, converted)
		}
	}
	isGuess := t.own.converts(t.horizon) && !same(t.at(theirs, keyed).value, t.at(t.before, keyed).value)
	for _, h := range t.own.route {
		// Until a newer app writes, an item's id changes with its content. So theirs are given the ids that our author saw.
		if h.items != nil && h.items.DropsIDs() && t.within(h) && slices.Contains(t.items, h.from[0]) && t.at(t.before, h.to[1]).value == nil {
			if older := t.at(t.before, h.to[0]); !older.untranslated {
				theirs, isGuess = t.withIDsOf(t.write(t.base, h.to[0], older.value)), false
			}
		}
	}
	sides := func(s *slot) (values [3]any, ok bool) {
		for i, w := range [...]world{t.base, theirs, t.ours} {
			if values[i] = t.at(w, s).value; t.at(w, s).untranslated {
				return values, false
			}
		}
		return values, true
	}
	ids, _ := sides(keyed)
	if isGuess { // an item that has taken a former id may be a new one that is merely alike, so a change to it is told
		_, clashed, _ = threeway.Items(ids[0], t.at(t.before, keyed).value, ids[2])
	}
	anchor := t.own
	if anchor.def.Type.Of.Kind != schema.Object {
		anchor = t.items[slices.IndexFunc(t.items, func(s *slot) bool { return s.def.Type.Of.Kind == schema.Object })]
	}
	after = slices.Clone(t.ours)
	for _, s := range t.items {
		values, ok := sides(s)
		var merged any
		var clashes bool
		if ok = ok && s.def.Type.Of.Kind == schema.Object; ok && s.def.Type.Keyed {
			merged, clashes, ok = threeway.Items(values[0], values[1], values[2])
		} else if ok {
			merged, clashes, ok = threeway.ItemsLike(values, ids)
		}
		if ok {
			after[slices.Index(t.from, s)], clashed = state{value: merged}, clashed || clashes
		} else if s == anchor || s == keyed {
			return nil, false, false
		}
	}
	// This write settles any item on which the slots disagree.
	after = t.write(after, anchor, t.at(after, anchor).value)
	for _, h := range t.own.route {
		if h.remembers() && t.within(h) && slices.Contains(t.items, h.to[0]) {
			after[slices.Index(t.from, h.from[1])] = t.at(after, h.to[0])
		}
	}
	return after, clashed, true
}

// withIDsOf returns the record before the cell, with the ids that its items have in another world. They take nothing else
// from that, since it may show what a rejected edit wrote.
func (t *trial) withIDsOf(other world) world {
	w := slices.Clone(other)
	for _, s := range t.items {
		items, _ := t.at(t.before, s).value.([]any)
		ids, _ := t.at(other, s).value.([]any)
		if items = slices.Clone(items); len(items) != len(ids) || items == nil {
			continue
		}
		for i := 0; s.def.Type.Keyed && i < len(items); i++ {
			items[i] = withID(items[i], ids[i].(map[string]any)["id"])
		}
		w[slices.Index(t.from, s)].value = items
	}
	return w
}

// mayMeanRemoved reports whether the last of some cells, whose items have no ids, changes one that a lost write to rows had removed.
// A lens gives such a change to the present item that is most alike, so the write is tried with the removed ones put back.
// The fold has the record before that cell, and is left so.
func (k *contest) mayMeanRemoved(f *fold, lost *Cell, rows *slot, cells []Cell) bool {
	if k.own.def.Type.Keyed || !rows.def.Type.Keyed || !slices.Contains(k.items, rows) {
		return false
	}
	t := trial{contest: k, f: f}
	t.before = t.save()
	items, _ := t.at(t.before, rows).value.([]any)
	items, known, removed := slices.Clone(items), byRowID(items), []string{}
	for _, c := range cells[:len(cells)-1] {
		if c.Position != lost.Position || c.Slot != lost.Slot || !c.contested() {
			continue
		}
		base, _ := c.Base.Apply(c.Value).Decode().([]any)
		stays := byRowID(c.Value.Decode())
		for _, item := range base {
			if id := rowID("", item); stays[id] == nil && known[id] == nil {
				items, removed, known[id] = append(items, item), append(removed, id), item
			}
		}
	}
	if len(removed) == 0 {
		return false
	}
	defer t.load(t.before)
	won := &cells[len(cells)-1]
	t.base = t.write(t.write(t.before, rows, items), k.own, won.Base.Apply(won.Value).Decode())
	was, is := byRowID(t.at(t.base, rows).value), byRowID(t.at(t.write(t.base, k.own, won.Value.Decode()), rows).value)
	return slices.ContainsFunc(removed, func(id string) bool { return was[id] != nil && is[id] != nil && !same(was[id], is[id]) })
}

// byRowID returns the items of a keyed array by their ids.
func byRowID(array any) map[string]any {
	items, _ := array.([]any)
	all := make(map[string]any, len(items))
	for _, item := range items {
		all[rowID("", item)] = item
	}
	return all
}

// destroys returns whether the write removes or replaces something, in the items of a slot, that its author cannot see.
// To undo the write would then not bring that back. Nothing says whether an unseen write put it there, so it may have.
func (t *trial) destroys() func(*slot) bool {
	var undone world
	return func(s *slot) bool {
		if !slices.Contains(t.items[1:], s) {
			return false
		} else if undone == nil {
			now := t.save()
			undone = t.write(t.ours, t.own, t.at(t.base, t.own).value)
			t.load(now)
		}
		return lacks(t.at(undone, s).value, t.at(t.base, s).value, s.def.Type.Keyed)
	}
}

// lacks reports whether some part of was, other than null or the id of a keyed item, is not in the same place in is.
func lacks(is, was any, keyed bool) bool {
	switch was := was.(type) {
	case nil:
		return false
	case []any:
		is, _ := is.([]any)
		return !slices.EqualFunc(is, was, func(is, was any) bool { return !lacks(is, was, keyed) })
	case map[string]any:
		is, _ := is.(map[string]any)
		for name, member := range was {
			if !(keyed && name == "id") && lacks(is[name], member, false) {
				return true
			}
		}
		return false
	}
	return !sameButForRounding(was, is)
}
