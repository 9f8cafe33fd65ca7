package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// maxVisits bounds the records above and below its own that the ops of one edit look at. A conflict counts as perConflict of them.
const maxVisits, perConflict = 1 << 22, 64

// A kinship is what the ops of one edit have found out about ancestors and descendants. It spares those on a long chain from each walking it.
type kinship struct {
	// deleted has, for some records, the deleted ones among them and their ancestors, nearest first.
	deleted map[lens.Key][]lens.Key
	// seenAt has, for some records, a cursor whose delete had seen all the work in them and below them.
	seenAt   map[lens.Key]lens.Cursor
	isBuried map[lens.Key]bool
	visits   int
}

// forgetAbove drops what is known of ancestors, if one of them is about to get other parents, or to be deleted or undeleted.
func (d *decision) forgetAbove(key lens.Key, after *lens.Record) {
	if _, isAbove := d.kin.deleted[key]; isAbove {
		before := d.record(key).Public()
		isRelinked := func(link schema.Link) bool { return before.Text(link.Slot) != after.Text(link.Slot) }
		if before.Deleted() != after.Deleted() || slices.ContainsFunc(d.t.BoundAbove(key.Table), isRelinked) {
			d.kin.deleted = nil
		}
	}
}

// bury counts a delete's visit to a record, unless that is the first: one delete may hide any number.
func (k *kinship) bury(key lens.Key, conflicts int) {
	if k.isBuried[key] {
		k.visits += 1 + perConflict*conflicts
	} else if k.isBuried == nil {
		k.isBuried = map[lens.Key]bool{}
	}
	k.isBuried[key] = true
}

func (k *kinship) noteSeen(records map[lens.Key]bool, at lens.Cursor) {
	if k.seenAt == nil {
		k.seenAt = map[lens.Key]lens.Cursor{}
	}
	for key := range records {
		k.seenAt[key] = at
	}
}

// deletedAbove returns the deleted records that a record is below, nearest first.
func (d *decision) deletedAbove(key lens.Key, r *lens.Record) []lens.Key {
	if len(d.t.BoundAbove(key.Table)) == 0 {
		return nil
	} else if d.forgetAbove(key, r); d.kin.deleted == nil && len(d.edit.Ops) > 1 {
		d.kin.deleted = map[lens.Key][]lens.Key{}
	}
	return d.deletedAncestors(key, r, d.record, &d.kin)
}

// deletedAncestors searches upwards for deleted records. References may go round in a circle.
// It goes no further than the records that are known, and adds to those unless their map is nil.
func (res *Resolver) deletedAncestors(key lens.Key, r *lens.Record, find func(lens.Key) *Record, known *kinship) []lens.Key {
	var deleted, beyond []lens.Key
	walked, visited, isCircle, isLine := []lens.Key{key}, map[lens.Key]bool{key: true}, false, true
	for i := 0; i < len(walked); i++ {
		if i > 0 {
			r = find(walked[i]).Public()
		}
		parents := 0
		for _, link := range res.t.BoundAbove(walked[i].Table) {
			parent := lens.Key{Table: link.Table, ID: r.Text(link.Slot)}
			if parent.ID == "" {
				continue
			}
			parents++
			if isCircle, isLine = isCircle || parent == key, isLine && parents == 1 && !visited[parent]; visited[parent] {
				continue
			}
			visited[parent] = true
			if above, ok := known.deleted[parent]; ok {
				beyond = append(beyond, above...)
			} else if walked = append(walked, parent); find(parent).Public().Deleted() {
				deleted = append(deleted, parent)
			}
		}
	}
	isListed := map[lens.Key]bool{key: true} // a record that is known may be in a circle with this one
	for _, above := range beyond {
		if !isListed[above] {
			deleted, isListed[above] = append(deleted, above), true
		}
	}
	known.visits += len(walked) + perConflict*len(deleted)
	for i, rest := 1, deleted; known.deleted != nil && !isCircle && (isLine || len(deleted) == 0) && i < len(walked); i++ {
		if known.deleted[walked[i]] = rest; len(rest) > 0 && rest[0] == walked[i] {
			rest = rest[1:]
		}
	}
	return slices.Clone(deleted)
}
