package lens

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// addToComposite lowers an op on a row to ops on the composite's sources.
func (d *draft) addToComposite(c *composite, kind OpKind, n NamedOp) (err error) {
	if d.Space == nil {
		return ErrNeedsRecords
	}
	n.Set = maps.Clone(n.Set)
	switch {
	case c.kind == schema.Items:
		return d.addToItem(c, kind, n)
	case kind == Restore:
		err = d.aimRestore(c, &n)
	case c.kind == schema.Union:
		err = d.aimAtUnion(c, kind, &n)
	default:
		err = d.aimAtEntity(c, kind, &n)
	}
	if err != nil {
		return err
	}
	return d.add(n, nil)
}

func missing(c *composite, id string) error {
	return &Error{RecordMissing, fmt.Sprintf("%s %s does not exist", c.name, quote(id))}
}

// aim makes a named op be on one record of a source.
func (n *NamedOp) aim(sh *shape, id string) {
	if n.Set["id"] == any(n.ID) {
		n.Set["id"] = id
	}
	n.Collection, n.ID = sh.Name, id
}

func (d *draft) aimRestore(c *composite, n *NamedOp) error {
	if sh := c.holder(n.ID, d.seen()); sh != nil {
		n.aim(sh, n.ID)
		return nil
	}
	for _, sh := range c.sources {
		if id := strings.TrimSuffix(n.ID, sh.placeMark()); !d.seen().Record(sh.Slot, id).isUnwritten() {
			n.aim(sh, id)
			return nil
		}
	}
	return missing(c, n.ID)
}

// tagged returns the index of the source that some values of a union's row name, or -1.
func (c *composite) tagged(values map[string]any) int {
	return slices.IndexFunc(c.sources, func(sh *shape) bool {
		f := sh.bySlot[sh.Source.Fixed[0]]
		if f == nil {
			return false
		}
		v, _ := lookUp(values, f.path)
		return same(v, f.Def.Default)
	})
}

// aimAtUnion sends an op to the source that has its record, or for a new one to that which its tag names.
func (d *draft) aimAtUnion(c *composite, kind OpKind, n *NamedOp) error {
	tagged := c.tagged(n.Set)
	i, id := slices.Index(c.sources, c.holder(n.ID, d.seen())), n.ID
	if kind == Create && tagged >= 0 {
		i = tagged
	}
	if kind != Create || slices.ContainsFunc(c.sources, func(sh *shape) bool { return strings.HasSuffix(id, sh.placeMark()) }) {
		if row, ok := d.row(c, id, d.seen()); ok && (kind != Create || tagged < 0 || c.sources[tagged].Table == row.Table) {
			i, id = slices.IndexFunc(c.sources, func(sh *shape) bool { return sh.Table == row.Table }), row.Record
		} else if ok && row.Record != id {
			return fmt.Errorf("that is the id of a row of %s, whose kind cannot change: choose another", row.Table.Name)
		}
	}
	if said := c.tagged(n.Base); said >= 0 && said != i && kind != Create { // which record has an id can change
		i, id = said, strings.TrimSuffix(n.ID, c.sources[said].placeMark())
	}
	n.aim(c.sources[max(i, 0)], id)
	return d.dropFixed(c.sources[max(i, 0)], n)
}

// aimAtEntity first creates or restores a record that so far was only implied. A create need not give an id.
func (d *draft) aimAtEntity(c *composite, kind OpKind, n *NamedOp) error {
	sh, id := c.sources[0], n.ID
	if id == "" && kind == Create {
		key := make([]any, len(sh.Source.Fixed))
		for i, slot := range sh.Source.Fixed {
			if f := sh.bySlot[slot]; f != nil {
				key[i], _ = lookUp(n.Set, f.path)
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
	if err := d.dropFixed(sh, n); err != nil || r.IsLive() || !r.Exists() && kind == Create {
		return err
	}
	address := Address{Key: Key{sh.Slot, id}}
	if _, implied := d.row(c, id, d.seen()); !implied && !r.Exists() {
		return missing(c, id)
	} else if implied {
		if !r.Exists() {
			d.push(Op{Address: address, Create: true}) // with no fills, so that it shows what it did
		}
		if r.Deleted() {
			d.push(Op{Address: address, Writes: []Write{{Set: Set{DeletedSlot, False}, Base: value.MakeDiff(True, False)}}})
		}
	}
	return nil
}

// dropFixed takes out of an op the fields that follow from which record it is. They must be right.
func (d *draft) dropFixed(sh *shape, n *NamedOp) error {
	view, _ := d.view(sh, subject{n.ID, &Record{Born: 1}, d.seen()})
	for _, slot := range sh.Source.Fixed {
		f := sh.bySlot[slot]
		if f == nil {
			continue
		}
		fixed, _ := lookUp(view, f.path)
		if given, ok := lookUp(n.Set, f.path); ok && !equal(given, fixed) {
			return fmt.Errorf("%s is %s, and says which record this is, so it cannot change: create another", f.path, quote(fixed))
		}
		delete(n.Set, f.path)
	}
	return nil
}

// addToItem writes the array that holds an item, and then moves the item if it has another parent.
func (d *draft) addToItem(c *composite, kind OpKind, n NamedOp) error {
	sh := c.sources[0]
	f, parent, position := sh.fields[0], cmp.Or(text(n.Set[sh.Source.Parent]), n.Parent), n.Set[sh.Source.Position]
	set, err := sh.itemValues(n.Set)
	if err := cmp.Or(sh.checkItemOp(kind, &n, parent), err); err != nil {
		return err
	}
	row, exists := d.findItem(c, kind, &n, parent)
	holder := cmp.Or(row.Record, text(n.Base[sh.Source.Parent]))
	if !exists && kind == Create {
		holder = parent
	} else if kind == Create && d.OnlyNew {
		return &Error{IDTaken, fmt.Sprintf("%s %s exists already", c.name, quote(n.ID))}
	} else if holder == "" {
		return missing(c, n.ID)
	}
	seenIn := text(n.Base[sh.Source.Parent])
	if parent == "" || kind == Delete || parent == seenIn && (exists || kind == Update) {
		parent = holder
	}
	b := d.newBuilder(sh, kind, &n)
	b.op.ID, b.repeats = holder, n.Set["id"] != nil
	stored, err := d.array(sh, holder)
	if err != nil {
		return err
	}
	base, _ := stored.([]any)
	base, index := slices.Clone(base), row.index
	if !exists {
		index = len(base)
	}
	if !exists && kind != Create { // it has gone since its author saw it, so the server keeps the change as a conflict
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
	if kind != Delete {
		saved = slices.Insert(saved, index, any(item))
	}
	written, notes := b.give(f.Slot, base, saved, nil, false)
	if len(base) > 0 {
		stored = base
	}
	if written != encoded(stored) {
		b.op.Writes = []Write{{Set: Set{f.ID, written}, Base: value.MakeDiff(encoded(stored), written), Items: notes}}
	}
	var missed []Exception
	if d.Program && seenIn != "" && seenIn != holder { // it has not seen the item come to this record
		missed = []Exception{{Slot: f.ID}}
	}
	if kind == Delete && missed != nil {
		b.op.Seen.Except = missed
	}
	if kind == Create && d.OnlyNew { // it must not become one with an item that has its key
		b.op.Seen.Except = []Exception{{Slot: f.ID, NoCursor: true}}
	}
	b.noteWholeCopy()
	if d.push(b.op); parent == holder {
		return nil
	}
	return d.addMove(sh, written.Decode().([]any)[index].(items.Item), holder, parent, position, missed)
}

func (sh *shape) checkItemOp(kind OpKind, n *NamedOp, parent string) error {
	id, hasID := n.Set["id"]
	given, hasParent := n.Set[sh.Source.Parent]
	switch position := n.Set[sh.Source.Position]; {
	case kind == Restore:
		return errors.New("op must be create, update or delete: an item that was deleted is created again")
	case kind == Create && (parent == "" || !IsID(n.ID) || isDerived(n.ID)):
		return fmt.Errorf("it needs %s, and an id that does not start with %s", sh.Source.Parent, derivedMark)
	case len(n.Increment) > 0:
		return errors.New("the fields of an item cannot be incremented, since none has `merge: sum`")
	case len(n.Recount) > 0:
		return errors.New("the fields of an item cannot be recounted, since none has `merge: sum`")
	case hasID && id != any(n.ID):
		return errors.New("id cannot be changed")
	case hasParent && text(given) == "":
		return fmt.Errorf("%s must be the id of a record, not %s", sh.Source.Parent, quote(given))
	case position != nil && placeAt(position, -1, 0) < 0:
		return fmt.Errorf("%s must be a number, not %s", sh.Source.Position, quote(position))
	}
	return nil
}

// placeAt returns the index that a row's position asks for among so many other items, or else the one that it has.
func placeAt(position any, index, others int) int {
	if raw := encoded(position); raw != "" {
		if at, placed := raw.Decode().(float64); placed {
			return int(min(max(at, 0), float64(others)))
		}
	}
	return index
}

func (d *draft) addMove(sh *shape, item items.Item, from, to string, position any, missed []Exception) error {
	array, err := d.array(sh, to)
	if err != nil {
		return err
	}
	id := items.Rehome(items.ID(item), from, to)
	order := slices.DeleteFunc(items.IDs(array), func(other string) bool { return other == id })
	d.push(Op{Address: Address{Key: Key{sh.Slot, from}}, Seen: Sight{Except: missed}, Move: &ItemMove{
		Slot: sh.fields[0].ID, Item: items.ID(item), Value: encoded(item), To: Address{Key: Key{sh.Slot, to}},
		Order: slices.Insert(order, placeAt(position, len(order), len(order)), id),
	}})
	return nil
}

// findItem returns the row that an op means, which may be in a record that a delete hides. Where old apps choose the ids, two
// records may have items with the same one. So if the op names a parent, the item is then looked for only there.
func (d *draft) findItem(c *composite, kind OpKind, n *NamedOp, parent string) (Row, bool) {
	sh, src := c.sources[0], d.seen()
	if kind != Create {
		parent = text(n.Base[sh.Source.Parent])
	}
	if parent != "" {
		for _, row := range d.asRows(sh, subject{parent, src.Record(sh.Slot, parent).Clone(), src}) {
			if row.ID == n.ID || row.ID+"@"+parent == n.ID {
				return row, true
			}
		}
		if !sh.givesIDs() || kind == Create && d.OnlyNew {
			return Row{}, false
		}
	}
	if kind == Create { // only an app can have given an item this id, so only cells that spell it need be read
		return d.row(c, n.ID, mentioning{src, n.ID})
	} else if row, ok := d.row(c, n.ID, src); ok {
		return row, true
	}
	return d.DeletedRow(d.Version, c.name, n.ID, src)
}

// mentioning is a space whose tables are swept only for the records that have some text in a cell.
type mentioning struct {
	Space
	text string
}

func (m mentioning) Keeping(bytes int) { keeping(m.Space, bytes) }

func (m mentioning) Sweep(table schema.Slot) iter.Seq2[string, *Record] {
	mentions := func(c Cell) bool { return c.Wide != nil || strings.Contains(string(c.Value), m.text) }
	return func(yield func(string, *Record) bool) {
		for id, r := range sweep(m.Space, table) {
			if slices.ContainsFunc(r.Cells, mentions) && !yield(id, r) {
				return
			}
		}
	}
}

// givesIDs reports whether only the versions that show a source's items as records give them ids. Otherwise old apps choose
// those, and may give one to the items of several records.
func (sh *shape) givesIDs() bool {
	return slices.ContainsFunc(sh.fields[0].route, func(h *Hop) bool { return h.Items != nil && h.Items.DropsIDs() })
}

// array returns the items in one record of a source, with their hidden ids. It fails if a lens could not bring them
// to this version, since a write would then replace them all.
func (d *draft) array(sh *shape, id string) (any, error) {
	f, src := sh.fields[0], d.seen()
	r := src.Record(sh.Slot, id).Clone()
	got := d.FoldField(f.Slot, d.started(sh.formulas, subject{id, r, src}))[f.Index]
	if d.Program {
		d.rereads.Add(Key{sh.Slot, id}, f.Slot, r.Cells, false)
	}
	if got.Untranslated && d.IsWritten(f.Slot, r.Cells) {
		return nil, fmt.Errorf("this version cannot show the %s that %s has", sh.Collection(), quote(id))
	}
	return got.Value, nil
}
