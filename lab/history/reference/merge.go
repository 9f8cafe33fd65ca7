package reference

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// This file is section 8 of the spec. It leaves out the limits on the size of what is merged, which no
// recorded workload comes near.

// An Origin is an edit's stamp, and what was known when it was made and when it was logged.
type Origin struct {
	Stamp
	Seen uint64
	// Saw reports whether the author had seen the write with this stamp.
	Saw func(Stamp) bool
	// Head and Latest are the catalog's, at the edit's place in the log.
	Head, Latest uint32
	// Then has the lenses as they stood there. It may be nil, unless one between numbers, a split or a merge has since been amended.
	Then *Translator

	repeats bool // see [Op]
}

// marks returns the slots that a write to one sets.
func (t *Translator) marks(slot schema.Slot) []schema.Slot {
	return t.carry(slot, func(lens, bool) {})
}

// origin follows lenses of one input and one output back from a slot.
func (t *Translator) origin(slot schema.Slot) schema.Slot {
	all := t.lineage(slot)
	return all[len(all)-1]
}

// fields returns what a version shows of a slot's table.
func (t *Translator) fields(version uint32, slot schema.Slot) (all []schema.Field) {
	for i := 0; t.versions[version] != nil && i < len(t.versions[version].Tables); i++ {
		if table := &t.versions[version].Tables[i]; table.Slot == t.slot(slot).Table {
			all = append(all, table.Fields...)
		}
	}
	return all
}

// lineage returns a slot, and then each from which it comes through a lens of one input and one output.
func (t *Translator) lineage(slot schema.Slot) []schema.Slot {
	all := []schema.Slot{slot}
	for _, l := range slices.Backward(t.lenses) {
		if len(l.Consumes) == 1 && slices.Equal(l.Introduces, all[len(all)-1:]) {
			all = append(all, l.Consumes[0])
		}
	}
	return all
}

func (t *Translator) rule(slot schema.Slot, from *Origin) schema.MergeRule {
	for number, v := range t.versions {
		for _, table := range v.Tables {
			isLink := slices.ContainsFunc(table.Parents(), func(l schema.Link) bool { return l.Slot == slot })
			if isLink && number <= max(from.Latest, from.Version) {
				return ""
			}
		}
	}
	var versions []uint32
	for _, version := range []uint32{from.Head, from.Version} {
		for ; version != 0; version = t.versions[version].Parent {
			versions = append(versions, version)
		}
	}
	for version := from.Latest; version > 0; version-- {
		versions = append(versions, version)
	}
	for _, version := range versions {
		fields := t.fields(version, slot)
		nearest := slices.DeleteFunc(slices.Clone(fields), func(f schema.Field) bool { return f.Slot != slot })
		for _, source := range t.lineage(slot) {
			if len(nearest) == 0 {
				nearest = slices.DeleteFunc(slices.Clone(fields), func(f schema.Field) bool { return !slices.Contains(t.lineage(f.Slot), source) })
			}
		}
		if len(nearest) == 0 {
			continue
		}
		if !t.slot(slot).Type.Keyed && slices.ContainsFunc(nearest, func(f schema.Field) bool { return t.slot(f.Slot).Type.Keyed }) {
			return ""
		} else if rule := nearest[0].Merge; rule.Suits(&t.slot(slot).Type) && !slices.ContainsFunc(nearest, func(f schema.Field) bool { return f.Merge != rule }) {
			return rule
		}
		return ""
	}
	return ""
}

// sharedRule returns a slot's rule, unless the head shows the slot on one side of a partition, and another side goes without the rule.
func (t *Translator) sharedRule(slot schema.Slot, from *Origin) schema.MergeRule {
	rule := t.rule(slot, from)
	if rule == "" || t.slot(slot).Type.Keyed || t.versions[from.Head] == nil {
		return rule
	}
	tables := t.versions[from.Head].Tables
	for _, home := range tables {
		for _, other := range tables {
			shows := slices.ContainsFunc(home.Fields, func(f schema.Field) bool { return f.Slot == slot })
			opposed := slices.ContainsFunc(home.Where, func(c schema.Condition) bool {
				return slices.Contains(other.Where, schema.Condition{Slot: c.Slot, Is: !c.Is})
			})
			marked := slices.DeleteFunc(slices.Clone(other.Fields), func(f schema.Field) bool { return !slices.Contains(t.marks(slot), f.Slot) })
			if shows && opposed && len(marked) > 0 && !slices.ContainsFunc(marked, func(f schema.Field) bool { return t.rule(f.Slot, from) == rule }) {
				return ""
			}
		}
	}
	return rule
}

// UsesBase reports whether a device's base for a slot could matter at an edit's place in the log: whether the
// slot had a rule by then, or a lens. On top of a pending edit, that of any array or map matters.
func (t *Translator) UsesBase(slot schema.Slot, onTop bool, from *Origin) bool {
	for number := uint32(1); number <= max(from.Latest, from.Version); number++ {
		if v := t.versions[number]; v != nil && slices.ContainsFunc(v.Lenses, func(l schema.Lens) bool {
			return slices.Contains(l.Consumes, slot) || slices.Contains(l.Introduces, slot)
		}) {
			return true
		}
	}
	return t.rule(slot, from) != "" || onTop && t.hasPieces(slot)
}

func (t *Translator) merge(rule schema.MergeRule, slot schema.Slot, base, theirs, ours any) (merged any, ok bool) {
	switch {
	case rule == "", rule == tracking:
		return nil, false
	case rule == rebasing:
		merged, _ = mergeChanges(base, theirs, ours)
		kind := reflect.ValueOf(ours).Kind()
		ok = kind == reflect.Slice || kind == reflect.Map
	case reflect.DeepEqual(theirs, base):
		return ours, true
	case reflect.DeepEqual(ours, base), reflect.DeepEqual(ours, theirs) && rule != schema.MergeSum && rule != schema.MergeList && !t.slot(slot).Type.Keyed:
		return theirs, true
	case rule == schema.MergeText:
		merged, _ = mergeText(base, theirs, ours)
		ok = true
	case rule == schema.MergeSum:
		merged, ok = mergeSum(base, theirs, ours)
	case t.slot(slot).Type.Keyed:
		merged, _, ok = mergeKeyed(base, theirs, ours)
	case rule == schema.MergeList:
		merged, ok = mergeList(base, theirs, ours), true
	default:
		merged, ok = mergeSet(base, theirs, ours), true
	}
	return merged, ok && (merged == nil || holds(t.slot(slot).Type, merged))
}

// clashes reports whether a merge that gave a result may still lack one of the changes.
func (t *Translator) clashes(rule schema.MergeRule, slot schema.Slot, base, theirs, ours any) bool {
	if rule == rebasing {
		_, clashed := mergeChanges(base, theirs, ours)
		return clashed
	} else if t.slot(slot).Type.Kind == schema.String {
		_, clashed := mergeText(base, theirs, ours)
		return clashed && rule == schema.MergeText && !reflect.DeepEqual(ours, theirs)
	}
	if items, _ := base.([]any); rule == schema.MergeList && !t.slot(slot).Type.Keyed {
		thins := func(side, item any) bool { return count(side, item) > 0 && count(side, item) < count(base, item) }
		return slices.ContainsFunc(items, func(item any) bool { return thins(theirs, item) && thins(ours, item) })
	}
	_, clashed, _ := mergeKeyed(base, theirs, ours)
	return clashed && t.slot(slot).Type.Keyed
}

// A meeting is what became of a write and the cells that its author had not seen.
type meeting struct {
	met, rivals []*cell // the surviving cells that it overwrites, and those of them that its author may have missed
	// kept reports whether the write left a slot's earlier value in place, or merged with it.
	kept func(schema.Slot) bool
	// stands reports whether what a rival changed is still there, although its slot was not kept.
	stands func(*cell) bool
	// supplants reports whether the write was rebased, and has itself given one of its parts another value than its author saw there.
	// An author who saw the whole as the record held it has seen the part too, even if the whole does not split into that part again.
	supplants func(*cell) bool
	// mistaken reports whether the write replaced a rival's value, which only looks like the one that its author saw.
	mistaken func(*cell) bool
	// replaced reports whether a plain write to a rival's very slot came after it, and so has answered for it.
	replaced func(*cell) bool
	// repeats is the author's own cell that the write continues, if that had already failed to keep its slot. What that
	// one absorbed was told of then, and the spec says that a backlog does not tell of it again.
	repeats *cell
	// doubts is another version's last write of an array, if the write's items cannot be followed for sure.
	doubts *cell
	// replaces says that the write was merged with nothing.
	replaces bool
	// taken are the unseen writes that had added a word or a member which the write has removed.
	taken []Stamp
	// respelled are the unseen writes whose words or members a lens may spell otherwise, if the write has removed one of those. Each is true if it added that one.
	respelled map[Stamp]bool
	// atRisk says that their texts are too large for a conflict, which may then be shown for a doubt.
	atRisk bool
	// carries is the conflict of a write on top of a rejected edit, if it changes an item that the record lacks.
	carries *Conflict
}

// undoes reports whether the write has replaced what a cell changed. A plain write to one part leaves the others alone.
func (m *meeting) undoes(t *Translator, c, write *cell) bool {
	if write.contested != nil {
		return !m.kept(c.slot) && !m.stands(c) || m.mistaken(c)
	}
	return !slices.ContainsFunc(t.marks(c.slot), func(s schema.Slot) bool { return !slices.Contains(t.marks(write.slot), s) })
}

// sightOf returns from, unless a set is an HTTP writer's and its base shows that it has not seen that writer's last write there.
func (r *record) sightOf(t *Translator, op Op, set Set, from *Origin) *Origin {
	var last *cell
	for _, c := range r.alive {
		if c.Launch == 0 && c.Author == from.Author && c.Position > from.Seen && slices.Contains(t.marks(set.Slot), c.slot) {
			last = c
		}
	}
	if from.Launch != 0 || set.Base == nil || op.OnTop || op.Repeats || len(op.Disputed) > 0 ||
		last == nil || last.Position == from.Position || last.slot == set.Slot && reflect.DeepEqual(last.value, *set.Base) {
		return from
	}
	stale := *from
	stale.Saw = func(s Stamp) bool { return s.Position <= from.Seen || s.Position == from.Position }
	return &stale
}

// join adds the cell for one set to r.
func (r *record) join(t *Translator, table schema.Slot, set Set, onTop bool, from *Origin) (m meeting) {
	c, marks := &cell{Stamp: from.Stamp, slot: set.Slot, value: set.Value}, t.marks(set.Slot)
	var met []*cell // the surviving cells that it overwrites
	for _, other := range r.alive {
		if slices.Contains(marks, other.slot) && !t.conditions[set.Slot] {
			met = append(met, other)
			if other.Position > from.Seen && (other.contested != nil && !other.tracked() || other.with != nil || !from.Saw(other.Stamp) || from.repeats || from.Launch == 0 && other.slot != set.Slot) {
				m.rivals = append(m.rivals, other)
			}
		}
	}
	m.met = met
	raced, then := len(m.rivals) > 0, cmp.Or(from.Then, t)
	m.kept, m.stands = func(schema.Slot) bool { return false }, func(*cell) bool { return false }
	m.mistaken, m.supplants = func(*cell) bool { return false }, func(*cell) bool { return false }
	m.replaced = func(lost *cell) bool {
		return slices.ContainsFunc(met[slices.Index(met, lost)+1:], func(c *cell) bool { return c.slot == lost.slot && c.contested == nil })
	}
	given := set.Base
	if set.Base != nil && *set.Base != nil && !holds(t.slot(set.Slot).Type, *set.Base) {
		set.Base = nil
	}
	// The first write to a field that a formula starts is taken as it is. The server has checked its base.
	starts := len(met) == 0 && slices.ContainsFunc(t.formulas, func(f formula) bool { return f.version <= c.slot.Version() && slices.Contains(marks, f.Slot) })
	adrift := set.Base != nil && !starts && t.isAdrift(c, *set.Base, onTop, met, from)
	if adrift {
		m.carries = r.carries(t, table, c, *set.Base, met, from)
	}
	onTop = onTop && t.rule(c.slot, from) != ""
	alone := set.Base // if the array stands as its author saw it
	if len(m.rivals) > 0 {
		alone = nil
	}
	if adrift && t.rebase(c, table, *set.Base, met, from) {
		alone, m.rivals = nil, nil
	} else if set.Base != nil && len(met) > 0 && t.mergeAtOnce(c, *set.Base, met[len(met)-1], from) {
		alone = nil
		c.include(met[len(met)-1], from)
		if !t.clashes(t.rule(c.slot, from), c.slot, *set.Base, met[len(met)-1].value, set.Value) {
			m.rivals = nil
		}
	} else if set.Base != nil && onTop && !starts && t.mergeOntoNothing(c, table, *set.Base, met, from) {
		m.rivals = nil
	} else if set.Base != nil && len(met) == 0 && then.finerSum(c, *set.Base, met, from) != nil {
		t.contest(c, *set.Base, met, []*cell{then.finerSum(c, *set.Base, met, from)}, from)
	} else if set.Base != nil && onTop && !starts && len(m.rivals) == 0 && t.meetsNothing(c, *set.Base, met) {
		c.base, c.horizon = *set.Base, max(from.Latest, from.Version)
		c.contested = map[schema.Slot]schema.MergeRule{c.slot: t.rule(c.slot, from)}
	} else if set.Base != nil && len(met) > 0 && (onTop || then.finerSum(c, *set.Base, met, from) != nil) {
		t.contest(c, *set.Base, met, append(slices.Clip(m.rivals), met[len(met)-1]), from)
		if len(m.rivals) == 0 && !t.slot(c.slot).Type.Keyed && then.finerSum(c, *set.Base, met, from) == nil {
			maps.DeleteFunc(c.contested, func(slot schema.Slot, _ schema.MergeRule) bool { return slot != c.slot })
		}
	} else if set.Base != nil && len(m.rivals) > 0 {
		t.contest(c, *set.Base, met, m.rivals, from)
	}
	if m.replaces = c.contested == nil && c.with == nil; c.contested != nil {
		m.doubts = t.doubts(c, met)
		base := c.base
		if c.current = c.sums() && !raced && (!onTop || c.extends(met)) && then.scale(c) == 0; c.sums() {
			then.contestCommon(c, from)
			c.informed = !raced && (!onTop || c.extendsInformed(met)) && c.value != nil && t.slot(c.slot).Type.Kind == schema.Int && then.fractions(c) != 0
		}
		if earlier := then.absorb(c, met, r.alive, raced, from, r.mayBeColleagues(t, c, met, from)); earlier != nil {
			c.include(earlier, from)
			if !earlier.kept && earlier == met[len(met)-1] && earlier.Author == c.Author && reflect.DeepEqual(earlier.value, base) {
				m.repeats = earlier
			}
			isEarlier := func(other *cell) bool { return other == earlier }
			r.cells, r.alive, r.folds = slices.DeleteFunc(r.cells, isEarlier), slices.DeleteFunc(r.alive, isEarlier), nil
		} else if gone := then.superseded(c, met, r.alive); gone != nil {
			isGone := func(other *cell) bool { return slices.Contains(gone, other) }
			r.cells, r.alive, r.folds = slices.DeleteFunc(r.cells, isGone), slices.DeleteFunc(r.alive, isGone), nil
		}
		before := r.fold(t, table)
		after, saw := maps.Clone(before), t.writeBase(before, c)
		m.kept, m.stands = t.settle(after, c), func(lost *cell) bool { return r.stands(t, table, lost, c, before, after) }
		before = maps.Clone(before) // the record's own goes on to hold c
		m.mistaken = func(lost *cell) bool {
			has := func(s slots) bool { return reflect.DeepEqual(s[lost.slot].value, lost.value) }
			return t.destroys(c, before, lost.slot) || t.changesRemoved(c, before, lost, met) || t.setsWhole(c, lost.slot) && has(before) && has(saw) && !has(after)
		}
		m.supplants = func(last *cell) bool {
			rule, isPart := c.contested[last.slot]
			return c.contested[c.slot] == rebasing && isPart && rule == "" && from.Saw(last.Stamp) &&
				(same(before[last.slot], saw[last.slot]) || same(before[c.slot], saw[c.slot])) && !same(before[last.slot], after[last.slot])
		}
		c.kept = m.kept(c.slot)
	}
	if set.Base == nil {
		m.doubts = t.doubts(&cell{slot: c.slot, value: c.value, horizon: max(from.Latest, from.Version)}, met)
	}
	if t.empties(c, max(from.Latest, from.Version)) {
		isMet := func(other *cell) bool { return slices.Contains(marks, other.slot) }
		r.cells, r.alive, r.folds = slices.DeleteFunc(r.cells, isMet), slices.DeleteFunc(r.alive, isMet), nil
	} else if earlier := t.track(c, alone, met, r.alive, from, &m); earlier != nil {
		isEarlier := func(other *cell) bool { return other == earlier }
		r.cells, r.alive, r.folds = slices.DeleteFunc(r.cells, isEarlier), slices.DeleteFunc(r.alive, isEarlier), nil
	}
	r.cells, r.alive = append(r.cells, c), append(r.alive, c)
	set.Base = given
	m.respelled, m.atRisk = r.respelled(t, table, c, set, from)
	m.taken = r.share(t, c, set, met, onTop, from)
	r.noteStray(t, c, set, met, onTop, from)
	return m
}

// stands reports whether to make the change of an overwritten cell again, after the one that won, would change nothing.
func (r *record) stands(t *Translator, table schema.Slot, lost, won *cell, before, after slots) bool {
	at, again := slices.Index(r.cells, lost), *lost
	rules := slices.Concat(slices.Collect(maps.Values(lost.contested)), slices.Collect(maps.Values(won.contested)))
	isWhole := lost.tracked() && t.slot(lost.slot).Type.Of == nil
	if isWhole {
		rules = slices.Collect(maps.Values(won.contested))
	}
	if at < 0 || slices.ContainsFunc(rules, func(rule schema.MergeRule) bool { return rule != "" }) {
		return false
	}
	reads, _ := t.reach(won)
	if lost.contested == nil || isWhole {
		if slices.ContainsFunc(reads, func(slot schema.Slot) bool { return !slices.Contains(t.marks(lost.slot), slot) }) {
			return false
		}
		saw := &record{cells: []*cell{lost, {Stamp: won.Stamp, slot: won.slot, value: won.base}}}
		if isWhole {
			saw.cells = slices.Concat(r.cells[:at], saw.cells)
		}
		base := saw.fold(t, table)[lost.slot]
		if same(base, held{value: lost.value}) {
			return true
		}
		again.base, again.contested, again.horizon = base.value, won.contested, won.horizon
	}
	twice := maps.Clone(after)
	t.settle(twice, &again)
	swapped := maps.Clone(before)
	t.settle(swapped, &again)
	t.settle(swapped, won)
	agrees := func(s slots) bool {
		return !slices.ContainsFunc(reads, func(slot schema.Slot) bool { return !same(s[slot], twice[slot]) })
	}
	return agrees(after) || !reflect.DeepEqual(won.base, won.value) && agrees(swapped)
}

func (t *Translator) mergeAtOnce(c *cell, base any, last *cell, from *Origin) bool {
	rule := t.rule(c.slot, from)
	if last.slot != c.slot || last.contested != nil {
		return false
	}
	needsCursor := from.Seen != 0 && (rule == schema.MergeText || rule == schema.MergeSet && !t.slot(c.slot).Type.Keyed)
	if unchanged := rule != "" && reflect.DeepEqual(c.value, base); !unchanged && !needsCursor && from.Launch == 0 && reflect.DeepEqual(last.value, base) {
		return true
	}
	merged, ok := t.merge(rule, c.slot, base, last.value, c.value)
	if !ok {
		return false
	}
	if c.value = merged; !from.Saw(last.Stamp) {
		c.with = &last.Stamp
	} else if with := last.withFor(from); with != nil && !from.Saw(*with) {
		c.with = with
	}
	return true
}

// mergeOntoNothing merges a write with a slot that no lens introduces and no cell sets, or that its author saw to be null.
func (t *Translator) mergeOntoNothing(c *cell, table schema.Slot, base any, met []*cell, from *Origin) bool {
	var theirs any
	if len(met) == 0 {
		if slices.ContainsFunc(t.lenses, func(l lens) bool { return slices.Contains(l.Introduces, c.slot) }) {
			return false
		}
		theirs = t.blank(table)[c.slot].value
	} else if last := met[len(met)-1]; last.slot != c.slot || last.value != nil || last.contested != nil || last.with != nil || !from.Saw(last.Stamp) {
		return false
	}
	rule := t.rule(c.slot, from)
	if rule == schema.MergeSum && theirs == nil && base != nil {
		theirs = 0.0
	}
	merged, ok := t.merge(rule, c.slot, base, theirs, c.value)
	if ok {
		c.value = merged
	}
	return ok
}

// meetsNothing reports whether a write changes a value that only a lens can have made out of nothing.
func (t *Translator) meetsNothing(c *cell, base any, met []*cell) bool {
	if base == nil || c.value == nil || reflect.DeepEqual(base, c.value) {
		return false
	} else if len(met) == 0 {
		return slices.ContainsFunc(t.lenses, func(l lens) bool { return slices.Contains(l.Introduces, c.slot) })
	}
	last := met[len(met)-1]
	return last.slot != c.slot && last.value == nil && last.contested == nil && last.with == nil
}

func (t *Translator) contest(c *cell, base any, met, rivals []*cell, from *Origin) {
	var candidates []schema.Slot
	for _, rival := range rivals {
		candidates = slices.AppendSeq(append(candidates, rival.slot), maps.Keys(rival.contested))
	}
	own := t.rule(c.slot, from)
	for _, f := range t.fields(from.Head, c.slot) {
		if t.origin(f.Slot) != t.origin(c.slot) || own == "" && t.sharedRule(f.Slot, from) != "" {
			candidates = append(candidates, f.Slot)
		}
		if t.origin(f.Slot) != t.origin(c.slot) && slices.Contains(t.marks(c.slot), f.Slot) && t.rule(f.Slot, from) == "" {
			candidates = append(candidates, t.origin(f.Slot))
		}
	}
	contested, horizon := map[schema.Slot]schema.MergeRule{}, max(from.Latest, from.Version)
	hasParts := own != ""
	for _, slot := range t.marks(c.slot)[1:] {
		if !slices.Contains(candidates, slot) {
			continue
		}
		contested[slot], horizon = t.sharedRule(slot, from), max(horizon, slot.Version())
		if slices.ContainsFunc(rivals, func(rival *cell) bool { return rival.slot == slot || rival.contested[slot] != "" }) {
			contested[slot] = t.rule(slot, from)
		}
		if own == schema.MergeSum && cmp.Or(from.Then, t).madeFromFiner(c.slot, slot) {
			contested[slot] = own
		}
		hasParts = hasParts || contested[slot] != "" || t.origin(slot) != t.origin(c.slot)
	}
	if own != "" && (len(contested) > 0 || met[len(met)-1].contested != nil) {
		contested[c.slot] = own
	}
	if hasParts && len(contested) > 0 {
		c.base, c.contested, c.horizon = base, contested, horizon
	}
}

// absorb makes c stand for the earlier cell that it continues, and returns that cell, or nil.
func (t *Translator) absorb(c *cell, met, alive []*cell, raced bool, from *Origin, isColleagues func(piece string, copies int) bool) *cell {
	if len(met) == 0 {
		return nil
	}
	earlier, sum := met[len(met)-1], any(nil)
	if addend := t.addend(c, met, raced, from.Seen); addend != nil {
		if total, ok := t.merge(schema.MergeSum, c.slot, c.base, addend.value, c.value); ok {
			earlier, sum = addend, total
		}
	}
	if earlier.slot != c.slot || earlier.contested == nil || earlier.tracked() || t.isRead(c, alive[slices.Index(alive, earlier)+1:]) {
		return nil
	}
	knows := c.contested[c.slot] != "" && len(c.contested) == 1 && (len(earlier.contested) > 1 || earlier.contested[c.slot] == "")
	rebased := c.contested[c.slot] == rebasing
	widens := rebased != (earlier.contested[c.slot] == rebasing) ||
		(rebased || c.contested[c.slot] == "") && slices.ContainsFunc(c.starts(), func(s schema.Slot) bool { return !slices.Contains(earlier.starts(), s) })
	written := c.value
	if sum != nil {
		c.value = sum
	} else if earlier.Author != c.Author || !raced || !reflect.DeepEqual(earlier.value, c.base) || t.takesBack(c, earlier.base) || widens || knows ||
		c.Launch == heldLaunch && earlier.Launch != heldLaunch || t.cutsOwnAddition(c, earlier, isColleagues) {
		return nil
	}
	c.current = earlier.current
	contested := maps.Clone(earlier.contested)
	maps.Copy(contested, c.contested)
	c.base, c.contested, c.horizon, c.with = earlier.base, contested, max(c.horizon, earlier.horizon), earlier.with
	if earlier.Author != c.Author {
		c.with = &earlier.Stamp
	}
	for _, passed := range met[slices.Index(met, earlier):] {
		passed.informed = false
	}
	if c.informed = c.informed && earlier.base != nil; c.informed {
		var base any
		if base, c.informed = t.merge(schema.MergeSum, c.slot, sum, earlier.base, written); c.informed {
			c.base, c.value = base, written
		}
	}
	return earlier
}

// isRead reports whether one of some contested cells, other than a sum, reads a slot that c marks.
func (t *Translator) isRead(c *cell, later []*cell) bool {
	return slices.ContainsFunc(later, func(other *cell) bool { return !other.sums() && t.contestReads(other, c) })
}

// isReadSince reports whether a contested cell after earlier, other than a tracked one, reads a slot that c marks.
func (t *Translator) isReadSince(earlier, c *cell, alive []*cell) bool {
	return slices.ContainsFunc(alive[slices.Index(alive, earlier)+1:], func(other *cell) bool { return !other.tracked() && t.contestReads(other, c) })
}

// contestReads reports whether other is contested, and reads a slot that c marks.
func (t *Translator) contestReads(other, c *cell) bool {
	if other.contested == nil {
		return false
	}
	reads, _ := t.reach(other)
	return slices.ContainsFunc(t.marks(c.slot), func(s schema.Slot) bool { return slices.Contains(reads, s) })
}

// reach returns the slots that a contested cell reads, and those that it may change.
func (t *Translator) reach(c *cell) (reads, changes []schema.Slot) {
	changes = []schema.Slot{c.slot}
	for _, start := range c.starts() {
		reads = append(reads, start)
		t.carry(start, func(l lens, up bool) {
			if from, to := l.sides(up); l.version <= c.horizon {
				reads = slices.Concat(reads, from, to)
				changes = append(changes, slices.DeleteFunc(slices.Clone(to), func(s schema.Slot) bool { return !t.mayChange(c, start, s) })...)
			}
		})
	}
	return reads, changes
}

// starts returns the cell's own slot, and then its other contested slots in order.
func (c *cell) starts() []schema.Slot {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(c.contested)), func(s schema.Slot) bool { return s == c.slot })
	return append([]schema.Slot{c.slot}, others...)
}

func (t *Translator) mayChange(c *cell, at, slot schema.Slot) bool {
	return slices.Contains(t.marks(c.slot), slot) || at != c.slot && c.contested[at] != "" && !t.shown[slot]
}

// afterContest calls hop for the lenses that were published after a contested cell was logged, and that read what it may change.
func (t *Translator) afterContest(c *cell, hop func(l lens, up bool)) {
	_, changed := t.reach(c)
	for _, start := range c.starts() {
		t.carry(start, func(l lens, up bool) {
			from, to := l.sides(up)
			if l.version > c.horizon && slices.ContainsFunc(from, func(s schema.Slot) bool { return slices.Contains(changed, s) }) {
				changed = append(changed, to...)
				hop(l, up)
			}
		})
	}
}

// writeWithin returns s after a write that goes only as far as the lenses of some version.
func (t *Translator) writeWithin(s slots, slot schema.Slot, v any, horizon uint32) slots {
	s = maps.Clone(s)
	s[slot] = held{value: v}
	t.carry(slot, func(l lens, up bool) {
		if l.version <= horizon {
			t.runAfresh(l, up, s)
		}
	})
	return s
}

// setsWhole reports whether a contested cell leaves nothing of another slot's earlier value.
func (t *Translator) setsWhole(c *cell, slot schema.Slot) bool {
	if rule, contested := c.contested[slot]; !contested || rule != "" || slot == c.slot || c.contested[c.slot] != "" {
		return false
	}
	computed := []schema.Slot{c.slot}
	t.carry(c.slot, func(l lens, up bool) {
		from, to := l.sides(up)
		expressions := map[bool][]*expr.Node{true: l.Up, false: l.Down}[up]
		for i, output := range to {
			inputs := from
			if len(from) > 1 && l.Kind == schema.Convert {
				inputs = nil
				for _, n := range expressions[i].Inputs() {
					inputs = append(inputs, from[n])
				}
			}
			if len(inputs) == 1 && slices.Contains(computed, inputs[0]) {
				computed = append(computed, output)
			}
		}
	})
	kind := t.slot(slot).Type.Kind
	return kind == schema.Enum || kind == schema.Bool || slices.Contains(computed, slot)
}

// settle merges a contested cell into s, and returns which slots' earlier values it kept.
func (t *Translator) settle(s slots, c *cell) (kept func(schema.Slot) bool) {
	write := func(s slots, slot schema.Slot, v any) slots { return t.writeWithin(s, slot, v, c.horizon) }
	own, before := c.slot, maps.Clone(s)
	reads, changes := t.reach(c)
	base := t.writeBase(before, c)
	if c.adds() && c.base == nil && before[own].value != nil {
		base = write(before, own, 0.0)
	} else if c.current && c.value != nil && before[own].value != nil && !before[own].untranslated {
		present := *c
		c, present.base = &present, before[own].value
		base = write(before, own, c.base)
	}
	ours := write(base, own, c.value)
	keeps := func(theirs slots, slot schema.Slot) bool {
		was, is := before[slot], theirs[slot]
		a, aNumber := was.value.(float64)
		b, bNumber := is.value.(float64)
		return slices.Contains(reads, slot) && !was.untranslated && !is.untranslated &&
			(same(was, is) || aNumber && bNumber && math.Abs(a-b) <= 1e-12*math.Abs(a))
	}
	keepsAll := func(theirs slots) bool {
		return !slices.ContainsFunc(c.starts(), func(slot schema.Slot) bool { return !keeps(theirs, slot) })
	}

	byParts := func(starts ...schema.Slot) (after, theirs slots) {
		after, theirs, settled := ours, base, []schema.Slot{}
		for _, slot := range starts {
			b, th, o := base[slot], before[slot], ours[slot]
			if b.untranslated || th.untranslated || o.untranslated || same(th, b) {
				continue
			}
			wanted, ok := t.merge(c.contested[slot], slot, b.value, th.value, o.value)
			if c.contested[slot] == "" {
				wanted, ok = th.value, same(o, b) || same(o, th)
			}
			next := after
			if ok && !same(after[slot], held{value: wanted}) {
				next = write(after, slot, wanted)
				ok = !next[own].untranslated && same(write(next, slot, after[slot].value)[own], after[own]) &&
					!slices.ContainsFunc(reads, func(other schema.Slot) bool {
						fixed := slices.Contains(settled, other) || !t.mayChange(c, slot, other)
						showed := same(o, b) && !same(after[other].value, theirs[other].value)
						return fixed && !same(after[other].value, next[other].value) ||
							showed && same(next[other].value, write(theirs, slot, wanted)[other].value)
					})
			} else if ok && c.contested[slot] == "" && !same(o, b) {
				ok = same(write(after, slot, wanted)[own], after[own])
			}
			if ok && t.clashes(c.contested[slot], slot, b.value, th.value, o.value) {
				th = b
			}
			if ok {
				after, theirs, settled = next, write(theirs, slot, th.value), append(settled, slot)
			}
		}
		return after, theirs
	}
	after, theirs := byParts(c.starts()[1:]...)
	for _, slot := range c.starts()[1:] {
		if c.contested[own] == schema.MergeSum && !keepsAll(theirs) {
			if a, th := byParts(slot); keepsAll(th) {
				after, theirs = a, th
			}
		}
	}
	onto := before[own].value
	if onto == nil && c.base != nil && c.contested[own] == schema.MergeSum && len(c.contested) == 1 {
		onto = 0.0
	}
	if merged, ok := t.merge(c.contested[own], own, c.base, onto, c.value); ok && !before[own].untranslated {
		ownTheirs := write(base, own, before[own].value)
		if t.clashes(c.contested[own], own, c.base, before[own].value, c.value) {
			ownTheirs = write(base, own, c.base)
		}
		was, _ := c.base.(float64)
		is, _ := c.value.(float64)
		read, _ := after[own].value.(float64)
		hidden := c.sums() && same(before[own], base[own]) && !same(after[own], ours[own]) && (was*is > 0 || is == 0 || read != is-math.Copysign(1, is) || t.scale(c) == 0) &&
			(c.current || slices.ContainsFunc(c.starts(), func(slot schema.Slot) bool { return slot > own || t.finer(slot, own) }))
		present, _ := before[own].value.(float64)
		total, isNumber := merged.(float64)
		reachesZero := isNumber && before[own].value != nil && present*total <= 0
		agrees := keepsAll(theirs) && t.scale(c) > 0 && !c.current && (same(after[own], held{value: merged}) || reachesZero && !hidden)
		carried, isWhole := write(before, own, merged), false
		suffices := keepsAll(ownTheirs) && !slices.ContainsFunc(c.starts()[1:], func(s schema.Slot) bool { return before[s].value == nil && before[s].from != 0 })
		if c.sums() && !suffices {
			carried, isWhole = t.withRemainders(c, before, merged)
		}
		if isWhole && !agrees {
			after, theirs = carried, before
		} else if suffices || !keepsAll(theirs) || hidden {
			if slices.ContainsFunc(c.starts()[1:], func(s schema.Slot) bool { return same(before[s], held{}) && before[s].from == 0 }) {
				carried = write(before, own, merged)
			}
			after, theirs = carried, ownTheirs
		}
	}
	if c.sums() && len(c.contested) > 1 && c.base != nil && before[own].value == nil && same(base[own], ours[own]) || c.current && !same(before[own], base[own]) {
		after, theirs = ours, base
	}
	if !c.current && (c.sums() || len(c.starts()) == 1) && before[own].untranslated && same(before[own].value, base[own].value) {
		after, theirs = write(before, own, c.value), base
	}
	if added := t.inFractions(c, before, base, ours, after); added != nil {
		after, theirs = added, before
	}
	spared := func(slot schema.Slot) bool {
		stays := before[slot].untranslated && same(before[slot], theirs[slot]) && same(before[slot], after[slot])
		return keeps(theirs, slot) || stays && !c.tracked() && slices.Contains(reads, slot)
	}
	if c.tracked() && t.memories(own, c.horizon) > 1 && !before[own].untranslated {
		change, known, _ := t.amend(c, before)
		after = write(known, own, threeway.Rebase(change.base, known[own].value, change.ours))
	} else if c.tracked() || c.contested[own] == rebasing && same(before[own].value, c.base) {
		after = write(before, own, c.value)
	} else if merged, clashed := t.mergeItems(c, base, before, ours); merged != nil {
		after, spared = merged, func(slot schema.Slot) bool { return slices.Contains(reads, slot) && !clashed }
	}
	for _, slot := range changes {
		s[slot] = after[slot]
	}
	t.afterContest(c, func(l lens, up bool) { t.run(l, up, s) })
	return func(slot schema.Slot) bool { return spared(slot) && !t.destroys(c, before, slot) }
}

// survivors returns the cells on which some slot depends, by running the fold over sets of cells.
// Merging needs them, since only a surviving cell can be contested. Views never use them.
func (t *Translator) survivors(cells []*cell) (alive []*cell) {
	depends := map[schema.Slot]*big.Int{} // a bit for each cell
	flow := func(from, to []schema.Slot, own ...int) {
		union := new(big.Int)
		for _, i := range own {
			union.SetBit(union, i, 1)
		}
		for _, slot := range from {
			union.Or(union, cmp.Or(depends[slot], union))
		}
		for _, slot := range to {
			depends[slot] = union
		}
	}
	hop := func(l lens, up bool) { flow(l.sides(up)) }
	for i, c := range cells {
		if c.contested == nil {
			flow(nil, []schema.Slot{c.slot}, i)
			t.carry(c.slot, hop)
		} else {
			reads, changes := t.reach(c)
			flow(reads, changes, i)
			t.afterContest(c, hop)
		}
	}
	needed := new(big.Int)
	for _, bits := range depends {
		needed.Or(needed, bits)
	}
	for i, c := range cells {
		if needed.Bit(i) == 1 {
			alive = append(alive, c)
		}
	}
	return alive
}
