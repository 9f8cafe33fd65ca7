package lower

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// addToComposite lowers an op on a row to ops on the composite's sources.
func (d *draft) addToComposite(c *lens.Composite, kind lens.OpKind, n step) (err error) {
	if d.Space == nil {
		return ErrNeedsRecords
	}
	n.Set = maps.Clone(n.Set)
	switch {
	case c.Kind == schema.Items:
		return d.addToItem(c, kind, n)
	case kind == lens.Restore:
		err = d.aimRestore(c, &n)
	case c.Kind == schema.Union:
		err = d.aimAtUnion(c, kind, &n)
	default:
		err = d.aimAtEntity(c, kind, &n)
	}
	if err != nil {
		return err
	}
	return d.add(n, nil)
}

func missing(c *lens.Composite, id string) error {
	return &lens.Error{Code: lens.RecordMissing, Reason: fmt.Sprintf("%s %s does not exist", c.Name, lens.Quote(id))}
}

// aim makes a named op be on one record of a source.
func (n *step) aim(sh *lens.Shape, id string) {
	if n.Set["id"] == any(n.ID) {
		n.Set["id"] = id
	}
	n.Collection, n.ID = sh.Name, id
}

func (d *draft) aimRestore(c *lens.Composite, n *step) error {
	if sh := c.Holder(n.ID, d.seen()); sh != nil {
		n.aim(sh, n.ID)
		return nil
	}
	for _, sh := range c.Sources {
		if id := strings.TrimSuffix(n.ID, sh.PlaceMark()); !d.seen().Record(sh.Slot, id).IsUnwritten() {
			n.aim(sh, id)
			return nil
		}
	}
	return missing(c, n.ID)
}

// taggedSource returns the index of the source that some values of a union's row name, or -1.
func taggedSource(c *lens.Composite, values map[string]any) int {
	return slices.IndexFunc(c.Sources, func(sh *lens.Shape) bool {
		f := sh.BySlot[sh.Source.Fixed[0]]
		if f == nil {
			return false
		}
		v, _ := lens.LookUp(values, f.Path)
		return lens.Same(v, f.Def.Default)
	})
}

// aimAtUnion sends an op to the source that has its record, or for a new one to that which its tag names.
func (d *draft) aimAtUnion(c *lens.Composite, kind lens.OpKind, n *step) error {
	tagged := taggedSource(c, n.Set)
	i, id := slices.Index(c.Sources, c.Holder(n.ID, d.seen())), n.ID
	if kind == lens.Create && tagged >= 0 {
		i = tagged
	}
	if kind != lens.Create || slices.ContainsFunc(c.Sources, func(sh *lens.Shape) bool { return strings.HasSuffix(id, sh.PlaceMark()) }) {
		if row, ok := d.RowOf(c, id, d.seen()); ok && (kind != lens.Create || tagged < 0 || c.Sources[tagged].Table == row.Table) {
			i, id = slices.IndexFunc(c.Sources, func(sh *lens.Shape) bool { return sh.Table == row.Table }), row.Record
		} else if ok && row.Record != id {
			return fmt.Errorf("that is the id of a row of %s, whose kind cannot change: choose another", row.Table.Name)
		}
	}
	if said := taggedSource(c, n.Base); said >= 0 && said != i && kind != lens.Create { // which record has an id can change
		i, id = said, strings.TrimSuffix(n.ID, c.Sources[said].PlaceMark())
	}
	n.aim(c.Sources[max(i, 0)], id)
	return d.dropFixed(c.Sources[max(i, 0)], n)
}

// aimAtEntity first creates or restores a record that so far was only implied. A create need not give an id.
func (d *draft) aimAtEntity(c *lens.Composite, kind lens.OpKind, n *step) error {
	sh, id := c.Sources[0], n.ID
	if id == "" && kind == lens.Create {
		key := make([]any, len(sh.Source.Fixed))
		for i, slot := range sh.Source.Fixed {
			if f := sh.BySlot[slot]; f != nil {
				key[i], _ = lens.LookUp(n.Set, f.Path)
			}
		}
		raw, err := value.Encode(key)
		if err != nil {
			return err
		}
		if id = expr.ToJSON(raw.Decode()); len(key) == 1 && d.Slot(sh.Source.Fixed[0]).Def.Type.Kind == schema.String {
			id = text(key[0])
		}
	}
	n.aim(sh, id)
	r := d.seen().Record(sh.Slot, id)
	if err := d.dropFixed(sh, n); err != nil || r.IsLive() || !r.Exists() && kind == lens.Create {
		return err
	}
	address := lens.Address{Key: lens.Key{Table: sh.Slot, ID: id}}
	if _, implied := d.RowOf(c, id, d.seen()); !implied && !r.Exists() {
		return missing(c, id)
	} else if implied {
		if !r.Exists() {
			d.push(lens.Op{Address: address, Create: true}) // with no fills, so that it shows what it did
		}
		if r.Deleted() {
			d.push(lens.Op{Address: address, Writes: []lens.Write{{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.False}, Base: value.MakeDiff(lens.True, lens.False)}}})
		}
	}
	return nil
}

// dropFixed takes out of an op the fields that follow from which record it is. They must be right.
func (d *draft) dropFixed(sh *lens.Shape, n *step) error {
	view, _ := d.ViewOf(sh, lens.Subject{ID: n.ID, Record: &lens.Record{Born: 1}, Src: d.seen()})
	for _, slot := range sh.Source.Fixed {
		f := sh.BySlot[slot]
		if f == nil {
			continue
		}
		fixed, _ := lens.LookUp(view, f.Path)
		if given, ok := lens.LookUp(n.Set, f.Path); ok && !equal(given, fixed) {
			return fmt.Errorf("%s is %s, and says which record this is, so it cannot change: create another", f.Path, lens.Quote(fixed))
		}
		delete(n.Set, f.Path)
	}
	return nil
}

// addToItem writes the array that holds an item, and then moves the item if it has another parent.
func (d *draft) addToItem(c *lens.Composite, kind lens.OpKind, n step) error {
	sh := c.Sources[0]
	f, parent, position := sh.Shown[0], cmp.Or(text(n.Set[sh.Source.Parent]), n.Parent), n.Set[sh.Source.Position]
	set, err := itemValuesOf(sh, n.Set)
	if err := cmp.Or(checkItemOp(sh, kind, &n, parent), err); err != nil {
		return err
	}
	row, exists := d.findItem(c, kind, &n, parent)
	holder := cmp.Or(row.Record, text(n.Base[sh.Source.Parent]))
	if !exists && kind == lens.Create {
		holder = parent
	} else if kind == lens.Create && d.OnlyNew {
		return &lens.Error{Code: lens.IDTaken, Reason: fmt.Sprintf("%s %s exists already", c.Name, lens.Quote(n.ID))}
	} else if holder == "" {
		return missing(c, n.ID)
	}
	seenIn := text(n.Base[sh.Source.Parent])
	if parent == "" || kind == lens.Delete || parent == seenIn && (exists || kind == lens.Update) {
		parent = holder
	}
	b := d.newBuilder(sh, kind, &n)
	b.op.ID, b.repeats = holder, n.Set["id"] != nil
	stored, err := d.array(sh, holder)
	if err != nil {
		return err
	}
	base, _ := stored.([]any)
	base, index := slices.Clone(base), row.Index
	if !exists {
		index = len(base)
	}
	if !exists && kind != lens.Create { // it has gone since its author saw it, so the server keeps the change as a conflict
		base = append(base, b.goneItem(holder))
	}
	item := items.Item{"id": n.ID}
	if index < len(base) {
		item = b.recallItem(b.itemAsRead(c, base[index].(items.Item), set), set)
		base[index] = item
	}
	if item = b.setFields(item, set); index == len(base) {
		item = b.newItem(c, item)
	}
	saved := slices.Delete(slices.Clone(base), index, min(index+1, len(base)))
	if said, isSaid := n.Base[sh.Source.Position]; isSaid && equal(position, said) {
		position = nil
	}
	if parent == holder {
		index = placeAt(position, index, len(saved))
	}
	if kind != lens.Delete {
		saved = slices.Insert(saved, index, any(item))
	}
	written, notes := b.give(f.Slot, base, saved, nil, false)
	if len(base) > 0 {
		stored = base
	}
	if written != lens.Encoded(stored) {
		b.op.Writes = []lens.Write{{Set: lens.Set{Slot: f.ID, Value: written}, Base: value.MakeDiff(lens.Encoded(stored), written), Items: notes}}
	}
	var missed []lens.Exception
	if d.Program && seenIn != "" && seenIn != holder { // it has not seen the item come to this record
		missed = []lens.Exception{{Slot: f.ID}}
	}
	if kind == lens.Delete && missed != nil {
		b.op.Seen.Except = missed
	}
	if kind == lens.Create && d.OnlyNew { // it must not become one with an item that has its key
		b.op.Seen.Except = []lens.Exception{{Slot: f.ID, NoCursor: true}}
	}
	b.noteWholeCopy()
	if d.push(b.op); parent == holder {
		return nil
	}
	return d.addMove(sh, written.Decode().([]any)[index].(items.Item), holder, parent, position, missed)
}

func checkItemOp(sh *lens.Shape, kind lens.OpKind, n *step, parent string) error {
	id, hasID := n.Set["id"]
	given, hasParent := n.Set[sh.Source.Parent]
	switch position := n.Set[sh.Source.Position]; {
	case kind == lens.Restore:
		return errors.New("op must be create, update or delete: an item that was deleted is created again")
	case kind == lens.Create && (parent == "" || !lens.IsID(n.ID) || lens.IsDerived(n.ID)):
		return fmt.Errorf("it needs %s, and an id that does not start with %s", sh.Source.Parent, lens.DerivedMark)
	case len(n.Increment) > 0:
		return errors.New("the fields of an item cannot be incremented, since none has `merge: sum`")
	case len(n.Recount) > 0:
		return errors.New("the fields of an item cannot be recounted, since none has `merge: sum`")
	case hasID && id != any(n.ID):
		return errors.New("id cannot be changed")
	case hasParent && text(given) == "":
		return fmt.Errorf("%s must be the id of a record, not %s", sh.Source.Parent, lens.Quote(given))
	case position != nil && placeAt(position, -1, 0) < 0:
		return fmt.Errorf("%s must be a number, not %s", sh.Source.Position, lens.Quote(position))
	}
	return nil
}

// placeAt returns the index that a row's position asks for among so many other items, or else the one that it has.
func placeAt(position any, index, others int) int {
	if raw := lens.Encoded(position); raw != "" {
		if at, placed := raw.Decode().(float64); placed {
			return int(min(max(at, 0), float64(others)))
		}
	}
	return index
}

func (d *draft) addMove(sh *lens.Shape, item items.Item, from, to string, position any, missed []lens.Exception) error {
	array, err := d.array(sh, to)
	if err != nil {
		return err
	}
	id := items.Rehome(items.ID(item), from, to)
	order := slices.DeleteFunc(items.IDs(array), func(other string) bool { return other == id })
	d.push(lens.Op{Address: lens.Address{Key: lens.Key{Table: sh.Slot, ID: from}}, Seen: lens.Sight{Except: missed}, Move: &lens.ItemMove{
		Slot: sh.Shown[0].ID, Item: items.ID(item), Value: lens.Encoded(item), To: lens.Address{Key: lens.Key{Table: sh.Slot, ID: to}},
		Order: slices.Insert(order, placeAt(position, len(order), len(order)), id),
	}})
	return nil
}

// findItem returns the row that an op means, which may be in a record that a delete hides. Where old apps choose the ids, two
// records may have items with the same one. So if the op names a parent, the item is then looked for only there.
func (d *draft) findItem(c *lens.Composite, kind lens.OpKind, n *step, parent string) (lens.Row, bool) {
	sh, src := c.Sources[0], d.seen()
	if kind != lens.Create {
		parent = text(n.Base[sh.Source.Parent])
	}
	if parent != "" {
		for _, row := range d.AsRows(sh, lens.Subject{ID: parent, Record: src.Record(sh.Slot, parent).Clone(), Src: src}) {
			if row.ID == n.ID || row.ID+"@"+parent == n.ID {
				return row, true
			}
		}
		if !givesIDs(sh) || kind == lens.Create && d.OnlyNew {
			return lens.Row{}, false
		}
	}
	if kind == lens.Create { // only an app can have given an item this id, so only cells that spell it need be read
		return d.RowOf(c, n.ID, lens.Mentioning(src, n.ID))
	} else if row, ok := d.RowOf(c, n.ID, src); ok {
		return row, true
	}
	return d.DeletedRow(d.Version, c.Name, n.ID, src)
}

// givesIDs reports whether only the versions that show a source's items as records give them ids. Otherwise old apps choose
// those, and may give one to the items of several records.
func givesIDs(sh *lens.Shape) bool {
	return slices.ContainsFunc(sh.Shown[0].Route(), func(h *lens.Hop) bool { return h.Items != nil && h.Items.DropsIDs() })
}

// array returns the items in one record of a source, with their hidden ids. It fails if a lens could not bring them
// to this version, since a write would then replace them all.
func (d *draft) array(sh *lens.Shape, id string) (any, error) {
	f, src := sh.Shown[0], d.seen()
	r := src.Record(sh.Slot, id).Clone()
	got := d.FoldField(f.Slot, d.StartedCells(sh, lens.Subject{ID: id, Record: r, Src: src}))[f.Index]
	if d.Program {
		d.rereads.Add(lens.Key{Table: sh.Slot, ID: id}, f.Slot, r.Cells, false)
	}
	if got.Untranslated && d.IsWritten(f.Slot, r.Cells) {
		return nil, fmt.Errorf("this version cannot show the %s that %s has", sh.Collection(), lens.Quote(id))
	}
	return got.Value, nil
}
