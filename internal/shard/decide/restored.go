package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// hasReturned reports whether the edit was applied or held in a history that has been lost. Its ops then say where, and the resolver
// lets later values stand, so it may follow later edits of its writer. A backup can have those, if they were decided in another shard.
func (w *work) hasReturned() bool {
	return len(w.edit.Ops) > 0 && !slices.ContainsFunc(w.edit.Ops, func(op lens.Op) bool { return op.Again == nil || op.Again.First.Position == 0 })
}

// setAside marks the ops of an edit that has returned, if the restore that lost it was to set such edits aside. The resolver then
// rejects the edit, unless its records have those ops.
func (w *work) setAside() (isSetAside bool, _ Stop) {
	if w.run.Redo != nil || w.config.SetAsideBefore == nil || !w.hasReturned() {
		return false, NotStopped
	}
	before, isKnown := w.config.SetAsideBefore()
	if !isKnown {
		return false, Moving // which has the carrier wait a moment
	}
	for i := 0; before != 0 && i < len(w.edit.Ops); i++ {
		again := w.edit.Ops[i].Again
		if again.Rejected == "" && (again.First.Epoch < before || again.First.Epoch == w.tx.Epochs()[0]) { // the first may be any number
			again.Rejected, isSetAside = lens.Restored, true
		}
	}
	return isSetAside, NotStopped
}

// doubtCreates notes in each create that meets a record which its author had no copy of, that the author had seen nothing of that.
// Its cursor may say otherwise: the record may have been born in another space, or have moved away in a history that has been lost.
// The create would then replace the record's values in silence, where it must merge with them or conflict.
func (w *work) doubtCreates(e *edit) {
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		if !op.Create || op.Program || op.Seen.Cursor.Position == 0 || !w.marks.Exists(op.Key) ||
			slices.ContainsFunc(op.Writes, func(write lens.Write) bool { return write.Base != "" }) {
			continue
		}
		// A device also gives no bases for a record that it has and does not show.
		if w.marks.Record(op.Table, op.ID).Last(lens.DeletedSlot) == nil && !w.tx.Translator().HidesIn(w.run.Version, op.Table) {
			op.Seen.Except = append(slices.Clip(op.Seen.Except), lens.Exception{})
			w.rewrite(e)
		}
	}
}
