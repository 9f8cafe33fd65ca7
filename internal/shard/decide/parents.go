package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// checkGuestsParents rejects an edit that has followed its records here, if it would attach one to a record of this space's own.
// Its author cannot have meant that record, whose delete, move or erasure would then take the child along.
// The parent that was meant is missing here, and no wider token would change that.
func (w *work) checkGuestsParents() *lens.Error {
	if w.run.Space == w.tx.Name() || w.request.Admin {
		return nil
	}
	for parent, by := range w.parentsByID {
		if w.isOutOfReach(parent) && w.marks.Record(by.child.Table, by.child.ID).Public().Text(by.link) != parent.ID {
			return rejection(lens.RecordMissing, "%s has moved to a space in which %s is another record", w.name(by.child), w.name(parent))
		}
	}
	return nil
}

// A linking is an op's write of its record's parent.
type linking struct {
	child lens.Key
	link  schema.Slot
}

// parentsByID ranges over the parents that the edit writes. It goes by their ids, as the links will, whatever homes it claims for them.
func (w *work) parentsByID(yield func(lens.Key, linking) bool) {
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		for _, link := range w.tx.Translator().BoundAbove(op.Table) {
			if id := op.Text(link.Slot); id != "" && !yield(lens.Key{Table: link.Table, ID: id}, linking{op.Key, link.Slot}) {
				return
			}
		}
	}
}

// isOutOfReach reports whether the space has a record that is not known to have come from the edit's own.
// An entity is the same in every space.
func (w *work) isOutOfReach(key lens.Key) bool {
	record := w.marks.Record(key.Table, key.ID).Public()
	if !record.Exists() || w.resolver.IsEntity(key.Table) {
		return false
	}
	address := seat.Rebase(lens.Address{Key: key, Home: record.Home}, w.tx.Name(), "")
	return address.Home != w.run.Space && !slices.Contains(w.request.Visit.Named, address)
}

// mayMeanExpiredParent reports whether an op is so old that a parent which it names may have expired, and left its id to another.
func (w *work) mayMeanExpiredParent(op *lens.Op) bool {
	read := op.Seen.Cursor.Position
	if len(w.tx.Translator().BoundAbove(op.Table)) == 0 || read == 0 || read >= w.expired() {
		return false
	}
	return slices.ContainsFunc(w.resolver.ParentsByID(op), func(parent lens.Key) bool { return !w.marks.WasCreatedBy(parent, read) })
}
