package cells

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	oldvalue "github.com/shapeshift-sync/shapeshift/release01/value"
)

// Open adds an old conflict to the record that an old one has become. All that one op has lost to another is one conflict, so it
// reports whether this is a new one.
func (c *Converter) Open(old *oldlens.Conflict, was *oldlens.Record, r *lens.Record) (isNew bool) {
	c = c.In(old.ID)
	side := func(cell *oldlens.Cell) lens.Side {
		if cell.Value == "" {
			return lens.Side{Stamp: c.Stamp(cell.Stamp), Omitted: true}
		}
		set := oldlens.Set{Slot: cell.Slot, Value: cell.Value}
		if kept := c.Old.WriteToKeep(was, old, cell); len(kept) > 0 {
			set = kept[0]
		} else { // the record has this side already
			set.Value = c.oldValue(cell.Slot, was)
		}
		return lens.Side{Stamp: c.Stamp(cell.Stamp), Sets: []lens.Set{c.Write(set, was.Cells, r.Cells).Set}}
	}
	var conflict lens.Conflict
	if old.Kind == oldlens.Overwrite {
		conflict.Lost, conflict.Won = side(&old.Lost), side(&old.Won)
		c.narrowToItem(&conflict, r.Cells)
	} else {
		conflict = c.hidden(old, was, r.Cells)
	}
	hasID := func(other lens.Conflict) bool { return other.ID() == conflict.ID() }
	i := slices.IndexFunc(r.Conflicts, hasID)
	// Two edits can have one key: those of a program to two spaces that the record has been in, or two devices' held edits.
	for ; i >= 0 && (r.Conflicts[i].Lost.Position != conflict.Lost.Position || r.Conflicts[i].Won.Position != conflict.Won.Position); i = slices.IndexFunc(r.Conflicts, hasID) {
		conflict.Lost.Op.Index++
	}
	if i < 0 {
		r.Conflicts = append(r.Conflicts, conflict)
		return true
	}
	join(&r.Conflicts[i].Lost, &conflict.Lost)
	join(&r.Conflicts[i].Won, &conflict.Won)
	return false
}

func (c *Converter) oldValue(slot oldschema.Slot, r *oldlens.Record) oldvalue.Raw {
	return oldvalue.Raw(Encode(c.Old.States([]oldschema.Slot{slot}, r.Cells)[0].Value))
}

// join adds to a side what the same op wrote to other slots.
func join(side, more *lens.Side) {
	for _, set := range more.Sets {
		side.Sets = append(slices.DeleteFunc(side.Sets, func(other lens.Set) bool { return other.Slot == set.Slot }), set)
	}
	side.Omitted = side.Omitted || more.Omitted
}

// hidden converts a conflict with a delete. Work that was rejected is given as it would read if it were merged now.
func (c *Converter) hidden(old *oldlens.Conflict, was *oldlens.Record, cells []lens.Cell) lens.Conflict {
	conflict := lens.Conflict{
		Kind: lens.Hidden, Unapplied: old.Kind == oldlens.Refusal,
		Lost: lens.Side{Stamp: c.Stamp(old.Lost.Stamp)}, Won: lens.Side{Stamp: c.Stamp(old.Won.Stamp), Sets: []lens.Set{Deletion(true)}},
	}
	for i := range old.Work {
		op := &old.Work[i]
		if op.Table != old.Table || op.ID != old.ID {
			conflict.Below = KeyOf(op.Table, op.ID)
			continue
		}
		merged := was.Clone()
		if merged.Deleted = false; conflict.Unapplied {
			c.Old.Update(merged, op, i, &oldlens.Origin{Stamp: old.Lost.Stamp, Seen: old.Seen, Revision: c.New.Catalog().Revision()})
		}
		for _, set := range op.Sets {
			if c.New.Slot(schema.Slot(set.Slot)) != nil && conflict.Unapplied {
				set.Value = c.oldValue(set.Slot, merged)
			}
			join(&conflict.Lost, &lens.Side{Sets: []lens.Set{c.Write(oldlens.Set{Slot: set.Slot, Value: set.Value}, was.Cells, cells).Set}})
		}
	}
	if len(conflict.Lost.Sets) > 0 {
		conflict.Below = lens.Key{}
	}
	conflict.Lost.Omitted = conflict.Below != lens.Key{}
	return conflict
}

// narrowToItem makes an overwrite of an array one of an item, if its sides differ only in the fields of that item.
func (c *Converter) narrowToItem(conflict *lens.Conflict, cells []lens.Cell) {
	if conflict.Lost.Omitted || conflict.Won.Omitted {
		return
	}
	s := c.New.Slot(conflict.Lost.Sets[0].Slot)
	if s == nil || !items.IsList(s.Def.Type) {
		return
	}
	read := func(side *lens.Side) []any {
		list, _ := c.New.FoldField(s, append(slices.Clip(cells), lens.Cell{Set: side.Sets[0]}))[s.Index].Value.([]any)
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
		return Encode([]any{fields})
	}
	conflict.Item = items.ID(ours)
	conflict.Lost.Sets, conflict.Won.Sets = []lens.Set{{Slot: s.ID, Value: only(ours)}}, []lens.Set{{Slot: s.ID, Value: only(theirs)}}
}
