package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// After a restore, a removal may come before the addition that it was meant to undo: see [lens.MayBeReordered]. So a space marks
// the words, members and items that such edits remove. If such an edit of another device adds one, that is made a conflict.

// These stand in a mark for a piece. No piece is encoded like either.
const (
	somePiece  = ""     // the field has marks of pieces
	everyPiece = "\xff" // an edit has removed too many to mark
)

// maxRemovedPieces bounds the marks that one edit makes, or looks for.
const maxRemovedPieces = 256

// removalMarks returns the mark of a piece, and the mark that says that this device has removed it.
func (d *decision) removalMarks(op *lens.Op, field schema.Slot, piece string) (anybody, own mark) {
	what := key{markRemoved}.slot(field).text(piece)
	return mark{recordOf(op), digestOf(what), 0, 1}, mark{recordOf(op), digestOf(what.text(d.writer.Subject).text(d.writer.Author)), 0, 1}
}

// removedByOthers reports whether another device has removed a piece from a field after a restore.
func (d *decision) removedByOthers(op *lens.Op, field schema.Slot, piece string) bool {
	anybody, own := d.removalMarks(op, field, piece)
	count := d.space.countOf(anybody)
	return count > 0 && count > d.space.countOf(own)
}

// eachReordered calls f for each write of words, members or items that may have been made before a restore.
func (d *decision) eachReordered(ops []lens.Op, seq uint64, f func(*lens.Op, *lens.Set, schema.Slot)) {
	for i := range ops {
		op := &ops[i]
		for j := 0; j < len(op.Sets) && lens.MayBeReordered(op, d.edit.Seen, d.run.Launch); j++ {
			if field := d.translator.Load().PiecedField(&op.Sets[j], d.origin(seq)); field != 0 {
				f(op, &op.Sets[j], field)
			}
		}
	}
}

// noteRemovals is for ops that have been applied. Each mark counts the removals that it stands for.
func (d *decision) noteRemovals(ops []lens.Op, seq uint64) {
	room := maxRemovedPieces
	d.eachReordered(ops, seq, func(op *lens.Op, set *lens.Set, field schema.Slot) {
		_, removed := d.translator.Load().ChangedPieces(set, d.origin(seq))
		if len(removed) == 0 {
			return
		} else if room -= len(removed); room < 0 {
			removed = []string{everyPiece}
		}
		for _, piece := range append(removed, somePiece) {
			anybody, own := d.removalMarks(op, field, piece)
			for _, k := range []mark{anybody, own} {
				if k.count += d.space.countOf(k); k.count == 1 { // two new rows may take far more than the piece did
					d.count(len(d.space.markKey(k)))
				}
				d.space.addMark(k)
			}
		}
	})
}

// findsHere reports whether the space has the record that an op is for, and not only a namesake of one that it must follow.
func (d *decision) findsHere(op *lens.Op) bool {
	return d.space.Status(op.Table, op.ID) != lens.Missing && (d.space.moves.departed == 0 || d.onwardRoute(recordOf(op)) == 0)
}

// meetRemovals rewrites the edit just decoded, if it adds what another device may have removed too early. Its results are those of [decision.aim].
func (d *decision) meetRemovals(seq uint64) (written []lens.Op, _ Refusal) {
	var writes map[*lens.Set]bool
	room := maxRemovedPieces
	d.eachReordered(d.edit.Ops, seq, func(op *lens.Op, set *lens.Set, field schema.Slot) {
		isRemoved := func(piece string) bool { return d.removedByOthers(op, field, piece) }
		if !isRemoved(somePiece) || !d.findsHere(op) {
			return
		}
		added, _ := d.translator.Load().ChangedPieces(set, d.origin(seq))
		if room -= len(added); len(added) > 0 && (room < 0 || slices.ContainsFunc(append(added, everyPiece), isRemoved)) {
			if writes == nil {
				writes = map[*lens.Set]bool{}
			}
			writes[set] = true
		}
	})
	if writes == nil {
		return nil, NotRefused
	}
	return d.rewrite(seq, func(v *View) []lens.Op { return d.translator.Load().Disputed(d.edit.Ops, writes, d.origin(seq), v) })
}

// meetTwins is [decision.meetRemovals] for a rejected edit that an admin applies. A later change may have brought along an item
// that it adds, and only its device can prove that. So if the item would be there twice, the addition is made a conflict. That also
// goes for a device's edit that may have been made again, if it has followed its record here, since the proof may be in this space's log.
func (d *decision) meetTwins(seq uint64) (written []lens.Op, _ Refusal) {
	if d.run.Again == 0 && !d.isLate() || d.isRetry() {
		return nil, NotRefused
	}
	t, additions := d.translator.Load(), map[*lens.Set]*lens.Op{}
	for i := range d.edit.Ops {
		op := &d.edit.Ops[i]
		if _, restored := op.Meant.Before(); d.run.Again == 0 && op.Repeats() == 0 && !restored {
			continue
		}
		for j := range op.Sets {
			if _, ids := t.GuessedAdditions(&op.Sets[j], d.origin(seq)); len(ids) > 0 && d.findsHere(op) {
				additions[&op.Sets[j]] = op
			}
		}
	}
	if len(additions) == 0 {
		return nil, NotRefused
	}
	return d.rewrite(seq, func(v *View) []lens.Op {
		writes := map[*lens.Set]bool{}
		for set, op := range additions {
			writes[set] = t.AddsTwin(op, set, d.origin(seq), v)
		}
		return t.Disputed(d.edit.Ops, writes, d.origin(seq), v)
	})
}
