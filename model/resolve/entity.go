package resolve

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An entity is made from values that records share, such as the customer of some orders. An old app has only the orders, so it can
// neither know that a customer was deleted nor show a conflict about that. If the reference cascades, the order must therefore win.

// IsEntity reports whether a table holds entities in any version.
func (res *Resolver) IsEntity(table schema.Slot) bool { return res.entities[table] }

// entitiesOf returns the entities to which an op gives its record a reference that cascades.
func (res *Resolver) entitiesOf(op *lens.Op) (keys []lens.Key) {
	for _, link := range res.t.BoundAbove(op.Table) {
		if !res.entities[link.Table] {
			continue
		}
		for _, w := range op.Writes {
			if w.Slot == link.Slot && w.Value.Text() != "" {
				keys = append(keys, lens.Key{Table: link.Table, ID: w.Value.Text()})
			}
		}
	}
	return keys
}

// reviveEntities undeletes the entities to which the present op has made its record refer. own is its step on that record.
func (d *decision) reviveEntities(own *step) {
	for _, key := range d.entitiesOf(d.op) {
		after := own.preview()
		if !d.Record(key.Table, key.ID).Deleted() || after.Deleted() || !slices.Contains(d.deletedAbove(own.key, &after), key) || d.precedesDelete(key) {
			continue
		}
		s := d.step(key)
		s.by, s.note.writes = field.NewActor(&lens.Op{}, d.by.Stamp), undeletion()
		s.run()
		s.closeHidden()
	}
}

// keepEntitiesDeleted logs the delete of an entity again, if the present op refers to that and came before the delete.
// A reader goes by positions in the log, and would show the entity. One that another reference shows already is left alone.
func (d *decision) keepEntitiesDeleted() {
	for i := 0; len(d.by.Former) > 0 && len(d.entities) > 0 && i < len(d.op.Writes); i++ {
		w := &d.op.Writes[i]
		for _, table := range slices.Sorted(maps.Keys(d.entities)) {
			key := lens.Key{Table: table, ID: w.Value.Text()}
			isWritten := func(link schema.Link) bool { return link.Slot == w.Slot }
			if !slices.ContainsFunc(d.referrers[table], isWritten) || !d.Record(table, key.ID).Deleted() || !d.precedesDelete(key) || d.isImplied(key) {
				continue
			}
			s := d.step(key)
			s.by, s.note.writes = field.NewActor(&lens.Op{}, d.by.Stamp), []lens.Write{{Set: deletion[0], Base: value.MakeDiff(lens.True, lens.True)}}
			s.run()
		}
	}
}

// repeatDelete gives a deleted entity a cell at the step's position. It claims nothing, since the delete is still its author's,
// and an undelete that had seen it must not lose to its repeat.
func (s *step) repeatDelete() {
	if s.logged == nil {
		s.addCell(deletedField, nil, &lens.Cell{Set: deletion[0]})
	}
}

// isImplied reports whether a live record has come to refer to a deleted entity at a later position than the delete.
func (d *decision) isImplied(entity lens.Key) bool {
	deleted := d.Record(entity.Table, entity.ID).Last(lens.DeletedSlot).Position
	for _, link := range d.referrers[entity.Table] {
		for _, r := range d.Children(link.Table, link.Slot, entity.ID) {
			if !r.Deleted() && max(r.CreatedAt(), r.Arrived, r.Last(link.Slot).Position) > deleted {
				return true
			}
		}
	}
	return false
}

// precedesDelete reports whether the present op returns from a restore, and whoever has deleted an entity had seen it.
func (d *decision) precedesDelete(entity lens.Key) bool {
	if len(d.by.Former) == 0 {
		return false
	}
	for slot, deleter := range d.claimsOf(entity.Table, d.record(entity)).all {
		if view := deleter.View(d.lineage, d.aboutField(d.op.Key, 0)); slot == lens.DeletedSlot && d.by.GivesWayTo(deleter) && view.Saw(d.by) {
			return true
		}
	}
	return false
}

// DeletesEntity reports whether an op is the delete of an entity, which depends on the records that refer to that.
func (res *Resolver) DeletesEntity(op *lens.Op) bool {
	return res.entities[op.Table] && op.Kind() == lens.Delete
}

// deletesEntityInUse reports whether the present op is a device's delete of an entity, to which a record has come to refer unseen.
func (d *decision) deletesEntityInUse() bool {
	op := d.op
	if !d.DeletesEntity(op) || op.Program {
		return false
	}
	retry := field.Actor{Stamp: d.by.Stamp, Seen: lens.Sight{Cursor: op.Confirmed}}
	confirmed := retry.View(d.lineage, nil)
	for _, link := range d.referrers[op.Table] {
		for _, id := range d.children(link.Table, link.Slot, op.ID) {
			key := lens.Key{Table: link.Table, ID: id}
			r, view := d.record(key), d.actorAt(key).View(d.lineage, d.aboutField(key, link.Slot))
			for slot, by := range d.claimsOf(link.Table, r).all {
				if slot == link.Slot && !r.Deleted() && !view.Saw(by) && !confirmed.Saw(by) {
					return true
				}
			}
		}
	}
	return false
}
