package undo

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A formula can carry damage that no edit undoes. This file finds it, so that it is listed.

// hasLeftItsFormula reports whether only work that is undone keeps the field from following a formula.
func (y *replay) hasLeftItsFormula(r *record) bool {
	return y.was != nil && slices.ContainsFunc(y.slots, func(s *lens.Slot) bool {
		return s.HasFormula() && !y.t.IsWritten(s, y.standing) && y.t.IsWritten(s, r.now.Cells)
	})
}

// A span is the states of a space after one position, up to but without that after another.
type span struct{ from, to uint64 }

func (s span) overlaps(other span) bool { return s.from < other.to && other.from < s.to }

// mayHaveReadDamage reports whether an increment may have started a sum from the selected ops' work in any record.
func (p *Planner) mayHaveReadDamage(sum *lens.Slot, increment *resolve.PastStep) bool {
	damage, arrival := p.damageRead(sum), span{increment.Position - 1, increment.Position}
	return slices.ContainsFunc(damage, arrival.overlaps) || slices.ContainsFunc(damage, sightOf(increment).overlaps)
}

// damageRead returns the spans in which a sum's formula could read the selected ops' work. Any record of a table that the
// formula reads counts, since no index says which of them were a record's children at some earlier time.
func (p *Planner) damageRead(sum *lens.Slot) []span {
	all, isKnown := p.damage[sum.ID]
	if isKnown {
		return all
	}
	read, tables := map[schema.Slot]bool{lens.DeletedSlot: true}, map[schema.Slot]bool{}
	sources, _ := p.t.Sources(sum)
	for _, source := range sources {
		tables[source.Def.Table] = true
		for _, s := range source.Field() {
			read[s.ID] = true
		}
	}
	counts := func(c lens.Cell) bool { return read[c.Slot] || p.t.IsLink(c.Slot) }
	work := p.Work
	for table := range tables {
		for id, now := range p.view.Scan(table, "") {
			mayBeOrHideDamage := func(c lens.Cell) bool { return counts(c) && (p.selects(&c.Stamp) || c.Position > now.CreatedAt()) }
			if slices.ContainsFunc(now.Cells, mayBeOrHideDamage) {
				all = append(all, p.damageIn(p.read(lens.Key{Table: table, ID: id}), counts)...)
			}
		}
	}
	p.damage[sum.ID], p.Work = all, work // none of those records is kept, and a page that ended here would only search again
	return all
}

// damageIn returns a span from each selected op that has made any of some cells in a record, to the revert that followed it.
func (p *Planner) damageIn(r *record, counts func(lens.Cell) bool) (spans []span) {
	const stands = math.MaxUint64
	for _, c := range r.Start {
		if counts(c) && p.selects(&c.Stamp) {
			spans = append(spans, span{c.Position, stands})
		}
	}
	undone := 0
	for i := range r.Steps {
		step := &r.Steps[i]
		if !slices.ContainsFunc(step.Cells, counts) {
			continue
		}
		undid, isRevert := model.SelectionOf(step.Author)
		if isRevert && undid.Who == p.selection.Who {
			for ; undone < len(spans); undone++ {
				spans[undone].to = step.Position
			}
		} else if p.selects(&step.Stamp) {
			spans = append(spans, span{step.Position, stands})
		}
	}
	return spans
}
