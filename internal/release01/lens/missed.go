package lens

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
)

// A device lowers an op on an item against the arrays that it has seen, so the merge finds what it has missed. A node lowers an
// HTTP writer's against the arrays as they are. This file makes up for that, from the op's base or from the writer's cursor.

// ResolveAmongRemoved is [Translator.ResolveAmongDeleted] for an item that is not in any record, in any space. If its author had
// seen it, a change brings it back with a conflict, and a delete does nothing.
func (t *Translator) ResolveAmongRemoved(version uint32, named []NamedOp, space Space) ([]Op, error) {
	return (&draft{Translator: t, version: version, named: named, under: space, blind: true, amongDeleted: true, amongRemoved: true}).resolveAll()
}

// foundIn names one search for the items that an edit names.
type foundIn struct {
	composite *composite
	asSeen    bool
}

// namedRow returns an item as it was before the edit, or at its author's cursor. One search serves all of the edit's ops.
func (d *draft) namedRow(c *composite, id string, asSeen bool) (Row, bool) {
	search, space := foundIn{c, asSeen}, d.under
	if asSeen {
		space = d.asSeen()
	}
	if d.found[search] == nil && space != nil {
		var ids []string
		for _, n := range d.named {
			if n.Collection == c.name {
				ids = append(ids, n.ID)
			}
		}
		if d.found == nil {
			d.found = map[foundIn]map[string]Row{}
		}
		d.found[search] = map[string]Row{}
		rows, _ := d.RowsAmong(d.version, c.name, ids, space)
		for _, row := range rows {
			d.found[search][row.ID] = row
		}
	}
	row, ok := d.found[search][id]
	return row, ok
}

func (d *draft) asSeen() Space {
	if space, sighted := d.under.(SightedSpace); sighted {
		return space.AsSeen()
	}
	return nil
}

// givesIDs reports whether only the versions that show a source's items as records give them ids. Otherwise old apps choose
// those, and may give one to the items of several records.
func (sh *shape) givesIDs() bool {
	return slices.ContainsFunc(sh.fields[0].route, func(h *hop) bool { return h.items != nil && h.items.DropsIDs() })
}

// createdRow returns the item that a create in some parent would update. It may be in another record, if ids are not shared.
func (d *draft) createdRow(c *composite, id, parent string) (Row, bool) {
	sh := c.sources[0]
	in := func(record string) (Row, bool) {
		array, _ := d.array(sh, record)
		rows := sh.itemRows(record, array)
		if i := slices.IndexFunc(rows, func(r Row) bool { return r.ID == id || r.ID+"@"+record == id }); i >= 0 {
			return rows[i], true
		}
		return Row{}, false
	}
	space, sighted := d.under.(SightedSpace)
	if row, ok := in(parent); ok || !sh.givesIDs() || sighted && space.OnlyCreates() {
		return row, ok
	} else if _, ok := d.namedRow(c, id, false); ok || d.placed[id] {
		return d.row(c, id, d)
	}
	return Row{}, false
}

// baseAsSeen returns an op's base, with whatever it does not say as the item was at its author's cursor.
func (d *draft) baseAsSeen(c *composite, n NamedOp) map[string]any {
	if c.sources[0].isWhole(n.Base) || d.placed[n.ID] {
		return n.Base
	}
	row, ok := d.namedRow(c, n.ID, true)
	if parent := text(n.Base[c.sources[0].Source.Parent]); !ok || parent != "" && parent != row.Record {
		return n.Base
	}
	base := maps.Clone(row.Document)
	maps.Copy(base, n.Base)
	return base
}

// isWhole reports whether a base has an item's parent and all of its fields.
func (sh *shape) isWhole(base map[string]any) bool {
	for name := range sh.fields[0].def.Type.Of.Fields {
		if _, said := base[name]; !said && name != "id" {
			return false
		}
	}
	return text(base[sh.Source.Parent]) != ""
}

// movedItemRow returns the item that has an op's id in another record than its base says, if nothing else differs.
func (d *draft) movedItemRow(c *composite, n NamedOp) (Row, bool) {
	sh := c.sources[0]
	if sh.givesIDs() || !sh.isWhole(n.Base) { // in the first case, it has been looked for everywhere
		return Row{}, false
	}
	row, ok := d.row(c, n.ID, d)
	for name := range sh.fields[0].def.Type.Of.Fields {
		ok = ok && (name == "id" || same(row.Document[name], n.Base[name]))
	}
	return row, ok
}

// lowerRemoved puts back an item that has been removed since an op's author saw it, if the op changes it or moves it to another parent.
func (d *draft) lowerRemoved(c *composite, n NamedOp, parent string) ([]NamedOp, error) {
	sh := c.sources[0]
	from := text(n.Base[sh.Source.Parent])
	own := strings.TrimSuffix(n.ID, "@"+from)
	if from == "" || d.Record(sh.Slot, from).Status() == Missing {
		return nil, missing(c, n.ID)
	}
	left, err := d.array(sh, from)
	if err != nil {
		return nil, err
	}
	isHidden := slices.ContainsFunc(sh.itemRows(from, left), func(row Row) bool { return row.ID == own })
	if _, isElsewhere := d.row(c, own, d); isHidden || isElsewhere && own == n.ID {
		return nil, missing(c, n.ID)
	}
	set := changes(n.Base, n.Set)
	if n.Op == Delete.String() || len(set) == 0 && parent == from {
		return []NamedOp{{Op: Update.String(), Collection: sh.Name, ID: from}}, nil
	} else if !sh.isWhole(n.Base) {
		return nil, missing(c, n.ID)
	}
	move := NamedOp{Op: Update.String(), Collection: c.name, ID: own,
		Set: map[string]any{sh.Source.Parent: parent}, Base: map[string]any{sh.Source.Parent: from}}
	if IsDerivedIn(from, own) {
		own = strings.TrimPrefix(own, from)
	}
	was, is := map[string]any{}, map[string]any{}
	for name := range sh.fields[0].def.Type.Of.Fields {
		was[name], is[name] = n.Base[name], n.Base[name]
	}
	maps.Copy(is, set)
	for _, item := range []map[string]any{was, is} {
		item["id"] = own
		maps.DeleteFunc(item, func(_ string, v any) bool { return v == nil })
	}
	base := slices.Clone(left)
	if !same(was, is) {
		base = append(base, was)
	}
	back := d.writeArray(sh, from, append(left, is), base)
	if back.disputed = true; parent == from {
		return []NamedOp{back}, nil
	}
	return []NamedOp{back, move}, nil
}

// withoutUnseenTwin returns a record's array less an item that has come since the author's cursor, with the key of one that the
// author adds. The write then has neither in its base, so that they merge.
func (d *draft) withoutUnseenTwin(c *composite, parent string, array []any, added map[string]any) []any {
	sh, keys := c.sources[0], d.eras[len(d.eras)-1].keys
	key := keys[sh.fields[0].slot.id]
	for s := sh.fields[0].slot; key == "" && s.source != nil; s = s.source {
		key = keys[s.source.id]
	}
	hasKey := func(item any) bool { return added[key] != nil && same(item.(map[string]any)[key], added[key]) }
	at, then := slices.IndexFunc(array, hasKey), d.asSeen()
	if at < 0 || then == nil || d.Top.Record(sh.Slot, parent) != nil {
		return array
	}
	view, _ := d.view(sh, subject{parent, cmp.Or(then.Record(sh.Slot, parent), &Record{}), then})
	if slices.ContainsFunc(keyed(view[schema.ItemsField]), func(item map[string]any) bool { return hasKey(item) }) {
		return array
	}
	return slices.Delete(array, at, at+1)
}
