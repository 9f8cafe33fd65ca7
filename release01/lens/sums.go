package lens

import (
	"maps"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A sum differs from the other rules in two ways. An addition in coarse units must keep the remainder that its author cannot
// see, even if nobody else has written. And many people's additions can be kept as one cell. Applying an edit runs no
// lens, so both go by what the catalog said of each lens at the edit's place in the log: see [schema.Units].

// maxTotal bounds the additions that are kept as one cell, well within what an int holds.
const maxTotal = 1 << 52

// maxInFractions is the largest figure of which a rounding error is surely far less than one: see [trial.inFractions].
const maxInFractions = 1 << 32

// longSum is how many cells a sum may have before a current write supersedes some.
const longSum = 32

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
	if i >= 0 && cells[i].Value == value.Null && cells[i].Merge == nil {
		return nil // a sum that was cleared has no remainders
	} else if i >= 0 && (isFiner(cells[i].Slot) || cells[i].sums() && slices.ContainsFunc(cells[i].Merge.Contested, func(k Contest) bool { return isFiner(k.Slot) })) {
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
// A clearing does not count: as one cell with it, the write would keep the remainders that it has ended.
func (w *write) extends(cells []Cell, base value.Diff) bool {
	i := w.lastOverwritten(cells, w.slot)
	return i >= 0 && cells[i].Slot == w.slot.id && cells[i].sums() && cells[i].Merge.Current && cells[i].Value != value.Null &&
		same(cells[i].Value.Decode(), base.Apply(w.cell.Value).Decode())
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
			return w.joinSums(cells, i, total)
		}
	}
	if c.Merge.Current && c.Value != value.Null {
		return append(w.withoutSuperseded(cells), c)
	}
	return w.append(cells)
}

// isInformed reports whether the write, whose cell has some horizon, adds to an int that is held in fractions, and its base is what the record shows.
func (w *write) isInformed(cells []Cell, base value.Diff, horizon uint32) bool {
	s := w.slot
	if s.def.Type.Kind != schema.Int || w.cell.Value == value.Null || w.era(&w.from).fractions(s, horizon) == nil || w.meetsUnseen(cells) {
		return false
	}
	i := w.lastOverwritten(cells, s)
	return !w.isOnTop() || i >= 0 && cells[i].Slot == s.id && cells[i].isInformed() && cells[i].Value == base.Apply(w.cell.Value)
}

func (c *Cell) isInformed() bool { return c.Merge != nil && c.Merge.Informed }

// joinSums appends the write's cell in place of the sum at index i. That moves the earlier addition past the cells between them,
// and fractions may then round another way. So an informed cell keeps the value that was written, and its base gives way.
func (w *write) joinSums(cells []Cell, i int, total any) []Cell {
	first := cells[i].Base.Apply(cells[i].Value).Decode()
	for j := i; j < len(cells); j++ {
		if c := &cells[j]; c.isInformed() && w.overwrites(c) { // its value has included the earlier addition
			c.Merge = new(*c.Merge)
			c.Merge.Informed = false
		}
	}
	cells = absorb(cells, i, w.cell, total)
	if base, _, ok := Sum.merge(w.slot, total, first, w.cell.Value.Decode()); ok && first != nil && w.cell.isInformed() {
		raw, _ := value.Encode(base) // it fits the slot
		c := &cells[len(cells)-1]
		c.Value, c.Base, c.Merge.Informed = w.cell.Value, value.MakeDiff(raw, w.cell.Value), true
	}
	return cells
}

// fractions returns the oldest form of s in which every other's additions can be made, if that is a number and no int, and the lenses have a scale.
func (e era) fractions(s *slot, horizon uint32) *slot {
	forms := s.forms(horizon)
	if f := e.finest(forms, forms); f != nil && f.def.Type.Kind == schema.Number && e.scale(s, horizon) > 0 {
		return f
	}
	return nil
}

// inFractions returns the world after an addition to an int that is held in fractions, or nil if the one that merging has chosen stands. That
// does if the fractions have gained the cell's difference, and the author of an informed cell reads what it wrote. Otherwise they gain it, and then move
// by as little as gives the int its figure, unless that takes more than a rounding error, as it may after an amendment.
func (t *trial) inFractions(chosen world) world {
	f, present, written := t.fractions, number(t.at(t.before, t.own)), number(t.at(t.ours, t.own))
	if math.Abs(present) > maxInFractions || math.Abs(written) > maxInFractions {
		return nil
	} else if slices.ContainsFunc(t.others, func(r rival) bool { return t.at(t.before, r.slot).value == nil }) {
		return nil // a sum that was cleared has no remainders
	}
	if !t.informed {
		written += present - number(t.at(t.base, t.own))
	}
	was := number(t.at(t.before, f))
	sum := was + (number(t.at(t.ours, f)) - number(t.at(t.base, f)))
	size := max(math.Abs(sum), math.Abs(was))
	if (!t.informed || number(t.at(chosen, t.own)) == written) && math.Abs(number(t.at(chosen, f))-sum) <= roundingError*size {
		return nil
	}
	for hair := 0.0; hair <= roundingError; hair = max(2*hair, 0x1p-52) {
		for _, moved := range [...]float64{sum + float64(hair*size), sum - float64(hair*size)} {
			if !fits(&f.def.Type, moved) {
				return nil
			} else if after := t.write(t.before, f, moved); number(t.at(after, t.own)) == written {
				return after
			}
		}
	}
	return nil
}

// withoutSuperseded shortens a long chain by the earlier sums of the write's slot. The write's cell is current, so it gives its slot its value
// and leaves the others their remainders, whatever those sums did. So does a current cell of another slot, and it can look past one.
func (w *write) withoutSuperseded(cells []Cell) []Cell {
	s, era := w.slot, w.era(&w.from)
	var met []int
	for i := range cells {
		if w.overwrites(&cells[i]) {
			met = append(met, i)
		}
	}
	// The first addition to an empty sum has given the others their remainders, and so must stay.
	for n := len(met) - 1; len(met) > longSum && n > 0 && cells[met[n-1]].Value != value.Null; n-- {
		i := met[n]
		if c := &cells[i]; !c.sums() || c.Value == value.Null || w.isRead(s, cells[i+1:]) {
			break
		} else if c.Slot == s.id {
			cells = slices.Delete(cells, i, i+1)
		} else if !c.Merge.Current || !era.keepsApart(s, w.Translator.slot(c.Slot)) {
			break
		}
	}
	return cells
}

// keepsApart reports whether two slots are of one field, and none between them is finer than both. Boxes of 12 and of 10 are not kept
// apart: the single items that one of them leaves over depend on what the other left.
func (e era) keepsApart(a, b *slot) bool {
	if a.origin != b.origin {
		return false
	}
	for newer, older := a, b; ; newer = newer.source {
		if newer.id < older.id {
			newer, older = older, newer
		}
		if e.rounds(newer, a) && e.rounds(newer, b) {
			return false
		} else if newer == older {
			return true
		}
	}
}

// addsUp reports whether the cell at index i, and the additions around it, surely give the same total in any order.
func (w *write) addsUp(cells []Cell, i, last int) bool {
	s, c, era := w.slot, &w.cell, w.era(&w.from)
	// Two additions that contest only their own slot are merged without a lens, and count an empty slot as 0.
	alone := i == last && len(c.Merge.Contested) == 1 && len(cells[i].Merge.Contested) == 1
	// A lens may truncate a fraction that is a hair from a whole number, so an addition in fractions may give another int once an earlier
	// addition has been moved past it, and an addition to an int may drop another fraction. An author who had missed nothing would then not read what it wrote.
	isOtherKind := func(c Cell) bool {
		return w.overwrites(&c) && (w.Translator.slot(c.Slot).def.Type.Kind == schema.Int) != (s.def.Type.Kind == schema.Int)
	}
	if slices.ContainsFunc(cells[i:], isOtherKind) && !w.meetsUnseen(cells) {
		return false
	}
	// A cell whose units an amendment has made the coarser keeps no remainder, so the earlier addition would count for more behind it.
	dropsRemainder := func(c Cell) bool {
		own := w.Translator.slot(c.Slot)
		isFiner := func(k Contest) bool { return era.isFiner(w.Translator.slot(k.Slot), own) }
		return w.overwrites(&c) && era.isFiner(s, own) && !slices.ContainsFunc(c.Merge.Contested, isFiner)
	}
	if slices.ContainsFunc(cells[i+1:], dropsRemainder) {
		return false
	}
	scale := era.scale(s, c.Merge.Horizon)
	// Without a scale the earlier one may have overflowed, which matters once its author has seen what came of it.
	if alone && cells[i].Position > w.from.Seen {
		scale = max(scale, 1)
	}
	total, first, firstChange, under := c.figures(), last, -1, last
	for ; scale > 0 && under >= 0 && cells[under].adds() && total*scale <= maxTotal; under = w.lastOverwritten(cells[:under], s) {
		if total, first = total+cells[under].figures(), under; cells[under].changesSum() {
			firstChange = under
		}
	}
	// The first addition replaces an empty value, and so must stay the first. One of 0 may leave it empty for the next.
	isNumber, start := false, Set{Slot: s.origin.id, Value: s.origin.fallback}
	if under >= 0 {
		_, isNumber = cells[under].Value.Decode().(float64)
		start = cells[under].Set
	}
	// No other units give a larger figure than an int that can hold them all.
	most := (total + figure(start.Value)) * scale
	if from := w.Translator.slot(start.Slot); from.def.Type.Kind == schema.Int && from.origin == s.origin && era.scale(s, c.Merge.Horizon) > 0 &&
		era.finest([]*slot{from}, s.forms(c.Merge.Horizon)) != nil {
		most = float64(total*scale) + figure(start.Value)
	}
	return scale > 0 && most <= maxTotal && (alone || isNumber || first < i && firstChange != i)
}

// sums reports whether the fold merges c as a sum in its own slot.
func (c *Cell) sums() bool { return c.ownRule() == Sum }

// adds reports whether c is a sum that makes only a difference. One that is current, or that clears its slot, sets a value.
func (c *Cell) adds() bool { return c.sums() && c.Value != value.Null && !c.Merge.Current }

// changesSum reports whether an addition is of anything but 0.
func (c *Cell) changesSum() bool {
	base, _ := c.Base.Apply(c.Value).Decode().(float64)
	return c.Value.Decode() != any(base)
}

func (c *Cell) figures() float64 { return figure(c.Value) + figure(c.Base.Apply(c.Value)) }

// figure returns the magnitude of a number, and 0 for any other value.
func figure(v value.Raw) float64 {
	n, _ := v.Decode().(float64)
	return math.Abs(n)
}

// withRemainders returns the outcome of a write of some total that leaves each finer slot its remainder, and whether that loses nothing.
// Say that single items became boxes, and then single items again. Each side has loose items that the boxes hide from the other, so no plain
// write can keep both. No lens is run back towards the author, since one that truncates would not give the same total.
//
// A remainder that has once been told apart stays, also where a lens clamps the sum or fails. So it does not depend on which cells
// have been superseded.
func (t *trial) withRemainders(total any) (_ outcome, isWhole bool) {
	after, isWhole := slices.Clone(t.before), true
	after[slices.Index(t.from, t.own)] = state{value: total}
	for _, h := range t.own.route {
		if !t.within(h) {
			continue
		}
		shown := t.across(t.before, h)
		after = t.across(after, h)
		for _, out := range h.to {
			was, is, next := t.at(t.before, out), t.at(shown, out), &after[slices.Index(t.from, out)]
			switch rest := number(was) - number(is); {
			case was.loose != nil && was.loose.hop == h:
				next.loose = was.loose
			case !was.untranslated && !is.untranslated && sameButForRounding(was.value, is.value):
				continue
			case t.present.isFiner(out, h.from[0]) && (math.Abs(rest) < t.step(h, 1) || math.Abs(rest) < t.step(h, -1)):
				next.loose = &remainder{h, rest}
			default: // an earlier remainder may have taken the finer slot across zero
				isWhole = isWhole && t.present.isFiner(h.from[0], out) && math.Abs(rest) == 1
				continue
			}
			if sum := number(*next) + next.loose.rest; fits(&out.def.Type, sum) {
				next.value = sum
			} else if total == nil {
				next.loose, isWhole = nil, false
			} else {
				isWhole = isWhole && math.IsNaN(sum)
			}
		}
	}
	return outcome{after, t.before}, isWhole
}

// step returns how much one more or less of the input of a hop changes its output, as the record stood. A remainder is less than that.
func (t *trial) step(h *hop, by float64) float64 {
	next := slices.Clone(t.before)
	next[slices.Index(t.from, h.from[0])].value = number(t.at(t.before, h.from[0])) + by
	return math.Abs(number(t.at(t.across(next, h), h.to[0])) - number(t.at(t.across(t.before, h), h.to[0])))
}

// across returns w after one hop has been run.
func (t *trial) across(w world, h *hop) world {
	t.load(w)
	t.run(h)
	return t.save()
}

// number returns the figure that a slot holds, or NaN.
func number(s state) float64 {
	if n, ok := s.value.(float64); ok && !s.untranslated {
		return n
	}
	return math.NaN()
}

// agrees reports whether an outcome by parts is as good as one with remainders. If some units can hold every addition, the sum is
// kept in those, whatever the order of the additions. Its author may then read another figure, but only where the sum reaches zero.
func (t *trial) agrees(byParts, carried outcome) bool {
	total := t.at(carried.after, t.own)
	return t.keepsAll(byParts) && t.present.scale(t.own, t.horizon) > 0 && !t.current &&
		(same(t.at(byParts.after, t.own), total) || number(t.at(t.before, t.own))*number(total) <= 0 && !t.hidesAddition(byParts))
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
		(t.current || slices.ContainsFunc(t.others, func(r rival) bool { return r.id > t.own.id || t.present.isFiner(r.slot, t.own) }))
}
