package lower

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An entry that one edit takes out of a whole list and puts in another has moved, and keeps the values that its author cannot see.
// The order of the edit's ops does not matter, so this file looks at all of them.

// lists is what an edit does with whole lists.
type lists struct {
	// ids has those in each list that it writes, by the list and its parent.
	ids map[lens.Key]map[string]bool
	// listed are the entries in any of those, and deleted the records that it deletes by name.
	listed, deleted map[lens.Key]bool
	// bases has each entry as a base gives it.
	bases map[lens.Key]basedEntry
}

type basedEntry struct {
	parent string
	fields map[string]any
}

func (d *draft) wholeLists() *lists {
	if d.lists == nil {
		d.lists = &lists{map[lens.Key]map[string]bool{}, map[lens.Key]bool{}, map[lens.Key]bool{}, map[lens.Key]basedEntry{}}
		for _, n := range d.named {
			if sh := d.ShapeNamed(d.Version, n.Collection); sh != nil {
				d.lists.note(sh, &n)
			}
		}
	}
	return d.lists
}

func (l *lists) note(sh *lens.Shape, n *lens.NamedOp) {
	if n.Op == lens.Delete.String() && sh.Part == nil {
		l.deleted[lens.Key{Table: sh.Slot, ID: n.ID}] = true
	}
	eachList(sh, n.ID, n.Set, func(list *lens.Shape, parent string, entries []map[string]any) {
		ids := map[string]bool{}
		for _, fields := range entries {
			ids[text(fields["id"])], l.listed[lens.Key{Table: list.Slot, ID: text(fields["id"])}] = true, true
		}
		l.ids[lens.Key{Table: list.Slot, ID: parent}] = ids
	})
	eachList(sh, n.ID, n.Base, func(list *lens.Shape, parent string, entries []map[string]any) {
		for _, fields := range entries {
			l.bases[lens.Key{Table: list.Slot, ID: text(fields["id"])}] = basedEntry{parent, fields}
		}
	})
}

// eachList visits each whole list among some values of a record, at any depth.
func eachList(sh *lens.Shape, id string, values map[string]any, visit func(list *lens.Shape, parent string, entries []map[string]any)) {
	for _, list := range sh.Lists {
		if v, isGiven := lens.LookUp(values, list.List.Path); isGiven {
			entries, _ := asEntries(list, v)
			visit(list, id, entries)
			for _, fields := range entries {
				eachList(list, text(fields["id"]), fields, visit)
			}
		}
	}
}

// movesAway reports whether the edit puts an entry that it takes out of one record's list in that of another.
func (d *draft) movesAway(w *wholeList, id string) bool {
	all := d.wholeLists()
	if !all.listed[lens.Key{Table: w.Slot, ID: id}] {
		return false
	}
	for list, ids := range all.ids {
		if list.Table == w.Slot && list.ID != w.parent && ids[id] {
			return d.takesOut(w.Shape, id)
		}
	}
	return false
}

// wasTakenAway reports whether a colleague has moved to another record an entry that the author saw in a list, and that the edit puts
// nowhere. If the list has had a copy of that entry, the author means the copy.
func (d *draft) wasTakenAway(w *wholeList, id string) bool {
	r := d.now().Record(w.Slot, id)
	return r.IsLive() && !slices.Contains([]string{"", w.parent}, r.Text(w.Link.Slot)) && r.Last(w.Link.Slot).Position != r.CreatedAt() && !d.isOwn(r.Last(w.Link.Slot)) &&
		!d.wholeLists().listed[lens.Key{Table: w.Slot, ID: id}] && !d.now().Record(w.Slot, mintID(w.Shape, w.parent+"/"+id, 0)).Exists()
}

// holding returns the space that says which record has an entry: the one that the author knew, unless that lacks it.
func (d *draft) holding(list *lens.Shape, id string) lens.Space {
	if d.knew().Record(list.Slot, id).Exists() {
		return d.knew()
	}
	return d.now()
}

// takesOut reports whether the edit takes an entry from the record that has it: it leaves it out of that list, or removes the record.
func (d *draft) takesOut(list *lens.Shape, id string) bool {
	all, parent := d.wholeLists(), d.holding(list, id).Record(list.Slot, id).Text(list.Link.Slot)
	parent = cmp.Or(all.bases[lens.Key{Table: list.Slot, ID: id}].parent, parent)
	if ids, isWritten := all.ids[lens.Key{Table: list.Slot, ID: parent}]; isWritten {
		return !ids[id]
	}
	holder := lens.Key{Table: list.Parent.Slot, ID: parent}
	return all.deleted[holder] || list.Parent.List != nil && !all.listed[holder] && d.takesOut(list.Parent, parent)
}

// copyIfTaken returns the id and the fields with which a whole list creates an entry. If another record has that entry, and the
// author does not take it out of there, this is a copy. Its id is the same each time, so to send the list again makes no second one.
func (d *draft) copyIfTaken(w *wholeList, id string, fields map[string]any) (string, map[string]any) {
	if d.Space == nil {
		return id, fields
	}
	src := d.holding(w.Shape, id)
	if d.now().Record(w.Slot, id).Text(w.Link.Slot) == w.parent {
		src = d.now()
	}
	r := src.Record(w.Slot, id)
	isHidden := func() bool { return r.IsLive() && !d.Meets(w.Shape, lens.Subject{ID: id, Record: r, Src: src}) }
	isFree := func() bool {
		wasLive := !r.Deleted() || d.wholeLists().bases[lens.Key{Table: w.Slot, ID: id}].fields != nil
		return r.Deleted() && d.isOwn(r.Last(lens.DeletedSlot)) || wasLive && d.takesOut(w.Shape, id)
	}
	isInReach := func() bool { return !isHidden() && (r.Text(w.Link.Slot) == w.parent || isFree()) }
	if !r.Exists() || isInReach() && !d.wouldUndoHiddenWork(w, lens.Subject{ID: id, Record: r, Src: src}, fields) {
		return id, fields
	}
	for src = d.now(); r.Exists(); {
		id = mintID(w.Shape, w.parent+"/"+id, 0)
		if r = src.Record(w.Slot, id); r.IsLive() && r.Text(w.Link.Slot) == w.parent && !isHidden() && !w.names(id) {
			break
		}
	}
	fields = maps.Clone(fields)
	delete(fields, "id")
	return id, fields
}

// names reports whether the wanted list has an entry under its own id.
func (w *wholeList) names(id string) bool {
	return slices.ContainsFunc(w.wanted, func(fields map[string]any) bool { return fields["id"] == any(id) })
}

// nameCopies is for a base that is the list as its author last saved it. If that copied another record's entry, it means the copy:
// the first that is in the list and that the base does not name, as in [draft.copyIfTaken], or else the last. Later ones may be a colleague's.
func (d *draft) nameCopies(w *wholeList) {
	rename := func(entries []map[string]any, id, to string) {
		if at := slices.IndexFunc(entries, func(fields map[string]any) bool { return fields["id"] == any(id) }); at >= 0 {
			entries[at] = lens.WithValue(entries[at], "id", to)
		}
	}
	for _, fields := range w.base {
		id, copied := text(fields["id"]), ""
		if r := d.now().Record(w.Slot, id); !r.Exists() || r.Text(w.Link.Slot) == w.parent {
			continue
		}
		isNamed := func(other map[string]any) bool { return other["id"] == any(copied) }
		for next := mintID(w.Shape, w.parent+"/"+id, 0); d.now().Record(w.Slot, next).Exists(); next = mintID(w.Shape, w.parent+"/"+next, 0) {
			copied = next
			r := d.now().Record(w.Slot, next)
			isListed := r.IsLive() && r.Text(w.Link.Slot) == w.parent && d.Meets(w.Shape, lens.Subject{ID: next, Record: r, Src: d.now()})
			if isListed && !slices.ContainsFunc(w.base, isNamed) && !w.names(next) {
				break
			}
		}
		if copied != "" && !slices.ContainsFunc(w.base, isNamed) && !w.names(copied) {
			rename(w.base, id, copied)
			rename(w.wanted, id, copied)
		}
	}
}

// arrival returns the ops that put an entry with an id in a list which did not have it.
func (d *draft) arrival(w *wholeList, id string, fields map[string]any) []step {
	n := step{NamedOp: lens.NamedOp{Op: lens.Create.String(), Collection: w.Name, Parent: w.parent}}
	if n.ID, n.Set = d.copyIfTaken(w, id, fields); d.Space == nil {
		return []step{n}
	}
	key, src := lens.Key{Table: w.Slot, ID: n.ID}, d.holding(w.Shape, n.ID)
	r, was := src.Record(w.Slot, n.ID), d.wholeLists().bases[key]
	if n.Base = was.fields; was.fields == nil && r.Deleted() {
		restore := step{NamedOp: lens.NamedOp{Op: lens.Restore.String(), Collection: w.Name, ID: n.ID}, missed: d.missedByForm(w, r)}
		if !d.Program { // to write what has not changed would round, or clear, what only another version shows
			had, _ := d.DocumentOf(w.Shape, lens.Subject{ID: n.ID, Record: r, Src: src})
			n.Op, n.Set, n.inCreate = lens.Update.String(), changesIn(w.Shape, had, "", n.Set), true
			n.missed, n.Recount = slices.Clone(restore.missed), d.takeSums(w.Shape, n.Set)
		}
		return []step{restore, n}
	} else if was.fields == nil && d.recalls(key) {
		was.parent = r.Text(w.Link.Slot)
		was.fields, _ = d.DocumentOf(w.Shape, lens.Subject{ID: n.ID, Record: r, Src: src})
	}
	if was.fields == nil || !r.Exists() {
		n.Base, n.missed = nil, d.missedByForm(w, r)
		return []step{n}
	}
	n.Op, n.Set, n.inCreate = lens.Update.String(), changesIn(w.Shape, was.fields, "", fields), true
	if was.parent == w.parent { // it was here, and a colleague may have moved it away
		n.Parent = ""
	} else if was.parent != r.Text(w.Link.Slot) {
		n.missed = []lens.Exception{{Slot: w.Link.Slot}}
	}
	return []step{n}
}

// takeSums takes the figures for sums out of the changes to a removed entry. They are recounts, since the figures that the entry had
// were not on show: two who add it again must not both take the difference from those.
func (d *draft) takeSums(sh *lens.Shape, changes map[string]any) map[string]float64 {
	figures := map[string]float64{}
	for _, f := range sh.Shown {
		figure, isNumber := lens.Encoded(changes[f.Path]).Decode().(float64)
		if isNumber && (f.Merge == schema.MergeSum || d.MergeRule(f.Slot, d.Version) == schema.MergeSum) {
			figures[f.Path] = figure
			delete(changes, f.Path)
		}
	}
	return figures
}

// missedByForm returns the slots of an entry that a colleague may have written since a form was opened. The form's base lacks the
// entry, which it may have added itself before a relaunch.
func (d *draft) missedByForm(w *wholeList, r *lens.Record) (missed []lens.Exception) {
	if d.Program || w.base == nil || d.opening == nil || !r.Exists() || r.Text(w.Link.Slot) != w.parent {
		return nil
	}
	for _, c := range r.WithOwnCells().Cells {
		if c.Author == d.Device || c.Position >= lens.PendingPosition || !d.opening.IsUndated && c.Position <= d.opening.Cursor.Position {
			continue
		}
		for set := range c.All {
			if x := (lens.Exception{Slot: set.Slot}); !slices.Contains(missed, x) {
				missed = append(missed, x)
			}
		}
	}
	return missed
}

// wouldUndoHiddenWork reports whether to bring back a removed entry with some values could replace a colleague's work that has
// reached it since. The restore would also close the conflict that tells of that work.
func (d *draft) wouldUndoHiddenWork(w *wholeList, s lens.Subject, fields map[string]any) bool {
	if d.Program || !s.Record.Deleted() || s.Record.Last(lens.DeletedSlot).Author != d.Device {
		return false
	}
	cameLater := func(c lens.Conflict) bool { return c.Lost.Position > c.Won.Position && c.Lost.Author != d.Device }
	if !slices.ContainsFunc(s.Record.Conflicts, cameLater) || d.wholeLists().bases[lens.Key{Table: w.Slot, ID: s.ID}].fields != nil {
		return false
	}
	had, _ := d.DocumentOf(w.Shape, s)
	return len(changesIn(w.Shape, had, "", fields)) > 0
}
