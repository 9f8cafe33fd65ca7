package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A change is one smallest thing that a write does.
type change struct {
	slot        int
	base, value any
	// rule is empty if the value replaces the present one.
	rule schema.MergeRule
	// carries says of a sum that no form holds all the others, so each keeps its own remainder.
	carries bool
	// ragged says that the change is a part of a base which can be cut in several ways.
	ragged bool
	// shifts says that the change is of a whole whose pieces may have moved between its parts.
	shifts bool
	// closesGap says that the change is of a wrapped array, and already lacks the first item that somebody has cleared.
	closesGap bool
	// reopensGap says that it puts a new first item before one that has only moved up. rest is then the slot of the items behind it.
	reopensGap bool
	rest       int
}

// changes returns what an author changed by writing value over base, in the smallest terms that the lenses give exactly.
func (r *resolution) changes(slot int, base, value any) []change {
	g := r.Graph
	whole := []change{{slot: slot, base: base, value: value}}
	rule, set := g.slots[slot].rule, g.wrappedSet(slot)
	if slot == r.w.Slot && r.w.Increment && schema.MergeSum.Suits(g.slots[slot].Type) {
		rule = schema.MergeSum
	}
	if c, ok := r.refill(slot, base, value); ok {
		return []change{c}
	}
	switch {
	case r.now[slot].Untranslated: // the slot shows a stand-in, with which nothing can be merged
		return whole
	case r.w.Replaces && slot == r.w.Slot && (rule != "" || set >= 0):
		return whole
	case rule == "" && set < 0 && !g.slots[slot].fansOut:
		return whole
	case rule == schema.MergeSum && (value == nil || base != nil && !r.w.Increment && r.missesClearing(slot)):
		return whole
	case rule != "" && len(g.slots[slot].route) == 0: // there is no other form to choose
		c := change{slot: slot, base: base, value: value, rule: rule}
		if rule == schema.MergeSum && !g.holds(slot, number(r.now[slot].Value)+(number(value)-number(base))) {
			return whole
		}
		whole[0] = c
		return whole
	}
	was, is := g.alone(slot, base), g.alone(slot, value)
	if rule != "" {
		if c, ok := r.merging(rule, slot, was, is); ok {
			return []change{c}
		}
		return whole
	} else if set >= 0 && !was[set].Untranslated && !is[set].Untranslated && !r.now[set].Untranslated {
		return []change{{slot: set, base: was[set].Value, value: is[set].Value, rule: schema.MergeSet}}
	}
	best := whole
	for _, h := range g.slots[slot].route {
		if len(h.from) > 1 || !g.isForm(slot, h.from[0]) || !r.cuts(h) {
			continue
		}
		parts, shifts := r.parts(h, slot, slices.Clone(was), slices.Clone(is))
		whole[0].shifts = whole[0].shifts || shifts
		if len(parts) > 0 && (best[0].slot == slot || len(parts) > len(best) || len(parts) == len(best) && size(parts) < size(best)) {
			best = parts
		}
	}
	return best
}

func size(changes []change) (bytes int) {
	for _, c := range changes {
		bytes += len(encode(c.value))
	}
	return bytes
}

// merging returns the change of a slot that has a merge setting. It is made in a form that holds the base, the value and
// the present value exactly, if there is one: in items, and not in boxes of twelve.
func (r *resolution) merging(rule schema.MergeRule, slot int, was, is State) (c change, ok bool) {
	g, meet, holds := r.Graph, -1, false
	forms := g.slots[slot].forms
	narrows := g.narrows(slot)
	for _, form := range forms {
		if holds || !rule.Suits(g.slots[form].Type) || was[form].Untranslated || is[form].Untranslated || r.now[form].Untranslated {
			continue
		} else if r.now[form].Value == nil && r.now[slot].Value != nil { // it lacks the default that the writer's form shows
			continue
		}
		returns := func(state State) bool { return form == slot || g.same(slot, g.alone(form, state[form].Value), state) }
		holds = len(forms) == 1 || !narrows && returns(was) && returns(is) && g.givesEveryForm(form, r.now)
		if holds || meet < 0 {
			meet = form
		}
	}
	if meet < 0 {
		return c, false
	}
	c = change{slot: meet, base: was[meet].Value, value: is[meet].Value, rule: rule, carries: rule == schema.MergeSum && !holds}
	if rule != schema.MergeSum {
		return c, true
	} else if was[slot].Value == nil {
		c.base = nil // an empty sum is zero, whatever default another form has
	}
	sum, _ := merge(c, r.now[meet].Value)
	if !g.holds(meet, sum) {
		return c, false
	}
	next := g.make(r.now, c)
	own := change{slot: slot, base: was[slot].Value, value: is[slot].Value, rule: rule, carries: true}
	if exact, _ := merge(own, r.now[slot].Value); g.slots[slot].Type.Kind == schema.Int && exact != next[slot].Value && g.holds(slot, exact) {
		// A lens that truncates a binary fraction can make the figure one off, although the finer form is all but the same.
		if carried := g.make(r.now, own); g.slots[meet].Type.Kind == schema.Number && isNear(carried[meet].Value, sum) {
			return own, true
		}
	}
	return c, next[slot].Value != nil && !next[slot].Untranslated && !r.isHiddenByClamp(slot, next)
}

// clashes reports whether a change replaces a value that is neither its base nor its own.
func (r *resolution) clashes(c change) bool {
	now := r.now[c.slot].Value
	return c.rule == "" && !r.equal(c.slot, now, c.base) && !r.equal(c.slot, now, c.value)
}

// rebase turns a change to an array, a map or JSON into one that leaves out whatever a rejected edit had put into its base.
// It reports whether the change had to bring some of that along.
func (r *resolution) rebase(c *change) (carried bool) {
	t, now := r.slots[c.slot].Type, r.now[c.slot]
	if !isComposite(t) || r.w.By.Create && c.base == nil || now.Untranslated || !r.clashes(*c) || equal(c.base, c.value) || r.missesAny() {
		return false
	}
	merged, trouble := threeway.Changes(c.base, now.Value, c.value)
	if merged != nil && !r.holds(c.slot, merged) {
		return false
	}
	c.base, c.value = now.Value, merged
	return trouble.Carried
}

// merge returns the value that a change gives its slot, and whether that may lack a part of either side's change.
func merge(c change, now any) (merged any, clashed bool) {
	switch {
	case c.rule == "" || equal(c.base, now):
		return c.value, false
	case c.rule == schema.MergeSum:
		return number(now) + (number(c.value) - number(c.base)), false
	case equal(c.base, c.value) && now != nil, equal(c.value, now) && c.rule != schema.MergeList:
		return now, false
	case c.rule == schema.MergeText:
		return mergeText(c.base, now, c.value)
	case c.rule == schema.MergeSet:
		merged, clashed, _ = threeway.Set(c.base, now, c.value)
	default:
		merged, clashed, _ = threeway.List(c.base, now, c.value)
	}
	return merged, clashed
}

// make makes one change.
func (g *Graph) make(state State, c change) State {
	merged, _ := merge(c, state[c.slot].Value)
	if c.carries {
		return g.carry(state, c.slot, merged)
	}
	return g.put(state, c.slot, merged)
}

// holds reports whether a value that has been computed is one that a slot can hold.
func (g *Graph) holds(slot int, v any) bool {
	if n, isNumber := v.(float64); isNumber && g.slots[slot].Type.Kind == schema.Int {
		return value.IsSafeInt(n)
	}
	raw, err := value.Encode(v)
	return err == nil && g.slots[slot].Type.Holds(raw)
}

// canonical returns the bytes that [encode] gives a value.
func canonical(raw value.Raw) value.Raw {
	if raw == "" || raw.IsCanonical() {
		return raw
	}
	return encode(raw.Decode())
}

// encode returns the bytes of a value that a cell or a lens gave, which always has them.
func encode(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}
