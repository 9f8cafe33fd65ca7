package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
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
		if !d.Record(key.Table, key.ID).Deleted() || after.Deleted() || !slices.Contains(d.deletedAbove(own.key, &after), key) {
			continue
		}
		s := d.step(key)
		s.by, s.note.writes = field.NewActor(&lens.Op{}, d.by.Stamp), undeletion()
		s.run()
		s.closeHidden()
	}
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
