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

// damageByReader has the spans in which a formula could read the selected ops' work, by the id of the record whose formula it is.
type damageByReader map[string][]span

// anyReader stands for the id of every record.
const anyReader = ""

// mayHaveReadDamage reports whether an increment may have started a sum from the selected ops' work in any record.
func (p *Planner) mayHaveReadDamage(r *record, sum *lens.Slot, increment *resolve.PastStep) bool {
	all := p.damageRead(sum)
	damage, arrival := slices.Concat(all[anyReader], all[r.ID]), span{increment.Position - 1, increment.Position}
	return slices.ContainsFunc(damage, arrival.overlaps) || slices.ContainsFunc(damage, sightOf(increment).overlaps)
}

// damageRead searches every table that a sum's formula reads, since no index says which records were another's children at some
// earlier time. If the formula reaches beyond its record's children, each damaged record counts for every reader.
func (p *Planner) damageRead(sum *lens.Slot) damageByReader {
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
	all = damageByReader{}
	work, isNear := p.Work, p.t.ReadsOnlyItsChildren(sum)
	for table := range tables {
		for id, now := range p.view.Scan(table, "") {
			mayBeOrHideDamage := func(c lens.Cell) bool { return counts(c) && (p.selects(&c.Stamp) || c.Position > now.CreatedAt()) }
			if !slices.ContainsFunc(now.Cells, mayBeOrHideDamage) {
				continue
			}
			r := p.read(lens.Key{Table: table, ID: id})
			spans, readers := p.damageIn(r, counts), []string{anyReader}
			if len(spans) == 0 {
				continue
			} else if isNear {
				readers = append(p.parentsOf(r), id)
			}
			for _, reader := range readers {
				all[reader] = append(all[reader], spans...)
			}
		}
	}
	p.damage[sum.ID], p.Work = all, work // none of those records is kept, and a page that ended here would only search again
	return all
}

// parentsOf returns every parent that an edit has given a record, even in vain. It has [anyReader] if the history has lost any.
func (p *Planner) parentsOf(r *record) (ids []string) {
	add := func(set lens.Set) {
		if !p.t.IsLink(set.Slot) {
			return
		} else if id := set.Value.Text(); id != "" && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for _, c := range r.cells() {
		add(c.Set)
	}
	for i := range r.Steps {
		if op := r.Steps[i].Op; op != nil {
			for _, w := range op.Writes {
				add(lens.Set{Slot: w.Slot, Value: w.Value})
			}
		}
	}
	if slices.ContainsFunc(r.Start, func(c lens.Cell) bool { return p.t.IsLink(c.Slot) && c.Stamp != r.Birth }) {
		ids = append(ids, anyReader)
	}
	return ids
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
