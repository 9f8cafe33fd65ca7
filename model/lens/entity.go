package lens

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// implied returns the entities to which a record refers by these fields, if nobody has written them, or if they were deleted
// before it came to refer to them. An old app cannot know that a customer was deleted, and its new order must have one.
func (t *Translator) implied(c *Composite, sh *Shape, fields []*Field, of Subject) (rows []Row) {
	if !t.visible(sh, of) {
		return nil
	}
	doc, _ := t.ViewOf(sh, of)
	for _, f := range fields {
		id, _ := LookUp(doc, f.Path)
		if text(id) == "" {
			continue
		}
		entity := of.Src.Record(c.Sources[0].Slot, text(id))
		if entity.IsUnwritten() {
			entity = &Record{Born: 1, Cells: cmp.Or(entity, &Record{}).Cells} // a device may have pending writes to it
		} else if entity.Deleted() && t.lastSet(of.Record, f) > entity.Last(DeletedSlot).Position {
			entity = entity.undeleted()
		} else {
			continue
		}
		rows = append(rows, t.rowsOf(c.Sources[0], Subject{text(id), entity, of.Src})...)
	}
	return rows
}

// undeleted returns r as it would be if it were live.
func (r *Record) undeleted() *Record {
	live := r.Clone()
	live.Born, live.Cells = cmp.Or(live.Born, 1), append(live.Cells, Cell{Set: Set{DeletedSlot, False}})
	return live
}

// IsUnwritten reports whether a record is missing, and has no pending delete either, as it may on a device after a restore.
func (r *Record) IsUnwritten() bool { return r == nil || r.Born == 0 && !r.Deleted() }

// lastSet returns the position at which a field of a record was last set, or at which the record came into its space if that is later.
func (t *Translator) lastSet(r *Record, f *Field) uint64 {
	position := max(r.CreatedAt(), r.Arrived)
	for i := range r.Cells {
		if t.cellSets(&r.Cells[i], f.Slot) {
			position = max(position, r.Cells[i].Position)
		}
	}
	return position
}

// referrersInUse ranges over the collections that refer to an entity, with the fields that do. Those of the asker's version come first,
// and then those of each other that is neither withdrawn nor retired, since the entity would go on showing there.
func (t *Translator) referrersInUse(version uint32, collection string) iter.Seq2[*Shape, []*Field] {
	own := t.Composite(version, collection)
	all := []*Composite{own}
	for _, v := range t.catalog.Versions() {
		if sh := t.Shape(v.Number, own.Sources[0].Slot); sh != nil && sh.composite != nil && !t.catalog.Withdrawn(v.Number) && !t.catalog.Retired(v.Number) {
			all = append(all, sh.composite)
		}
	}
	return func(yield func(*Shape, []*Field) bool) {
		for _, c := range all {
			for sh, fields := range c.referrers {
				if !yield(sh, fields) {
					return
				}
			}
		}
	}
}

// Referrer returns a record that refers to an entity, if there is one. Such an entity shows even if nothing is stored for it.
// A record that is deleted, hidden or filtered out counts, since to bring it back would bring back the entity.
func (t *Translator) Referrer(version uint32, collection, id string, src Space) (_ Name, found bool) {
	searched := map[schema.Slot]bool{}
	for sh, fields := range t.referrersInUse(version, collection) {
		if !slices.ContainsFunc(fields, func(f *Field) bool { return !searched[f.ID] }) {
			continue
		}
		for referrer, r := range sweep(src, sh.Slot) {
			of := Subject{referrer, r, src}
			doc, _ := t.ViewOf(sh, of)
			if slices.ContainsFunc(fields, func(f *Field) bool { v, _ := LookUp(doc, f.Path); return text(v) == id }) {
				at := slices.IndexFunc(sh.Siblings, func(side *Shape) bool { return side.Part == nil && t.Meets(side, of) })
				return Name{sh.Siblings[max(at, 0)].Collection(), referrer}, true
			}
		}
		for _, f := range fields {
			searched[f.ID] = true
		}
	}
	return Name{}, false
}

// LeftBehind returns a collection whose records may refer to an entity, and would not move with it, or else "".
func (t *Translator) LeftBehind(version uint32, collection string) string {
	c := t.Composite(version, collection)
	for sh := range t.referrersInUse(version, collection) {
		for _, ref := range sh.Refs {
			goesAlong := ref.Cascade || c.referrers[sh] == nil && slices.Contains(t.BoundAbove(sh.Slot), schema.Link{Table: ref.Table, Slot: ref.Slot})
			if ref.Table == c.Sources[0].Slot && !goesAlong {
				return sh.Collection()
			}
		}
	}
	return ""
}
