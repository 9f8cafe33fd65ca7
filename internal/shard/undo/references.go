package undo

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A reference is a record's naming of another, which the revert leaves in place.
type reference struct {
	from     lens.Key
	position uint64
}

// isReferredTo reports whether a record that outlives the revert has come to refer to this one after a position, by a reference
// that does not cascade.
func (p *Planner) isReferredTo(r *record, after uint64) bool {
	stands := func(ref reference) bool { return ref.position > after && !p.endsHidden(ref.from) }
	for _, v := range p.versions {
		for i := range v.Tables {
			for _, ref := range v.Tables[i].Refs {
				if ref.Table == r.Table && !ref.Cascade && slices.ContainsFunc(p.referredBy(p.t.Slot(ref.Slot))[r.ID], stands) {
					return true
				}
			}
		}
	}
	return false
}

// referredBy returns, by id, what a field will refer to once the revert is done, in any form that a version gives it.
func (p *Planner) referredBy(ref *lens.Slot) map[string][]reference {
	if p.referred[ref.ID] != nil {
		return p.referred[ref.ID]
	}
	ids, field := map[string][]reference{}, ref.Field()
	for id, r := range p.view.Scan(ref.Def.Table, "") {
		found, cells, values := reference{lens.Key{Table: ref.Def.Table, ID: id}, 1}, r.Cells, p.t.FoldField(ref, r.Cells)
		if slices.ContainsFunc(r.Cells, func(c lens.Cell) bool { return p.selects(&c.Stamp) && slices.Contains(field, p.t.Slot(c.Slot)) }) {
			if whole := p.load(found.from); whole != nil && !p.selects(&whole.Birth) { // a new record keeps all its values
				y := p.replayField(whole, ref)
				cells, values = y.standing, y.wanted
			}
		}
		for _, c := range cells {
			if slices.Contains(field, p.t.Slot(c.Slot)) {
				found.position = max(found.position, c.Position)
			}
		}
		for _, s := range field {
			eachText(values[s.Index].Value, func(id string) { ids[id] = append(ids[id], found) })
		}
	}
	p.referred[ref.ID] = ids
	return ids
}

// eachText visits the strings in a value, at any depth.
func eachText(v any, visit func(string)) {
	switch v := v.(type) {
	case string:
		visit(v)
	case []any:
		for _, item := range v {
			eachText(item, visit)
		}
	case map[string]any:
		for _, member := range v {
			eachText(member, visit)
		}
	}
}

// wantedTargets returns the records that the wanted value names by some of a table's links.
func (y *replay) wantedTargets(linksOf func(*schema.Table) []schema.Link) (keys []lens.Key) {
	for _, table := range y.tables(y.table) {
		for _, link := range linksOf(table) {
			if s := y.t.Slot(link.Slot); slices.Contains(y.slots, s) {
				keys = append(keys, lens.Key{Table: link.Table, ID: text(y.wanted[s.Index].Value)})
			}
		}
	}
	return keys
}

func allLinks(table *schema.Table) []schema.Link {
	links := table.Parents()
	for _, ref := range table.Refs {
		links = append(links, schema.Link{Table: ref.Table, Slot: ref.Slot})
	}
	return links
}

// isErased reports whether a record has been erased. An entity would show again if anything referred to it.
func (p *Planner) isErased(key lens.Key) bool {
	owner, _ := seat.Read(p.view, key).Owner()
	return owner.Erased
}
