package lens

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/expr"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// A version can show things that are not stored as records of their own, such as an item of an array, or the first
// item of a list. To lower an op on such a thing is to rewrite it as the ops that an older app would have made. The
// writer does that, using the records that it holds. So the log, verdicts, conflicts and merging see only ordinary
// ops.

// ErrNeedsRecords is how [Translator.Resolve] refuses an edit that only [Translator.ResolveIn] can take.
var ErrNeedsRecords = &Error{Invalid, "the edit can only be resolved against the records of its space"}

// Lowers reports whether any edit of a version can need the records of its space.
func (t *Translator) Lowers(version uint32) bool {
	v := t.catalog.Version(version)
	return v != nil && slices.ContainsFunc(v.Tables, func(table schema.Table) bool {
		return table.Source != nil || table.List != nil && table.List.Form != ""
	})
}

// A ScatteredSpace is a [Space] that also has records which have moved to others. No value may pass from one space to another.
type ScatteredSpace interface {
	// Home returns the space to which a record has moved, or "".
	Home(table schema.Slot, id string) string
}

// A draft is an edit that is being resolved.
type draft struct {
	*Translator
	version uint32
	named   []NamedOp // the whole edit
	ops     []Op
	under   Space // may be nil
	// blind says that the author may not have seen the records, but only named some of them.
	blind bool
	// amongDeleted says that an item may be in a record that a delete hides.
	amongDeleted bool
	// amongRemoved says that an item which is nowhere may have been removed unseen.
	amongRemoved bool
	// device is set if the author is one. It is told of staleBases.
	device     *Device
	staleBases []StaleBase

	// placed has the ids of the items that the edit has written so far.
	placed map[string]bool
	// found has, once an op has needed them, the rows of the items that the edit names.
	found map[foundIn]map[string]Row

	// listed has, once an item has needed them, the ids in each whole list that the edit writes, by the list and its parent.
	listed map[key]map[string]bool

	// Overlay has, once an op has needed it, the space after so many of the ops.
	Overlay
	applied int
}

// look brings the overlay up to date. It does not judge the ops.
func (d *draft) look() error {
	if d.under == nil {
		return ErrNeedsRecords
	} else if d.Top == nil {
		d.Overlay = Overlay{d.under, NewState(d.Translator)}
	}
	for ; d.applied < len(d.ops); d.applied++ {
		op := &d.ops[d.applied]
		r, sets := d.Record(op.Table, op.ID).Clone(), op.Sets
		if op.Kind == Create && r.Born != 0 {
			sets = WithoutFills(sets)
		}
		r.Born, r.Deleted = cmp.Or(r.Born, value.MaxSafeInt-MaxOps+uint64(d.applied)), op.Kind == Delete
		if r.Deleted {
			r.Deletion.Position = value.MaxSafeInt
		}
		for _, set := range sets {
			r.Cells = append(r.Cells, Cell{Set: Set{Slot: set.Slot, Value: set.Value}})
		}
		d.Top.Put(op.Table, op.ID, r)
	}
	return nil
}

// lower returns the ops on a composite's sources that an op on it stands for.
func (d *draft) lower(c *composite, n NamedOp) ([]NamedOp, error) {
	if err := d.look(); err != nil {
		return nil, err
	}
	if n.Op == Restore.String() && c.kind != schema.Items {
		if sh := c.holder(n.ID, d); sh != nil {
			n.Collection = sh.Name
			return []NamedOp{n}, nil
		}
		for _, sh := range c.sources {
			if id := strings.TrimSuffix(n.ID, sh.placeMark()); !d.Record(sh.Slot, id).isUnwritten() {
				n.Collection, n.ID = sh.Name, id
				return []NamedOp{n}, nil
			}
		}
		return nil, missing(c, n.ID)
	}
	n.Set = maps.Clone(n.Set)
	if n.Set["id"] == any(n.ID) {
		delete(n.Set, "id")
	}
	switch c.kind {
	case schema.Items:
		return d.lowerItem(c, n)
	case schema.Union:
		return d.lowerUnion(c, n)
	}
	return d.lowerEntity(c, n)
}

func missing(c *composite, id string) error {
	return &Error{RecordMissing, fmt.Sprintf("%s %s does not exist", c.name, quote(id))}
}

// lowerUnion sends an op to the source that has its record, or for a new one to that which its tag names.
func (d *draft) lowerUnion(c *composite, n NamedOp) ([]NamedOp, error) {
	named := func(sh *shape) bool {
		f := sh.bySlot[sh.Source.Fixed[0]]
		if f == nil {
			return false
		}
		v, _ := lookUp(n.Set, f.path)
		return v == f.def.Default
	}
	i := slices.Index(c.sources, c.holder(n.ID, d))
	creates, tagged := n.Op == Create.String(), slices.IndexFunc(c.sources, named)
	if creates && tagged >= 0 {
		i = tagged
	}
	if !creates || slices.ContainsFunc(c.sources, func(sh *shape) bool { return strings.HasSuffix(n.ID, sh.placeMark()) }) {
		if row, ok := d.row(c, n.ID, d); ok && (!creates || tagged < 0 || c.sources[tagged].Table == row.Table) {
			i, n.ID = slices.IndexFunc(c.sources, func(sh *shape) bool { return sh.Table == row.Table }), row.Record
		}
	}
	sh := c.sources[max(i, 0)]
	n.Collection = sh.Name
	return []NamedOp{n}, d.dropFixed(sh, &n)
}

// lowerEntity creates or restores a record that so far was only implied. A create need not give an id.
func (d *draft) lowerEntity(c *composite, n NamedOp) ([]NamedOp, error) {
	sh := c.sources[0]
	if n.Collection = sh.Name; n.ID == "" && n.Op == Create.String() {
		key := make([]any, len(sh.Source.Fixed))
		for i, slot := range sh.Source.Fixed {
			if f := sh.bySlot[slot]; f != nil {
				key[i], _ = lookUp(n.Set, f.path)
			}
		}
		if n.ID = expr.ToJSON(key); len(key) == 1 && d.slot(sh.Source.Fixed[0]).def.Type.Kind == schema.String {
			n.ID = text(key[0])
		}
	}
	status := d.Record(sh.Slot, n.ID).Status()
	if err := d.dropFixed(sh, &n); err != nil || status == Live || status == Missing && n.Op == Create.String() {
		return []NamedOp{n}, err
	}
	switch _, implied := d.row(c, n.ID, d); {
	case implied:
		if !d.Record(sh.Slot, n.ID).isUnwritten() {
			d.ops = append(d.ops, Op{Kind: Restore, Table: sh.Slot, ID: n.ID})
		}
		if status == Missing {
			d.ops = append(d.ops, Op{Kind: Create, Table: sh.Slot, ID: n.ID}) // with no fills, so that it shows what it did
		}
	case status == Missing:
		return nil, missing(c, n.ID)
	}
	return []NamedOp{n}, nil
}

// dropFixed takes out of an op the fields that follow from which record it is. They must be right.
func (d *draft) dropFixed(sh *shape, n *NamedOp) error {
	view, _ := d.view(sh, subject{n.ID, &Record{Born: 1}, d})
	for _, slot := range sh.Source.Fixed {
		f := sh.bySlot[slot]
		if f == nil {
			continue
		}
		fixed, _ := lookUp(view, f.path)
		if given, ok := lookUp(n.Set, f.path); ok && !reflect.DeepEqual(given, fixed) {
			return fmt.Errorf("%s is %s, and says which record this is, so it cannot change: create another", f.path, quote(fixed))
		}
		delete(n.Set, f.path)
	}
	return nil
}

// lowerItem writes the whole array that holds an item, and the one that it leaves if it moves.
func (d *draft) lowerItem(c *composite, n NamedOp) (ops []NamedOp, err error) {
	sh, creates, deletes := c.sources[0], n.Op == Create.String(), n.Op == Delete.String()
	parent, position := cmp.Or(text(n.Set[sh.Source.Parent]), n.Parent), n.Set[sh.Source.Position]
	isMeant := d.blind && !creates && len(n.Set) == 1 // see [Op.SinglesOut]
	delete(n.Set, sh.Source.Parent)
	delete(n.Set, sh.Source.Position)
	for _, name := range slices.Sorted(maps.Keys(n.Set)) {
		if name == "id" || sh.fields[0].def.Type.Of.Fields[name].Kind == "" {
			return nil, fmt.Errorf("there is no field %s to set", quote(name))
		}
	}

	if parent != "" {
		d.Record(sh.Slot, parent) // so that a [ScatteredSpace] fetches it, even if it has yet to find the item
	}
	row, exists := Row{}, false
	if creates {
		row, exists = d.createdRow(c, n.ID, parent)
	} else if row, exists = d.itemRow(c, n); !exists && d.amongDeleted {
		row, exists = d.deletedItemRow(sh, n)
	}
	// A cursor may say less than its author has seen, so only the op's own base can show that a value is unchanged.
	asSeen := n
	if exists && parent != "" && parent != row.Record || !exists && !creates {
		asSeen.Base = d.baseAsSeen(c, n)
	}
	from, isFirst := text(asSeen.Base[sh.Source.Parent]), !d.placed[n.ID]
	if d.placed == nil {
		d.placed = map[string]bool{}
	}
	if d.placed[n.ID] = true; !exists && !creates && from != "" {
		row, exists = d.movedItemRow(c, asSeen)
	}
	switch {
	case !creates && !deletes && n.Op != Update.String():
		return nil, errors.New("op must be create, update or delete: an item that was deleted is created again")
	case creates && (parent == "" || !IsID(n.ID) || isDerived(n.ID)):
		return nil, fmt.Errorf("it needs %s, and an id that does not start with %s", sh.Source.Parent, derivedMark)
	case !creates && !exists && d.amongRemoved && isFirst:
		return d.lowerRemoved(c, asSeen, cmp.Or(parent, from))
	case !creates && !exists:
		return nil, missing(c, n.ID)
	}

	item, index := map[string]any{"id": n.ID}, -1
	if exists {
		array, err := d.array(sh, row.Record)
		if err != nil {
			return nil, err
		}
		item, index = array[row.index].(map[string]any), row.index
		// What has only been sent back is not written.
		maps.DeleteFunc(n.Set, func(name string, v any) bool {
			seen, said := n.Base[name]
			return said && same(v, seen) || !said && !isMeant && same(v, item[name]) && !d.mayUndoHeld(sh, row.Record, item, name)
		})
		if parent == "" || parent == text(n.Base[sh.Source.Parent]) {
			parent = row.Record
		}
		if same(position, n.Base[sh.Source.Position]) {
			position = nil
		}
		base, guessed := baseFor(array, row.index, n)
		if d.device != nil {
			base = baseOnDevice(sh, array, row.index, n)
		}
		ops = []NamedOp{d.writeArray(sh, row.Record, slices.Delete(array, index, index+1), base)}
		// To move or delete an item that a colleague has moved undoes that, although no array shows it.
		ops[0].guessed, ops[0].disputed = guessed && d.blind, isFirst && from != "" && from != row.Record && (deletes || parent != row.Record)
	}
	if deletes {
		return ops, nil
	}
	if !exists || parent != row.Record {
		if all, ok := d.under.(ScatteredSpace); ok && exists && all.Home(sh.Slot, parent) != all.Home(sh.Slot, row.Record) {
			return nil, &Error{RecordMissing, fmt.Sprintf("%s %s cannot belong to %s, since the two are not in one space", c.name, quote(n.ID), quote(parent))}
		} else if exists && (len(row.Untranslated) > 0 || d.holdsMore(sh, row)) {
			return nil, errors.New("to move it would lose a value that this version cannot show")
		}
		array, err := d.array(sh, parent)
		if err != nil {
			return nil, err
		} else if !exists {
			array = d.withoutUnseenTwin(c, parent, array, n.Set)
		}
		item["id"], index = n.ID, len(array)
		base := slices.Clone(array)
		if d.device != nil && d.under.Record(sh.Slot, parent).Status() != Missing {
			base = nil // a device gives its own to a record that it has
		}
		ops = append(ops, d.writeArray(sh, parent, array, base))
	}
	for name, v := range n.Set {
		if item[name] = v; v == nil {
			delete(item, name)
		}
	}
	last := ops[len(ops)-1].Set
	array := last[schema.ItemsField].([]any)
	if position, placed := position.(float64); placed {
		index = int(min(max(position, 0), float64(len(array))))
	}
	last[schema.ItemsField] = slices.Insert(array, index, any(item))
	return ops, nil
}

// itemRow returns the row that an op means. Where old apps choose the ids, two records may have items with the
// same one, and which row has it can change. So if the op's base names a parent, the item is looked for only there.
func (d *draft) itemRow(c *composite, n NamedOp) (Row, bool) {
	sh := c.sources[0]
	parent, named := n.Base[sh.Source.Parent].(string)
	if !named || sh.givesIDs() {
		return d.row(c, n.ID, d)
	} else if strings.HasSuffix(n.ID, "@"+parent) { // it may have been marked more than once
		if row, ok := d.row(c, n.ID, d); ok && row.Record == parent {
			return row, true
		}
	}
	for _, row := range d.rowsOf(sh, subject{parent, d.Record(sh.Slot, parent), d}) {
		if row.ID == n.ID || row.ID+"@"+parent == n.ID {
			return row, true
		}
	}
	return Row{}, false
}

// deletedItemRow returns the item that an op names among the records that a delete hides, if there is only one such.
func (d *draft) deletedItemRow(sh *shape, n NamedOp) (found Row, _ bool) {
	count, parent := 0, text(n.Base[sh.Source.Parent])
	for id, r := range sweep(d, sh.Slot) {
		of := subject{id, r, d}
		if parent != "" && id != parent || d.visible(sh, of) || !d.meets(sh, of) {
			continue
		}
		array, _ := d.array(sh, id)
		for _, row := range sh.itemRows(id, array) {
			if row.ID == n.ID || row.ID+"@"+id == n.ID {
				row.detach()
				found, count = row, count+1
			}
		}
	}
	return found, count == 1
}

// holdsMore reports whether another version, which is neither withdrawn nor retired, holds something in an item that it could not
// work out from the item as the writer sees it. That is all that a move to another record's array can carry.
func (d *draft) holdsMore(sh *shape, row Row) bool {
	// The route is walked from its end, to find the slots that such a version shows or reads through a lens.
	used := map[schema.Slot]bool{}
	for _, v := range d.catalog.Versions() {
		for i := 0; i < len(v.Tables) && !d.catalog.Withdrawn(v.Number) && !d.catalog.Retired(v.Number); i++ {
			for _, f := range v.Tables[i].Fields {
				used[f.Slot] = true
			}
		}
	}
	for _, h := range slices.Backward(sh.fields[0].route) {
		for i := 0; i < len(h.from) && slices.ContainsFunc(h.to, func(s *slot) bool { return used[s.id] }); i++ {
			used[h.from[i].id] = true
		}
	}
	return slices.ContainsFunc(sh.fields[0].route, func(h *hop) bool {
		if !h.remembers() || !used[h.to[0].id] {
			return false
		}
		sides := d.statesOf([]*slot{h.from[0], h.to[0]}, d.Record(sh.Slot, row.Record).Cells)
		near, _ := sides[0].value.([]any)
		far, _ := sides[1].value.([]any)
		if row.index >= min(len(near), len(far)) {
			return false
		}
		alone := make([]any, 1)
		h.items.Run([]any{near[row.index : row.index+1]}, alone)
		return lacks(alone[0], far[row.index:row.index+1], h.to[0].def.Type.Keyed)
	})
}

// array returns a copy of the items in one record of a source. It fails if a lens could not bring them
// to this version, since a write would then replace them all.
func (d *draft) array(sh *shape, id string) ([]any, error) {
	view, untranslated := d.view(sh, subject{id, d.Record(sh.Slot, id).Clone(), d})
	if slices.ContainsFunc(untranslated, func(u Untranslated) bool { return u.Field == schema.ItemsField }) {
		return nil, fmt.Errorf("this version cannot show the %s that %s has", sh.Collection(), quote(id))
	}
	array := []any{}
	for _, item := range keyed(view[schema.ItemsField]) {
		array = append(array, item)
	}
	return array, nil
}

// baseFor returns an array as a blind author of an op on one item can be said to have seen it. What
// it overwrites there is left out, unless it says what it saw, so that is never overwritten quietly.
// There is no base if it clears a field without saying, since that would then look like no change.
// guessed says that something has been left out.
func baseFor(array []any, index int, n NamedOp) (_ []any, guessed bool) {
	base, item := slices.Clone(array), maps.Clone(array[index].(map[string]any))
	for name := range item {
		v, written := n.Set[name]
		if _, said := n.Base[name]; written && v == nil && !said {
			return nil, false
		} else if name != "id" && (written || n.Op == Delete.String()) {
			item[name], guessed = n.Base[name], guessed || !said
		}
	}
	base[index] = item
	return base, guessed
}

func (d *draft) writeArray(sh *shape, id string, array, base []any) NamedOp {
	n := NamedOp{Op: Update.String(), Collection: sh.Name, ID: id, Set: map[string]any{schema.ItemsField: array}}
	if (d.blind || d.device != nil) && base != nil {
		n.Base = map[string]any{schema.ItemsField: base}
	}
	return n
}

// keyed returns the objects of an array, each with an id of its own.
func keyed(array any) (items []map[string]any) {
	identified, _ := expr.Identify(array, "").([]any)
	for _, item := range identified {
		items = append(items, item.(map[string]any))
	}
	return items
}
