package decide

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// In each space an id belongs to one record for ever, so a child holds only its parent's id. A restore that loses the parent frees
// that id, and a stranger could move in under it. Whichever comes first, the stranger or the lost parent's child, keeps out the other.

// formerParents returns the parents that an op gives its record, if it was made before a restore.
func (w *work) formerParents(op *lens.Op) []lens.Parent {
	if !w.predatesRestore(op) || op.Provisional {
		return nil
	}
	parents := w.parentsWritten(op)
	for i, p := range parents {
		// An author who lacked the parent, or the link, gave no home. Her device may have learned it since.
		at := slices.IndexFunc(op.Ties, func(t lens.Tie) bool { return t.Child == op.Address && t.Parent.Key == p.Key })
		if at >= 0 && !slices.Contains(op.Parents, p) {
			parents[i].Address = op.Ties[at].Parent
		}
	}
	return slices.DeleteFunc(parents, func(p lens.Parent) bool { return w.resolver.IsEntity(p.Table) || lens.IsFirstEntry(p.Key) })
}

// checkFormerParents rejects an op that would put its record below a stranger which has moved in since the restore.
func (w *work) checkFormerParents(op *lens.Op) *lens.Error {
	for _, parent := range w.formerParents(op) {
		owner, _ := w.seats.Read(w.tx.View, parent.Key).Owner()
		if owner.Home != "" && owner.Home != parent.Home && w.mayFollowEpoch(cmp.Or(owner.Stay, owner.Left), op.Seen.Cursor.Epoch) &&
			w.openMarks().Record(op.Table, op.ID).Public().Text(parent.Slot) != parent.ID {
			return rejection(lens.RecordMissing, "%s was lost in a restore, and a record that has moved here from another space has its id", w.name(parent.Key))
		}
	}
	return nil
}

// mayFollowEpoch is false if the log shows that a position was taken in an epoch, or before it.
func (w *work) mayFollowEpoch(position, epoch uint64) bool {
	for change := range w.tx.Log(max(position, 1) - 1) {
		return lens.CompareEpochs(change.Epoch, epoch) > 0
	}
	return true
}

// bindFormerParents keeps their ids for the missing parents that the edit just applied has given its records.
func (w *work) bindFormerParents() {
	for i := range w.edit.Ops {
		for _, parent := range w.formerParents(&w.edit.Ops[i]) {
			own, isTaken := w.seats.Read(w.tx.View, parent.Key).Owner()
			if !isTaken && parent.Home == "" && own.IsHere() && !w.marks.Exists(parent.Key) && seat.IsSound(w.tx.View, parent.Address) {
				own.Bound = true
				seat.Put(w.tx, parent.Key, own)
				w.written += quota.RunBytes + uint64(len(parent.ID))
			}
		}
	}
}
