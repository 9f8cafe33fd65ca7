package judge

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// judgeField judges the writes to the slots that lenses connect, by the rule that fits those.
func (r *record) judgeField(writes []change) {
	last := writes[len(writes)-1]
	field := last.slot.Field()
	isRaced := last.by.isStale || slices.ContainsFunc(writes, func(c change) bool { return !last.by.saw(c.by, field...) })
	// An array that was written on top of a rejected one includes that, so only its own changes to items must stand.
	isByItem := last.slot.HasItems() && r.liesOnRejected(last) && r.canJudgeItems(field, writes)
	isRaced = isRaced || isByItem
	if !isRaced { // whatever the field is, an author who had seen all of it gets what they wrote
		r.needValue(last)
	}
	if (len(writes) > 1 || isByItem) && (r.watched[r.key].isRebased(last.field()) || !r.judgeRaces(field, writes)) && isRaced {
		r.judgeAnyField(field, writes)
	}
}

// judgeRaces reports whether any rule covers the field.
func (r *record) judgeRaces(field []*lens.Slot, writes []change) bool {
	if slices.ContainsFunc(field, (*lens.Slot).HasItems) {
		return r.judgeItems(field, writes)
	}
	var rule schema.MergeRule
	var hops []*lens.Hop // one direction of each lens that does more than give a value another form
	for _, s := range field {
		was := r.First.Slot(s.ID)
		if was == nil || r.First.MergeRule(was, s.ID.Version()) != r.Last.MergeRule(s, s.ID.Version()) {
			return false
		} else if own := r.Last.MergeRule(s, s.ID.Version()); own != "" {
			rule = own
		}
		for _, h := range s.Route() {
			if len(h.To) > 1 && !slices.Contains(hops, h) {
				hops = append(hops, h)
			}
		}
	}
	switch {
	case rule == schema.MergeSum:
		return r.judgeSum(writes)
	case r.watched[r.key] != nil && (rule != "" || len(hops) > 0): // its steps, which have been judged, say more
	case rule == schema.MergeText && len(field) == 1:
		return r.judgeText(writes)
	case rule != "":
		return false
	case len(hops) == 0:
		r.judgeValue(writes)
	case len(hops) == 1 && len(hops[0].From) == 1 && len(field) == 1+len(hops[0].To) && !r.Last.Catalog().Withdrawn(hops[0].To[0].ID.Version()):
		return r.judgeParts(hops[0], writes)
	default:
		return false
	}
	return true
}

func (r *record) needValue(c change) {
	r.tally.Values++
	if got := r.read(c.slot); got != c.value && encode(c.slot.Bare(got.Decode())) != encode(c.slot.Bare(c.value.Decode())) {
		r.fail("P1", "%v last changed %s, to %s, and it reads %s", c.by, c.slot.Def.Name, show(c.value), show(got))
	}
}

// needConflict requires a conflict from which a change that another has replaced can be brought back.
func (r *record) needConflict(lost, won change) {
	r.tally.Replaced++
	isFound := false
	for _, c := range r.lost[lost.by.key] {
		if c.Kind == lens.Overwrite && c.Won.Op == won.by.key {
			if isFound = true; r.read(lost.slot, c.Lost.Sets...) == lost.value {
				return
			}
		}
	}
	problem := "there is no conflict"
	if isFound {
		problem = "the conflict does not have that value"
	}
	r.fail("P12", "%v replaced %s with %s, and had not seen %v make it %s, and %s",
		won.by, won.slot.Def.Name, show(won.value), lost.by, show(lost.value), problem)
}

// judgeValue judges one value, which versions may hold in different forms. Writes that agree all stand.
func (r *record) judgeValue(writes []change) {
	var standing []change
	for _, w := range writes {
		standing = slices.DeleteFunc(standing, func(old change) bool {
			stays, agrees := r.inFormOf(old.slot, w) == old.value, r.inFormOf(w.slot, old) == w.value
			if !stays && !agrees && !w.slot.IsOrder() && !w.by.saw(old.by, w.slot) {
				r.needConflict(old, w)
			}
			return !stays || !agrees || old.by.Writer == w.by.Writer
		})
		if !r.isLeftEmpty(w) {
			standing = append(standing, w)
		}
	}
	r.needValue(writes[len(writes)-1])
}

// isLeftEmpty reports whether a change is a create's fill of null that its author never chose, and so cannot lose.
func (r *record) isLeftEmpty(c change) bool {
	chose := func(o *op) bool {
		w := o.Find(c.slot.ID)
		return w != nil && (!w.Fill || w.Retyped) && w.Value == value.Null
	}
	return c.value == value.Null && !chose(c.by) && !slices.ContainsFunc(r.rejectedBefore(c.by, r.key), chose)
}

func (r *record) inFormOf(s *lens.Slot, c change) value.Raw {
	if s == c.slot {
		return c.value
	}
	return encode(r.alone(c.slot, c.value)[s.Index].Value)
}

// judgeParts judges a value that a lens cuts into parts. It reports false if the parts of some write cannot be told for sure.
func (r *record) judgeParts(cut *lens.Hop, writes []change) bool {
	changes := make([][]change, len(writes))
	for i, w := range writes {
		var isClear bool
		if changes[i], isClear = r.partsOf(cut, w); !isClear {
			return false
		}
	}
	last := map[*lens.Slot]change{}
	for i, w := range writes {
		mayClash := false
		for _, c := range changes[i] {
			old, isKnown := last[c.slot]
			clashes := isKnown && old.value != c.base && old.value != c.value
			if mayClash = mayClash || clashes || !isKnown; clashes && !c.by.saw(old.by, w.slot) {
				r.needConflict(old, c)
			}
		}
		if mayClash && w.slot == cut.From[0] && cut.Lens.Text == nil {
			clear(last) // whoever rewrites an array that has since changed may mean all of it
		}
		for _, c := range changes[i] {
			last[c.slot] = c
		}
	}
	isMerged := false
	for _, c := range last {
		r.needValue(c)
		for _, other := range last {
			isMerged = isMerged || other.by.position < c.by.position && !c.by.saw(other.by, c.slot.Field()...)
		}
	}
	if isMerged {
		r.tally.Parts++
	}
	return true
}

// partsOf returns the parts that a write changes.
func (r *record) partsOf(cut *lens.Hop, w change) (parts []change, isClear bool) {
	if w.slot != cut.From[0] {
		return []change{w}, r.isClearPart(cut, w.slot, w.value)
	}
	is, was := r.alone(w.slot, w.value), lens.Values(nil)
	if w.base != "" {
		was = r.alone(w.slot, w.base)
	}
	for _, s := range cut.To {
		c := change{by: w.by, slot: s, value: encode(is[s.Index].Value)}
		if was != nil {
			c.base = encode(was[s.Index].Value)
		}
		if !r.isClearPart(cut, s, c.value) {
			return nil, false
		} else if c.value != c.base {
			parts = append(parts, c)
		}
	}
	return parts, rejoins(cut, is) && (was == nil || rejoins(cut, was))
}

// rejoins reports whether the parts of a value give it back exactly.
func rejoins(cut *lens.Hop, values lens.Values) bool {
	joined, whole := slices.Clone(values), cut.From[0].Index
	cut.Back.Run(joined)
	return joined[whole].Equal(values[whole]) && !slices.ContainsFunc(cut.To, func(s *lens.Slot) bool { return values[s.Index].Untranslated })
}

// isClearPart reports whether a part keeps its place in the whole, whatever its neighbours are.
func (r *record) isClearPart(cut *lens.Hop, s *lens.Slot, v value.Raw) bool {
	text := cut.Lens.Text
	if text == nil {
		return true
	} else if v.Text() == "" || text.Pattern == nil && strings.Contains(v.Text(), text.Separator) {
		return false
	}
	values := r.alone(s, v)
	for _, other := range cut.To {
		if other != s {
			values.Put(other, "x")
		}
	}
	whole := cut.From[0]
	return encode(r.alone(whole, encode(values[whole.Index].Value))[s.Index].Value) == v
}
