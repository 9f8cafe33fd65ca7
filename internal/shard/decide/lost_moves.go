package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// A restore undoes moves, and the devices that had queued them come back in any order. A record must still end where the last move put it.
//
//   - A returning move gives way to a later one that the record has had, as a value does. Only its fields are applied.
//   - Otherwise it is held until the record has reached the space from which it moves, so the record takes the way that it took before.
//   - An edit that was sent to a space on that way, by somebody who may write only there, is held in that space until the record arrives.

// mayHoldMoves reports whether every node can carry and release such edits.
func (w *work) mayHoldMoves() bool { return w.config.MayHoldMoves == nil || w.config.MayHoldMoves() }

// isReapplied reports whether an admin has asked for the edit to be applied now.
func (w *work) isReapplied() bool { return w.run.Redo != nil && !w.run.Redo.Held }

// givesWayToLaterMove reports whether the edit has returned, and its record has had a queued move that came after it.
func (w *work) givesWayToLaterMove() bool {
	if !w.hasReturned() || w.isReapplied() {
		return false
	}
	turn := resolve.TurnOf(w.lastOp(), w.stamp)
	return slices.ContainsFunc(w.queuedMoves(), func(step resolve.PastStep) bool { return turn.Before(step.Turn()) })
}

// queuedMoves returns those in the history of the record that the edit moves.
func (w *work) queuedMoves() []resolve.PastStep {
	record := w.marks.Record(w.lastOp().Table, w.lastOp().ID)
	if record == nil {
		return nil
	}
	return slices.DeleteFunc(record.Past().Steps, func(step resolve.PastStep) bool { return step.Op == nil || step.Op.Transfer == nil })
}

// checkLostWay returns nil unless a move from before a restore must wait for its record, or must not be made.
func (w *work) checkLostWay(e *edit) *lens.Error {
	if !w.restsOnLostHistory() || w.isReapplied() || !w.mayHoldMoves() {
		return nil
	}
	op, here := w.lastOp(), w.tx.Name()
	past, starts := seat.PastOf(w.tx.View, op.Address), append(slices.Clip(op.Transfer.After), w.sentTo())
	hasLeftStart := slices.ContainsFunc(starts, func(start string) bool { return past.MayHaveLeft(start, 0) })
	isThere := here == op.Transfer.To
	switch {
	case slices.Contains(starts, here):
		if w.hasReturned() && !isThere && w.hasBeenMadeAndUndone(past) {
			return rejection(lens.RecordMissing, "since the restore, others have made this move and then moved the record back")
		}
	case !hasLeftStart && (w.hasReturned() || !isThere), w.hasReturned() && !isThere:
		e.missing = op.Key
		return rejection(lens.RecordMissing, "%s has yet to return to the space from which it moves", w.name(op.Key))
	}
	return nil
}

// hasBeenMadeAndUndone reports whether the record has gone from here to the move's destination since the restore, more often than queued
// moves explain. An operator or a program has then repeated lost moves, which do not say when they were first made. This may be one of them.
func (w *work) hasBeenMadeAndUndone(past seat.Past) bool {
	to, unexplained := w.transfer().To, 0
	for _, position := range past.ExitsTo(w.tx.Name(), to) {
		if w.isOfThisEpoch(position) {
			unexplained++
		}
	}
	for _, step := range w.queuedMoves() {
		if step.Epoch == w.tx.Epoch() && step.Op.Transfer.To == to {
			unexplained--
		}
	}
	return unexplained > 0
}

// isOfThisEpoch is false of a position that the log no longer has.
func (w *work) isOfThisEpoch(position uint64) bool {
	if position > w.tx.Floor() {
		for change := range w.tx.Log(position - 1) {
			return change.Epoch == w.tx.Epoch()
		}
	}
	return false
}

// mayAwaitItsMove reports whether a visitor is from before a restore, and its record has never been in the space to which it was sent.
func (w *work) mayAwaitItsMove() bool {
	anchor, ok := w.anchor()
	return ok && w.restsOnLostHistory() && w.mayHoldMoves() && !seat.PastOf(w.tx.View, anchor).MayHaveLeft(w.run.Space, 0)
}

// awaitsUndoneMove turns the rejection of an edit into a hold, if a record of it is in a space that is closed to it, and may yet move here.
// Either that space has turned the edit away, or it has never left this one, since its first record is here, as a new child is.
func (w *work) awaitsUndoneMove(e *edit, problem *lens.Error) *lens.Error {
	visit := w.request.Visit
	if visit == nil || visit.Allowed || w.isGuest() || len(visit.Erased) > 0 || w.run.Forbidden || !w.restsOnLostHistory() || !w.mayHoldMoves() {
		return problem
	}
	var absent lens.Key
	for i := range w.edit.Ops {
		for _, a := range w.named(&w.edit.Ops[i]) {
			if s := w.seatOf(a); !s.IsHere() && s.Left != 0 { // its writer has been cut off, and no return changes that
				return problem
			} else if !s.IsHere() && absent.ID == "" {
				absent = a.Key
			}
		}
	}
	e.missing = absent
	if held := w.awaitsReturn(e, rejection(lens.RecordMissing, "%s has yet to be moved here again", w.name(absent))); lens.IsHold(held.Code, held.Reason) {
		return held
	}
	return problem
}

// CouldWrite reports whether the token of a held edit is known to have allowed writing to a space other than the one that keeps it.
func (k *Kept) CouldWrite(space string) bool {
	var transfer *lens.Transfer
	if ops := k.ops(); len(ops) > 0 { // only the last op's has been checked, since the edit may be invalid
		transfer = ops[len(ops)-1].Transfer
	}
	return space == k.Via || transfer != nil && (transfer.To == space || slices.Contains(transfer.After, space))
}
