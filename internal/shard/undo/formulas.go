package undo

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A formula can carry damage that no edit undoes. This file finds it, so that it is listed.

// hasLeftItsFormula reports whether only work that is undone keeps the field from following a formula.
func (y *replay) hasLeftItsFormula(r *record) bool {
	return y.was != nil && slices.ContainsFunc(y.slots, func(s *lens.Slot) bool {
		return s.HasFormula() && !y.t.IsWritten(s, y.standing) && y.t.IsWritten(s, r.now.Cells)
	})
}

// hadDamageToRead reports whether a sum's formula may have read the selected ops' work, in any record, when an increment started from it.
// then is the sum's record at that position.
func (p *Planner) hadDamageToRead(r *record, then *lens.Record, sum *lens.Slot, position uint64) bool {
	read := &reading{Source: p.view, keys: []lens.Key{r.Key}}
	p.t.Values(r.ID, then, read, []schema.Slot{sum.ID})
	sources, _ := p.t.Sources(sum)
	return slices.ContainsFunc(read.keys, func(key lens.Key) bool {
		other := p.load(key)
		isRead := func(c lens.Cell) bool {
			return key != r.Key && (c.Slot == lens.DeletedSlot || slices.Contains(read.links, c.Slot)) ||
				slices.ContainsFunc(sources, func(s *lens.Slot) bool { return slices.Contains(s.Field(), p.t.Slot(c.Slot)) })
		}
		return other != nil && p.wasDamaged(other, position, isRead)
	})
}

// wasDamaged reports whether a selected op had made any of some cells before a position, and no revert had followed it.
func (p *Planner) wasDamaged(r *record, position uint64, counts func(lens.Cell) bool) bool {
	isDamaged := slices.ContainsFunc(r.Start, func(c lens.Cell) bool { return c.Position < position && counts(c) && p.selects(&c.Stamp) })
	for i := range r.Steps {
		if step := &r.Steps[i]; step.Position < position && slices.ContainsFunc(step.Cells, counts) {
			undid, isRevert := model.SelectionOf(step.Author)
			isDamaged = (isDamaged || p.selects(&step.Stamp)) && !(isRevert && undid.Who == p.selection.Who)
		}
	}
	return isDamaged
}

// A reading is a [lens.Source] that notes the records which it gives, and the links by which it has found children.
type reading struct {
	lens.Source
	keys  []lens.Key
	links []schema.Slot
}

// Record implements [lens.Source].
func (r *reading) Record(table schema.Slot, id string) *lens.Record {
	r.keys = append(r.keys, lens.Key{Table: table, ID: id})
	return r.Source.Record(table, id)
}

// Children implements [lens.Source].
func (r *reading) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	r.links = append(r.links, link)
	for id := range r.Source.Children(table, link, parent) {
		r.keys = append(r.keys, lens.Key{Table: table, ID: id})
	}
	return r.Source.Children(table, link, parent)
}
