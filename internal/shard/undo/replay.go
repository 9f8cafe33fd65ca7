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

// A replay follows one field, which is all the slots that lenses connect, through a record's history.
type replay struct {
	*Planner
	table schema.Slot
	slots []*lens.Slot
	// isRecalled is that of the [record].
	isRecalled bool
	// actual is what the field has really held, and wanted what the last op that stands left in it.
	actual, wanted lens.Values
	// standing has the last cell of each slot that such ops have written, oldest first.
	standing []lens.Cell
	// spoiled has each state so far that had work in it which is undone.
	spoiled []lens.Values
	// was is what it held before the first selected op. It is nil until there has been one.
	was lens.Values
	// isStartInDoubt says that the field is a sum whose first increment may have started from damage, and cannot start again.
	isStartInDoubt bool
	// left, unless it is empty, is why some of what the selected ops did stands.
	left string
}

// replayField returns the end of the replay of a slot's field.
func (p *Planner) replayField(r *record, slot *lens.Slot) *replay {
	y := &replay{Planner: p, table: r.Table, slots: slot.Field(), isRecalled: r.isRecalled}
	var steps []*resolve.PastStep
	for i := range r.Steps {
		if step := &r.Steps[i]; slices.ContainsFunc(step.Cells, y.has) || len(y.writesOf(step)) > 0 {
			steps = append(steps, step)
		}
	}
	isInTurn := slices.IsSortedFunc(steps, resolve.CompareTurns) || y.onlyAdd(steps)
	if !isInTurn && y.isIndivisible(slot) {
		steps, isInTurn = y.inTurn(steps), true
	}
	var stamps []*lens.Stamp
	for _, step := range steps {
		stamps = append(stamps, &step.Stamp)
	}
	y.actual = p.t.FoldField(slot, append(y.formulaCells(r), r.Start...))
	y.wanted = slices.Clone(y.actual)
	y.stand(r.Start)
	for i, role := range p.roles(slices.Concat(stamps, r.laterReverts))[:len(stamps)] {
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
		before := slices.Clone(y.actual)
		if !y.same(before, y.wanted) {
			y.spoiled = append(y.spoiled, before)
		}
		for _, cell := range step.Cells {
			if y.has(cell) {
				p.t.Apply(r.Table, y.actual, &cell)
			}
		}
		if role == kept && i == 0 && y.startAgain(r, step) {
			continue
		} else if role == kept && !y.keep(step, before) && y.was != nil {
			y.left = cmp.Or(y.left, model.LeftChanged)
		}
	}
	if !isInTurn && slices.Contains(p.roles(stamps), kept) { // each step's cells may hold the work of those that followed it
		y.wanted, y.was, y.left = y.actual, nil, model.LeftChanged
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

// writesOf returns what an op's author wrote in the field. A write leaves no cell if its change had been made already, or if it is to
// an item that had been removed.
func (y *replay) writesOf(step *resolve.PastStep) []lens.Write {
	if step.Op == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(step.Op.Writes), func(w lens.Write) bool { return w.Fill || !y.has(lens.Cell{Set: w.Set}) })
}

func (y *replay) stand(cells []lens.Cell) {
	for _, c := range cells {
		if y.has(c) {
			y.standing = append(slices.DeleteFunc(y.standing, func(old lens.Cell) bool { return old.Slot == c.Slot }), c)
		}
	}
}

// keep takes the whole field as an op that stands has left it, since nobody can tell which of its parts the author relied on or was
// mending. Only an increment means the same whatever was there. keep reports false if work that was to be undone now stays.
func (y *replay) keep(step *resolve.PastStep, before lens.Values) (isClean bool) {
	y.stand(step.Cells)
	isClean = y.same(y.wanted, before)
	if writes := y.writesOf(step); !isClean && len(writes) == 1 && writes[0].Increment && !(step.Op.Program && y.mayCorrect(&writes[0])) {
		for _, s := range y.t.Slot(writes[0].Slot).Forms() {
			if y.hasAdded(step, &writes[0], s, before) && y.isExact(s, before) && y.isExact(s, y.actual) && y.isExact(s, y.wanted) {
				y.wanted.Put(s, figure(y.wanted, s)+(figure(y.actual, s)-figure(before, s)))
				return true
			}
		}
	}
	copy(y.wanted, y.actual)
	return isClean
}

// hasAdded reports whether an increment was added to a slot. If that has ceased to be a sum, only the figures can tell.
func (y *replay) hasAdded(step *resolve.PastStep, w *lens.Write, s *lens.Slot, before lens.Values) bool {
	return y.t.MergeRule(s, step.Version) == schema.MergeSum ||
		s.ID == w.Slot && slices.Contains(y.pastRules(s), schema.MergeSum) && figure(before, s)+amount(w) == figure(y.actual, s)
}

// amount returns what an increment adds.
func amount(w *lens.Write) float64 {
	value, _ := w.Value.Decode().(float64)
	base, _ := w.Base.Apply(w.Value).Decode().(float64)
	return value - base
}

// mayCorrect reports whether a write starts from a wrong figure. A program spells a typed figure and an increment alike.
func (y *replay) mayCorrect(w *lens.Write) bool {
	base, _ := w.Base.Apply(w.Value).Decode().(float64)
	for _, values := range slices.Backward(y.spoiled) {
		if figure(values, y.t.Slot(w.Slot)) == base {
			return true
		}
	}
	return false
}

// isExact reports whether one form of a sum leaves no remainder in the others.
func (y *replay) isExact(s *lens.Slot, values lens.Values) bool {
	return y.same(with(values, s, values), values)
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
		one, other := a[s.Index].Value, b[s.Index].Value
		if y.isRecalled {
			one, other = s.Bare(one), s.Bare(other)
		}
		if !s.IsMemory() && !items.Equal(s.Def.Type, one, other) {
			count++
		}
	}
	return count
}

func (y *replay) same(a, b lens.Values) bool { return y.differing(a, b) == 0 }

func figure(values lens.Values, s *lens.Slot) float64 {
	n, _ := values[s.Index].Value.(float64)
	return n
}

func text(v any) string { s, _ := v.(string); return s }
