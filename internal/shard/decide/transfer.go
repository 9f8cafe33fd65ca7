package decide

import (
	"crypto/sha256"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit whose last op has a [lens.Transfer] is a move that a device has queued. It is decided in three steps:
//
//  1. The space that has the record tries the edit, as it would any other. If that is not rejected, it changes nothing, and stops with [MustMove].
//  2. The carrier has the record moved, and the edit travels with it. If the record or one below it has changed since step 1, the rules
//     might now refuse the fields, so that step is taken again first. The new space applies the edit in the commit that takes the record
//     in, or else refuses the move: see arrival.go. It does not ask the `allow` rules or the quotas again.
//  3. The carrier sends the edit again, with a [Moved] that says how that went. The edit follows its record, and finds its receipt there.
//     Or else it is rejected for the reason that the move was refused.
//
// So neither the move nor the fields take effect if either is refused. Some edits do not travel, and are applied only in step 3: a bare move,
// one that is decided again, one from a copy of release 0.1, and any that meets a node of release 0.4.

// Moved says how the move that an edit asks for has ended. The zero Moved is about no edit.
type Moved struct {
	lens.Numbered
	// Refusal has no code if the record has moved.
	Refusal lens.Error
	// Digest is the edit's [DigestOf]. A device chooses its numbers, and may give the same to an edit that has passed no rule.
	// A carrier of release 0.4 gives none, and such a leader reads no further than the refusal.
	Digest string
	// MayWait says that the token may write to the whole of every space of the move, so that the edit can be held.
	MayWait bool
	// IsUntried says that this only answers a [MustAsk].
	IsUntried bool
}

// DigestOf tells an edit of a run from any other with its number, even if their author wants them to be alike.
func DigestOf(run *Run, body string) string {
	sum := sha256.Sum256(wire.AppendString(wire.AppendUint(wire.AppendString(nil, run.Space), uint64(run.Version)), body))
	return string(sum[:])
}

// isAbout reports whether the move was that of an edit, whose body must be as it came.
func (m *Moved) isAbout(run *Run, e *edit) bool {
	hasNumber := m.Writer != 0 && m.Numbered == (lens.Numbered{Writer: run.Writer, Seq: e.seq})
	return hasNumber && (m.Digest == "" || m.Digest == DigestOf(run, e.body))
}

func appendMoved(b []byte, m *Moved) []byte {
	if m.Writer == 0 {
		return b
	}
	field := wire.AppendUint(wire.AppendUint(nil, m.Writer), m.Seq)
	field = wire.AppendString(wire.AppendString(wire.AppendString(field, m.Refusal.Code), m.Refusal.Reason), m.Digest)
	field = wire.AppendBool(wire.AppendBool(field, m.MayWait), m.IsUntried)
	return wire.AppendString(wire.AppendUint(b, movedTag), wire.Freeze(field))
}

func readMoved(field string) Moved {
	r := wire.NewReader(field)
	m := Moved{Numbered: lens.Numbered{Writer: r.Uint(), Seq: r.Uint()}, Refusal: lens.Error{Code: lens.Code(r.Text()), Reason: r.Text()}}
	if r.More() {
		m.Digest = r.Text()
	}
	if r.More() {
		m.MayWait, m.IsUntried = r.Bool(), r.Bool()
	}
	return m
}

// errMustMove ends step 1. It is never a verdict.
var errMustMove = &lens.Error{}

func (w *work) lastOp() *lens.Op { return &w.edit.Ops[len(w.edit.Ops)-1] }

// transfer returns the move that the edit asks for, or nil.
func (w *work) transfer() *lens.Transfer {
	if len(w.edit.Ops) == 0 {
		return nil
	}
	return w.lastOp().Transfer
}

// hasMoved reports whether this very edit has passed step 1, and its move has then succeeded.
func (w *work) hasMoved(e *edit) bool {
	return e.hasMoveEnded && w.request.Moved.Refusal.Code == ""
}

// checkTransfer returns nil if an edit that could otherwise be applied waits for no move.
func (w *work) checkTransfer(e *edit, out *resolve.Outcome) *lens.Error {
	transfer := w.transfer()
	if transfer == nil || out.AppliedAt != nil && out.AppliedAt[len(out.AppliedAt)-1] != 0 {
		return nil
	}
	if w.hasMoved(e) || w.givesWayToLaterMove() {
		return nil
	} else if problem := w.checkLostWay(e); problem != nil {
		return problem
	}
	moved, isThere := w.request.Moved, transfer.To == w.tx.Name()
	switch {
	case e.hasMoveEnded && moved.Refusal.Code != "" && (!isThere || transfer.CutOff):
		if resolve.WasApplied(w.lastOp()) && moved.Refusal.Code == lens.RecordMissing && w.tx.Record(w.lastOp().Table, w.lastOp().ID).Deleted() {
			e.missing = resolve.AnyReturn // a later delete has returned first, and its undoing may be yet to
		}
		return &moved.Refusal
	case e.hasMoveEnded, isThere && !transfer.CutOff:
		return nil
	case !w.config.Leader.MayBatch():
		return rejection(lens.Invalid, "a move can be queued only once every node of the cluster has been upgraded")
	case wire.CheckSpace(transfer.To) != nil:
		return rejection(lens.Invalid, "the record would move to something that is no space")
	}
	if left := move.Stranded(w.tx.View, w.tx.Translator().Catalog().Version(w.run.Version), w.lastOp().Key); left != nil {
		return rejection(lens.Invalid, "version %d is no longer in use, and the record's %s would stay behind", w.run.Version, left.Name)
	}
	return errMustMove
}

// rejectTransfer is [work.reject] for an edit that asks for a move. That is held only for what a restore has lost, and only once its
// carrier has said that its token allows the move, since nobody could say so later.
func (w *work) rejectTransfer(e *edit, problem *lens.Error) (*lens.Error, Stop) {
	switch {
	case problem == errMustMove:
		w.reply.Search = w.search()
		w.reply.Search.Named = slices.Insert(w.reply.Search.Named, 0, seat.Rebase(w.lastOp().Address, w.tx.Name(), ""))
		if len(w.edit.Ops) > 1 && w.isJudged() {
			w.reply.Tried = w.position() - 1
		}
		return nil, MustMove
	case problem.Code == lens.RuleUndecided:
		problem = &lens.Error{Code: lens.RuleRefused, Reason: problem.Reason}
	case w.mayHoldMoves():
		held := w.holdIfAwaited(e, problem)
		mustWait := held.Code != lens.RuleUndecided && lens.IsHold(held.Code, held.Reason)
		if mustWait && (w.run.Redo != nil || e.hasAsked && w.request.Moved.MayWait) {
			return held, NotStopped
		} else if mustWait && !e.hasAsked {
			return nil, MustAsk
		}
	}
	if w.isGuest() && w.transfer().To == w.tx.Name() && !w.isArriving {
		problem = &lens.Error{Code: problem.Code, Reason: problem.Reason + " (the record is in its new space all the same)"}
	}
	return problem, NotStopped
}

// HasVerdict reports whether a space, or a record's seat there, has a verdict on an edit.
func HasVerdict(v *space.View, record lens.Address, subject string, edit lens.Numbered) bool {
	if receipt, isFound := seat.Next(v, record, subject, edit.Writer, edit.Seq); isFound && receipt.Seq == edit.Seq {
		return true
	}
	rs := readReceipts(v, subject, edit.Writer)
	return len(rs.between(edit.Seq, edit.Seq+1)) > 0
}
