package lower

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A delete hides all of a record and all that is below it. This file compares that with the delete's base, to find what its author
// had not seen. An exception says that even the writer's own later work was not seen, which a program's cursor alone does not.

// A burial is one delete, as it is compared.
type burial struct {
	*builder
	cursor lens.Cursor
	// isPartial says that the delete hides something of which its base says nothing.
	isPartial bool
}

// noteUnseen gives a delete its exceptions. A program that has no cursor, but whose base is all that is there, has seen all of it.
func (b *builder) noteUnseen() {
	if b.name.Base == nil || b.now() == nil || !b.now().Record(b.op.Table, b.op.ID).Exists() {
		return
	}
	u, before := burial{builder: b, cursor: b.Cursor}, len(b.op.Seen.Except)
	if b.name.byBase {
		u.cursor = lens.Cursor{}
	}
	u.compare(b.shape, b.op.ID, b.name.Base)
	if b.Program && b.Cursor == (lens.Cursor{}) && !b.name.byBase && !b.name.isGuess && !u.isPartial && len(b.op.Seen.Except) == before {
		b.op.Seen.Cursor = b.Present
	}
}

func (u *burial) miss(record lens.Key, slot schema.Slot) {
	if record == u.op.Key {
		record = lens.Key{}
	}
	u.op.Seen.Except = append(u.op.Seen.Except, lens.Exception{Record: record, Slot: slot, Cursor: u.cursor})
}

func (u *burial) compare(sh *lens.Shape, id string, base map[string]any) {
	src, key := u.now(), lens.Key{Table: sh.Slot, ID: id}
	r := src.Record(sh.Slot, id)
	doc, _ := u.ViewOf(sh, lens.Subject{ID: id, Record: r, Src: src})
	for _, f := range sh.Shown {
		shown, _ := lens.LookUp(doc, f.Path)
		if said, isSaid := lens.LookUp(base, f.Path); !isSaid {
			u.isPartial = u.isPartial || shown != nil
		} else if !equal(said, shown) {
			u.miss(key, f.ID)
		}
	}
	if isOwn := u.hasLaterOwnWork(r); isOwn || u.Program && u.Cursor == (lens.Cursor{}) && !u.isPartial {
		for _, hidden := range u.hiddenSlots(sh, id) {
			if u.isPartial = true; isOwn {
				u.miss(key, hidden.Slot)
			}
		}
	}
	for _, slot := range u.awaitedSlots(key) {
		u.miss(key, slot)
	}
	listed := map[lens.Key]bool{}
	for _, list := range sh.Lists {
		u.compareList(list, key, base, listed)
	}
	u.compareUnlisted(key, listed)
}

// compareList adds to listed the entries that the base has.
func (u *burial) compareList(list *lens.Shape, parent lens.Key, base map[string]any, listed map[lens.Key]bool) {
	said, isSaid := lens.LookUp(base, list.List.Path)
	wanted, err := asEntries(list, said)
	if !isSaid || err != nil {
		return
	}
	known := map[string]map[string]any{}
	for i, was := range u.seenEntries(&wholeList{Shape: list, parent: parent.ID, base: wanted, isRecalled: u.knewOf(parent)}) {
		if was.isListed() && i < len(wanted) {
			known[was.id] = wanted[i]
		}
	}
	for _, e := range u.Translator.Entries(list, parent.ID, u.now()) {
		if known[e.ID] != nil {
			listed[lens.Key{Table: list.Slot, ID: e.ID}] = true
			u.compare(list, e.ID, known[e.ID])
		} else if list.List.Form != schema.AsFirst || len(wanted) == 0 {
			u.miss(lens.Key{Table: list.Slot, ID: e.ID}, 0)
		}
	}
}

// compareUnlisted looks at a record's other children. A program cannot have seen those whose table its version lacks.
func (u *burial) compareUnlisted(parent lens.Key, listed map[lens.Key]bool) {
	for _, link := range u.BoundBelow(parent.Table) {
		isShown := u.Translator.Shape(u.Version, link.Table) != nil
		if !u.Program || isShown && (u.isPartial || u.Cursor != lens.Cursor{}) {
			continue
		}
		for id, r := range u.now().Children(link.Table, link.Slot, parent.ID) {
			if child := (lens.Key{Table: link.Table, ID: id}); r.IsLive() && !listed[child] && r.Text(link.Slot) == parent.ID {
				if u.isPartial = true; !isShown && u.hasLaterOwnWork(r) {
					u.miss(child, 0)
				}
			}
		}
	}
}

// hasLaterOwnWork reports whether a program's writer may have changed a record since its cursor.
func (u *burial) hasLaterOwnWork(r *lens.Record) bool {
	return u.Program && slices.ContainsFunc(r.Cells, func(c lens.Cell) bool {
		return u.isOwn(&c) && (c.Position > u.cursor.Position || c.Epoch != u.cursor.Epoch)
	})
}

// awaitedSlots returns the slots of a record that the writer's unapplied edits would change. Those edits may be applied before this
// one is, and a base that matches the record now has not seen them.
func (d *draft) awaitedSlots(key lens.Key) (slots []schema.Slot) {
	if d.awaited == nil && d.Unapplied != nil {
		d.awaited = map[lens.Key][]lens.Cell{}
		for _, u := range d.Unapplied(key, true) { // the rejected edits include the held ones, whichever records they name
			for _, w := range u.Writes {
				if !w.Fill && w.Slot != lens.DeletedSlot {
					d.awaited[u.Key] = append(d.awaited[u.Key], lens.Cell{Set: w.Set, Stamp: u.Stamp})
				}
			}
		}
	}
	for _, c := range d.awaited[key] {
		last := d.now().Record(key.Table, key.ID).Last(c.Slot)
		if isOvertaken := d.isOwn(last) && last.Op.Seq > c.Op.Seq; !isOvertaken && !slices.Contains(slots, c.Slot) {
			slots = append(slots, c.Slot)
		}
	}
	return slots
}
