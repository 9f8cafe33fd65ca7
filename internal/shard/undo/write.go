package undo

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A write sets one slot through a table of some version.
type write struct {
	// round orders the writes of a field that no one version can put back.
	round       int
	version     uint32
	table       *schema.Table
	slot        *lens.Slot
	base, value any
}

// planFields returns the updates that put back a record's fields, and notes in its plan what they leave alone.
func (p *Planner) planFields(r *record, plan *model.Reversal) []model.Edit {
	var all []write
	for _, slot := range p.withStartedSums(r, p.selectedFields(r)) {
		y := p.replayField(r, slot)
		if slot.IsOrder() && y.wanted[slot.Index].Value == nil { // no op can take a position away, but this one means the same
			y.wanted.Put(slot, lens.BornKey(r.now.Born))
		}
		writes, ok := y.writes()
		if !ok || len(writes) > 0 && y.mayRebuildItems() {
			y.left = model.LeftUnwritable
		} else if len(writes) > 0 && slices.ContainsFunc(y.wantedTargets(allLinks), p.isErased) {
			y.left = model.LeftErased
		} else if len(writes) > 0 && slices.ContainsFunc(y.wantedTargets((*schema.Table).Parents), p.endsHidden) {
			y.left = model.LeftDeleted
		} else {
			all = append(all, writes...)
		}
		if y.left == "" && y.isStartInDoubt {
			y.left = model.LeftStarted
		} else if y.left == "" && y.hasLeftItsFormula(r) {
			y.left = model.LeftFormula
		}
		if y.left != "" {
			plan.Left = append(plan.Left, y.describeLeft(slot))
		}
	}
	return p.edits(r.ID, all)
}

// mayRebuildItems reports whether a lens makes the field's items anew. They then have other ids on each side of it, and to write
// former items under their ids could remove them.
func (y *replay) mayRebuildItems() bool {
	rebuilds := func(h *lens.Hop) bool {
		return h.Items == nil && slices.ContainsFunc(h.From, (*lens.Slot).HasItems) && slices.ContainsFunc(h.To, (*lens.Slot).HasItems)
	}
	return slices.ContainsFunc(y.slots, func(s *lens.Slot) bool { return slices.ContainsFunc(s.Route(), rebuilds) })
}

// hasLostItsIDs reports whether a slot's items have passed through a form that has none, and so are no longer known by their former ids.
func (y *replay) hasLostItsIDs(s *lens.Slot) bool {
	return s.HasItems() && slices.ContainsFunc(s.Forms(), func(form *lens.Slot) bool { return !form.HasItems() })
}

// selectedFields returns one slot of each field that the selected ops have written.
func (p *Planner) selectedFields(r *record) (slots []*lens.Slot) {
	for i := range r.Steps {
		if !p.selects(&r.Steps[i].Stamp) {
			continue
		}
		for _, slot := range slotsOf(&r.Steps[i]) {
			if s := p.t.Slot(slot); s != nil && !slices.ContainsFunc(slots, func(other *lens.Slot) bool { return slices.Contains(other.Field(), s) }) {
				slots = append(slots, s)
			}
		}
	}
	return slots
}

// slotsOf returns those that a step has changed. An op that returned before the one that it rests on has left no cell, since its work is in that one's.
func slotsOf(step *resolve.PastStep) (slots []schema.Slot) {
	for _, c := range step.Cells {
		slots = append(slots, c.Slot)
	}
	if step.Op != nil && step.HasReturned() {
		for _, w := range step.Op.Writes {
			slots = append(slots, w.Slot)
		}
	}
	return slots
}

// describeLeft names the field by the slot that was written, or else by any that a version shows.
func (y *replay) describeLeft(written *lens.Slot) model.LeftAlone {
	isRepeated := slices.ContainsFunc(y.spoiled, func(values lens.Values) bool { return y.same(values, y.wanted) })
	left := model.LeftAlone{Why: y.left, Harmless: y.left == model.LeftChanged && y.isIndivisible(written) && !isRepeated}
	for _, s := range append([]*lens.Slot{written}, y.slots...) {
		for _, table := range y.tables(y.table) {
			if left.Field = pathIn(table, s); left.Field == "" {
				continue
			} else if y.was != nil && y.left != model.LeftErased && !s.HasItems() { // an item may since have been erased with another record
				left.Was = y.was[s.Index].Value
			}
			return left
		}
	}
	return left
}

// isIndivisible reports whether any write to a slot's field replaces all of it, and so leaves nothing of an earlier one.
func (p *Planner) isIndivisible(written *lens.Slot) bool {
	return !slices.ContainsFunc(written.Field(), func(s *lens.Slot) bool {
		hasPieces := slices.Contains([]schema.Kind{schema.Array, schema.Map, schema.Object, schema.JSON}, s.Def.Type.Kind)
		return !s.IsMemory() && (hasPieces || p.pastRules(s) != nil || !slices.Contains(written.Forms(), s))
	})
}

// pastRules returns the rules by which a slot has merged at any time.
func (p *Planner) pastRules(s *lens.Slot) (rules []schema.MergeRule) {
	for _, v := range p.versions {
		then, _ := p.t.MergeRuleAsOf(v.Number, v.Number, s, v.Number)
		for _, rule := range []schema.MergeRule{then, p.t.MergeRule(s, v.Number)} {
			if rule != "" && !slices.Contains(rules, rule) {
				rules = append(rules, rule)
			}
		}
	}
	return rules
}

// pathIn returns what a table calls a slot, or "" if it cannot write it.
func pathIn(table *schema.Table, s *lens.Slot) string {
	switch {
	case isListLink(table, s):
		return "parent"
	case isListOrder(table, s):
		return "position"
	}
	return table.PathOf(s.ID)
}

func isListLink(table *schema.Table, s *lens.Slot) bool {
	return table.List != nil && table.Link.Slot == s.ID
}

func isListOrder(table *schema.Table, s *lens.Slot) bool {
	return table.List != nil && table.List.Order == s.ID
}

// writes returns the writes that lead from the actual values to the wanted ones in every version, and false if there are none.
// Unless the standing cells can be written again, each round takes the table whose writes come nearest.
func (y *replay) writes() (all []write, ok bool) {
	for from := len(y.standing); from >= 0; from-- {
		if again, ok := y.writeAgain(y.standing[from:]); ok {
			return again, true
		}
	}
	for round, values := 0, y.actual; !y.same(values, y.wanted); round++ {
		var best []write
		start := values
		for _, w := range y.choices() {
			w.round = round
			writes, result := y.writesThrough(w, start)
			if y.differing(result, y.wanted) < y.differing(values, y.wanted) {
				if best, values = writes, result; y.same(values, y.wanted) {
					break
				}
			}
		}
		if best == nil {
			return nil, false
		}
		all = append(all, best...)
	}
	return all, true
}

// choices returns an empty write through each table. Those come first that have the slot in which the wanted value was last written.
func (y *replay) choices() []write {
	var first, rest []write
	for version, table := range y.tables(y.table) {
		if n := len(y.standing); n > 0 && pathIn(table, y.t.Slot(y.standing[n-1].Slot)) != "" {
			first = append(first, write{version: version, table: table})
		} else {
			rest = append(rest, write{version: version, table: table})
		}
	}
	return append(first, rest...)
}

// writeAgain writes some cells as their authors did, and reports whether that gives the wanted values. No lens has had a part in such
// values, so an amendment cannot spoil them. Sums and items are left out, since a write does not simply replace those.
func (y *replay) writeAgain(cells []lens.Cell) (writes []write, ok bool) {
	values := slices.Clone(y.actual)
	var w write
	for _, c := range cells {
		s := y.t.Slot(c.Slot)
		for version, table := range y.tables(y.table) {
			if pathIn(table, s) != "" && (w.table == nil || pathIn(w.table, s) == "") {
				w = write{round: len(writes), version: version, table: table}
			}
		}
		w.slot, w.base, w.value = s, values[s.Index].Value, c.Value.Decode()
		if w.table == nil || pathIn(w.table, s) == "" || c.Wide != nil || w.value == nil && s.Def.Required ||
			s.HasItems() || y.t.MergeRule(s, w.version) == schema.MergeSum {
			return nil, false
		} else if !items.Equal(s.Def.Type, w.base, w.value) {
			writes = append(writes, w)
			values.Put(s, w.value)
		}
	}
	return writes, y.same(values, y.wanted)
}

// writesThrough writes each slot of w's table that lacks its wanted value, and returns the values that this leaves.
func (y *replay) writesThrough(w write, start lens.Values) (writes []write, result lens.Values) {
	result = start
	for _, s := range y.slots {
		if y.t.MergeRule(s, w.version) == schema.MergeSum && !y.isExact(s, start) {
			continue // the write would add a difference, and leave the remainder that this form cannot show
		}
		if y.hasLostItsIDs(s) {
			continue // the other form is written instead
		}
		if w.slot, w.base, w.value = s, start[s.Index].Value, y.wanted[s.Index].Value; y.isRecalled && s.HasItems() {
			w.value = asNewItems(s.Def.Type, w.value, w.base)
		}
		if pathIn(w.table, s) != "" && !items.Equal(s.Def.Type, w.base, w.value) && (w.value != nil || !s.Def.Required) {
			writes, result = append(writes, w), with(result, s, y.wanted)
		}
	}
	return writes, result
}

// edits spells a record's writes as one edit for each round and version.
func (p *Planner) edits(id string, writes []write) (edits []model.Edit) {
	slices.SortStableFunc(writes, func(a, b write) int {
		return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.version, b.version), cmp.Compare(a.table.Name, b.table.Name))
	})
	for i, w := range writes {
		if i == 0 || w.round != writes[i-1].round || w.version != writes[i-1].version {
			edits = append(edits, model.Edit{Version: w.version})
		}
		edit := &edits[len(edits)-1]
		if len(edit.Ops) == 0 || w.table != writes[i-1].table {
			edit.Ops = append(edit.Ops, lens.NamedOp{Op: lens.Update.String(), Collection: w.table.Name, ID: id, Set: map[string]any{}, Base: map[string]any{}})
		}
		switch op, path := &edit.Ops[len(edit.Ops)-1], pathIn(w.table, w.slot); {
		case isListLink(w.table, w.slot):
			op.Parent = text(w.value)
		case isListOrder(w.table, w.slot):
			op.Position = text(w.value)
		case p.dryRun:
			op.Set[path], op.Base[path] = w.slot.Bare(w.value), w.slot.Bare(w.base)
		default: // an item that returns under its hidden id is the same item to a device that is offline
			op.Set[path], op.Base[path] = w.value, w.slot.Bare(w.base)
		}
	}
	return edits
}
