package undo

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// The first increment of a sum that follows a formula fixes the formula's value of that moment, and so any damage to what it reads.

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
	earlier, sum := r.before(step), y.t.Slot(writes[0].Slot)
	then, isMended := lens.Record{Born: r.now.Born, Cells: slices.Clone(r.Start)}, false
	for _, step := range earlier.Steps {
		then.Cells = append(then.Cells, step.Cells...)
	}
	if !isLocal {
		y.isStartInDoubt = y.hadDamageToRead(r, &then, y.slots[at], step.Position)
		return false
	}
	for _, s := range sources {
		if source := y.replayField(earlier, s); !source.same(source.actual, source.wanted) {
			raw, _ := value.Encode(source.wanted[s.Index].Value) // it has come from cells
			then.Cells, isMended = append(then.Cells, lens.Cell{Set: lens.Set{Slot: s.ID, Value: raw}}), true
		}
	}
	if isMended && step.Op.Program { // it may have typed the figure
		y.isStartInDoubt = true
		return false
	}
	if start, _ := y.t.Values(r.ID, &then, y.view, []schema.Slot{sum.ID})[0].(float64); isMended {
		y.wanted = slices.Clone(y.actual)
		y.wanted.Put(sum, start+amount(&writes[0]))
		y.was = slices.Clone(y.wanted)
		y.stand(step.Cells)
	}
	return isMended
}

// before returns the record with only the history that came before a step.
func (r *record) before(step *resolve.PastStep) *record {
	earlier, at := *r, slices.IndexFunc(r.Steps, func(s resolve.PastStep) bool { return s.Stamp == step.Stamp })
	earlier.Steps, earlier.laterReverts = r.Steps[:at], nil
	for i := at; i < len(r.Steps); i++ {
		if r.Steps[i].IsRevert() {
			earlier.laterReverts = append(earlier.laterReverts, &r.Steps[i].Stamp)
		}
	}
	earlier.laterReverts = append(earlier.laterReverts, r.laterReverts...)
	return &earlier
}
