package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// After a restore, a removal may come before the addition that it was meant to undo: see [lens.MayBeReordered]. So a space marks
// the words and members that such edits remove. If such an edit of another device adds one, that is made a conflict.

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

// eachReordered calls f for each write of words or members that may have been made before a restore.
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
		_, removed := lens.ChangedPieces(set)
		if len(removed) == 0 {
			return
		} else if room -= len(removed); room < 0 {
			removed = []string{everyPiece}
		}
		for _, piece := range append(removed, somePiece) {
			anybody, own := d.removalMarks(op, field, piece)
			for _, k := range []mark{anybody, own} {
				k.count += d.space.countOf(k)
				d.space.addMark(k)
			}
		}
	})
}

// meetRemovals rewrites the edit just decoded, if it adds what another device may have removed too early. Its results are those of [decision.aim].
func (d *decision) meetRemovals(seq uint64) (written []lens.Op, _ Refusal) {
	var writes map[*lens.Set]bool
	room := maxRemovedPieces
	d.eachReordered(d.edit.Ops, seq, func(op *lens.Op, set *lens.Set, field schema.Slot) {
		isRemoved := func(piece string) bool { return d.removedByOthers(op, field, piece) }
		if !isRemoved(somePiece) || d.space.Status(op.Table, op.ID) == lens.Missing {
			return
		}
		added, _ := lens.ChangedPieces(set)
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
	return d.rewrite(seq, func(v *View) []lens.Op { return d.translator.Load().Outright(d.edit.Ops, writes, d.origin(seq), v) })
}
