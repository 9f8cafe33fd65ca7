package lens

import (
	"maps"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A sum differs from the other rules in two ways. An addition in coarse units must keep the remainder that its author cannot
// see, even if nobody else has written. And many people's additions can be kept as one cell. Applying an edit runs no
// lens, so both go by what the catalog said of each lens at the edit's place in the log: see [schema.Units].

// maxTotal bounds the additions that are kept as one cell, well within what an int holds.
const maxTotal = 1 << 52

// withUnits returns some units with those of a version that has been published or amended.
func withUnits(earlier map[schema.Slot]schema.Units, v *schema.Version) map[schema.Slot]schema.Units {
	all := map[schema.Slot]schema.Units{}
	maps.Copy(all, earlier)
	for _, l := range v.Lenses {
		if l.Kind == schema.Alter {
			all[l.Introduces[0]] = schema.Units{Scale: 1}
		} else if l.Units != nil {
			all[l.Introduces[0]] = *l.Units
		}
	}
	return all
}

// unitsOf returns what an era knows of the lens that introduces s. One that nobody has measured may make the units finer.
func (e era) unitsOf(s *slot) schema.Units {
	if units, known := e.units[s.id]; known {
		return units
	}
	return schema.Units{RoundsDown: true}
}

// isFiner reports whether another slot of the same field can hold a remainder that s, an int, does not show.
func (e era) isFiner(other, s *slot) bool {
	return other != nil && other.origin == s.origin && s.def.Type.Kind == schema.Int && e.rounds(other, s)
}

// rounds reports whether a lens drops a remainder on the way from one slot of a field to another.
func (e era) rounds(other, s *slot) bool {
	rounds := func(from, to *slot, measured bool) bool {
		return to.def.Type.Kind == schema.Int && (measured || from.def.Type.Kind != schema.Int)
	}
	for ; !s.comesFrom(other); other = other.source {
		if rounds(other, other.source, e.unitsOf(other).RoundsDown) {
			return true
		}
	}
	for ; s != other; s = s.source {
		if rounds(s.source, s, e.unitsOf(s).RoundsUp) {
			return true
		}
	}
	return false
}

// finest returns the first of some slots that can hold whatever each of some others does, or nil. All are of one field.
func (e era) finest(among, others []*slot) *slot {
	for _, s := range among {
		if !slices.ContainsFunc(others, func(other *slot) bool { return e.rounds(other, s) }) {
			return s
		}
	}
	return nil
}

// forms returns the slots of the same field as s, up to a horizon, oldest first.
func (s *slot) forms(horizon uint32) []*slot {
	return slices.DeleteFunc(slices.Clone(s.graph.slots), func(other *slot) bool { return other.origin != s.origin || other.id.Version() > horizon })
}

// scale returns the most by which the lenses on the route of s, up to a horizon, multiply a figure. It is 0 if one of them does
// anything else, or if no slot has units in which every other's additions can be made.
func (e era) scale(s *slot, horizon uint32) float64 {
	scale := 1.0
	for _, h := range s.route {
		if newer := h.to[0]; h.version() <= horizon {
			if newer.id < h.from[0].id {
				newer = h.from[0]
			}
			scale *= e.unitsOf(newer).Scale
		}
	}
	if forms := s.forms(horizon); scale > 0 && e.finest(forms, forms) == nil {
		return 0
	}
	return scale
}

// commonUnits returns a slot in which some contested sums can all be added, if none of them is one. Boxes of 12 and of 10 add up only as single items.
func (w *write) commonUnits(merge *Merge) *slot {
	era, forms := w.era(&w.from), w.slot.forms(merge.Horizon)
	starts := slices.DeleteFunc(slices.Clone(forms), func(s *slot) bool { return !slices.Contains(merge.Contested, Contest{s.id, Sum}) })
	if s := era.finest(slices.Concat(starts, forms), starts); len(starts) > 0 && s != nil && w.rule(s, &w.from) == Sum &&
		!slices.ContainsFunc(merge.Contested, func(k Contest) bool { return k.Slot == s.id }) {
		return s
	}
	return nil
}

// finerSum returns the last cell that the write overwrites, if the write adds whole numbers to a sum which that cell may hold in finer
// units. Of 29 units an app sees 2 boxes of 12, and its third box must make 41, and not 36. A write in the finest units is plain, and ends the chain.
// If there is no such cell, a default may stand for one.
func (w *write) finerSum(cells []Cell, base value.Diff) *Cell {
	s, era := w.slot, w.era(&w.from)
	if len(s.route) == 0 || s.def.Type.Kind != schema.Int || w.rule(s, &w.from) != Sum || w.cell.Value == value.Null || base.Apply(w.cell.Value) == value.Null {
		return nil
	}
	isFiner := func(id schema.Slot) bool {
		other := w.Translator.slot(id)
		return era.isFiner(other, s) && (w.rule(other, &w.from) == Sum || w.comesFromFiner(other))
	}
	i := w.lastOverwritten(cells, s)
	if i >= 0 && (isFiner(cells[i].Slot) || cells[i].sums() && slices.ContainsFunc(cells[i].Merge.Contested, func(k Contest) bool { return isFiner(k.Slot) })) {
		return &cells[i]
	}
	var start *Cell
	for older := s.source; i < 0 && older != nil; older = older.source {
		if figure(older.fallback) != 0 && isFiner(older.id) {
			start = &Cell{Set: Set{Slot: older.id, Value: older.fallback}}
		}
	}
	return start
}

// comesFromFiner reports whether the write's slot was made from a finer number. If it is a sum, then so is that in this
// record, although the other side of a partition may give it another rule.
func (w *write) comesFromFiner(other *slot) bool {
	return w.slot.comesFrom(other) && schema.MergeSum.Suits(&other.def.Type) && w.era(&w.from).isFiner(other, w.slot)
}

// extends reports whether the last cell that the write overwrites is current, and holds its base. That shows that the record does.
func (w *write) extends(cells []Cell, base value.Diff) bool {
	i := w.lastOverwritten(cells, w.slot)
	return i >= 0 && cells[i].Slot == w.slot.id && cells[i].sums() && cells[i].Merge.Current && same(cells[i].Value.Decode(), base.Apply(w.cell.Value).Decode())
}

// pushSum appends the cell of an addition. That takes the place of an earlier one of its slot only if the two together
// give what they would apart. They need not if a lens clamps the sum, or if it overflows: the earlier one may then have replaced
// the value that it met, and the two together may not.
func (w *write) pushSum(cells []Cell) []Cell {
	s, c := w.slot, w.cell
	last := w.lastOverwritten(cells, s)
	i := last
	for i >= 0 && cells[i].adds() && cells[i].Slot != c.Slot {
		i = w.lastOverwritten(cells[:i], s)
	}
	if i >= 0 && cells[i].sums() && cells[i].Slot == c.Slot && c.Value != value.Null && !w.isRead(s, cells[i+1:]) {
		if c.Merge.Current && w.extends(cells, c.Base) {
			return absorb(cells, i, c, c.Value.Decode())
		}
		total, _, ok := Sum.merge(s, c.Base.Apply(c.Value).Decode(), cells[i].Value.Decode(), c.Value.Decode())
		if ok && cells[i].adds() && c.adds() && w.addsUp(cells, i, last) {
			return absorb(cells, i, c, total)
		}
	}
	return w.append(cells)
}

// addsUp reports whether the cell at index i, and the additions around it, surely give the same total in any order.
func (w *write) addsUp(cells []Cell, i, last int) bool {
	s, c := w.slot, &w.cell
	// Two additions that contest only their own slot are merged without a lens, and count an empty slot as 0.
	alone := i == last && len(c.Merge.Contested) == 1 && len(cells[i].Merge.Contested) == 1
	scale := w.era(&w.from).scale(s, c.Merge.Horizon)
	// Without a scale the earlier one may have overflowed, which matters once its author has seen what came of it.
	if alone && cells[i].Position > w.from.Seen {
		scale = max(scale, 1)
	}
	total, first, under := c.figures(), last, last
	for ; scale > 0 && under >= 0 && cells[under].adds() && total*scale <= maxTotal; under = w.lastOverwritten(cells[:under], s) {
		total, first = total+cells[under].figures(), under
	}
	// The first addition replaces an empty value, and so must stay the first.
	isNumber := false
	if under >= 0 {
		_, isNumber = cells[under].Value.Decode().(float64)
		total += figure(cells[under].Value)
	} else {
		total += figure(s.origin.fallback)
	}
	return scale > 0 && total*scale <= maxTotal && (alone || isNumber || first < i)
}

// sums reports whether the fold merges c as a sum in its own slot.
func (c *Cell) sums() bool { return c.ownRule() == Sum }

// adds reports whether c is a sum that makes only a difference. One that is current, or that clears its slot, sets a value.
func (c *Cell) adds() bool { return c.sums() && c.Value != value.Null && !c.Merge.Current }

func (c *Cell) figures() float64 { return figure(c.Value) + figure(c.Base.Apply(c.Value)) }

// figure returns the magnitude of a number, and 0 for any other value.
func figure(v value.Raw) float64 {
	n, _ := v.Decode().(float64)
	return math.Abs(n)
}

// withRemainders returns an outcome with what it dropped from the other sums put back, if it then loses nothing. Say that single items
// became boxes, and then single items again. Each side has loose items that the boxes hide from the other, so no plain write can keep both.
func (t *trial) withRemainders(o outcome) outcome {
	next := o
	for _, r := range t.others {
		was, left, now := t.at(t.before, r.slot), t.at(next.theirs, r.slot), t.at(next.after, r.slot)
		if r.rule != Sum || t.keeps(next, r.slot) || was.value == nil || was.untranslated || left.untranslated || now.untranslated {
			continue
		} else if sum, _, ok := Sum.merge(r.slot, left.value, was.value, now.value); ok {
			next = outcome{t.nudge(next.after, r.slot, sum), t.nudge(next.theirs, r.slot, was.value)}
		}
	}
	for _, s := range t.from { // only the contested sums may differ
		if !slices.Contains(t.others, rival{s, Sum}) && !same(t.at(next.after, s), t.at(o.after, s)) {
			return o
		}
	}
	if !t.keepsAll(next) {
		return o
	}
	return next
}

// nudge is a write that goes only as far as it changes something.
func (t *trial) nudge(w world, s *slot, v any) world {
	t.load(w)
	t.f.states[s.index] = state{value: v}
	changed := func(s *slot) bool { return !same(t.f.states[s.index], t.at(w, s)) }
	for _, h := range s.route {
		if t.within(h) && slices.ContainsFunc(h.from, changed) {
			t.run(h)
		}
	}
	return t.save()
}

// hidesAddition reports whether an author who added to a sum as it stood would read another value than it wrote, because of a newer
// or a finer slot. A remainder may rightly do that where the sum reaches zero: 5 units less a box of 12 are -7 units, and still no whole box.
func (t *trial) hidesAddition(o outcome) bool {
	if t.ownRule != Sum || !same(t.at(t.before, t.own), t.at(t.base, t.own)) || same(t.at(o.after, t.own), t.at(t.ours, t.own)) {
		return false
	}
	base, _ := t.at(t.base, t.own).value.(float64)
	ours, _ := t.at(t.ours, t.own).value.(float64)
	after, _ := t.at(o.after, t.own).value.(float64)
	return (base*ours > 0 || ours == 0 || after != ours-math.Copysign(1, ours) || t.present.scale(t.own, t.horizon) == 0) &&
		slices.ContainsFunc(t.others, func(r rival) bool { return r.id > t.own.id || t.present.isFiner(r.slot, t.own) })
}
