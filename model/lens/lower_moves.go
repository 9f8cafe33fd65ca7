package lens

import (
	"cmp"
	"maps"
	"slices"
)

// An entry that one edit takes out of a whole list and puts in another has moved, and keeps the values that its author cannot see.
// The order of the edit's ops does not matter, so this file looks at all of them.

// lists is what an edit does with whole lists.
type lists struct {
	// ids has those in each list that it writes, by the list and its parent.
	ids map[Key]map[string]bool
	// listed are the entries in any of those, and deleted the records that it deletes by name.
	listed, deleted map[Key]bool
	// bases has each entry as a base gives it.
	bases map[Key]basedEntry
}

type basedEntry struct {
	parent string
	fields map[string]any
}

func (d *draft) wholeLists() *lists {
	if d.lists == nil {
		d.lists = &lists{map[Key]map[string]bool{}, map[Key]bool{}, map[Key]bool{}, map[Key]basedEntry{}}
		for _, n := range d.named {
			if sh := d.shapeNamed(d.Version, n.Collection); sh != nil {
				d.lists.note(sh, &n)
			}
		}
	}
	return d.lists
}

func (l *lists) note(sh *shape, n *NamedOp) {
	if n.Op == Delete.String() && sh.Part == nil {
		l.deleted[Key{sh.Slot, n.ID}] = true
	}
	sh.eachList(n.ID, n.Set, func(list *shape, parent string, entries []map[string]any) {
		ids := map[string]bool{}
		for _, fields := range entries {
			ids[text(fields["id"])], l.listed[Key{list.Slot, text(fields["id"])}] = true, true
		}
		l.ids[Key{list.Slot, parent}] = ids
	})
	sh.eachList(n.ID, n.Base, func(list *shape, parent string, entries []map[string]any) {
		for _, fields := range entries {
			l.bases[Key{list.Slot, text(fields["id"])}] = basedEntry{parent, fields}
		}
	})
}

// eachList visits each whole list among some values of a record, at any depth.
func (sh *shape) eachList(id string, values map[string]any, visit func(list *shape, parent string, entries []map[string]any)) {
	for _, list := range sh.lists {
		if v, isGiven := lookUp(values, list.List.Path); isGiven {
			entries, _ := list.asEntries(v)
			visit(list, id, entries)
			for _, fields := range entries {
				list.eachList(text(fields["id"]), fields, visit)
			}
		}
	}
}

// movesAway reports whether the edit puts an entry that it takes out of one record's list in that of another.
func (d *draft) movesAway(w *wholeList, id string) bool {
	all := d.wholeLists()
	if !all.listed[Key{w.Slot, id}] {
		return false
	}
	for list, ids := range all.ids {
		if list.Table == w.Slot && list.ID != w.parent && ids[id] {
			return d.takesOut(w.shape, id)
		}
	}
	return false
}

// wasTakenAway reports whether a colleague has moved to another record an entry that the author saw in a list, and that the edit puts
// nowhere. If the list has had a copy of that entry, the author means the copy.
func (d *draft) wasTakenAway(w *wholeList, id string) bool {
	r := d.now().Record(w.Slot, id)
	return r.IsLive() && !slices.Contains([]string{"", w.parent}, r.Text(w.Link.Slot)) && r.Last(w.Link.Slot).Position != r.CreatedAt() && !d.isOwn(r.Last(w.Link.Slot)) &&
		!d.wholeLists().listed[Key{w.Slot, id}] && !d.now().Record(w.Slot, mintID(w.shape, w.parent+"/"+id, 0)).Exists()
}

// holding returns the space that says which record has an entry: the one that the author knew, unless that lacks it.
func (d *draft) holding(list *shape, id string) Space {
	if d.knew().Record(list.Slot, id).Exists() {
		return d.knew()
	}
	return d.now()
}

// takesOut reports whether the edit takes an entry from the record that has it: it leaves it out of that list, or removes the record.
func (d *draft) takesOut(list *shape, id string) bool {
	all, parent := d.wholeLists(), d.holding(list, id).Record(list.Slot, id).Text(list.Link.Slot)
	parent = cmp.Or(all.bases[Key{list.Slot, id}].parent, parent)
	if ids, isWritten := all.ids[Key{list.Slot, parent}]; isWritten {
		return !ids[id]
	}
	holder := Key{list.parent.Slot, parent}
	return all.deleted[holder] || list.parent.List != nil && !all.listed[holder] && d.takesOut(list.parent, parent)
}

// copyIfTaken returns the id and the fields with which a whole list creates an entry. If another record has that entry, and the
// author does not take it out of there, this is a copy. Its id is the same each time, so to send the list again makes no second one.
func (d *draft) copyIfTaken(w *wholeList, id string, fields map[string]any) (string, map[string]any) {
	if d.Space == nil {
		return id, fields
	}
	src := d.holding(w.shape, id)
	if d.now().Record(w.Slot, id).Text(w.Link.Slot) == w.parent {
		src = d.now()
	}
	r := src.Record(w.Slot, id)
	isHidden := func() bool { return r.IsLive() && !d.meets(w.shape, subject{id, r, src}) }
	isFree := func() bool {
		wasLive := !r.Deleted() || d.wholeLists().bases[Key{w.Slot, id}].fields != nil
		return r.Deleted() && d.isOwn(r.Last(DeletedSlot)) || wasLive && d.takesOut(w.shape, id)
	}
	if !r.Exists() || !isHidden() && (r.Text(w.Link.Slot) == w.parent || isFree()) {
		return id, fields
	}
	for src = d.now(); r.Exists(); {
		id = mintID(w.shape, w.parent+"/"+id, 0)
		if r = src.Record(w.Slot, id); r.IsLive() && r.Text(w.Link.Slot) == w.parent && !isHidden() {
			break
		}
	}
	fields = maps.Clone(fields)
	delete(fields, "id")
	return id, fields
}

// arrival returns the ops that put an entry with an id in a list which did not have it.
func (d *draft) arrival(w *wholeList, id string, fields map[string]any) []NamedOp {
	n := NamedOp{Op: Create.String(), Collection: w.Name, Parent: w.parent}
	if n.ID, n.Set = d.copyIfTaken(w, id, fields); d.Space == nil {
		return []NamedOp{n}
	}
	key, src := Key{w.Slot, n.ID}, d.holding(w.shape, n.ID)
	r, was := src.Record(w.Slot, n.ID), d.wholeLists().bases[key]
	if n.Base = was.fields; was.fields == nil && r.Deleted() {
		return []NamedOp{{Op: Restore.String(), Collection: w.Name, ID: n.ID, missed: d.missedByForm(w, r)}, n}
	} else if was.fields == nil && d.recalls(key) {
		was.parent = r.Text(w.Link.Slot)
		was.fields, _ = d.document(w.shape, subject{n.ID, r, src})
	}
	if was.fields == nil || !r.Exists() {
		n.Base, n.missed = nil, d.missedByForm(w, r)
		return []NamedOp{n}
	}
	n.Op, n.Set, n.inCreate = Update.String(), w.changes(was.fields, "", fields), true
	if was.parent == w.parent { // it was here, and a colleague may have moved it away
		n.Parent = ""
	} else if was.parent != r.Text(w.Link.Slot) {
		n.missed = []Exception{{Slot: w.Link.Slot}}
	}
	return []NamedOp{n}
}

// missedByForm returns the slots of an entry that a colleague may have written since a form was opened. The form's base lacks the
// entry, which it may have added itself before a relaunch.
func (d *draft) missedByForm(w *wholeList, r *Record) (missed []Exception) {
	if d.Program || w.base == nil || d.opening == nil || !r.Exists() || r.Text(w.Link.Slot) != w.parent {
		return nil
	}
	for _, c := range r.withOwnCells().Cells {
		if c.Author == d.Device || c.Position >= PendingPosition || !d.opening.IsUndated && c.Position <= d.opening.Cursor.Position {
			continue
		}
		for set := range c.All {
			if x := (Exception{Slot: set.Slot}); !slices.Contains(missed, x) {
				missed = append(missed, x)
			}
		}
	}
	return missed
}
