package undo

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A replay follows one field, which is all the slots that lenses connect, through a record's history.
type replay struct {
	*Planner
	table schema.Slot
	slots []*lens.Slot
	// actual is what the field has really held, and wanted what it would have held without the ops that are undone.
	actual, wanted lens.Values
	// was is what it held before the first selected op. It is nil until there has been one.
	was lens.Values
	// left, unless it is empty, is why some of what the selected ops did stands.
	left string
}

// replayField returns the end of the replay of a slot's field.
func (p *Planner) replayField(r *record, slot *lens.Slot) *replay {
	y := &replay{Planner: p, table: r.Table, slots: slot.Field()}
	var steps []*resolve.PastStep
	var stamps []*lens.Stamp
	for i := range r.Steps {
		if step := &r.Steps[i]; slices.ContainsFunc(step.Cells, y.has) {
			steps, stamps = append(steps, step), append(stamps, &step.Stamp)
		}
	}
	y.actual = p.t.FoldField(slot, append(y.formulaCells(r), r.Start...))
	y.wanted = slices.Clone(y.actual)
	for i, role := range p.roles(stamps) {
		step := steps[i]
		if role == selected && y.was == nil {
			y.was = slices.Clone(y.wanted)
		}
		if step.Op == nil || step.Op.Move != nil { // to undo one half of an item's move could lose the item, or double it
			if role == selected {
				y.left = model.LeftItemMoved
			}
			role = kept
		}
		for _, cell := range step.Cells {
			if !y.has(cell) {
				continue
			}
			before := slices.Clone(y.actual)
			if p.t.Apply(r.Table, y.actual, &cell); role == kept && !y.keep(step, &cell, before) && y.was != nil {
				y.left = cmp.Or(y.left, model.LeftChanged)
			}
		}
	}
	// If the history has lost an op that is to be left out, the replay has started from a value that includes it.
	for _, stamp := range stamps {
		undid, isRevert := model.SelectionOf(stamp.Author)
		if slices.ContainsFunc(r.Start, func(c lens.Cell) bool {
			return y.has(c) && c.Stamp != r.Birth && (p.selects(&c.Stamp) || isRevert && c.Time >= undid.Since)
		}) {
			y.wanted, y.was, y.left = y.actual, nil, model.LeftNoHistory
		}
	}
	return y
}

func (y *replay) has(c lens.Cell) bool { return slices.Contains(y.slots, y.t.Slot(c.Slot)) }

// formulaCells returns what formulas give the field until it is written.
func (y *replay) formulaCells(r *record) (cells []lens.Cell) {
	for _, s := range y.slots {
		if s.HasFormula() {
			started := y.t.Started(s, r.ID, r.now, y.view)
			cells = append(cells, slices.DeleteFunc(slices.Clone(started), func(c lens.Cell) bool { return c.Position != 0 })...)
		}
	}
	return cells
}

// keep makes a cell's change in the wanted values too. It reports false if that replaces, or goes on from, a value that is undone.
func (y *replay) keep(step *resolve.PastStep, cell *lens.Cell, before lens.Values) (isClean bool) {
	if y.same(y.wanted, before) {
		copy(y.wanted, y.actual)
		return true
	}
	written := y.t.Slot(cell.Slot)
	forms := written.Forms()
	if cell.Wide != nil {
		forms = y.slots
	}
	for _, s := range forms {
		rule := y.t.MergeRule(s, step.Version)
		// A change is merged in a form that holds both it and the wanted value exactly.
		if rule == "" && !s.HasItems() && s.Def.Type.Kind != schema.Map ||
			!y.same(with(before, s, y.actual), y.actual) || !y.same(with(y.wanted, s, y.wanted), y.wanted) {
			continue
		}
		c := change{before[s.Index].Value, y.actual[s.Index].Value}
		merged, isClean := c.merge(s.Def.Type, rule, y.wanted[s.Index].Value)
		if rule == schema.MergeSum && !y.isAddition(step) {
			merged, isClean = c.after, false
		}
		y.wanted.Put(s, merged)
		return isClean
	}
	isClean = cell.Wide == nil && equal(y.wanted[written.Index].Value, before[written.Index].Value)
	y.t.Apply(y.table, y.wanted, cell)
	return isClean
}

// isAddition reports whether an op on a sum would have added as much without the ops that are undone. A figure that somebody typed
// over a wrong one is more likely a correction.
func (y *replay) isAddition(step *resolve.PastStep) bool {
	return step.Op != nil && slices.ContainsFunc(y.slots, func(s *lens.Slot) bool {
		w := step.Op.Find(s.ID)
		return w != nil && (w.Increment || w.Base != "" && equal(w.Base.Apply(w.Value).Decode(), y.wanted[s.Index].Value))
	})
}

// with returns some values after one slot has been written with what it holds in others.
func with(values lens.Values, s *lens.Slot, from lens.Values) lens.Values {
	values = slices.Clone(values)
	values.Put(s, from[s.Index].Value)
	return values
}

// differing counts the slots in which two states of the field differ.
func (y *replay) differing(a, b lens.Values) (count int) {
	for _, s := range y.slots {
		if !s.IsMemory() && !items.Equal(s.Def.Type, a[s.Index].Value, b[s.Index].Value) {
			count++
		}
	}
	return count
}

func (y *replay) same(a, b lens.Values) bool { return y.differing(a, b) == 0 }

func equal(a, b any) bool { return reflect.DeepEqual(a, b) }
