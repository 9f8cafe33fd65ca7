package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A reference that cascades makes its record a child, which must move and be erased with the parent. But it holds only an id, which
// means whatever has that id in the record's space. So an op may not write one whose record is in another space, unless its own
// record has come here with another parent, as it would have if the op had come before the move.

// referencesOf returns the records to which an op writes references that cascade. Every space has an entity of any id, so those are left out.
func (w *work) referencesOf(op *lens.Op) (parents []lens.Parent) {
	links, own := w.tx.Translator().LinksToFollow(w.run.Version, op.Table)
	for i, link := range links {
		id := op.Text(link.Slot)
		if id == "" || w.resolver.IsEntity(link.Table) || len(links) == 1 && w.table(op.Table).Link != nil {
			continue
		} else if at := slices.IndexFunc(op.Parents, func(p lens.Parent) bool { return p.Slot == link.Slot && p.ID == id }); at >= 0 {
			parents = append(parents, op.Parents[at])
		} else {
			parents = append(parents, w.writtenParent(op, link, i < own))
		}
	}
	return parents
}

// parentsWritten returns the records that an op's writes put its own below. One may come twice.
func (w *work) parentsWritten(op *lens.Op) []lens.Parent {
	parents := w.referencesOf(op)
	if parent, _ := w.parentOf(op); op.Text(parent.Slot) != "" {
		parents = append(parents, parent)
	}
	return parents
}

// refersToFrozen reports whether an op would put its record below one that is leaving without it. It goes by the id, as the
// link will, since an author who lacks the parent cannot give its home.
func (w *work) refersToFrozen(op *lens.Op) bool {
	isFrozen := func(p lens.Parent) bool {
		return p.ID != "" && slices.ContainsFunc(w.seats.Read(w.tx.View, p.Key), func(s seat.Seat) bool { return s.Frozen != 0 })
	}
	parent, _ := w.parentOf(op)
	return isFrozen(parent) || slices.ContainsFunc(w.referencesOf(op), isFrozen)
}

// checkReferences rejects an op that would leave its record behind a parent or with none, or put it below a stranger that has its parent's id.
func (w *work) checkReferences(op *lens.Op) *lens.Error {
	for _, parent := range w.referencesOf(op) {
		theirs := w.seatOf(parent.Address)
		if theirs.IsHere() {
			continue
		}
		record := w.openMarks().Record(op.Table, op.ID).Public()
		isHere := func(link schema.Link) bool {
			key := lens.Key{Table: link.Table, ID: record.Text(link.Slot)}
			if op.Find(link.Slot) != nil {
				key.ID = op.Text(link.Slot)
			}
			return w.marks.Exists(key) || slices.ContainsFunc(w.edit.Ops, func(other lens.Op) bool { return other.Create && other.Key == key })
		}
		links, _ := w.tx.Translator().LinksToFollow(w.run.Version, op.Table)
		if record.Text(parent.Slot) != parent.ID && (theirs.Left != 0 || w.marks.Exists(parent.Key) || !slices.ContainsFunc(links, isHere)) {
			return rejection(lens.RecordMissing, "%s cannot be put below %s, which is in another space", w.name(op.Key), w.name(parent.Key))
		}
	}
	return nil
}
