package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A repair takes a position in the log. In the midst of a run it cuts that in two, so the leader must pack each piece anew, send the pieces
// back to their author, and throw away what it has resolved ahead. So a run's repairs come before its first edit, as a sweep might have
// made them. Any that is missed here is still made in its turn. journal/repairing-a-part.md has the measurements.

// maxAheadBytes bounds the ledgers that one transaction logs before they are needed.
const maxAheadBytes = 4 << 20

// repairAhead repairs the records that the run's edits are expected to need.
func (w *work) repairAhead() {
	run := w.run
	isFresh := len(w.known) == 0 && len(w.inherited) == 0 && len(run.Drafts) == 0 && !run.Forbidden && !run.isLate()
	if !w.layout.HasAmendments() || run.Count() < 2 || !isFresh || w.isGuest() || w.isSpent() {
		return
	}
	var edit wire.Edit
	for bodies := w.rows; bodies.More() && w.repairedBytes < maxAheadBytes && w.tx.Err() == nil; {
		w.core.Yield()
		if body := bodies.Text(); len(body) > wire.MaxEditBytes || edit.Decode(body) != nil {
			continue
		}
		for i := range edit.Ops {
			if op := &edit.Ops[i]; w.mayStop(op) {
				return
			} else if w.willNeedRepair(op) && w.openMarks().TakeSuspicion(op.Key) {
				w.repairRecord(op.Key)
			}
		}
	}
}

// willNeedRepair reports whether [work.repair] is likely to ask about the record of an op, which may be invalid.
func (w *work) willNeedRepair(op *lens.Op) bool {
	isUnknown := func(write lens.Write) bool {
		return write.Slot != lens.DeletedSlot && w.tx.Translator().Slot(write.Slot) == nil
	}
	if op.Create || slices.ContainsFunc(op.Writes, isUnknown) {
		return false
	}
	isNeeded := w.layout.MeetsAmendment(op) || op.Kind() == lens.Delete || !w.book.Empty() && w.book.Concerns(op)
	return isNeeded && seat.IsSound(w.tx.View, op.Address)
}
