package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// A device resolves an edit against the records that it shows, but its user may have been looking at an older view. Ana opens a
// form, Bo's change to the postcode arrives, and she saves. Only the form's base tells that she has not seen his write, so the
// device works out from that which writes she has missed. The TypeScript SDK does the same, in edit/form.ts and edit/ops.ts.

// A Device is what a device knows of the space that it edits.
type Device struct {
	Space
	// HasCopy is false if the space shows nothing but pending edits.
	HasCopy bool
	// PendingFrom is the first position of those edits.
	PendingFrom uint64
	// Salt is unique to the edit, so that its new items are never those which another device has made.
	Salt string
}

// A StaleBase is a part of a record that is no longer as the author of an op saw it.
type StaleBase struct {
	Table schema.Slot
	ID    string
	// Saw is the field, with the value that the author saw. It is empty if the author saw nothing of the record.
	Saw Set
	// Missed has the writes that account for the difference.
	Missed []Cell
}

// ResolveOn is [Translator.ResolveIn] for a device. It leaves out the values that are only sent back, and returns the stale bases.
func (t *Translator) ResolveOn(version uint32, named []NamedOp, device *Device) ([]Op, []StaleBase, error) {
	d := &draft{Translator: t, version: version, named: named, under: device.Space, device: device}
	ops, err := d.resolveAll()
	return ops, d.staleBases, err
}

// compareWithShown compares a device's op, and the base that came with it, with the record that the device shows.
// asked is the kind that the app gave, since the delete of a part has become an update.
func (d *draft) compareWithShown(sh *shape, asked OpKind, op *Op, base map[string]any) {
	if d.device == nil || d.under.Record(op.Table, op.ID).Status() != Live || d.look() != nil {
		return
	}
	of := subject{op.ID, d.Record(op.Table, op.ID), d}
	if asked == Delete {
		d.noteRemoval(sh, of, base)
		return
	}
	isValid := d.Validate(d.version, []Op{*op}) == nil
	if isValid {
		op.LeaveOut(d.unchanged(sh, of, op))
	}
	for i := range op.Sets {
		set := &op.Sets[i]
		if f := sh.bySlot[set.Slot]; f != nil && set.Base != "" && !set.IsFill() && !d.noteIfStale(sh, of, f, set.Base.Apply(set.Value)) {
			set.Base = "" // the device has a better one, since a zero on show may stand in for nothing
		}
	}
	if isValid {
		op.LeaveOut(d.SentBack(d.version, op, d))
	}
}

// unchanged returns the slots to which an op writes what they show, among other fields or from a form. Such a write could only undo a
// colleague's. It stays if what is shown is not really there: a pending write, which may yet be rejected, or the zero of a field with
// no value. And to add a number, a word or an item is a change even if a colleague has just done the same.
func (d *draft) unchanged(sh *shape, of subject, op *Op) (slots []schema.Slot) {
	given := slices.DeleteFunc(slices.Clone(op.Sets), func(set Set) bool { return set.IsFill() || sh.isListLink(set.Slot) || sh.isListOrder(set.Slot) })
	isAlone := len(given) < 2 && !slices.ContainsFunc(given, func(set Set) bool { return set.Base != "" })
	if isAlone || !d.device.HasCopy || d.asksForZeros(op) {
		return nil
	}
	shown, _ := d.view(sh, of)
	for _, set := range given {
		f := sh.bySlot[set.Slot]
		adds := set.Base != "" && slices.ContainsFunc(d.rulesSetBy(set.Slot, d.version), func(r Rule) bool { return r != Last })
		if f == nil || f.condition != nil || adds || op.Kind == Create && d.IsStructure(f.id) {
			continue
		}
		isPending := func(c Cell) bool { return c.Slot == f.id && c.Position >= d.device.PendingFrom }
		isUnset := f.def.Required && f.fallback == value.Null && d.lastOverwritten(of.Cells, f.slot) < 0
		if v, ok := lookUp(shown, f.path); ok && same(v, set.Value.Decode()) && !isUnset && !slices.ContainsFunc(of.Cells, isPending) {
			slots = append(slots, f.id)
		}
	}
	return slots
}

// noteIfStale reports whether a field differs from what the author saw. It then takes back the field's writes, newest first, until
// it does not. If the write that the author saw has been pruned, all but the create count as missed.
func (d *draft) noteIfStale(sh *shape, of subject, f *field, saw value.Raw) bool {
	readsAsSeen := func(end int) bool {
		earlier, shown := *of.Record, map[string]any{}
		earlier.Cells = of.Cells[:end:end]
		d.read(sh, subject{of.id, &earlier, d}, []*field{f}, shown)
		v, _ := lookUp(shown, f.path)
		return same(v, saw.Decode()) || saw == value.Null && d.Values(of.id, &earlier, d, []schema.Slot{f.id})[0] == nil
	}
	if readsAsSeen(len(of.Cells)) {
		return false
	}
	found := StaleBase{Table: sh.Slot, ID: of.id, Saw: Set{Slot: f.id, Value: saw}}
	for end := len(of.Cells); end > 0; end-- {
		c := &of.Cells[end-1]
		if c.Position == 0 || !d.Moves(c.Slot, f.id) { // the first is of this edit
			continue
		} else if readsAsSeen(end) || c.Position == of.Born/MaxOps && len(found.Missed) > 0 {
			break
		} else if !d.isPartOf(c, of, f, saw) {
			found.Missed = append(found.Missed, *c)
		}
	}
	d.staleBases = append(d.staleBases, found)
	return true
}

// isPartOf reports whether a write is to one part of a field, and a value of the whole field has that part as it wrote it.
func (d *draft) isPartOf(c *Cell, of subject, f *field, whole value.Raw) bool {
	if c.Slot == f.id || c.Value == value.Null || c.Merge != nil || !f.def.Type.Holds(whole) {
		return false
	}
	alone := &Record{Born: of.Born, Cells: []Cell{{Set: Set{Slot: f.id, Value: whole}}}}
	return same(c.Value.Decode(), d.Values(of.id, alone, d, []schema.Slot{c.Slot})[0])
}

// noteRemoval compares all that the author of a delete saw of a record, since the delete hides all of it.
func (d *draft) noteRemoval(sh *shape, of subject, base map[string]any) {
	for _, f := range sh.fields {
		if seen, said := lookUp(base, f.path); said {
			if saw, err := value.Encode(seen); err == nil {
				d.noteIfStale(sh, of, f, saw)
			}
		}
	}
	for _, list := range sh.lists {
		seen, said := lookUp(base, list.List.Path)
		items, err := list.asItems(seen)
		if !said || err != nil {
			continue
		}
		known := map[string]map[string]any{}
		for i, was := range d.seenItems(&wholeList{shape: list, parent: of.id, base: items}) {
			if was.now != nil && i < len(items) {
				known[was.now.id] = items[i]
			}
		}
		for _, item := range d.items(list, of.id, d) {
			if known[item.id] != nil {
				d.noteRemoval(list, item.subject, known[item.id])
			} else if list.List.Form != schema.AsFirst || len(items) == 0 {
				d.noteUnseen(list, item.subject)
			}
		}
	}
}

// noteUnseen says that a device's user has seen nothing of an item.
func (d *draft) noteUnseen(list *shape, of subject) {
	if d.device != nil {
		missed := slices.DeleteFunc(slices.Clone(of.Cells), func(c Cell) bool { return c.Position == 0 })
		d.staleBases = append(d.staleBases, StaleBase{Table: list.Slot, ID: of.id, Missed: missed})
	}
}

// baseOnDevice returns an array with one item as an op says that its author saw it, or nil if the item is still like that.
func baseOnDevice(sh *shape, array []any, index int, n NamedOp) (base []any) {
	item := maps.Clone(array[index].(map[string]any))
	for name, seen := range n.Base {
		_, written := n.Set[name]
		if name == "id" || sh.fields[0].def.Type.Of.Fields[name].Kind == "" || !written && n.Op != Delete.String() || same(seen, item[name]) {
			continue
		} else if item[name] = seen; seen == nil {
			delete(item, name)
		}
		base = slices.Clone(array)
		base[index] = item
	}
	return base
}
