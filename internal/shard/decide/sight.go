package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A cursor says how far its writer had read in a space. It covers only what she could read there: no record that was outside her part,
// none that had yet to arrive, and no hidden field. She has seen nothing of the first, and of the others only what her bases say.

// narrowSight gives each op an exception for what its cursor does not cover in its own record.
func (w *work) narrowSight(e *edit) {
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		count := len(op.Seen.Except)
		if op.Seen.Cursor.Position == 0 {
			continue
		}
		isOnCopy := !op.Program && !op.Create && op.Needs.IsZero() // so its device had been sent the record
		hadYetToArrive := w.hadYetToArrive(op, op.Key)
		if !isOnCopy && w.wasOutOfPart(op, op.Key) || hadYetToArrive && op.Kind() == lens.Delete {
			except(op, lens.Exception{})
		}
		for j := range op.Writes {
			if write := &op.Writes[j]; (hadYetToArrive || w.mayHaveBeenHidden(write)) && w.hasStaleBase(op, write) {
				except(op, lens.Exception{Slot: write.Slot, NoCursor: true})
			}
		}
		if len(op.Seen.Except) > count {
			w.rewrite(e)
		}
	}
}

func except(op *lens.Op, x lens.Exception) {
	if !slices.Contains(op.Seen.Except, x) {
		op.Seen.Except = append(slices.Clip(op.Seen.Except), x)
	}
}

// hasStaleBase reports whether the base of a write is not the present value. If it is, it would vouch for more than the cursor does.
func (w *work) hasStaleBase(op *lens.Op, write *lens.Write) bool {
	t := w.tx.Translator()
	slot := t.Slot(write.Slot)
	return slot != nil && write.Base != "" && w.marks.Exists(op.Key) &&
		write.Base.Apply(write.Value) != lens.Encoded(t.FoldField(slot, w.marks.Cells(op.Key).Cells)[slot.Index].Value)
}

// mayHaveBeenHidden reports whether the base of a write is what a field shows while it is hidden. The token that sends the write may not
// be the one under which it was made, so the guards cannot tell.
func (w *work) mayHaveBeenHidden(write *lens.Write) bool {
	if w.book.Scopes == nil || write.Base == "" || write.Increment || !w.book.Scopes.MayHide(write.Slot) {
		return false
	}
	base := write.Base.Apply(write.Value)
	return base == value.Null || base == lens.Encoded(w.tx.Translator().Slot(write.Slot).Initial())
}

// wasWithheld reports whether a record existed at an op's cursor, and its author could not read it there.
func (w *work) wasWithheld(op *lens.Op, key lens.Key) bool {
	return w.wasOutOfPart(op, key) || w.hadYetToArrive(op, key)
}

// hadYetToArrive reports whether a record was in another space at a program's cursor. A device's cursor is that of its copy of the record.
func (w *work) hadYetToArrive(op *lens.Op, key lens.Key) bool {
	return op.Program && !w.isGuest() && w.marks.Exists(key) && w.marks.Cells(key).Arrived > op.Seen.Cursor.Position
}

func (w *work) wasOutOfPart(op *lens.Op, key lens.Key) bool {
	cursor := op.Seen.Cursor.Position
	if !w.isGuarded() || w.guarding.guard == nil || !w.marks.Exists(key) || w.marks.Cells(key).CreatedAt() > cursor {
		return false
	}
	then := func(key lens.Key) *lens.Record { return w.recordAt(key, cursor) }
	if op.Program {
		return !w.guarding.guard.MayLookUp(key, then)
	}
	return !w.guarding.guard.Holds(key, then)
}

// recordAt returns a record as it was at a position, in whichever space. If its history no longer tells, it is returned as it is now.
func (w *work) recordAt(key lens.Key, position uint64) *lens.Record {
	record := w.marks.Record(key.Table, key.ID)
	if record.Public() == nil {
		return nil
	}
	anywhere := *record
	anywhere.Arrived = 0
	then, isExact := anywhere.At(position, func(cells []lens.Cell) []lens.Cell { return w.tx.Translator().Prune(key.Table, cells) })
	if !isExact {
		return record.Public()
	}
	return &then
}
