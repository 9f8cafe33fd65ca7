package upgrade

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// conflicts opens, in its record, each conflict that release 0.1 lists. Its server never heard that one was settled.
func (c *converter) conflicts() {
	reader := c.old.NewConflictReader()
	for stored := range c.view.Conflicts(0) {
		for _, loss := range reader.Losses(stored) {
			for each := range c.old.Expand(loss, c.was) {
				if !c.old.Merged(&each) {
					c.open(&each)
				}
			}
		}
	}
}

func (c *converter) open(old *release01.Conflict) {
	key := lens.Key{Table: old.Table, ID: old.ID}
	r, was := c.records[key], c.was.Record(old.Table, old.ID)
	if r == nil || old.Position() < was.Born/lens.MaxOps { // a record that has moved has taken its conflicts along
		c.report.ConflictsWithoutRecords++
		return
	}
	side := func(cell *release01.Cell) lens.Side {
		if cell.Value == "" {
			return lens.Side{Stamp: c.stamp(cell.Stamp), Omitted: true}
		}
		set := release01.Set{Slot: cell.Slot, Value: cell.Value}
		if kept := c.old.WriteToKeep(was, old, cell); len(kept) > 0 {
			set = kept[0]
		}
		return lens.Side{Stamp: c.stamp(cell.Stamp), Sets: []lens.Set{c.write(set, was.Cells, r.Cells).Set}}
	}
	var conflict lens.Conflict
	if old.Kind == release01.Overwrite {
		conflict.Lost, conflict.Won = side(&old.Lost), side(&old.Won)
		c.narrowToItem(&conflict, r.Cells)
	} else {
		conflict = c.hidden(old, was, r.Cells)
	}
	i := slices.IndexFunc(r.Conflicts, func(other lens.Conflict) bool { return other.ID() == conflict.ID() })
	if i < 0 {
		r.Conflicts = append(r.Conflicts, conflict)
		c.report.Conflicts++
		return
	}
	join(&r.Conflicts[i].Lost, &conflict.Lost)
	join(&r.Conflicts[i].Won, &conflict.Won)
}

// join adds to a side what the same op wrote to other slots.
func join(side, more *lens.Side) {
	for _, set := range more.Sets {
		side.Sets = append(slices.DeleteFunc(side.Sets, func(other lens.Set) bool { return other.Slot == set.Slot }), set)
	}
	side.Omitted = side.Omitted || more.Omitted
}

// hidden converts a conflict with a delete. Work that was rejected is given as it would read if it were merged now.
func (c *converter) hidden(old *release01.Conflict, was *release01.Record, cells []lens.Cell) lens.Conflict {
	conflict := lens.Conflict{
		Kind: lens.Hidden, Unapplied: old.Kind == release01.Refusal,
		Lost: lens.Side{Stamp: c.stamp(old.Lost.Stamp)}, Won: lens.Side{Stamp: c.stamp(old.Won.Stamp), Sets: []lens.Set{deletion(true)}},
	}
	for i := range old.Work {
		op := &old.Work[i]
		if op.Table != old.Table || op.ID != old.ID {
			conflict.Below = lens.Key{Table: op.Table, ID: op.ID}
			continue
		}
		merged := was.Clone()
		if merged.Deleted = false; conflict.Unapplied {
			c.old.Update(merged, op, i, &release01.Origin{Stamp: old.Lost.Stamp, Seen: old.Seen, Revision: c.t.Catalog().Revision()})
		}
		for _, set := range op.Sets {
			if s := c.t.Slot(set.Slot); s != nil && conflict.Unapplied {
				set.Value = encode(c.readField(s, merged.Cells, cells).after[s].Value)
			}
			join(&conflict.Lost, &lens.Side{Sets: []lens.Set{c.write(release01.Set{Slot: set.Slot, Value: set.Value}, was.Cells, cells).Set}})
		}
	}
	if len(conflict.Lost.Sets) > 0 {
		conflict.Below = lens.Key{}
	}
	conflict.Lost.Omitted = conflict.Below != lens.Key{}
	return conflict
}

// narrowToItem makes an overwrite of an array one of an item, if its sides differ only in the fields of that item.
func (c *converter) narrowToItem(conflict *lens.Conflict, cells []lens.Cell) {
	if conflict.Lost.Omitted || conflict.Won.Omitted {
		return
	}
	s := c.t.Slot(conflict.Lost.Sets[0].Slot)
	if s == nil || !items.IsList(s.Def.Type) {
		return
	}
	read := func(side *lens.Side) []any {
		list, _ := c.t.FoldField(s, append(slices.Clip(cells), lens.Cell{Set: side.Sets[0]}))[s.Index].Value.([]any)
		return list
	}
	lost, won := read(&conflict.Lost), read(&conflict.Won)
	if !slices.Equal(items.IDs(lost), items.IDs(won)) {
		return
	}
	var differing []int
	for i := range lost {
		if !reflect.DeepEqual(lost[i], won[i]) {
			differing = append(differing, i)
		}
	}
	if len(differing) != 1 {
		return
	}
	ours, theirs := lost[differing[0]].(items.Item), won[differing[0]].(items.Item)
	only := func(item items.Item) value.Raw {
		fields := items.Item{items.IDKey: items.ID(item)}
		for name := range maps.Keys(s.Def.Type.Of.Fields) {
			if !reflect.DeepEqual(ours[name], theirs[name]) {
				fields[name] = item[name]
			}
		}
		return encode([]any{fields})
	}
	conflict.Item = items.ID(ours)
	conflict.Lost.Sets, conflict.Won.Sets = []lens.Set{{Slot: s.ID, Value: only(ours)}}, []lens.Set{{Slot: s.ID, Value: only(theirs)}}
}
