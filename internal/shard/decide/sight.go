package decide

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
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
		hadYetToArrive := w.hadYetToArrive(op, op.Key)
		if !isOnCopy(op) && w.wasOutOfPart(op, op.Key) || hadYetToArrive && op.Kind() == lens.Delete {
			except(op, lens.Exception{})
		}
		for _, slot := range w.takenHidden(op, op.Key) {
			except(op, lens.Exception{Slot: slot})
		}
		for j := range op.Writes {
			if write := &op.Writes[j]; hadYetToArrive && w.hasStaleBase(op, write) || w.mayHaveBeenHidden(op, write) {
				except(op, lens.Exception{Slot: write.Slot, NoCursor: true})
			}
		}
		if len(op.Seen.Except) > count {
			w.rewrite(e)
		}
	}
}

// isOnCopy reports whether an op's device had been sent its record.
func isOnCopy(op *lens.Op) bool { return !op.Program && !op.Create && op.Needs.IsZero() }

func except(op *lens.Op, x lens.Exception) {
	if !slices.Contains(op.Seen.Except, x) {
		op.Seen.Except = append(slices.Clip(op.Seen.Except), x)
	}
}

// hasStaleBase reports whether the base of a write is not the present value. If it is, it would vouch for more than the cursor does.
func (w *work) hasStaleBase(op *lens.Op, write *lens.Write) bool {
	return write.Base != "" && w.marks.Exists(op.Key) && w.differsFromBase(write, w.marks.Cells(op.Key))
}

func (w *work) differsFromBase(write *lens.Write, record *lens.Record) bool {
	t := w.tx.Translator()
	slot := t.Slot(write.Slot)
	return slot != nil && record != nil && write.Base.Apply(write.Value) != lens.Encoded(t.FoldField(slot, record.Cells)[slot.Index].Value)
}

// mayHaveBeenHidden reports whether a write is to a field that some rules have hidden, and its base is not what that held at its cursor.
// The token and the rules of now may not be those under which it was made, so the guards cannot tell.
func (w *work) mayHaveBeenHidden(op *lens.Op, write *lens.Write) bool {
	if write.Increment || !w.book.Sight.MayHaveHidden(write.Slot) || !w.hasStaleBase(op, write) {
		return false
	}
	then := w.recordAt(op.Key, op.Seen.Cursor.Position)
	return w.differsFromBase(write, then) && w.mayBeStandIn(op, write, then) && w.differsFromBase(w.firstTry(op, write), then)
}

// firstTry returns the earliest of the rejected writes on which a write was made, each on the last, or else the write itself.
func (w *work) firstTry(op *lens.Op, write *lens.Write) *lens.Write {
	if op.Seen.Cursor.Position >= w.standing.rejected {
		return write
	}
	for edit := range w.rejections(op) {
		for _, tried := range slices.Backward(edit.Ops) {
			before := tried.Find(write.Slot)
			if tried.Key == op.Key && before != nil && !before.Increment && before.Base != "" && before.Value == write.Base.Apply(write.Value) {
				write = before
			}
		}
	}
	return write
}

// mayBeStandIn is false if a write merges, and its base cannot be what was shown in place of a hidden value. A base also differs from
// what was stored at its cursor after its author's own edits, and a merge needs the cursor to find its conflicts. No other write does.
func (w *work) mayBeStandIn(op *lens.Op, write *lens.Write, then *lens.Record) bool {
	t := w.tx.Translator()
	slot, base := t.Slot(write.Slot), write.Base.Apply(write.Value)
	if t.MergeRule(slot, w.run.Version) == "" && !slot.HasItems() || base == value.Null || base == lens.Encoded(slot.Initial()) {
		return true
	}
	isWritten := func(c lens.Cell) bool { return slices.Contains(slot.Field(), t.Slot(c.Slot)) && t.IsChosen(&c) }
	isOwn := func(c lens.Cell) bool {
		return c.Position > op.Seen.Cursor.Position && c.Subject == w.stamp.Subject && c.Author == w.stamp.Author && isWritten(c)
	}
	// Any other stand-in is a formula's result.
	return slot.IsStarted() && slices.ContainsFunc(then.Cells, isWritten) && !slices.ContainsFunc(w.marks.Cells(op.Key).Cells, isOwn)
}

// wasWithheld reports whether a record existed at an op's cursor, and its author could not read it there.
func (w *work) wasWithheld(op *lens.Op, key lens.Key) bool {
	return w.wasOutOfPart(op, key) || w.hadYetToArrive(op, key) || w.wasApart(op, key)
}

// wasApart reports whether a record was in another space than an op's own at its cursor, which then says nothing about its writes.
func (w *work) wasApart(op *lens.Op, key lens.Key) bool {
	cursor := op.Seen.Cursor.Position
	hasMoved := func(key lens.Key) bool { return w.marks.Exists(key) && w.marks.Cells(key).Arrived > cursor }
	if cursor == 0 || !w.marks.Exists(key) || !hasMoved(key) && !hasMoved(op.Key) {
		return false
	}
	record := w.marks.Record(key.Table, key.ID).Public()
	own, past := seat.PastOf(w.tx.View, op.Address), seat.PastOf(w.tx.View, lens.Address{Key: key, Home: record.Home})
	if cmp.Or(own.SpaceAt(cursor), w.tx.Name()) != cmp.Or(past.SpaceAt(cursor), w.tx.Name()) {
		return true
	}
	// It had set out for that space, but only its present stay has a known beginning.
	setOut := past.Through(cursor).Last()
	return setOut != 0 && hasMoved(key) && setOut != own.Through(cursor).Last() && !w.hadArrived(key, setOut, cursor)
}

// hadArrived reports whether a move that began at one position is known to have brought a record by another: by then it had been written,
// or so had a record above it that made the same move.
func (w *work) hadArrived(key lens.Key, setOut, cursor uint64) bool {
	isBetween := func(position uint64) bool { return setOut < position && position <= cursor }
	for i, line := 0, []lens.Key{key}; i < len(line); i++ {
		record := w.marks.Record(line[i].Table, line[i].ID).Public()
		if !record.Exists() || seat.PastOf(w.tx.View, lens.Address{Key: line[i], Home: record.Home}).Through(cursor).Last() != setOut {
			continue
		} else if isBetween(record.CreatedAt()) || slices.ContainsFunc(record.Cells, func(c lens.Cell) bool { return isBetween(c.Position) }) {
			return true
		}
		for _, link := range w.tx.Translator().BoundAbove(line[i].Table) {
			if parent := (lens.Key{Table: link.Table, ID: record.Text(link.Slot)}); parent.ID != "" && !slices.Contains(line, parent) {
				line = append(line, parent)
			}
		}
	}
	return false
}

// takenHidden returns the slots in which others have given values to a record that goes with the entry which an op removes, and which
// the rules have hidden from her. Its author may go on to paste the entry elsewhere without them, as if her version lacked them.
func (w *work) takenHidden(op *lens.Op, key lens.Key) (slots []schema.Slot) {
	t := w.tx.Translator()
	if op.Kind() != lens.Delete || !w.book.Sight.MayHaveHiddenIn(key.Table) || !t.ShowsAsList(w.run.Version, op.Table) || !w.marks.Exists(key) {
		return nil
	}
	record := w.marks.Record(key.Table, key.ID).Public()
	for i := 0; !record.Deleted() && i < len(record.Cells); i++ {
		c := &record.Cells[i]
		if slot := t.Slot(c.Slot); w.book.Sight.MayHaveHidden(c.Slot) && c.Subject != w.request.Subject && t.IsChosen(c) &&
			slot != nil && w.mayHaveLacked(op, c.Slot) && isMissed(slot, t.FoldField(slot, record.Cells)[slot.Index].Value) {
			slots = append(slots, c.Slot)
		}
	}
	return slots
}

// mayHaveLacked reports whether the rules hide a slot from an op's token, or hid it from its subject's downloads at its cursor.
// A guest's cursor is of another space than these leases.
func (w *work) mayHaveLacked(op *lens.Op, slot schema.Slot) bool {
	if w.isGuarded() && w.guarding.guard != nil && slices.Contains(w.guarding.guard.Hidden, slot) {
		return true
	}
	cursor := op.Seen.Cursor.Position
	return !op.Program && w.sentTo() == w.tx.Name() && tenures{w}.Leases().MayHaveLacked(slot, cursor, func() uint64 { return w.timeAtCursor(op.Key, cursor) })
}

func (w *work) timeAtCursor(key lens.Key, cursor uint64) uint64 {
	return history{w}.timeOf(key, &rules.PastStep{Stamp: lens.Stamp{Position: cursor, Time: w.now}})
}

// isMissed reports whether a value says more than its slot would in a copy that was made without it.
func isMissed(slot *lens.Slot, v any) bool {
	if slot.IsStarted() {
		return items.Hides(v, nil)
	}
	return items.Hides(v, slot.Fallback.Decode())
}

// hadYetToArrive reports whether a record was in another space at a program's cursor. A device's cursor is that of its copy of the record.
func (w *work) hadYetToArrive(op *lens.Op, key lens.Key) bool {
	return op.Program && !w.isGuest() && w.marks.Exists(key) && w.marks.Cells(key).Arrived > op.Seen.Cursor.Position
}

func (w *work) wasOutOfPart(op *lens.Op, key lens.Key) bool {
	cursor := op.Seen.Cursor.Position
	if w.book.Sight == nil || !w.marks.Exists(key) || w.marks.Cells(key).CreatedAt() > cursor {
		return false
	}
	var part *rules.Audience
	if w.isGuarded() && w.guarding.guard != nil {
		part = w.guarding.guard.Audience
	}
	then := func(key lens.Key) *lens.Record { return w.recordAt(key, cursor) }
	if op.Program {
		return part != nil && !part.MayLookUp(key, then)
	} else if part == nil && !(tenures{w}).Leases().HaveLabels() {
		return false
	}
	reader := rules.Reader{Tenures: tenures{w}, Part: part, Cursor: cursor, Time: w.timeAtCursor(key, cursor)}
	if isOnCopy(op) && op.Again == nil {
		reader.Had = op.Key
	}
	return !w.book.Sight.WasSent(reader, key, then)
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
