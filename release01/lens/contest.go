package lens

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A contest is how the fold runs a cell that met, through a lens, writes that its author had not
// seen. Suppose the address was "12 Elm, Dover, 19901", a new app set the postcode to 19904, and then
// an old app, which saw the first address, wrote "14 Elm, Dover, 19901". Its base and its value give
// the same postcode, so it did not change that part, and the fold writes 19904 back.
//
// Reading and pruning both treat a whole contest as a single step of a route. lenses.md, section 8, has the
// rules.
type contest struct {
	hop       // from is every slot that the contest reads, and to those whose values it may change
	horizon   uint32
	present   era  // the latest, whose lenses the fold runs
	current   bool // see [Merge]
	informed  bool // likewise
	contested []Contest
	own       *slot
	ownRule   Rule
	fractions *slot // those in which own is held, if the cell adds to an int
	others    []rival
	items     []*slot // see [contest.family]
	// later are the hops that follow the contest: those of lenses that were published after the write,
	// and so have no say in how it merged.
	later []*hop
}

// keptContests is how many compiled contests a slot remembers. Nearly all of its cells need one of a few.
const keptContests = 32

// A rival is a contested slot other than the cell's own.
type rival struct {
	*slot
	rule Rule
}

// contested reports whether the fold has anything to merge c with.
func (c *Cell) contested() bool { return c.Merge != nil && len(c.Merge.Contested) > 0 }

// contest returns the contest for a cell of slot s. It depends on no value, so cells share it.
func (t *Translator) contest(s *slot, m *Merge) *contest {
	for i := range s.contests {
		k := s.contests[i].Load()
		if k == nil {
			k = t.compileContest(s, m)
			s.contests[i].CompareAndSwap(nil, k)
			return k
		} else if k.horizon == m.Horizon && k.current == m.Current && k.informed == m.Informed && slices.Equal(k.contested, m.Contested) {
			return k
		}
	}
	return t.compileContest(s, m)
}

func (t *Translator) compileContest(s *slot, m *Merge) *contest {
	k := &contest{horizon: m.Horizon, current: m.Current, informed: m.Informed, present: t.eras[len(t.eras)-1], contested: slices.Clone(m.Contested), own: s}
	k.hop.contest, k.items = k, k.family()
	var later []*hop
	reads, writes := s.graph.newSet(), s.graph.newSet()
	walk := func(from *slot, changes func(*slot) bool) {
		reads.add(from)
		for _, h := range from.route {
			if !k.within(h) {
				later = append(later, h)
				continue
			}
			reads.add(h.from...)
			reads.add(h.to...)
			for _, out := range h.to {
				if changes(out) {
					writes.add(out)
				}
			}
		}
	}
	writes.add(s)
	walk(s, s.sets)
	for _, contested := range m.Contested {
		if other := t.slotIn(s.graph, contested.Slot); other == s {
			k.ownRule = contested.Rule
		} else if other != nil {
			r := rival{other, contested.Rule}
			k.others = append(k.others, r)
			walk(other, func(out *slot) bool { return k.mayChange(r, out) })
		}
	}
	if k.ownRule == Sum && !k.current && len(k.others) > 0 && s.def.Type.Kind == schema.Int {
		k.fractions = k.present.fractions(s, k.horizon)
	}
	for i := range reads.indexes {
		k.from = append(k.from, s.graph.slots[i])
	}
	k.to = slices.DeleteFunc(slices.Clone(k.from), func(s *slot) bool { return !writes.has(s) })
	// A later hop runs only if an input may have changed. Any other would depend on nothing that pruning keeps.
	k.later = slices.DeleteFunc(later, func(h *hop) bool {
		runs := writes.hasAny(h.from)
		if runs {
			writes.add(h.to...)
		}
		return !runs
	})
	return k
}

// within reports whether the lens of a hop was published before the cell was logged.
func (k *contest) within(h *hop) bool { return h.version() <= k.horizon }

// version returns that which published the lens of h.
func (h *hop) version() uint32 { return max(h.from[0].id, h.to[0].id).Version() }

// mayChange reports whether merging at r may change a slot. Besides those that the write itself sets,
// it may change the hidden rest of an array whose first item is all that the author can see.
func (k *contest) mayChange(r rival, s *slot) bool {
	return k.own.sets(s) || r.rule != Last && !s.shown
}

// A world is the states of the slots that a contest reads, in the order of its from.
type world []state

// A trial is the work of running one contest. It borrows a fold to run hops in.
type trial struct {
	*contest
	f *fold
	// The record before the cell, after a write of its base, and after a write of its value.
	before, base, ours world
	writesBase         bool // see [trial.cut]
}

// An outcome is a way to merge a cell.
type outcome struct {
	after world
	// theirs is the record as the author saw it, with each unseen change that after has kept. Where it
	// agrees with the record before the cell, nothing was lost.
	theirs world
}

// resolve merges a cell, and leaves the merged states in f. It returns whether the merge kept a slot's earlier value,
// and whether it replaced a value that only looks like the one which the author saw.
//
// A job is escalated, which an old app reads as working. Bo makes it working, and the old app makes it done. Bo seems to
// have changed nothing, since the old app's base translates to just what he wrote, but his write has been replaced.
func (k *contest) resolve(f *fold, cell *Set) (keeps func(*slot) bool, replaced func(s *slot, v any) bool) {
	t := trial{contest: k, f: f}
	t.before = t.save()
	base, ours := cell.Base.Apply(cell.Value).Decode(), cell.Value.Decode()
	if k.ownRule == tracking {
		t.leave(t.follow(base, ours))
		return func(*slot) bool { return false }, func(*slot, any) bool { return false }
	}
	if k.ownRule == rebasing && same(t.at(t.before, k.own).value, base) {
		t.leave(t.write(t.before, k.own, ours)) // nothing was rejected, whatever a lens makes of the base
		return func(*slot) bool { return false }, func(*slot, any) bool { return false }
	}
	if k.ownRule == Sum && !k.current && base == nil && ours != nil && t.at(t.before, k.own).value != nil {
		base = 0.0 // null would become the default of other units, and the addition would be short by that
	}
	if present := t.at(t.before, k.own); k.current && ours != nil && present.value != nil && !present.untranslated {
		base = present.value // it may differ after an amendment, or once an earlier cell has been superseded
	}
	t.writesBase = true
	t.base = t.write(t.before, k.own, base)
	t.writesBase = false
	t.ours = t.write(t.base, k.own, ours)

	after, clashed, byItems := t.mergeAmended(base, ours)
	kept := func(*slot) bool { return !clashed }
	if !byItems {
		best := t.choose()
		// A slot that stays untranslated holds nobody's write. The one that made it so has answered for that.
		after, kept = best.after, func(s *slot) bool {
			was := t.at(t.before, s)
			return t.keeps(best, s) || was.untranslated && same(was, t.at(best.theirs, s)) && same(was, t.at(best.after, s))
		}
	}
	if k.fractions != nil {
		if added := t.inFractions(after); added != nil {
			after, kept = added, func(*slot) bool { return true }
		}
	}
	t.leave(after)
	destroys := t.destroys()
	keeps = func(s *slot) bool { return slices.Contains(k.from, s) && kept(s) && !destroys(s) }
	return keeps, func(s *slot, v any) bool {
		return destroys(s) || k.setsWhole(s) && same(t.at(t.before, s).value, v) && same(t.at(t.base, s).value, v) && !same(t.at(after, s).value, v)
	}
}

// choose returns the better outcome. A sum is best added in the author's own units, unless those are too coarse for the other side's.
func (t *trial) choose() outcome {
	if t.current && !same(t.at(t.before, t.own), t.at(t.base, t.own)) {
		return outcome{t.ours, t.base}
	}
	if was := t.at(t.before, t.own); was.untranslated && same(was.value, t.at(t.base, t.own).value) && (t.ownRule == Sum || len(t.others) == 0) {
		// Its author saw only a stand-in, which any write replaces. To write that stand-in first could cut a text in another way.
		return outcome{t.write(t.before, t.own, t.at(t.ours, t.own).value), t.base}
	}
	if base := t.at(t.base, t.own); t.ownRule == Sum && len(t.others) > 0 && base.value != nil && t.at(t.before, t.own).value == nil && same(base, t.at(t.ours, t.own)) {
		return outcome{t.ours, t.base} // any addition beats a clearing, so several that cancel out must too
	}
	best, ok := t.mergeOwn()
	hidesRemainder := func(r rival) bool { was := t.at(t.before, r.slot); return was.value == nil && was.loose != nil }
	if ok && t.keepsAll(best) && !slices.ContainsFunc(t.others, hidesRemainder) {
		return best
	}
	other := t.mergeByParts()
	if ok && t.ownRule == Sum {
		carried, isWhole := t.withRemainders(t.at(best.after, t.own).value)
		if isWhole && !t.agrees(other, carried) {
			return carried
		}
		// To lose something in one slot is no reason to lose the remainders of the others. But a sum that was cleared has none.
		if !slices.ContainsFunc(t.others, func(r rival) bool { return t.at(t.before, r.slot).isCleared() }) {
			best.after = carried.after
		}
	}
	if !ok || t.keepsAll(other) && !t.hidesAddition(other) {
		return other
	}
	return best
}

// mergeByParts merges at the other slots. A sum may be held in several units, and only the finest can take the addition and
// lose nothing. If to merge at all of them loses something, each is tried alone.
func (t *trial) mergeByParts() outcome {
	all := t.mergeOthers(t.others)
	for i := 0; t.ownRule == Sum && i < len(t.others) && !t.keepsAll(all); i++ {
		if alone := t.mergeOthers(t.others[i : i+1]); t.keepsAll(alone) {
			return alone
		}
	}
	return all
}

// leave puts into the fold the slots that the cell changes, as they are in some world.
func (t *trial) leave(after world) {
	t.load(t.before)
	for _, s := range t.to {
		t.f.states[s.index] = t.at(after, s)
	}
}

// setsWhole reports whether the write leaves nothing of the earlier value of another slot, which has no rule.
// That is so of an enum or a bool, and of a slot that is computed from the write's own alone.
func (k *contest) setsWhole(s *slot) bool {
	if !slices.Contains(k.others, rival{s, Last}) || k.ownRule != Last {
		return false
	}
	return s.def.Type.Kind == schema.Enum || s.def.Type.Kind == schema.Bool || slices.Contains(k.own.computed(), s)
}

// computed returns s, and then the slots that are computed from it alone.
func (s *slot) computed() []*slot {
	all := []*slot{s}
	for _, h := range s.route {
		for i, out := range h.to {
			if slices.Contains(all, h.sources[i]) {
				all = append(all, out)
			}
		}
	}
	return all
}

// mergeOwn merges by the rule of the cell's own slot.
func (t *trial) mergeOwn() (outcome, bool) {
	base, theirs, ours := t.at(t.base, t.own).value, t.at(t.before, t.own), t.at(t.ours, t.own).value
	onto := theirs.value
	if onto == nil && base != nil && t.ownRule == Sum && len(t.others) == 0 {
		onto = 0.0 // see [write.contestNothing]
	}
	merged, clashed, ok := t.ownRule.merge(t.own, base, onto, ours)
	if !ok || theirs.untranslated {
		return outcome{}, false
	} else if clashed {
		theirs.value = base // their change does not count as kept
	}
	return outcome{t.write(t.before, t.own, merged), t.write(t.base, t.own, theirs.value)}, true
}

// mergeOthers makes the write, and then puts back each contested slot that the author did not
// change, and merges each that has a rule.
func (t *trial) mergeOthers(others []rival) outcome {
	o := outcome{t.ours, t.base}
	var settled []*slot
	for _, r := range others {
		base, theirs, ours := t.at(t.base, r.slot), t.at(t.before, r.slot), t.at(t.ours, r.slot)
		if base.untranslated || theirs.untranslated || ours.untranslated || same(theirs.value, base.value) {
			continue
		}
		wanted, clashed, ok := r.rule.merge(r.slot, base.value, theirs.value, ours.value)
		if r.rule == Last {
			wanted, ok = theirs.value, same(ours.value, base.value) || same(ours.value, theirs.value)
		}
		if now := t.at(o.after, r.slot); ok && !same(now, state{value: wanted}) {
			next := t.write(o.after, r.slot, wanted)
			ok = t.harmless(r, o.after, next, settled) && !(same(ours, base) && erases(o, outcome{next, t.write(o.theirs, r.slot, wanted)}))
			if ok {
				o.after = next
			}
		} else if ok && r.rule == Last && !same(ours, base) {
			// Both made one change here, but they may have differed in a detail that this slot lacks.
			ok = same(t.at(t.write(o.after, r.slot, wanted), t.own), t.at(o.after, t.own))
		}
		if clashed {
			theirs = base
		}
		if ok {
			o.theirs = t.write(o.theirs, r.slot, theirs.value)
			settled = append(settled, r.slot)
		}
	}
	return o
}

// harmless reports whether a write to r, which turned one world into the next, loses nothing. Undoing
// it must give the author's own slot exactly its value again. It must also leave alone the slots that
// have been settled, and those that the cell has no business with.
func (t *trial) harmless(r rival, last, next world, settled []*slot) bool {
	for i, s := range t.from {
		if (!t.mayChange(r, s) || slices.Contains(settled, s)) && !same(last[i].value, next[i].value) {
			return false
		}
	}
	undone := t.write(next, r.slot, t.at(last, r.slot).value)
	return !t.at(next, t.own).untranslated && same(t.at(undone, t.own), t.at(last, t.own))
}

// erases reports whether a slot that showed the author's change in one outcome no longer does in the next. If a job goes
// from cancelled to done, and a new app calls both closed, then to put back the new app's value would drop that change.
func erases(last, next outcome) bool {
	for i := range last.after {
		if !same(last.after[i].value, last.theirs[i].value) && same(next.after[i].value, next.theirs[i].value) {
			return true
		}
	}
	return false
}

// roundingError is the share by which a number may change on its way through a unit conversion and back.
const roundingError = 1e-12

func (t *trial) keeps(o outcome, s *slot) bool {
	was, is := t.at(t.before, s), t.at(o.theirs, s)
	return !was.untranslated && !is.untranslated && sameButForRounding(was.value, is.value)
}

func sameButForRounding(was, is any) bool {
	a, aNumber := was.(float64)
	b, bNumber := is.(float64)
	return aNumber && bNumber && math.Abs(a-b) <= roundingError*math.Abs(a) || same(was, is)
}

func (t *trial) keepsAll(o outcome) bool {
	return t.keeps(o, t.own) && !slices.ContainsFunc(t.others, func(r rival) bool { return !t.keeps(o, r.slot) })
}

// write returns w after an ordinary write to a slot.
func (t *trial) write(w world, s *slot, v any) world {
	t.load(w)
	t.f.states[s.index] = state{value: v}
	for _, h := range s.route {
		if t.within(h) {
			t.run(h)
		}
	}
	return t.save()
}

func (t *trial) at(w world, s *slot) state { return w[slices.Index(t.from, s)] }

func (t *trial) load(w world) {
	for i, s := range t.from {
		t.f.states[s.index] = w[i]
	}
}

func (t *trial) save() world {
	w := make(world, len(t.from))
	for i, s := range t.from {
		w[i] = t.f.states[s.index]
	}
	return w
}
