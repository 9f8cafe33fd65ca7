package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Once a collection has become a list, the newest version has no place for an orphan: a record whose parent is null or does not exist.
// An older app may still make one. That is applied, since older apps show it and the parent may yet come. Until then, the op that made
// it has a conflict with itself.

// CreatesOrphan reports whether an op creates a record of a list of the newest version, and names no parent.
func (res *Resolver) CreatesOrphan(op *lens.Op) bool {
	return op.Create && res.IsEmbedded(op.Table) && op.Text(res.embedded[op.Table].Slot) == ""
}

// IsEmbedded reports whether the newest version shows a table as a list.
func (res *Resolver) IsEmbedded(table schema.Slot) bool { return res.embedded[table].Slot != 0 }

// Adopts returns the links by which orphans may be waiting for a record of a table. Each has the orphans' table.
func (res *Resolver) Adopts(table schema.Slot) []schema.Link { return res.adopts[table] }

// findEmbedded notes the link of each list of the newest version, and those among them that some version does not enforce.
func (res *Resolver) findEmbedded(catalog *schema.Catalog) {
	res.embedded, res.adopts = map[schema.Slot]schema.Link{}, map[schema.Slot][]schema.Link{}
	head := catalog.Version(catalog.Head())
	for i := 0; head != nil && i < len(head.Tables); i++ {
		list := &head.Tables[i]
		if list.List == nil || list.Link == nil {
			continue
		}
		res.embedded[list.Slot] = *list.Link
		isLoose := func(v *schema.Version) bool {
			table := v.TableBySlot(list.Slot)
			return table != nil && (table.Link == nil || table.Link.Slot != list.Link.Slot)
		}
		if slices.ContainsFunc(catalog.Versions(), isLoose) {
			res.adopts[list.Link.Table] = append(res.adopts[list.Link.Table], schema.Link{Table: list.Slot, Slot: list.Link.Slot})
		}
	}
}

// reportOrphan takes the step of a first create. It reports the record if that is an orphan, and closes the conflicts of its own orphans.
func (d *decision) reportOrphan(s *step) {
	if parent, isOrphan := d.parentOf(s); isOrphan {
		s.report(orphaned(s, parent))
	}
	for _, link := range d.Adopts(s.key.Table) {
		for _, id := range d.children(link.Table, link.Slot, s.key.ID) {
			key := lens.Key{Table: link.Table, ID: id}
			if open := d.orphanConflicts(key.Table, d.record(key)); len(open) > 0 {
				d.step(key).close(open...)
			}
		}
	}
}

// closeOrphan takes the step of an op on a record that exists. It closes an orphan's conflict once that has a parent or is deleted,
// and opens one if the op has made an orphan of the record, or has given it another link that leads nowhere.
func (s *step) closeOrphan() {
	link, open := s.embedded[s.key.Table].Slot, s.orphanConflicts(s.key.Table, s.record)
	isWritten := link != 0 && (s.op.Find(link) != nil || s.op.Kind() == lens.Restore)
	if !isWritten && len(open) == 0 {
		return
	}
	parent, isOrphan := s.decision.parentOf(s)
	isNew := isWritten && (s.record.Deleted() || parent.Value.Text() != s.record.Text(link))
	if !isOrphan || isNew {
		s.close(open...)
	}
	if isOrphan && isNew {
		s.report(orphaned(s, parent))
	}
}

// parentOf returns the link that the step's record has after it, by a default, a lens or a formula too, and whether it is a live orphan.
// It is none if a later op of the edit creates the parent.
func (d *decision) parentOf(s *step) (_ lens.Set, isOrphan bool) {
	link, r := d.embedded[s.key.Table], s.preview()
	if link.Slot == 0 || r.Deleted() {
		return lens.Set{}, false
	}
	set := lens.Set{Slot: link.Slot, Value: encode(d.t.Values(s.key.ID, &r, d, []schema.Slot{link.Slot})[0])}
	parent := lens.Key{Table: link.Table, ID: set.Value.Text()}
	createsParent := func(op lens.Op) bool { return op.Create && op.Key == parent }
	return set, d.Record(parent.Table, parent.ID) == nil && !slices.ContainsFunc(d.edit.Ops[d.index:], createsParent)
}

func orphaned(s *step, link lens.Set) lens.Conflict {
	side := lens.Side{Stamp: s.by.Stamp, Sets: []lens.Set{link}}
	return lens.Conflict{Lost: side, Won: side}
}

// orphanConflicts returns the open conflicts that say that a record is an orphan.
func (res *Resolver) orphanConflicts(table schema.Slot, r *Record) (ids []lens.ConflictID) {
	for i := 0; res.IsEmbedded(table) && i < len(r.Conflicts); i++ {
		c := &r.Conflicts[i]
		isOfLink := len(c.Won.Sets) == 1 && c.Won.Sets[0].Slot == res.embedded[table].Slot
		if isOfLink && c.Lost.Op == c.Won.Op && slices.Equal(c.Lost.Sets, c.Won.Sets) {
			ids = append(ids, c.ID())
		}
	}
	return ids
}

// Adopted returns the effects that close the conflicts of orphans, if they or their parents are among some records that have just moved
// into a space.
func (res *Resolver) Adopted(space lens.Source, conflictsOf func(lens.Key) []lens.Conflict, arrived []lens.Key) (effects []lens.Effect) {
	isChecked := map[lens.Key]bool{}
	check := func(key lens.Key, record *lens.Record) {
		if isChecked[key] || record == nil || record.Frozen != 0 {
			return
		}
		isChecked[key] = true
		hasNoParent := func(c lens.Conflict) bool {
			return len(c.Won.Sets) != 1 || !space.Record(res.embedded[key.Table].Table, c.Won.Sets[0].Value.Text()).Exists()
		}
		whole := &Record{Record: lens.Record{Conflicts: slices.DeleteFunc(slices.Clone(conflictsOf(key)), hasNoParent)}}
		if closed := res.orphanConflicts(key.Table, whole); len(closed) > 0 {
			effects = append(effects, lens.Effect{Record: lens.Address{Key: key, Home: record.Home}, Closed: closed})
		}
	}
	for _, key := range arrived {
		if parents := res.Adopts(res.embedded[key.Table].Table); slices.ContainsFunc(parents, func(l schema.Link) bool { return l.Table == key.Table }) {
			check(key, space.Record(key.Table, key.ID))
		}
		for _, link := range res.Adopts(key.Table) {
			for id, child := range space.Children(link.Table, link.Slot, key.ID) {
				check(lens.Key{Table: link.Table, ID: id}, child)
			}
		}
	}
	return effects
}
