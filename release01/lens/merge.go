package lens

import (
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// This file decides how a write joins the cells of its record. There are three ways.
//
//   - Usually it is a plain cell, and replaces what was there.
//   - If its field has a merge rule, and the last write there was to the same slot, the two are merged
//     at once. That needs no lens, so no amendment can change it, and one cell is kept.
//   - If it meets unseen writes through a lens, it keeps its base and names the contested slots, and
//     the fold merges them whenever the record is read (contest.go). So does one whose merge is too large to make at once.
//
// A write to an array behind a lens over its items may keep its base even if it meets nothing (track.go).

// A Merge says how a cell is combined with the writes that its author had not seen.
type Merge struct {
	// Contested are the slots whose earlier values the fold tries to keep, in ascending order.
	Contested []Contest
	// Horizon is, if there are any, the latest version at the cell's place in the log.
	Horizon uint32
	// With, if its position is not 0, is the last write by somebody else that the value includes.
	With Stamp
	// Current says that the cell adds to a sum whose lenses have no scale, and that its author had missed nothing. It gives its
	// slot its value, as a plain cell does, but keeps the remainders of finer units.
	Current bool
	// Informed says that the cell adds to an int that is held in fractions, and that its author had missed nothing. No rounding
	// may then make its slot read another value: see [trial.asWritten].
	Informed bool
	// Earlier are the other such writes that the cell's author had not seen, in order: the last of each writer, up to [maxEarlier].
	Earlier []Stamp

	// states is set only while conflicts are read, in a cell that stands for all those before it: see [point.cell].
	states []state
}

// A Contest is one slot that a cell and an unseen write both set, and its rule for merging.
type Contest struct {
	Slot schema.Slot
	Rule Rule
}

// An era is the catalog as it stood at some revision.
type era struct {
	head, latest uint32
	units        map[schema.Slot]schema.Units     // by the slot that each lens introduces
	keys         map[schema.Slot]string           // likewise, of the lenses over items
	texts        map[schema.Slot]*schema.TextLens // of those that split or merge, by the lowest such slot
}

func erasOf(c *schema.Catalog, entries []schema.Entry) []era {
	eras, live := []era{{}}, []uint32{}
	for _, e := range entries {
		now := eras[len(eras)-1]
		switch e.Kind {
		case schema.Publish:
			live, now.latest = append(live, e.Number), e.Number
		case schema.Rollback:
			live = slices.DeleteFunc(live, func(n uint32) bool { return c.IsAncestor(e.Number, n) })
		}
		if e.Version != nil {
			now.units, now.keys = withUnits(now.units, e.Version), withKeys(now.keys, e.Version)
			now.texts = withTexts(now.texts, e.Version)
		}
		now.head = live[len(live)-1] // the root cannot be rolled back
		eras = append(eras, now)
	}
	return eras
}

// era returns the catalog as it stood at an edit's place in the log. Going by that, and not by the
// catalog of the reader, means that a migration never changes how earlier writes merged.
func (t *Translator) era(from *Origin) era { return t.eras[min(from.Revision, uint64(len(t.eras)-1))] }

// rule returns the rule for a slot at an edit's place in the log. It is that of the newest version
// of the app that has the same field, so it holds for old apps that have never heard of it. A field
// that only withdrawn versions have keeps their rule, since what they wrote must still merge.
// A slot that names a record's parent has none, since the server takes the parent from the op that writes it.
func (t *Translator) rule(s *slot, from *Origin) Rule {
	if !s.origin.ruled || s.tiedSince != 0 && s.tiedSince <= max(t.era(from).latest, from.Version) {
		return Last
	}
	era := t.era(from)
	for _, number := range [...]uint32{era.head, from.Version} {
		for v := t.version(number); v != nil; v = t.version(v.parent) {
			if rule, shown := v.rule(s); shown {
				return rule
			}
		}
	}
	for number := era.latest; number >= s.origin.id.Version(); number-- {
		if rule, shown := t.version(number).rule(s); shown {
			return rule
		}
	}
	return Last
}

// A ruling is the rule that a version gives a slot which it shows.
type ruling struct {
	slot *slot
	rule Rule
}

// rule returns the rule that v, which may be nil, gives the same field as s. Each side of a partition
// can have a form of that field, so the nearest decides, and there is no rule if the nearest disagree.
func (v *version) rule(s *slot) (rule Rule, shown bool) {
	if v == nil {
		return Last, false
	}
	least := math.MaxInt
	for _, r := range v.rules[s.origin] {
		if r.slot.def.Type.Keyed && !s.def.Type.Keyed {
			r.rule = Last // as a set, two changes to one item would be two items. They merge in the keyed slot.
		}
		if distance := s.distance(r.slot); distance < least {
			rule, least, shown = r.rule, distance, true
		} else if distance == least && r.rule != rule {
			rule = Last
		}
	}
	if !rules[rule].name.Suits(&s.def.Type) {
		rule = Last
	}
	return rule, shown
}

// distance is 0 from a slot to itself, 1 to one that comes from it, 2 to any other that comes from its source, and so on.
func (s *slot) distance(other *slot) int {
	if s == other {
		return 0
	}
	distance := 1
	for ; !other.comesFrom(s); s = s.source {
		distance++
	}
	return distance
}

func (s *slot) comesFrom(other *slot) bool {
	return s == other || s.source != nil && s.source.comesFrom(other)
}

// A write is one set of an op, on its way into a record.
type write struct {
	*Translator
	slot *slot
	cell Cell // as it will be kept
	op   *Op
	from Origin
	// clashed says that it was merged at once, and may have undone a part of the other side's change.
	clashed bool
	// deferred says that it would have been merged at once, but for the size of what it met.
	deferred bool
	survey   *survey
	shares   []Share      // those that have passed to it
	stray    *Share       // the last of its text, if that is later than its cursor
	items    *arrayChange // nil unless its items have ids in some version
}

// join appends the cell for one set of an op, and its conflicts. It does not prune.
func (t *Translator) join(cells []Cell, set *Set, op *Op, index int, from *Origin, list listing, conflicts []Conflict) ([]Cell, []Conflict) {
	w := write{t, t.slot(set.Slot), Cell{Stamp: from.Stamp, Set: Set{Slot: set.Slot, Value: set.Value}}, op, *from, false, false, list.survey, nil, nil, nil}
	if w.slot == nil {
		return append(cells, w.cell), conflicts
	} else if w.slot.condition != nil { // a pin, which only follows from the create's other sets
		return append(cells, w.cell), conflicts
	} else if w.keepsFill(cells, set) {
		return append(cells, Cell{Stamp: from.Stamp, Set: *set}), conflicts
	} else if t.isStale(cells, op, set, from) {
		w.op = new(*op)
		w.op.Follows = MakeFollows(stale)
	}
	w.items = w.changesToItems(cells, set)
	adrift := set.Base != "" && w.isAdrift(cells, set.Base)
	if adrift {
		conflicts = w.findCarried(cells, set.Base, list, conflicts)
	}
	first := len(conflicts)
	if adrift && w.rebase(cells, set.Base, index) {
		if w.track(cells, ""); w.cell.contested() {
			conflicts = w.findDoubt(cells, conflicts)
		}
		return w.finish(cells, set, index, conflicts, first)
	}
	merged := set.Base != "" && (w.mergeAtOnce(cells, set.Base, index) || w.mergeOntoNothing(cells, set.Base))
	if merged && !w.clashed {
		if w.track(cells, ""); w.cell.tracked() {
			conflicts = w.findDoubt(cells, conflicts)
		}
		return w.finish(cells, set, index, conflicts, first)
	}
	meetsUnseen := w.meetsUnseen(cells)
	if set.Base != "" && !merged && (meetsUnseen || !w.contestNothing(cells, set.Base) && w.groundOf(cells, set.Base) != nil) {
		w.contest(cells, set.Base)
	}
	if meetsUnseen {
		conflicts = w.findConflicts(cells, len(set.Value), list, conflicts)
		conflicts = w.nameAuthors(cells, len(set.Value), conflicts, first)
	}
	if meetsUnseen || merged {
		w.track(cells, "")
	} else {
		w.track(cells, set.Base)
	}
	// A conflict that no merge can hide says enough.
	mayMerge := w.cell.contested() && !w.cell.tracked()
	if mayMerge || len(conflicts) == first && (w.cell.tracked() || set.Base == "") {
		conflicts = w.findDoubt(cells, conflicts)
	}
	return w.finish(cells, set, index, conflicts, first)
}

// finish pushes the write's cell, and passes on to it what the cells before it knew of other people's work. The write's conflicts start at first.
func (w *write) finish(cells []Cell, set *Set, index int, conflicts []Conflict, first int) ([]Cell, []Conflict) {
	if w.op.Disputes(set.Slot) || w.refills(cells, set) {
		conflicts = w.listDisputes(cells, set, conflicts, first)
	}
	fresh, passed := w.newShares(cells, set, index), w.takeShares(cells)
	notes := w.notesLeft(cells, slices.DeleteFunc(slices.Clone(passed), func(s Share) bool { return !s.isNote() }))
	passed, stray := w.takeStray(slices.DeleteFunc(passed, Share.isNote))
	if w.strays(cells, set) {
		stray = []Share{{w.cell.Stamp, w.slot.id, strayPieces}}
	}
	conflicts = w.findRetried(cells, set, index, conflicts, first)
	old, missedCut := w.missedCut(passed)
	change, isCut := w.reword(cells, set)
	fresh, w.shares = append(fresh, w.twinShares(cells, set, index)...), old
	var replaced *Merge
	for i := len(cells) - 1; w.cell.merges() && i >= 0; i-- {
		if cells[i].Slot == w.slot.id {
			replaced = cells[i].Merge
			break
		}
	}
	if w.empties() {
		w.cell.Base, w.cell.Merge = "", nil
		cells = append(w.outlasting(cells), w.cell)
	} else if w.cell.sums() {
		cells = w.pushSum(cells)
	} else if w.cell.contested() && !w.cell.tracked() && w.cutsOwnAddition(cells) {
		cells = append(cells, w.cell)
		for i := first; i < len(conflicts); i++ {
			won := &conflicts[i].Won
			won.Apart = won.contested() && !won.tracked()
		}
	} else {
		cells = w.append(cells)
	}
	c := &cells[len(cells)-1]
	if replaced != nil && c.Merge != nil && c.Merge.With.Position != 0 { // so it has taken the place of that cell
		c.Merge = new(*c.Merge)
		c.Merge.Earlier = w.earlier(replaced, &c.Merge.With)
	}
	if fresh == nil && len(passed) == 0 && stray == nil && change == nil && !isCut {
		c.Shares = sharesOf(notes)
		return cells, conflicts
	}
	taken, words := w.takenAdditions(cells, set, index, old, missedCut != nil)
	additions := slices.DeleteFunc(slices.Clone(old), func(s Share) bool { return !s.isAddition() })
	old = slices.DeleteFunc(old, func(s Share) bool { return s.isAddition() })
	conflicts = w.listTaken(c, set, slices.Concat(w.takenShares(c, set, old), w.takenTwins(c, set, old), taken), conflicts, first)
	conflicts = w.listRespelled(cells, set, index, slices.Concat(old, additions), conflicts, first)
	shares := w.sharesLeft(c, set, fresh, old)
	c.Shares = sharesOf(slices.Concat(shares, w.additionsLeft(c, change, fresh, additions, words), w.cutsLeft(isCut, passed, missedCut), stray, notes))
	return cells, conflicts
}

// maxEarlier bounds what a cell spends on naming its writers. A counter may have thousands that have all missed each other.
const maxEarlier = 256

// earlier returns the writes, other than with, that the write's cell includes because it has taken the place of a merged one.
func (w *write) earlier(replaced *Merge, with *Stamp) []Stamp {
	all := slices.DeleteFunc(append(slices.Clone(replaced.Earlier), replaced.With), func(s Stamp) bool {
		return w.saw(&s) || s.Subject == with.Subject && s.Author == with.Author
	})
	if len(all) == 0 {
		return nil
	}
	return all[max(len(all)-maxEarlier, 0):]
}

// overwrites reports whether the write sets the slot of c, directly or through lenses.
func (w *write) overwrites(c *Cell) bool { return w.slot.sets(w.Translator.slot(c.Slot)) }

func (w *write) saw(s *Stamp) bool { return w.from.saw(s, w.op.Follows) }

// rivals reports whether the write overwrites, in c, something that its author may not have seen. A
// device's own cell counts if it was merged, since the device may only know it as it was written. It also
// counts if the op repeats a rejected edit, whose base is older than that cell, or is somebody else's.
// An HTTP writer may serve several versions, so only its base can tell whether it knew of its own write to another slot.
func (w *write) rivals(c *Cell) bool {
	return c.Position > w.from.Seen && w.overwrites(c) &&
		(c.Merge != nil && !c.tracked() || !w.saw(&c.Stamp) || w.op.Repeats() != 0 || w.from.Launch == 0 && c.Slot != w.slot.id)
}

func (w *write) meetsUnseen(cells []Cell) bool {
	for i := len(cells) - 1; i >= w.survey.size() && cells[i].Position > w.from.Seen; i-- {
		if w.rivals(&cells[i]) {
			return true
		}
	}
	return w.surveyed(cells).hasRival
}

// misses reports whether the write overwrites, in c, a write that its author had not seen.
func (w *write) misses(c *Cell) bool {
	return c.Position > w.from.Seen && w.overwrites(c) && c.lastUnseen(w.saw) != nil
}

// baseOf returns the value that the author saw, if it is one that the slot could have held.
func (w *write) baseOf(diff value.Diff) (base any, ok bool) {
	raw := diff.Apply(w.cell.Value)
	return raw.Decode(), raw == value.Null || w.slot.def.Type.Holds(raw)
}

// lastOverwritten returns the index of the last cell that a write to s overwrites, or -1.
func (t *Translator) lastOverwritten(cells []Cell, s *slot) int {
	i := len(cells) - 1
	for i >= 0 && !s.sets(t.slot(cells[i].Slot)) {
		i--
	}
	return i
}

// mergeAtOnce merges the write with the value in its slot, if that is known without a lens. It reports
// whether it did, in which case there is no conflict unless it clashed.
func (w *write) mergeAtOnce(cells []Cell, diff value.Diff, index int) bool {
	rule, overHTTP := w.rule(w.slot, &w.from), w.from.Launch == 0
	if rule == Last && !overHTTP {
		return false
	}
	i := w.lastOverwritten(cells, w.slot)
	if i < 0 || cells[i].Slot != w.slot.id || cells[i].contested() {
		return false
	}
	last := &cells[i]
	base, ok := w.baseOf(diff)
	if !ok {
		return false
	}
	ours := w.cell.Value.Decode()
	if rule != Last && same(ours, base) {
		w.cell.Value = last.Value // which is not even decoded, since this can be done to it again and again
	} else if theirs := last.Value.Decode(); same(theirs, base) {
		// An HTTP caller need not send a cursor to show that it saw this value. But only one can show that it saw a second, equal addition.
		if hasShares := rule == Text || rule == Members && !w.slot.def.Type.Keyed; overHTTP && (!hasShares || w.from.Seen == 0) {
			return true
		}
	} else if w.deferred = rule != Last && tooBulky(base, theirs, ours, slackOf(index)); w.deferred {
		return false
	} else if merged, clashed, ok := rule.merge(w.slot, base, theirs, ours); !ok {
		return false
	} else if w.deferred = size(merged) > maxMergedBytes || clashed && w.isLargeClash(cells, merged, index); w.deferred {
		return false
	} else {
		w.cell.Value, _ = value.Encode(merged) // it fits the slot
		w.clashed = clashed
	}
	// Even if unseen writes have brought the value back to the base, the device's next edit may rest on one of them.
	if with := last.lastUnseen(w.saw); with != nil {
		w.cell.Merge = &Merge{With: *with}
	}
	return true
}

// contest keeps the base in the cell, and names the slots at which the fold should try to merge it.
func (w *write) contest(cells []Cell, diff value.Diff) {
	s, era, ground := w.slot, w.era(&w.from), w.groundOf(cells, diff)
	// A slot is true here if a rival shows that its rule is meant for this record.
	contested := map[*slot]bool{}
	if ground != nil {
		contested[w.Translator.slot(ground.Slot)] = true
	}
	var kinds []*Cell // a chain has few
	for i := range cells {
		c := &cells[i]
		if slices.ContainsFunc(kinds, c.contestsLike) || !w.rivals(c) && c != ground {
			continue
		} else if len(kinds) < keptContests {
			kinds = append(kinds, c)
		}
		contested[w.Translator.slot(c.Slot)] = true
		for j := 0; c.Merge != nil && j < len(c.Merge.Contested); j++ {
			k := c.Merge.Contested[j]
			other := w.Translator.slot(k.Slot)
			contested[other] = contested[other] || k.Rule != Last
		}
	}
	// Two old apps write the same slot. They can still merge by the fields that it has become.
	ownRule := w.rule(s, &w.from)
	for _, sh := range w.shapesOf(era.head, s.def.Table) {
		for _, f := range sh.fields {
			if !contested[f.slot] && s.sets(f.slot) && (f.origin != s.origin || ownRule == Last && w.sharedRule(f.slot) != Last) {
				contested[f.slot] = false
			}
			// A part also merges as it was cut, since a later lens may fail on it or round it off.
			if part := f.origin; part != s.origin && s.sets(f.slot) && !contested[part] && w.rule(f.slot, &w.from) == Last {
				contested[part] = false
			}
		}
	}
	merge := &Merge{Horizon: max(era.latest, w.from.Version)}
	hasParts := ownRule != Last // one field under two names has none to merge by, unless it has a rule
	for other, meant := range contested {
		if other == s || !s.sets(other) {
			continue
		}
		rule := w.rule(other, &w.from)
		if ownRule == Sum && w.comesFromFiner(other) {
			rule = Sum
		} else if !meant {
			rule = w.sharedRule(other)
		}
		merge.Contested = append(merge.Contested, Contest{other.id, rule})
		merge.Horizon, hasParts = max(merge.Horizon, other.id.Version()), hasParts || rule != Last || other.origin != s.origin
	}
	if ownRule != Last && (len(merge.Contested) > 0 || cells[w.lastOverwritten(cells, s)].contested() || w.deferred) {
		merge.Contested = append(merge.Contested, Contest{s.id, ownRule})
	}
	if ground != nil && !s.def.Type.Keyed && !w.meetsUnseen(cells) && w.finerSum(cells, diff) == nil {
		// It is only on top, so what the other slots hold is no unseen change, even if a lens makes it look like one.
		merge.Contested = slices.DeleteFunc(merge.Contested, func(k Contest) bool { return k.Slot != s.id })
	}
	if ownRule == Sum {
		merge.Current = (!w.isOnTop() || w.extends(cells, diff)) && !w.meetsUnseen(cells) && era.scale(s, merge.Horizon) == 0
		merge.Informed = w.isInformed(cells, diff, merge.Horizon)
		if common := w.commonUnits(merge); common != nil {
			merge.Contested = append(merge.Contested, Contest{common.id, Sum})
		}
	}
	if _, ok := w.baseOf(diff); ok && hasParts && len(merge.Contested) > 0 {
		slices.SortFunc(merge.Contested, func(a, b Contest) int { return cmp.Compare(a.Slot, b.Slot) })
		w.cell.Base, w.cell.Merge = diff, merge
	}
}

// contestsLike reports whether two cells have one slot and the same contested slots.
func (c *Cell) contestsLike(other *Cell) bool {
	return c.Slot == other.Slot && c.contested() == other.contested() && (!c.contested() || slices.Equal(c.Merge.Contested, other.Merge.Contested))
}

// sharedRule returns the rule of a slot, unless only some sides of a partition have it. Which side a record is on takes
// a lens to tell, and a reading must not be added up because the stock that shares its column is.
func (w *write) sharedRule(s *slot) Rule {
	rule, tables := w.rule(s, &w.from), w.shapesOf(w.era(&w.from).head, s.def.Table)
	if rule == Last || s.def.Type.Keyed {
		return rule
	}
	for _, home := range tables {
		for _, other := range tables {
			if f := home.bySlot[s.id]; f == nil || f.hidden || !home.excludes(other) {
				continue
			}
			fields := other.filter(func(f *field) bool { return s.sets(f.slot) })
			if len(fields) > 0 && !slices.ContainsFunc(fields, func(f *field) bool { return w.rule(f.slot, &w.from) == rule }) {
				return Last
			}
		}
	}
	return rule
}

// append appends the write's cell. With no rival it continues none: its author knows how the earlier one merged, and the two together
// might take back a change that the record held all along.
func (w *write) append(cells []Cell) []Cell {
	if w.cell.contested() && !w.cell.tracked() && !w.meetsUnseen(cells) {
		return append(cells, w.cell)
	}
	cells, _ = w.push(cells, w.cell)
	return cells
}

// push appends a cell. A contested one takes the place of an earlier one that it continues, so that
// a backlog of writes over one unseen cell keeps two cells, and not one for each write. push reports
// whether the cell continued its own author's last write.
func (t *Translator) push(cells []Cell, c Cell) (_ []Cell, continued bool) {
	if !c.contested() || c.Apart {
		return append(cells, c), false
	} else if c.tracked() {
		return t.pushTracked(cells, c), false
	}
	s := t.slot(c.Slot)
	base, ours := c.Base.Apply(c.Value).Decode(), c.Value.Decode()
	i := t.lastOverwritten(cells, s)
	if i < 0 || cells[i].Slot != c.Slot || !cells[i].contested() || cells[i].tracked() || t.isRead(s, cells[i+1:]) {
		return append(cells, c), false
	}
	earlier := cells[i]
	own := earlier.Subject == c.Subject && earlier.Author == c.Author
	first := earlier.Base.Apply(earlier.Value)
	// A held edit was made before the others of its device, whose bases the record may never have held.
	own = own && (c.Launch != RetryLaunch || earlier.Launch == RetryLaunch)
	continued = own && same(earlier.Value.Decode(), base) && !t.takesBack(&c, first.Decode(), base, ours)
	// A split that was published in between would bring back parts that the earlier write has replaced.
	isNew := func(k Contest) bool {
		return !slices.ContainsFunc(earlier.Merge.Contested, func(old Contest) bool { return old.Slot == k.Slot })
	}
	continued = continued && (c.ownRule() != Last && !c.rebased() || !slices.ContainsFunc(c.Merge.Contested, isNew))
	// One that contests only its own slot has missed nothing, so its author knows how the earlier one merged.
	continued = continued && (c.ownRule() == Last || len(c.Merge.Contested) > 1 || len(earlier.Merge.Contested) == 1 && earlier.ownRule() != Last)
	if !continued || c.rebased() != earlier.rebased() || !affordable(first.Decode(), ours) {
		return append(cells, c), false
	}
	return absorb(cells, i, c, ours), true
}

// absorb appends a cell in place of the one at index i, with that one's base and a new value.
func absorb(cells []Cell, i int, c Cell, ours any) []Cell {
	earlier := cells[i]
	merge := &Merge{Horizon: max(c.Merge.Horizon, earlier.Merge.Horizon), With: earlier.Merge.With, Current: earlier.Merge.Current}
	if earlier.Subject != c.Subject || earlier.Author != c.Author {
		merge.With = earlier.Stamp
	}
	merge.Contested = slices.Concat(c.Merge.Contested, earlier.Merge.Contested)
	slices.SortStableFunc(merge.Contested, func(a, b Contest) int { return cmp.Compare(a.Slot, b.Slot) })
	merge.Contested = slices.CompactFunc(merge.Contested, func(a, b Contest) bool { return a.Slot == b.Slot })
	c.Value, _ = value.Encode(ours) // it fits the slot
	c.Base, c.Merge = value.MakeDiff(earlier.Base.Apply(earlier.Value), c.Value), merge
	return append(slices.Delete(cells, i, i+1), c)
}

// isRead reports whether the contest of one of some cells, other than a sum, reads what a write to s sets. To take
// such a write away from under it would change how it merged.
func (t *Translator) isRead(s *slot, cells []Cell) bool {
	return slices.ContainsFunc(cells, func(c Cell) bool { return !c.sums() && t.reads(&c, s) })
}

// reads reports whether a cell has a contest that reads what a write to s sets.
func (t *Translator) reads(c *Cell, s *slot) bool {
	other := t.slotIn(s.graph, c.Slot)
	return other != nil && c.contested() && slices.ContainsFunc(t.contest(other, c.Merge).from, s.sets)
}

// ownRule returns the rule by which the fold merges c in its own slot.
func (c *Cell) ownRule() Rule {
	for i := 0; c.Merge != nil && i < len(c.Merge.Contested); i++ {
		if k := c.Merge.Contested[i]; k.Slot == c.Slot {
			return k.Rule
		}
	}
	return Last
}
