package reference

import (
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file has what section 8.2 of the spec says of sums.

func (l lens) units() schema.Units {
	if l.Kind == schema.Alter {
		return schema.Units{Scale: 1}
	} else if l.Units == nil {
		return schema.Units{RoundsDown: true}
	}
	return *l.Units
}

// finer reports whether some lens rounds on the way from another slot of the same field to an int.
func (t *Translator) finer(other, slot schema.Slot) bool {
	return t.slot(slot).Type.Kind == schema.Int && t.origin(other) == t.origin(slot) && t.rounds(other, slot)
}

// madeFromFiner reports whether an int comes from another slot that is a finer number.
func (t *Translator) madeFromFiner(slot, other schema.Slot) bool {
	kind := t.slot(other).Type.Kind
	return slices.Contains(t.lineage(slot), other) && (kind == schema.Int || kind == schema.Number) && t.finer(other, slot)
}

// rounds reports whether some lens rounds on the way between two slots of a field.
func (t *Translator) rounds(other, slot schema.Slot) bool {
	isInt := func(s schema.Slot) bool { return t.slot(s).Type.Kind == schema.Int }
	theirs, ours := t.lineage(other), t.lineage(slot)
	return slices.ContainsFunc(t.lenses, func(l lens) bool {
		older, newer := l.Consumes[0], l.Introduces[0]
		down, up := slices.Contains(theirs, newer) && newer != t.origin(slot), slices.Contains(ours, newer) && newer != t.origin(slot)
		return down && !up && isInt(older) && (l.units().RoundsDown || !isInt(newer)) || up && !down && isInt(newer) && (l.units().RoundsUp || !isInt(older))
	})
}

// scale multiplies the scales of the lenses on a cell's route, up to its horizon.
func (t *Translator) scale(c *cell) float64 {
	scale := 1.0
	t.carry(c.slot, func(l lens, _ bool) {
		if l.version <= c.horizon {
			scale *= l.units().Scale
		}
	})
	if len(t.common(c, t.forms(c))) == 0 {
		return 0
	}
	return scale
}

// forms returns the slots of the same field as a cell's, up to its horizon, oldest first.
func (t *Translator) forms(c *cell) []schema.Slot {
	all := slices.DeleteFunc(t.marks(c.slot), func(s schema.Slot) bool { return t.origin(s) != t.origin(c.slot) || s.Version() > c.horizon })
	return slices.Sorted(slices.Values(all))
}

// common returns the forms that no lens rounds on the way to from some others.
func (t *Translator) common(c *cell, others []schema.Slot) []schema.Slot {
	return slices.DeleteFunc(t.forms(c), func(s schema.Slot) bool {
		return slices.ContainsFunc(others, func(other schema.Slot) bool { return t.rounds(other, s) })
	})
}

// contestCommon contests a slot that is common to a sum's contested ones, if none of those is.
func (t *Translator) contestCommon(c *cell, from *Origin) {
	starts := slices.DeleteFunc(t.forms(c), func(s schema.Slot) bool { return c.contested[s] != schema.MergeSum })
	common := t.common(c, starts)
	if len(common) == 0 || slices.ContainsFunc(common, func(s schema.Slot) bool { return slices.Contains(starts, s) }) {
		return
	} else if _, contested := c.contested[common[0]]; !contested && t.rule(common[0], from) == schema.MergeSum {
		c.contested[common[0]] = schema.MergeSum
	}
}

// finerSum returns the last cell, or a default in its place, if a write adds whole numbers to a sum which that may hold in finer units.
func (t *Translator) finerSum(c *cell, base any, met []*cell, from *Origin) *cell {
	isFiner := func(slot schema.Slot) bool {
		return t.finer(slot, c.slot) && t.rule(slot, from) == schema.MergeSum || t.madeFromFiner(c.slot, slot)
	}
	if t.rule(c.slot, from) != schema.MergeSum || c.value == nil || base == nil {
		return nil
	} else if len(met) > 0 {
		if last := met[len(met)-1]; last.value == nil && last.contested == nil && last.with == nil {
			return nil
		} else if isFiner(last.slot) || last.sums() && slices.ContainsFunc(last.starts(), isFiner) {
			return last
		}
		return nil
	}
	for _, slot := range slices.Backward(t.lineage(c.slot)) {
		if figure(t.slot(slot).Default) != 0 && isFiner(slot) {
			return &cell{slot: slot}
		}
	}
	return nil
}

func (c *cell) sums() bool { return c.contested[c.slot] == schema.MergeSum }
func (c *cell) adds() bool { return c.sums() && c.value != nil && !c.current }

func figure(v any) float64 {
	n, _ := v.(float64)
	return math.Abs(n)
}

// extends reports whether the last cell is current, and holds the base of c in its slot.
func (c *cell) extends(met []*cell) bool {
	return len(met) > 0 && met[len(met)-1].current && met[len(met)-1].slot == c.slot && c.base != nil && reflect.DeepEqual(met[len(met)-1].value, c.base)
}

// extendsInformed is [cell.extends] for a last cell that is informed.
func (c *cell) extendsInformed(met []*cell) bool {
	return len(met) > 0 && met[len(met)-1].informed && met[len(met)-1].slot == c.slot && reflect.DeepEqual(met[len(met)-1].value, c.base)
}

// fractions returns the oldest form that is common to all of a cell's, if that has the type number and the scale is not 0. Otherwise it returns 0.
func (t *Translator) fractions(c *cell) schema.Slot {
	if common := t.common(c, t.forms(c)); t.scale(c) > 0 && t.slot(common[0]).Type.Kind == schema.Number {
		return common[0]
	}
	return 0
}

// inFractions returns the slots after an addition to an int that is held in fractions, if the chosen ones are wrong and it can do better.
func (t *Translator) inFractions(c *cell, before, base, ours, chosen slots) slots {
	if !c.adds() || len(c.contested) == 1 || t.slot(c.slot).Type.Kind != schema.Int || t.fractions(c) == 0 || max(figure(before[c.slot].value), figure(c.value)) > 1<<32 ||
		slices.ContainsFunc(c.starts()[1:], func(s schema.Slot) bool { return before[s].value == nil }) {
		return nil
	}
	slot, figures := t.fractions(c), []float64{}
	for _, s := range []slots{before, base, ours} {
		n, isNumber := s[slot].value.(float64)
		if figures = append(figures, n); !isNumber || s[slot].untranslated {
			return nil
		}
	}
	wanted := ours[c.slot]
	if !c.informed {
		total, ok := t.merge(schema.MergeSum, c.slot, base[c.slot].value, before[c.slot].value, c.value)
		if wanted = (held{value: total}); !ok || base[c.slot].value == nil || before[c.slot].value == nil || before[c.slot].untranslated {
			return nil
		}
	}
	sum := figures[0] + (figures[2] - figures[1])
	tries, size := []float64{sum}, max(math.Abs(sum), math.Abs(figures[0]))
	if n, isNumber := chosen[slot].value.(float64); isNumber && !chosen[slot].untranslated && math.Abs(n-sum) <= 1e-12*size && (!c.informed || same(chosen[c.slot], wanted)) {
		return nil
	}
	for power := -52; power <= -40; power++ {
		hair := math.Ldexp(size, power)
		tries = append(tries, sum+hair, sum-hair)
	}
	for _, n := range tries {
		if math.IsInf(n, 0) {
			break
		} else if after := t.writeWithin(before, slot, n, c.horizon); same(after[c.slot], wanted) {
			return after
		}
	}
	return nil
}

// withRemainders returns the slots after a sum has written a total and left each finer slot its remainder, and whether that loses nothing.
func (t *Translator) withRemainders(c *cell, before slots, total any) (_ slots, isWhole bool) {
	number := func(h held) float64 {
		if n, ok := h.value.(float64); ok && !h.untranslated {
			return n
		}
		return math.NaN()
	}
	after, isWhole := maps.Clone(before), true
	after[c.slot] = held{value: total}
	t.carry(c.slot, func(l lens, up bool) {
		if l.version > c.horizon {
			return
		}
		from, to := l.sides(up)
		shown := maps.Clone(before)
		t.runAfresh(l, up, shown)
		t.runAfresh(l, up, after)
		for _, out := range to {
			was, is := before[out], shown[out]
			rest := number(was) - number(is)
			isWithinStep := func(by float64) bool {
				next := maps.Clone(before)
				next[from[0]] = held{value: number(before[from[0]]) + by}
				t.runAfresh(l, up, next)
				return math.Abs(rest) < math.Abs(number(next[out])-number(is))
			}
			if was.from == from[0] {
				rest = was.rest
			} else if !was.untranslated && same(was, is) || math.Abs(rest) <= 1e-12*math.Abs(number(was)) {
				continue
			} else if !t.finer(out, from[0]) || math.IsNaN(number(before[from[0]])) || !isWithinStep(1) && !isWithinStep(-1) {
				isWhole = isWhole && t.finer(from[0], out) && math.Abs(rest) == 1
				continue
			}
			next, sum := after[out], number(after[out])+rest
			fits := !math.IsNaN(sum) && !math.IsInf(sum, 0) && holds(t.slot(out).Type, sum)
			if fits {
				next.value = sum
			}
			if fits || total != nil {
				next.rest, next.from = rest, from[0]
			}
			after[out], isWhole = next, isWhole && (fits || total != nil && math.IsNaN(sum))
		}
	})
	return after, isWhole
}

// superseded returns the earlier sums that a current one removes from a long chain.
func (t *Translator) superseded(c *cell, met, alive []*cell) (gone []*cell) {
	for n := len(met) - 1; c.current && c.value != nil && len(met) > 32 && n > 0; n-- {
		other := met[n]
		if !other.sums() || other.value == nil || met[n-1].value == nil || t.isRead(c, alive[slices.Index(alive, other)+1:]) {
			break
		} else if other.slot == c.slot {
			gone = append(gone, other)
			continue
		}
		ours, theirs := t.lineage(c.slot), t.lineage(other.slot)
		fork := slices.IndexFunc(ours, func(s schema.Slot) bool { return slices.Contains(theirs, s) })
		if !other.current || fork < 0 || slices.ContainsFunc(slices.Concat(ours[:fork+1], theirs[:slices.Index(theirs, ours[fork])]), func(s schema.Slot) bool {
			return t.rounds(s, c.slot) && t.rounds(s, other.slot)
		}) {
			break
		}
	}
	return gone
}

// addend returns the earlier addition that a new one may be added to, or nil.
func (t *Translator) addend(c *cell, met []*cell, raced bool, seen uint64) *cell {
	if c.current && c.value != nil && c.extends(met) {
		return met[len(met)-1]
	}
	first, total := len(met), figure(c.value)+figure(c.base)
	var earlier *cell
	for ; first > 0 && met[first-1].adds(); first-- {
		if total += figure(met[first-1].value) + figure(met[first-1].base); earlier == nil && met[first-1].slot == c.slot {
			earlier = met[first-1]
		}
	}
	isInt := func(s schema.Slot) bool { return t.slot(s).Type.Kind == schema.Int }
	if earlier == nil || !c.adds() || !raced && slices.ContainsFunc(met[slices.Index(met, earlier):], func(m *cell) bool { return isInt(m.slot) != isInt(c.slot) }) {
		return nil
	}
	for _, m := range met[slices.Index(met, earlier):] {
		if t.finer(c.slot, m.slot) && !slices.ContainsFunc(m.starts(), func(s schema.Slot) bool { return t.finer(s, m.slot) }) {
			return nil
		}
	}
	isLast, scale, under := earlier == met[len(met)-1], t.scale(c), t.slot(t.origin(c.slot)).Default
	alone := isLast && len(c.contested) == 1 && len(earlier.contested) == 1
	if alone && earlier.Position > seen {
		scale = max(scale, 1)
	}
	start := t.origin(c.slot)
	if first > 0 {
		start, under = met[first-1].slot, met[first-1].value
	}
	most := (total + figure(under)) * scale
	if isInt(start) && t.scale(c) > 0 && slices.Contains(t.common(c, t.forms(c)), start) {
		most = float64(total*scale) + figure(under)
	}
	_, isNumber := under.(float64)
	changes := slices.IndexFunc(met[first:], func(m *cell) bool { return m.value != m.base && (m.base != nil || m.value != 0.0) })
	if scale > 0 && most <= 1<<52 && (alone || first > 0 && isNumber || earlier != met[first] && earlier != met[first+max(changes, 0)]) {
		return earlier
	}
	return nil
}
