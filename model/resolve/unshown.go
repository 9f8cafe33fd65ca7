package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Nobody has seen what her version cannot show. Whoever removes an entry may go on to paste it elsewhere, without its
// hidden values, and nothing in either edit says so. So such a removal is always a conflict. Package array does the same for items.

// removesEntry reports whether an op that has deleted a record of a table took it out of a list, at its user's wish.
func (res *Resolver) removesEntry(deleter *field.Actor, table schema.Slot) bool {
	return !deleter.IsRevert() && res.t.ShowsAsList(deleter.Version, table)
}

// takenUnshown returns the work in a record that goes with the entry which the step removes, and that its version cannot show.
func (s *step) takenUnshown(table schema.Slot, r *Record, below lens.Key) []slotWork {
	if s.record == nil || s.record.Deleted() || !s.removesEntry(s.by, s.key.Table) {
		return nil
	} else if below == (lens.Key{}) && !s.t.MayHideInEntries(s.by.Version, table) {
		return nil
	}
	return s.unshownWork(s.by.Version, table, s.claimsOf(table, r), below)
}

// returnsUnshown reports whether the present op, which a restore had lost, has work in a record that an entry's remover could not see.
func (d *decision) returnsUnshown(remover *field.Actor, entry, worked lens.Key) bool {
	if !d.removesEntry(remover, entry.Table) {
		return false
	}
	s := d.step(worked)
	c := s.claims
	if !s.record.Exists() {
		c = &claims{cells: s.preview().Cells, birth: d.by}
	}
	isOwn := func(work slotWork) bool { return work.by.Op == d.by.Op }
	return slices.ContainsFunc(s.unshownWork(remover.Version, worked.Table, c, relative(worked, entry)), isOwn)
}

// unshownWork returns the ops whose values in a record, which is a removed entry or is below one, the remover's version cannot show.
// Each comes with a slot that holds them. The slot is 0 if that version cannot show the record at all. below is zero for the entry itself.
func (s *step) unshownWork(version uint32, table schema.Slot, c *claims, below lens.Key) (found []slotWork) {
	res := s.Resolver
	isInUse := func(slot *lens.Slot) bool { return slot.IsInUse(s.revision) }
	if below != (lens.Key{}) && !res.t.ShowsRecord(version, table, lens.Subject{ID: below.ID, Record: &lens.Record{Born: 1, Cells: c.cells}, Src: s.decision}) {
		for _, by := range c.work {
			if by.Version != version && slices.ContainsFunc(res.t.Slots(table), isInUse) {
				found = append(found, slotWork{0, by})
			}
		}
		return found
	}
	for _, hidden := range res.t.Unshown(version, table, c.cells) {
		last := res.lastWriter(hidden, version, c.cells)
		if !isInUse(hidden) || last == nil {
			continue
		}
		count := len(found)
		for slot, by := range c.all {
			if by.Version != version && res.sameField(slot, hidden.ID) {
				found = append(found, slotWork{hidden.ID, by})
			}
		}
		if len(found) == count { // a later write has ended the claim, and kept the value
			found = append(found, slotWork{hidden.ID, &field.Actor{Stamp: *last}})
		}
	}
	return found
}

// A slotWork is an op that has a value in a slot.
type slotWork struct {
	slot schema.Slot
	by   *field.Actor
}

// lastWriter returns the stamp of the last chosen cell of a slot's field, or nil. It prefers those that are not of one version.
func (res *Resolver) lastWriter(s *lens.Slot, version uint32, cells []lens.Cell) (last *lens.Stamp) {
	for i := range cells {
		c := &cells[i]
		isBetter := last == nil || last.Version == version || c.Version != version
		if isBetter && res.sameField(c.Slot, s.ID) && res.t.IsChosen(c) {
			last = &c.Stamp
		}
	}
	return last
}
