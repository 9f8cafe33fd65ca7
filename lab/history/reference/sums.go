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
		if last := met[len(met)-1]; isFiner(last.slot) || last.sums() && slices.ContainsFunc(last.starts(), isFiner) {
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
	return len(met) > 0 && met[len(met)-1].current && met[len(met)-1].slot == c.slot && reflect.DeepEqual(met[len(met)-1].value, c.base)
}

// nudge writes a slot, and runs only those hops of its route whose inputs have changed.
func (t *Translator) nudge(s slots, slot schema.Slot, v any, horizon uint32) slots {
	next := maps.Clone(s)
	next[slot] = held{value: v}
	t.carry(slot, func(l lens, up bool) {
		from, _ := l.sides(up)
		if l.version <= horizon && slices.ContainsFunc(from, func(in schema.Slot) bool { return !same(next[in], s[in]) }) {
			t.runAfresh(l, up, next)
		}
	})
	return next
}

// addend returns the earlier addition that a new one may be added to, or nil.
func (t *Translator) addend(c *cell, met []*cell, seen uint64) *cell {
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
	if earlier == nil || !c.adds() {
		return nil
	}
	isLast, scale, under := earlier == met[len(met)-1], t.scale(c), t.slot(t.origin(c.slot)).Default
	alone := isLast && len(c.contested) == 1 && len(earlier.contested) == 1
	if alone && earlier.Position > seen {
		scale = max(scale, 1)
	}
	if first > 0 {
		under = met[first-1].value
	}
	_, isNumber := under.(float64)
	if scale > 0 && (total+figure(under))*scale <= 1<<52 && (alone || first > 0 && isNumber || earlier != met[first]) {
		return earlier
	}
	return nil
}
