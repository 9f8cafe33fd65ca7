package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/births"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// MayOrderBirths reports whether every node keeps what package births writes.
func (d *Decider) MayOrderBirths() bool {
	return d.config.MayOrderBirths == nil || d.config.MayOrderBirths()
}

// noteLateCreates has the records that the edit just applied has created put in their turn, when the work ends.
func (w *work) noteLateCreates() {
	if !w.MayOrderBirths() {
		return
	}
	w.hasLateCreates = true
	for i := range w.edit.Ops {
		if op := &w.edit.Ops[i]; op.Create {
			births.Note(w.tx, op.Table, w.stamp.Position)
		}
	}
}

// An Ordering is what a transaction leaves for its shard's background work. It goes to [Decider.FollowUp] once that is committed.
type Ordering struct{ hasUnblocked, isUnfinished bool }

// OrderBirths puts a space's records in order. A formula may then give the figure, or pass the rule, for which an edit was held.
func OrderBirths(tx *lead.Tx) Ordering {
	hasChanged, isDone := births.Order(tx)
	return Ordering{hasUnblocked: hasChanged && wake(tx, resolve.AnyReturn), isUnfinished: !isDone}
}

// maxAdoptions is how many orphans' conflicts one entry of the log closes.
const maxAdoptions = 1024

// Welcome follows the arrival of some records in a transaction's space. It ends any tie of births and the conflicts of orphans that now have
// their parents, and makes the edits due that await them.
func (d *Decider) Welcome(tx *lead.Tx, arrived []lens.Key) (o Ordering) {
	if d.MayOrderBirths() {
		for _, key := range arrived {
			births.Note(tx, key.Table, tx.Head())
		}
		o = OrderBirths(tx)
	}
	for adopted := range slices.Chunk(tx.Facts().Resolver.Adopted(tx.View, tx.Conflicts, arrived), maxAdoptions) {
		tx.Append(new(wire.OwnChange(adopted...)))
	}
	for _, key := range arrived {
		o.hasUnblocked = wake(tx, key) || o.hasUnblocked
	}
	return o
}

// FollowUp has a shard do what an ordering has left.
func (d *Decider) FollowUp(shard uint32, o Ordering) {
	if o.hasUnblocked {
		d.unblocked.Store(shard, true)
	}
	if o.isUnfinished {
		d.unordered.Store(shard, true)
	}
}

// TakeUnordered reports whether a shard has left some records out of order since the last call.
func (d *Decider) TakeUnordered(shard uint32) bool {
	_, ok := d.unordered.LoadAndDelete(shard)
	return ok
}
