package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A repair takes a position in the log. In the midst of a run it cuts that in two, so the leader must pack each piece anew, send the pieces
// back to their author, and throw away what it has resolved ahead. So a run's repairs come before its first edit, as a sweep might have
// made them. Any that is missed there is still made in its turn. journal/a-rollback-under-load.md has the measurements.

// maxAheadBytes bounds the ledgers that one transaction logs before they are needed.
const maxAheadBytes = 4 << 20

// repairAhead repairs the records that the run's edits are expected to need.
func (w *work) repairAhead() {
	run := w.run
	if !w.layout.HasAmendments() || run.Count() < minAheadEdits {
		return
	}
	isFresh := len(w.known) == 0 && len(w.inherited) == 0 && len(run.Drafts) == 0 && !run.isLate()
	if !isFresh || run.Forbidden || w.isGuest() || w.isSpent() || w.tx.SweptFor() >= w.resolver.LastAmendment() {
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
			} else if w.willNeedRepair(op) {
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

// repair decides the histories of the edit's records again, if a lens that resolved them has been amended, and logs the results.
// Unless the records are to be read whole, it leaves to the background sweep those whose amended fields the edit does not write.
func (w *work) repair(areReadWhole bool) {
	for i := 0; w.layout.HasAmendments() && i < len(w.edit.Ops); i++ {
		op := &w.edit.Ops[i]
		for a := range writtenBy(op) {
			if areReadWhole || w.layout.MeetsAmendment(op) {
				w.repairRecord(a.Key)
			}
		}
	}
}

// repairRecord repairs a record after an amendment, if it needs that, and notes whether that has queued notices.
func (w *work) repairRecord(key lens.Key) {
	m := w.openMarks()
	if !m.TakeSuspicion(key) || !m.MayNeedRepair(key) {
		return
	}
	find := func(key lens.Key) *resolve.Record { return m.Record(key.Table, key.ID) }
	record := find(key)
	if !w.resolver.NeedsRepair(key.Table, record) {
		return
	}
	if repair := w.resolver.Repair(key, record, w.position(), find); !repair.IsIdle {
		w.flush()
		m.AddRepair(key, &repair, func() { w.tx.AppendRepair(&repair) })
		w.repairedBytes += len(repair.Note)
		w.hasNotices = notice.OfRepair(w.tx, &repair) || w.hasNotices
	}
}
