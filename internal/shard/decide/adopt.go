package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These write what an upgrade brings from an earlier release, in a space that has decided nothing yet.

// partlyApplied is a code of release 0.1, for an edit whose records were in several spaces.
const partlyApplied lens.Code = "partly_applied"

// AdoptWriter records that a writer's edits before the number next have been applied, apart from some rejections.
func AdoptWriter(tx *lead.Tx, subject string, writer, next uint64, rejections []wire.Verdict, now uint64) {
	rs := readReceipts(tx.View, subject, writer)
	rs.expired = lens.Cursor{Epoch: tx.Epoch(), Position: tx.Head()}
	for i := range rejections {
		rs.put(tx, isVerdict, &rejections[i])
	}
	if rs.next = next; len(rejections) > 0 {
		s := readStanding(tx, subject)
		s.rejected = tx.Head()
		s.save(tx, subject)
	}
	rs.save(tx, now)
}

// AdoptOwner records which subject uses a program's name.
func AdoptOwner(tx *lead.Tx, name, subject string) { tx.Put(programRows, ownerRow+name, subject) }

// AdoptDigests records the digests of a program's edits from a number on.
func AdoptDigests(tx *lead.Tx, subject string, writer, first uint64, digests []uint64) {
	row := wire.AppendList(nil, digests, func(digest *uint64, b []byte) []byte { return appendDigest(b, *digest) })
	tx.Put(programRows, digestRow+writerRow(subject, writer)+space.Number(first+uint64(len(digests))-1), wire.Freeze(row))
}

// AdoptKept keeps a rejected edit. One that is held is due to be decided again, unless it has no claims: it has then
// expired, or is held in the space to which its record has moved.
func AdoptKept(tx *lead.Tx, kept *Kept) {
	kept.Epoch = tx.Epoch()
	s := readStanding(tx, kept.Subject)
	s.kept, s.rejected = s.kept+kept.size(), max(s.rejected, kept.Position)
	if s.save(tx, kept.Subject); kept.IsHeld() && kept.Claims != "" {
		hold(tx, kept, 0, lens.Key{})
	}
	kept.save(tx)
}

// Release 0.1 dropped the receipts of launches that had been idle for the retention. It kept two bounds for all of a device's.
var forgottenRows = space.NewKind('I', "forgotten launches") // a subject, an author -> a position and a time

func forgottenRow(subject, author string) string {
	return wire.Freeze(wire.AppendString(wire.AppendString(nil, subject), author))
}

// AdoptForgotten records that each edit of a device's forgotten launches had seen less than a position, and was made by some time.
func AdoptForgotten(tx *lead.Tx, subject, author string, through, made uint64) {
	tx.Put(forgottenRows, forgottenRow(subject, author), wire.Freeze(wire.AppendUint(wire.AppendUint(nil, through), made)))
}

// mayBeForgotten reports whether the edit just decoded is within both bounds, so that it may have been applied before the upgrade.
func (w *work) mayBeForgotten() (isWithin bool) {
	var seen uint64
	for i := range w.edit.Ops {
		seen = max(seen, w.edit.Ops[i].Seen.Cursor.Position)
	}
	if seen < w.tx.Layout().Converted && w.run.Redo == nil && len(w.run.Drafts) == 0 {
		w.tx.Decode(forgottenRows, forgottenRow(w.request.Subject, w.request.Author), func(r *wire.Reader) {
			through, made := r.Uint(), r.Uint()
			isWithin = seen < through && w.edit.Time <= made
		})
	}
	return isWithin
}

// dropForeignCursor takes its cursor from an op that has followed a move of release 0.1, and reports whether it did. That release
// renumbered a record as it moved, so a position in the space that it left says nothing of what was seen. Only a base can.
func (w *work) dropForeignCursor(op *lens.Op) bool {
	if !w.isGuest() || !seat.IsConverted(op.Home) || op.Seen.Cursor.Position == 0 ||
		w.seatOf(op.Address).Stay > w.tx.Layout().Converted && op.Seen.Cursor.Position <= w.tx.Head() {
		return false
	}
	op.Seen = lens.Sight{Mine: op.Seen.Mine}
	for _, write := range op.Writes {
		if write.Base != "" {
			op.Seen.Except = append(op.Seen.Except, lens.Exception{Slot: write.Slot, NoCursor: true})
		}
	}
	return true
}

// wasUndoneInOldRelease reports whether an op that has returned may be one that a restore by release 0.1 has lost, which always set such
// edits aside. That release named its epochs at random, and knew only the first and the last. So if it ever restored, or if there is
// any order to set edits aside, every epoch from which the cluster does not descend is in doubt.
func (w *work) wasUndoneInOldRelease(op *lens.Op, hasOrders bool) bool {
	lineage, first := w.tx.Epochs(), w.tx.Translator().Catalog().FirstEpoch()
	return op.Provisional && !slices.Contains(lineage, op.Again.First.Epoch) && (hasOrders || !slices.Contains(lineage, first))
}

// missedRenumbering reports whether release 0.1 moved one of a new edit's records unseen. It must then be carried, even if that has come back.
func (w *work) missedRenumbering() bool {
	return w.run.Redo == nil && slices.ContainsFunc(w.edit.Ops, func(op lens.Op) bool {
		return op.Provisional && slices.ContainsFunc(w.named(&op), func(a lens.Address) bool {
			return seat.RenumberingAfter(w.tx.View, a.Key, op.Seen.Cursor.Position).To != ""
		})
	})
}

// renumberSight gives back a cursor to each delete that has followed the moves of release 0.1, since it has no base to say what was seen.
func (w *work) renumberSight(e *edit) {
	for i, position := range w.request.Visit.Renumbered[:min(len(w.request.Visit.Renumbered), len(w.edit.Ops))] {
		if op := &w.edit.Ops[i]; position != 0 && op.Kind() == lens.Delete && w.seatOf(op.Address).Stay <= w.tx.Layout().Converted {
			op.Seen = lens.Sight{Cursor: lens.Cursor{Epoch: w.tx.Epochs()[0], Position: position}, Mine: op.Seen.Mine}
			w.rewrite(e)
		}
	}
}
