package undo

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// The first increment of a sum that follows a formula fixes the formula's value, and so any damage to what it reads. A device's
// increment starts from the value that its author saw. Any other, and one that release 0.3 decided, starts from that at its arrival.

// withStartedSums adds to some spoiled fields those whose formulas read them or damage elsewhere, and that have since been written.
func (p *Planner) withStartedSums(r *record, spoiled []*lens.Slot) []*lens.Slot {
	isSpoiled := func(s *lens.Slot) bool {
		return slices.ContainsFunc(spoiled, func(other *lens.Slot) bool { return slices.Contains(other.Field(), s) })
	}
	for _, s := range p.t.Slots(r.Table) {
		if !s.HasFormula() || isSpoiled(s) || !p.t.IsWritten(s, r.now.Cells) {
			continue
		} else if sources, isLocal := p.t.Sources(s); slices.ContainsFunc(sources, isSpoiled) || !isLocal && p.replayField(r, s).isStartInDoubt {
			spoiled = append(spoiled, s)
		}
	}
	return spoiled
}

// startAgain reports whether the field's first step is an increment of a formula's value. The wanted figure is then
// what the formula would have given without the work that is undone, and the increment. If that cannot be known, the sum is listed.
func (y *replay) startAgain(r *record, step *resolve.PastStep) bool {
	writes := y.writesOf(step)
	at := slices.IndexFunc(y.slots, func(s *lens.Slot) bool { return s.HasFormula() && !y.t.IsWritten(s, r.Start) })
	if len(writes) != 1 || !writes[0].Increment || at < 0 {
		return false
	}
	sources, isLocal := y.t.Sources(y.slots[at])
	if !isLocal {
		y.isStartInDoubt = y.mayHaveReadDamage(r, y.slots[at], step)
		return false
	}
	sum, added := y.t.Slot(writes[0].Slot), amount(&writes[0])
	startFrom := func(cells []lens.Cell) float64 {
		start, _ := y.t.Values(r.ID, &lens.Record{Born: r.now.Born, Cells: cells}, y.view, []schema.Slot{sum.ID})[0].(float64)
		return start
	}
	onArrival, asSeen := r.before(step, func(*resolve.PastStep) bool { return true }), r.before(step, seenBy(step))
	earlier := onArrival
	if startFrom(asSeen.cells())+added == figure(y.actual, sum) {
		earlier = asSeen
	} else if startFrom(onArrival.cells())+added != figure(y.actual, sum) {
		y.isStartInDoubt = y.mayHaveReadDamage(r, y.slots[at], step)
		return false
	}
	mended := y.mendedCells(earlier, sources)
	if len(mended) == 0 {
		return false
	} else if step.Op.Program { // it may have typed the figure
		y.isStartInDoubt = true
		return false
	}
	y.wanted = slices.Clone(y.actual)
	y.wanted.Put(sum, startFrom(slices.Concat(earlier.cells(), mended))+added)
	y.was = slices.Clone(y.wanted)
	y.stand(step.Cells)
	return true
}

// mendedCells returns the cells that would undo the selected ops' work in some slots of a record.
func (p *Planner) mendedCells(r *record, slots []*lens.Slot) (cells []lens.Cell) {
	for _, s := range slots {
		if y := p.replayField(r, s); !y.same(y.actual, y.wanted) {
			raw, _ := value.Encode(y.wanted[s.Index].Value) // it has come from cells
			cells = append(cells, lens.Cell{Set: lens.Set{Slot: s.ID, Value: raw}})
		}
	}
	return cells
}

// sightOf returns the states that a device may have shown as it made an increment. It is empty for a program.
func sightOf(increment *resolve.PastStep) span {
	sight := &increment.Op.Seen
	switch {
	case increment.Op.Program:
		return span{}
	case sight.Cursor.Epoch != increment.Epoch: // what it saw may have returned at any position
		return span{0, increment.Position}
	}
	seen := span{sight.Cursor.Position, sight.Cursor.Position + 1}
	for _, exception := range sight.Except {
		seen.from = min(seen.from, exception.Cursor.Position)
	}
	return seen
}

// seenBy returns a guess at which earlier steps an increment's formula had read. The figure from which it started must bear that out.
func seenBy(increment *resolve.PastStep) func(*resolve.PastStep) bool {
	return func(step *resolve.PastStep) bool {
		isOwn := step.Author == increment.Author && step.Subject == increment.Subject
		return isOwn || increment.Op.Program || step.Position <= increment.Op.Seen.Cursor.Position
	}
}

// before returns the record with only some of the history that came before a step.
func (r *record) before(step *resolve.PastStep, keeps func(*resolve.PastStep) bool) *record {
	earlier, at := *r, slices.IndexFunc(r.Steps, func(s resolve.PastStep) bool { return s.Stamp == step.Stamp })
	earlier.Steps, earlier.laterReverts = nil, nil
	for i := range r.Steps {
		if i < at && keeps(&r.Steps[i]) {
			earlier.Steps = append(earlier.Steps, r.Steps[i])
		} else if r.Steps[i].IsRevert() {
			earlier.laterReverts = append(earlier.laterReverts, &r.Steps[i].Stamp)
		}
	}
	earlier.laterReverts = append(earlier.laterReverts, r.laterReverts...)
	return &earlier
}

// cells returns all that a record's history has given it.
func (r *record) cells() []lens.Cell {
	cells := slices.Clone(r.Start)
	for i := range r.Steps {
		cells = append(cells, r.Steps[i].Cells...)
	}
	return cells
}
