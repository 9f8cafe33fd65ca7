package undo

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// lastReference returns the position at which somebody else last made a live record refer to this one, by a reference that does not
// cascade. It is zero if there is none.
func (p *Planner) lastReference(r *record) (position uint64) {
	for _, v := range p.versions {
		for i := range v.Tables {
			for _, ref := range v.Tables[i].Refs {
				if ref.Table == r.Table && !ref.Cascade {
					position = max(position, p.referredBy(p.t.Slot(ref.Slot))[r.ID])
				}
			}
		}
	}
	return position
}

// referredBy returns the ids that others have put in a reference, in any form that a version gives it, and when they did.
func (p *Planner) referredBy(ref *lens.Slot) map[string]uint64 {
	if p.referred[ref.ID] != nil {
		return p.referred[ref.ID]
	}
	ids, field := map[string]uint64{}, ref.Field()
	for _, r := range p.view.Scan(ref.Def.Table, "") {
		if r.Deleted() {
			continue
		}
		others, written := slices.DeleteFunc(slices.Clone(r.Cells), func(c lens.Cell) bool { return p.selects(&c.Stamp) }), uint64(1)
		for _, c := range others {
			if slices.Contains(field, p.t.Slot(c.Slot)) {
				written = max(written, c.Position)
			}
		}
		values := p.t.FoldField(ref, others)
		for _, s := range field {
			eachText(values[s.Index].Value, func(id string) { ids[id] = max(ids[id], written) })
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
