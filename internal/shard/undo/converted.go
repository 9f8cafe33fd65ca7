package undo

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Release 0.1 kept no history in a record, so that of a converted one starts with the cells that it had at the upgrade.
// The space's log may still have what came before.

// mayPredateUpgrade reports whether release 0.1 wrote a record after the selection's start.
func (p *Planner) mayPredateUpgrade(r *record) bool {
	isDue := func(c lens.Cell) bool { return c.Position <= p.view.Layout().Converted && p.mayHoldSelectedWork(r, &c) }
	return slices.ContainsFunc(r.Start, isDue) || slices.ContainsFunc(r.Steps, func(s resolve.PastStep) bool { return slices.ContainsFunc(s.Cells, isDue) })
}

// recall gives a record the part of its history that came before the upgrade, if the log has it, and if it leads to the present values.
func (p *Planner) recall(r *record) {
	upgrade := p.view.Layout().Converted
	if upgrade <= p.view.Floor() || r.now.Arrived > upgrade || slices.ContainsFunc(r.Start, func(c lens.Cell) bool { return c.Position > upgrade }) {
		return
	} else if p.logged == nil {
		p.readLog(upgrade)
	}
	past, isLogged := p.logged[r.Key]
	if !isLogged {
		return
	}
	past = p.redactedPast(past)
	for _, step := range r.Steps {
		if step.Position > upgrade {
			past.Steps = append(past.Steps, step)
		}
	}
	replayed := lens.Record{Cells: slices.Clone(past.Start)}
	for _, step := range past.Steps {
		replayed.Cells = append(replayed.Cells, step.Cells...)
	}
	got, want := p.t.Fold(r.Table, replayed.Cells), p.t.Fold(r.Table, r.now.Cells)
	differs := func(s *lens.Slot) bool {
		return !s.IsMemory() && !items.Equal(s.Def.Type, got[s.Index].Value, want[s.Index].Value)
	}
	if replayed.Deleted() == r.now.Deleted() && !slices.ContainsFunc(p.t.Slots(r.Table), differs) {
		r.Past, r.isRecalled = past, true
	}
}

// readLog notes what the log says, up to a position, of each record whose create or arrival it has.
func (p *Planner) readLog(through uint64) {
	p.logged = map[lens.Key]resolve.Past{}
	for change := range p.view.Log(p.view.Floor()) {
		if change.Position > through {
			return
		}
		p.view.Unreadable(change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
			for step := range e.Steps() {
				p.noteLogged(step)
			}
			return nil
		}))
	}
}

func (p *Planner) noteLogged(step *lens.Step) {
	var added lens.Record
	lens.Install(&added, step)
	kind := lens.Resolve
	if step.Effect != nil {
		kind = step.Effect.Kind
	}
	switch past, isKnown := p.logged[step.Key]; {
	case kind == lens.Drop || kind == lens.Erase:
		delete(p.logged, step.Key)
	case kind == lens.Put:
		p.logged[step.Key] = resolve.Past{Start: added.Cells}
	case !isKnown && added.Exists():
		p.logged[step.Key] = resolve.Past{Birth: step.Stamp, Start: added.Cells}
	case isKnown && kind == lens.Resolve:
		next := resolve.PastStep{Stamp: step.Stamp, Cells: added.Cells}
		if step.Op != nil { // like a program, that release spelled a typed figure and an increment alike
			next.Op = &lens.Op{Writes: slices.Clone(step.Op.Writes), Program: true}
		}
		past.Steps = append(past.Steps, next)
		p.logged[step.Key] = past
	}
}

// asNewItems takes the hidden ids from the wanted items that are absent, or whose own items may be. The record has no note of an item that
// went before the upgrade, and would take its id for that of a stray.
func asNewItems(t schema.Type, wanted, present any) any {
	bare := items.Strip(t, wanted)
	list, _ := wanted.([]any)
	for i := 0; i < len(list) && items.IsList(t); i++ {
		if at := items.Index(present, items.ID(list[i])); at >= 0 && (!items.HasIDs(*t.Of) || items.Equal(*t.Of, list[i], present.([]any)[at])) {
			bare.([]any)[i] = list[i]
		}
	}
	return bare
}
