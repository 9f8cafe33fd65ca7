package lens

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file lowers a write of a whole list to ops on its entries. It does so against the list as its author saw it,
// so the write leaves alone any entry that the author had not heard of.

// mintedIDBytes is how much of a hash makes the id of an entry that came without one.
const mintedIDBytes = 12

// A wholeList is a write of one parent's list. Each entry is given as an op's set.
type wholeList struct {
	*shape
	parent string
	wanted []map[string]any
	// base is the list as the author says that it saw it, or nil if it does not say.
	base []map[string]any
	// creates says that the write is in a create of a record which turns out to exist.
	creates bool
}

// An entryOp is an op on an entry of a whole list, with the path by which errors name it.
type entryOp struct {
	NamedOp
	path string
}

// entries returns the ops for the whole lists that the named op has.
func (b *builder) entries() (ops []entryOp, err error) {
	for _, list := range b.lists {
		path := list.List.Path
		if b.kind != Create && list.List.Form == "" {
			return nil, fmt.Errorf("%s is a list, and replacing it could remove items that you have not seen: "+
				"create, update or delete each item, with collection %q and parent %s", path, list.Name, quote(b.op.ID))
		}
		w := wholeList{shape: list.shape, parent: b.op.ID, creates: b.kind == Create}
		if w.wanted, err = list.asEntries(list.value); err != nil {
			return nil, err
		}
		if w.creates && !(b.Space != nil && b.seen().Record(b.op.Table, b.op.ID).IsLive()) {
			for i, n := range b.createEntries(&w) {
				ops = append(ops, entryOp{n, fmt.Sprint(path, ".", i)})
			}
			continue
		} else if b.Space == nil {
			return nil, ErrNeedsRecords
		}
		if said, isSaid := lookUp(b.name.Base, path); isSaid {
			if w.base, err = list.asEntries(said); err != nil {
				return nil, fmt.Errorf("the base: %w", err)
			}
		}
		for _, n := range b.replace(&w) {
			ops = append(ops, entryOp{n, path})
		}
	}
	return ops, nil
}

func isAnonymous(fields map[string]any) bool {
	_, named := fields["id"].(string)
	return !named
}

// asEntries returns the entries of a whole list, each as an op's set.
func (sh *shape) asEntries(v any) ([]map[string]any, error) {
	if sh.List.Form == schema.AsFirst && v != nil {
		v = []any{v}
	}
	raw, err := value.Encode(v)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", sh.List.Path, err)
	}
	values, ok := raw.Decode().([]any)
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

// createEntries returns the creates for the list of a new record. A program may post one create twice, so its entries take their
// ids from their content. A device never lowers an edit twice, so its entries are its own.
func (d *draft) createEntries(w *wholeList) (ops []NamedOp) {
	equals, salt := map[string]int{}, ""
	if !d.Program && d.Seed != 0 {
		salt = fmt.Sprint("/", d.nextSeed())
	}
	for _, set := range w.wanted {
		id, named := set["id"].(string)
		if !named && w.List.Form == schema.AsFirst {
			id = firstID(w.shape, w.parent, func(string) bool { return false })
		} else if content := expr.ToJSON(set); !named {
			id = mintID(w.shape, w.parent+salt+content, equals[content])
			equals[content]++
		} else {
			id, set = d.copyIfTaken(w, id, set)
		}
		ops = append(ops, NamedOp{Op: Create.String(), Collection: w.Name, ID: id, Parent: w.parent, Set: set})
	}
	return ops
}

func mintID(list *shape, parent string, index int) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d/%d/%s", list.Slot, index, parent))
	return hex.EncodeToString(sum[:mintedIDBytes])
}

// A seenEntry is an entry as an author saw it.
type seenEntry struct {
	fields map[string]any
	now    *entry // is nil if it has left the list
}

// seenEntries returns the entries that the author of a write saw.
func (d *draft) seenEntries(w *wholeList) (seen []seenEntry) {
	present := d.entries(w.shape, w.parent, d.seen())
	if w.base == nil && w.List.Form != schema.AsFirst && d.Program && d.Cursor != (Cursor{}) {
		present = slices.DeleteFunc(present, func(e entry) bool {
			return e.Last(w.Link.Slot).Position > d.Cursor.Position && !d.hasPlaced(w, &e)
		})
	}
	for i := range present {
		fields, _ := d.document(w.shape, present[i].subject)
		seen = append(seen, seenEntry{fields, &present[i]})
	}
	if w.base == nil || w.List.Form == schema.AsFirst {
		return seen
	}
	said := make([]seenEntry, len(w.base))
	for i, at := range pairEntries(w.base, seen) {
		if said[i].fields = w.base[i]; at >= 0 {
			said[i].now = seen[at].now
		}
	}
	return said
}

// hasPlaced reports whether it was the author, a program, that put an entry in its list.
func (d *draft) hasPlaced(w *wholeList, e *entry) bool {
	placed := e.Last(w.Link.Slot)
	return placed.Position == draftPosition || placed.Op.Writer == d.Writer
}

// pairEntries returns the index of the seen entry that each of some others is, or -1. An entry is that whose id it names,
// or else one that is like it.
func pairEntries(entries []map[string]any, seen []seenEntry) []int {
	byID, taken := map[any]int{}, map[int]bool{}
	for at, s := range seen {
		if s.now != nil {
			byID[s.now.id] = at
		} else if id, named := s.fields["id"].(string); named {
			byID[id] = at
		}
	}
	found := slices.Repeat([]int{-1}, len(entries))
	var anonymous, free []int
	var given, shown []any
	for i, fields := range entries {
		if id, named := fields["id"].(string); !named {
			anonymous, given = append(anonymous, i), append(given, fields)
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
func (d *draft) replace(w *wholeList) (ops []NamedOp) {
	seen := d.seenEntries(w)
	if w.List.Form == schema.AsFirst {
		ops = d.replaceFirst(w, seen)
		for i := range ops {
			ops[i].byBase = len(w.base) > 0 && isAnonymous(w.base[0])
		}
		return ops
	}
	found := pairEntries(w.wanted, seen)
	for i, fields := range w.wanted { // another record's entry stands for the copy that an earlier write has made of it
		if id, named := fields["id"].(string); named && found[i] < 0 {
			if copied, set := d.copyIfTaken(w, id, fields); copied != id {
				if at := slices.IndexFunc(seen, func(s seenEntry) bool { return s.now != nil && s.now.id == copied }); at >= 0 && !slices.Contains(found, at) {
					found[i], w.wanted[i] = at, set
				}
			}
		}
	}
	// Unplaced entries stand at the end, so positions are needed only if the order is not already right.
	kept := slices.DeleteFunc(slices.Clone(found), func(at int) bool { return at < 0 })
	inOrder := slices.IsSorted(kept) && slices.Equal(kept, found[:len(kept)])
	stays := make([]bool, len(seen))
	for i, fields := range w.wanted {
		n, was := NamedOp{Op: Create.String(), Collection: w.Name, Parent: w.parent, Set: fields}, seenEntry{}
		if found[i] >= 0 {
			was, stays[found[i]] = seen[found[i]], true
		}
		switch n.ID, _ = fields["id"].(string); {
		case was.now != nil && w.creates:
			n.ID = was.now.id
		case was.now != nil:
			n = w.change(was.now.id, was.fields, fields)
		case was.fields != nil && len(changes(was.fields, fields)) == 0:
			continue // a colleague has removed it, and the author has not worked on it
		case n.ID == "":
			n.ID = mintID(w.shape, fmt.Sprint(w.parent, "/", d.nextSeed()), i)
		case was.fields != nil:
			n = w.change(n.ID, was.fields, fields) // out of sight, or where the entry now is
		default:
			n.ID, n.Set = d.copyIfTaken(w, n.ID, fields)
			if d.now().Record(w.Slot, n.ID).Deleted() {
				ops = append(ops, NamedOp{Op: Restore.String(), Collection: w.Name, ID: n.ID})
			}
		}
		if !inOrder {
			n.Position = "d" + BornKey(uint64(i))[6:] // in a fractional index, 'd' announces four digits
		}
		ops = append(ops, n)
	}
	for at, was := range seen {
		// A list that cannot be updated whole loses only entries that the author surely knew.
		if !stays[at] && was.now != nil && (w.List.Form != "" || w.base != nil || !d.Program || d.Cursor != (Cursor{}) || d.hasPlaced(w, was.now)) {
			ops = append(ops, w.removal(was.now.id, was.fields))
		}
	}
	return ops
}

// replaceFirst writes or deletes the first entry that its author saw, and leaves the others. A new one has an id that any
// writer would give it, so that two who both find the list empty make one entry, and not two.
func (d *draft) replaceFirst(w *wholeList, seen []seenEntry) []NamedOp {
	var id string
	var was map[string]any
	if len(seen) > 0 {
		id, was = seen[0].now.id, seen[0].fields
	}
	if len(w.base) > 0 {
		if was = w.base[0]; !isAnonymous(was) && d.seen().Record(w.Slot, text(was["id"])).Exists() {
			id = text(was["id"])
		}
	} else if w.base != nil { // the author saw no entry, and so none of its values
		was = map[string]any{}
		for _, f := range w.fields {
			was[f.path] = nil
		}
	}
	switch {
	case w.base != nil && same(w.base, w.wanted):
		return nil
	case id != "" && len(w.wanted) > 0:
		return []NamedOp{w.change(id, was, w.wanted[0])}
	case id != "" && w.List.Scalar && was[w.fields[0].path] == nil:
		return nil // an entry whose one field is null shows as null, so to send that back is not to remove it
	case id != "":
		return []NamedOp{w.removal(id, was)}
	case len(w.wanted) == 0:
		return nil
	}
	n := NamedOp{Op: Create.String(), Collection: w.Name, Parent: w.parent, Set: w.wanted[0]}
	if n.ID, _ = w.wanted[0]["id"].(string); n.ID == "" {
		n.ID = firstID(w.shape, w.parent, func(id string) bool {
			r := d.seen().Record(w.Slot, id)
			return r.Exists() && (r.Deleted() || r.Text(w.Link.Slot) != w.parent || !d.meets(w.shape, subject{id, r, d.seen()}))
		})
	} else {
		n.ID, n.Set = d.copyIfTaken(w, n.ID, n.Set)
	}
	return []NamedOp{n}
}

// firstID returns the id for a new first entry of a list: "ada~4100", or else "ada~4100-1" and so on.
func firstID(list *shape, parent string, taken func(id string) bool) string {
	stem := fmt.Sprint(parent, derivedMark, list.Slot)
	id := stem
	for n := 1; taken(id); n++ {
		id = fmt.Sprint(stem, "-", n)
	}
	return id
}

// change returns an update of those fields of an entry that the author has changed.
func (w *wholeList) change(id string, was, wanted map[string]any) NamedOp {
	n := NamedOp{Op: Update.String(), Collection: w.Name, ID: id, Set: changes(was, wanted)}
	if w.base != nil {
		n.Base = was
	}
	return n
}

// removal returns a delete of an entry, with what the author says that it saw of that.
func (w *wholeList) removal(id string, was map[string]any) NamedOp {
	n := w.change(id, was, nil)
	n.Op = Delete.String()
	return n
}

func changes(was, wanted map[string]any) map[string]any {
	set := maps.Clone(wanted)
	maps.DeleteFunc(set, func(key string, v any) bool {
		old, known := was[key]
		return key == "id" || known && same(v, old)
	})
	return set
}

// copyIfTaken returns the id and the fields with which a whole list creates an entry. If another record has that entry, and the
// edit does not take it out of there, this is a copy. Its id is the same each time, so to send the list again makes no second one.
func (d *draft) copyIfTaken(w *wholeList, id string, fields map[string]any) (string, map[string]any) {
	src := d.now()
	if src == nil {
		return id, fields
	}
	r := src.Record(w.Slot, id)
	isHidden := func() bool { return r.IsLive() && !d.meets(w.shape, subject{id, r, src}) }
	holder := r.Text(w.Link.Slot)
	if !r.Exists() || !isHidden() && (holder == w.parent || !r.Deleted() && d.takesOut(w.shape, holder, id)) {
		return id, fields
	}
	for r.Exists() {
		id = mintID(w.shape, w.parent+"/"+id, 0)
		if r = src.Record(w.Slot, id); r.IsLive() && r.Text(w.Link.Slot) == w.parent && !isHidden() {
			break
		}
	}
	fields = maps.Clone(fields)
	delete(fields, "id")
	return id, fields
}

// takesOut reports whether the edit writes the whole of one record's list, and leaves an entry out.
func (d *draft) takesOut(list *shape, parent, id string) bool {
	if d.listed == nil {
		d.listed = map[Key]map[string]bool{}
		for _, n := range d.named {
			d.noteLists(d.shapeNamed(d.Version, n.Collection), n.ID, n.Set)
		}
	}
	ids, written := d.listed[Key{list.Slot, parent}]
	return written && !ids[id]
}

// noteLists notes the ids in each whole list that an op sets, at any depth. sh may be nil.
func (d *draft) noteLists(sh *shape, id string, set map[string]any) {
	for i := 0; sh != nil && i < len(sh.lists); i++ {
		list := sh.lists[i]
		if v, isGiven := lookUp(set, list.List.Path); isGiven {
			entries, _ := list.asEntries(v)
			d.listed[Key{list.Slot, id}] = map[string]bool{}
			for _, fields := range entries {
				d.listed[Key{list.Slot, id}][text(fields["id"])] = true
				d.noteLists(list, text(fields["id"]), fields)
			}
		}
	}
}
