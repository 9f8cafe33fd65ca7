package lens

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/expr"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
)

// This file lowers a write of a whole list to ops on its items. It does so against the list as its author saw it,
// so the write leaves alone any item that the author had not heard of, as a device's would.

// A Sight says whether the author of an edit had seen an item in its list.
type Sight uint8

// The sights.
const (
	Unsure Sight = iota
	Seen
	Unseen
)

// A SightedSpace knows something of what the author of an edit had seen of it.
type SightedSpace interface {
	Space
	// Sight is given an item, and the stamp of the write that put it into its list.
	Sight(table schema.Slot, id string, placed *Stamp) Sight
	// AsSeen returns the records as they were at the author's cursor, as far as that is known, or nil if it has missed nothing or gave none.
	AsSeen() Space
	// OnlyCreates reports whether the edit's creates are only for new records.
	OnlyCreates() bool
	// Held returns what the author's held edits would write to a record.
	Held(table schema.Slot, id string) []Set
}

func (d *draft) sightOf(list *shape, of item) Sight {
	space, sighted := d.under.(SightedSpace)
	var placed *Stamp
	for i := range of.Cells {
		if of.Cells[i].Slot == list.Link.Slot {
			placed = &of.Cells[i].Stamp
		}
	}
	switch {
	case !d.blind || placed.Position == 0: // this edit has put it there
		return Seen
	case sighted:
		return space.Sight(list.Slot, of.id, placed)
	}
	return Unsure
}

// A wholeList is a write of one parent's list. Each item is given as an op's set.
type wholeList struct {
	*shape
	parent string
	wanted []map[string]any
	// base is the list as the author says that it saw it, or nil if it does not say.
	base []map[string]any
	// creates says that the write is in a create of a record which turns out to exist.
	creates bool
}

// A seenItem is an item as an author saw it.
type seenItem struct {
	fields map[string]any
	now    *item // is nil if it has left the list
}

// seenItems returns the items that the author of a write saw.
func (d *draft) seenItems(w *wholeList) (seen []seenItem) {
	present := d.items(w.shape, w.parent, d)
	if w.base == nil || w.List.Form == schema.AsFirst {
		present = slices.DeleteFunc(present, func(of item) bool { return d.sightOf(w.shape, of) == Unseen })
	}
	for i := range present {
		fields, _ := d.document(w.shape, present[i].subject)
		seen = append(seen, seenItem{fields, &present[i]})
	}
	if w.base == nil || w.List.Form == schema.AsFirst {
		return seen
	}
	said := make([]seenItem, len(w.base))
	for i, at := range pairItems(w.base, seen) {
		if said[i].fields = w.base[i]; at >= 0 {
			said[i].now = seen[at].now
		}
	}
	return said
}

// pairItems returns the index of the seen item that each of some others is, or -1. An item is that whose id it names,
// or else one that is like it.
func pairItems(items []map[string]any, seen []seenItem) []int {
	byID, taken := map[any]int{}, map[int]bool{}
	for at, s := range seen {
		if s.now != nil {
			byID[s.now.id] = at
		} else if id, named := s.fields["id"].(string); named {
			byID[id] = at
		}
	}
	found := slices.Repeat([]int{-1}, len(items))
	var anonymous, free []int
	var given, shown []any
	for i, item := range items {
		if id, named := item["id"].(string); !named {
			anonymous, given = append(anonymous, i), append(given, item)
		} else if at, known := byID[id]; known {
			found[i], taken[at] = at, true
		}
	}
	for at, s := range seen {
		if fields := maps.Clone(s.fields); !taken[at] {
			delete(fields, "id")
			free, shown = append(free, at), append(shown, fields)
		}
	}
	for i, at := range expr.Align(given, shown, "") {
		if at >= 0 {
			found[anonymous[i]] = free[at]
		}
	}
	return found
}

// replace returns the ops for a write of a whole list.
func (d *draft) replace(w *wholeList) (ops []NamedOp, _ error) {
	if err := d.look(); err != nil {
		return nil, err
	}
	var seen []seenItem
	if d.Record(w.Link.Table, w.parent).Status() != Missing {
		seen = d.seenItems(w)
	}
	if w.List.Form == schema.AsFirst {
		return d.replaceFirst(w, seen), nil
	}
	found := pairItems(w.wanted, seen)
	// Unplaced items stand at the end, so positions are needed only if the order is not already right.
	kept := slices.DeleteFunc(slices.Clone(found), func(at int) bool { return at < 0 })
	inOrder := slices.IsSorted(kept) && slices.Equal(kept, found[:len(kept)])
	stays := make([]bool, len(seen))
	for i, item := range w.wanted {
		n, was := NamedOp{Op: Create.String(), Collection: w.Name, Parent: w.parent, Set: item}, seenItem{}
		if found[i] >= 0 {
			was, stays[found[i]] = seen[found[i]], true
		}
		switch n.ID, _ = item["id"].(string); {
		case was.now != nil && w.creates:
			n.ID = was.now.id
		case was.now != nil:
			n = w.change(was, item)
		case was.fields != nil && len(changes(was.fields, item)) == 0:
			continue // a colleague has removed it, and the author has not worked on it
		case n.ID == "":
			n.ID = d.freeID(w.shape, w.parent, i, item)
		case was.fields == nil:
			n.ID, n.Set = d.copyIfTaken(w, n.ID, item)
		}
		if !inOrder {
			n.Position = "d" + BornKey(uint64(i))[6:] // in a fractional index, 'd' announces four digits
		}
		if len(n.Set) > 0 || n.Position != "" || was.now == nil {
			ops = append(ops, n)
		}
	}
	for at, was := range seen {
		// A list that cannot be updated whole loses only items that the author surely knew.
		if !stays[at] && was.now != nil && (w.List.Form != "" || w.base != nil || d.sightOf(w.shape, *was.now) == Seen) {
			ops = append(ops, w.removal(was))
		}
	}
	return ops, nil
}

// replaceFirst writes or deletes the first item, and leaves the others. A new one has an id that any
// writer would give it, so that two who both find the list empty make one item, and not two.
func (d *draft) replaceFirst(w *wholeList, seen []seenItem) []NamedOp {
	var first *item
	if d.Record(w.Link.Table, w.parent).Status() != Missing {
		if present := d.items(w.shape, w.parent, d); len(present) > 0 {
			first = &present[0]
		}
	}
	switch {
	case w.base != nil && reflect.DeepEqual(w.base, w.wanted):
		return nil
	case first != nil && len(w.wanted) > 0:
		// If another item has come first unseen, the write goes to that one, or it would not show.
		was := seenItem{now: first}
		if len(w.base) > 0 {
			was.fields = w.base[0]
		} else if len(seen) > 0 {
			was.fields = seen[0].fields
		}
		if w.base != nil && len(w.base) == 0 {
			d.noteUnseen(w.shape, first.subject)
		}
		n := w.change(was, w.wanted[0])
		n.disputed = len(seen) == 0 || seen[0].now.id != first.id || d.sawAnother(w, seen[0])
		return []NamedOp{n}
	case len(seen) > 0 && w.List.Scalar && d.sawAnother(w, seen[0]): // that one may hold more, so it only loses its value
		f := w.fields[0]
		return []NamedOp{{Op: Update.String(), Collection: w.Name, ID: seen[0].now.id, Set: map[string]any{f.path: f.cleared().Value.Decode()}, disputed: true}}
	case len(seen) > 0 && len(w.base) > 0 && !isAnonymous(w.base[0]) && d.sawAnother(w, seen[0]):
		return nil // the item that the author saw has gone already
	case len(seen) > 0:
		// An item whose one field is null shows as null, so to send that back is not to remove it.
		if w.List.Scalar && seen[0].fields[w.fields[0].path] == nil {
			return nil
		} else if len(w.base) > 0 {
			seen[0].fields = w.base[0]
		}
		return []NamedOp{w.removal(seen[0])}
	case len(w.wanted) == 0:
		return nil
	}
	n := NamedOp{Op: Create.String(), Collection: w.Name, Parent: w.parent, Set: w.wanted[0]}
	if n.ID, _ = w.wanted[0]["id"].(string); n.ID == "" {
		n.ID = firstID(w.shape, w.parent, func(id string) bool {
			r := d.Record(w.Slot, id)
			return r.Status() != Missing && (r.Deleted || r.Text(w.Link.Slot) != w.parent || !d.meets(w.shape, subject{id, r, d}))
		})
	} else {
		n.ID, n.Set = d.copyIfTaken(w, n.ID, n.Set)
	}
	return []NamedOp{n}
}

// sawAnother reports whether a base shows that its author saw another item as the first. It does if it has another id, or if it
// differs from an item that has not changed since the author's cursor.
func (d *draft) sawAnother(w *wholeList, first seenItem) bool {
	space, sighted := d.under.(SightedSpace)
	if !sighted || len(w.base) == 0 {
		return false
	} else if id, named := w.base[0]["id"].(string); named {
		return id != first.now.id
	}
	return len(changes(first.fields, w.base[0])) > 0 && !slices.ContainsFunc(first.now.Cells, func(c Cell) bool {
		return space.Sight(w.Slot, first.now.id, &Stamp{Position: cmp.Or(c.Position, math.MaxUint64)}) != Seen // even if it is the author's own
	})
}

// firstID returns the id for a new first item of a list: "ada~4100", or else "ada~4100-1" and so on.
func firstID(list *shape, parent string, taken func(id string) bool) string {
	stem := fmt.Sprint(parent, derivedMark, list.Slot)
	id := stem
	for n := 1; taken(id); n++ {
		id = fmt.Sprint(stem, "-", n)
	}
	return id
}

// change returns an update of those fields of an item that the author has changed.
func (w *wholeList) change(was seenItem, wanted map[string]any) NamedOp {
	n := NamedOp{Op: Update.String(), Collection: w.Name, ID: was.now.id, Set: changes(was.fields, wanted)}
	if len(w.base) > 0 {
		n.Base = was.fields
	}
	return n
}

// removal returns a delete of an item, with what the author says that it saw of that.
func (w *wholeList) removal(was seenItem) NamedOp {
	n := NamedOp{Op: Delete.String(), Collection: w.Name, ID: was.now.id}
	if len(w.base) > 0 {
		n.Base = was.fields
	}
	return n
}

func changes(was, wanted map[string]any) map[string]any {
	set := maps.Clone(wanted)
	maps.DeleteFunc(set, func(key string, v any) bool {
		old, known := was[key]
		return key == "id" || known && reflect.DeepEqual(v, old)
	})
	return set
}

// contentID returns an id that depends on an item's content, so two writes choose the same only for items that are alike.
// nth tells apart the equal items of one write. A device never resolves an edit twice, so its ids are its own.
func (d *draft) contentID(list *shape, parent string, nth int, item map[string]any) string {
	if d.device != nil {
		parent += "/" + d.device.Salt
	}
	return mintID(list, parent+expr.ToJSON(item), nth)
}

// freeID returns an id that no item of a list has had.
func (d *draft) freeID(list *shape, parent string, index int, item map[string]any) string {
	id := d.contentID(list, parent, index, item)
	for d.Record(list.Slot, id).Status() != Missing {
		id = mintID(list, id, index)
	}
	return id
}

// copyIfTaken returns the id and the fields with which a whole list creates an item. If another record has that item, and the
// edit does not take it out of there, this is a copy. Its id is the same each time, so to send the list again makes no second one.
func (d *draft) copyIfTaken(w *wholeList, id string, item map[string]any) (string, map[string]any) {
	if d.look() != nil {
		return id, item
	}
	r := d.Record(w.Slot, id)
	holder := r.Text(w.Link.Slot)
	if r.Status() == Missing || !d.isHidden(w.shape, id) && (holder == w.parent || !r.Deleted && d.takesOut(w.shape, holder, id)) {
		return id, item
	}
	for r.Status() != Missing {
		id = mintID(w.shape, w.parent+"/"+id, 0)
		if r = d.Record(w.Slot, id); r.Status() == Live && r.Text(w.Link.Slot) == w.parent && !d.isHidden(w.shape, id) {
			break
		}
	}
	item = maps.Clone(item)
	delete(item, "id")
	return id, item
}

// takesOut reports whether the edit writes the whole of one record's list, and leaves an item out.
func (d *draft) takesOut(list *shape, parent, id string) bool {
	if d.listed == nil {
		d.listed = map[key]map[string]bool{}
		for _, n := range d.named {
			d.shapeNamed(d.version, n.Collection).visitLists(n.ID, n.Set, func(list *shape, parent string, items []map[string]any) {
				ids := map[string]bool{}
				for _, item := range items {
					ids[text(item["id"])] = true
				}
				d.listed[key{list.Slot, parent}] = ids
			})
		}
	}
	ids, written := d.listed[key{list.Slot, parent}]
	return written && !ids[id]
}

// visitLists visits each whole list in what an op sets, at any depth. sh may be nil.
func (sh *shape) visitLists(id string, set map[string]any, visit func(list *shape, parent string, items []map[string]any)) {
	for i := 0; sh != nil && i < len(sh.lists); i++ {
		list := sh.lists[i]
		if v, given := lookUp(set, list.List.Path); given {
			items, _ := list.asItems(v)
			visit(list, id, items)
			for _, item := range items {
				list.visitLists(text(item["id"]), item, visit)
			}
		}
	}
}

// A Name is a record, as a version names it.
type Name struct{ Collection, ID string }

// Presumes returns the records that [Translator.Resolve] takes to be missing. If one exists, only [Translator.ResolveIn]
// can tell what the op means. They are:
//   - the op's own, if it creates a list with an item that has no id, which may be one of that record's items, or empties a list that is one value;
//   - the op's own, if it is a create or a delete in a collection that may not show it;
//   - each item that the lists of a create name, which may be another record's.
func (t *Translator) Presumes(version uint32, n *NamedOp) (names []Name) {
	sh, creates := t.shapeNamed(version, n.Collection), n.Op == Create.String()
	own := sh != nil && sh.hides() && (creates || n.Op == Delete.String())
	if creates {
		sh.visitLists(n.ID, n.Set, func(list *shape, _ string, items []map[string]any) {
			for _, item := range items {
				if !isAnonymous(item) {
					names = append(names, Name{list.Name, text(item["id"])})
				}
			}
			own = own || list.parent == sh && list.needsPresentItems(items)
		})
	}
	if own {
		names = append(names, Name{n.Collection, n.ID})
	}
	return names
}

// needsPresentItems reports whether what a create's whole list means depends on the items that its record may have already.
func (sh *shape) needsPresentItems(items []map[string]any) bool {
	return slices.ContainsFunc(items, isAnonymous) || len(items) == 0 && sh.List.Form != ""
}

func isAnonymous(item map[string]any) bool {
	_, named := item["id"].(string)
	return !named
}

// asItems returns the items of a whole list, each as an op's set.
func (sh *shape) asItems(v any) ([]map[string]any, error) {
	if sh.List.Form == schema.AsFirst && v != nil {
		v = []any{v}
	}
	values, ok := v.([]any)
	if !ok && v != nil {
		return nil, fmt.Errorf("%s must be a list, not %s", sh.List.Path, quote(v))
	}
	sets := make([]map[string]any, len(values))
	for i, v := range values {
		if sh.List.Scalar {
			sets[i] = map[string]any{sh.fields[0].path: v}
		} else if sets[i], ok = v.(map[string]any); !ok {
			return nil, fmt.Errorf("%s.%d must be an object, not %s", sh.List.Path, i, quote(v))
		}
	}
	return sets, nil
}
