package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A program's later save stands against so many of its unapplied edits. The rejected ones must be among its last so many.
const maxUnappliedEdits, recentEdits = 64, 4096

// unapplied returns the ops of the program's held edits that name a record, and perhaps those of its latest rejected edits, in order.
func (w *work) unapplied(record lens.Key, rejected bool) (all []lens.Unapplied) {
	var positions []uint64
	if w.holdsAny() {
		for row := range w.tx.Rows(HeldRows, seat.ChangerRows(record)+space.Number(ProgramOf(w.request.Subject, w.request.Author)), "") {
			positions = append(positions, lastNumber(row))
		}
	}
	if rejected {
		positions = append(positions, w.rejectedAt(lens.Numbered{Writer: w.run.Writer, Seq: w.run.Seq})...)
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	for _, position := range positions[max(len(positions)-maxUnappliedEdits, 0):] {
		kept := KeptAt(w.tx.View, position)
		if kept == nil || kept.Reapplied != 0 || kept.Subject != w.request.Subject || kept.Author != w.request.Author {
			continue
		}
		ops := kept.ops()
		if w.tx.Translator().Validate(kept.Version, ops) != nil {
			continue
		}
		stamp := lens.Stamp{Position: lens.PendingPosition + position, Version: kept.Version, Op: lens.OpKey{Writer: kept.Writer, Seq: kept.Seq}}
		for i := range ops {
			all = append(all, lens.Unapplied{Op: ops[i], Stamp: stamp.Of(&ops[i], i)})
		}
	}
	return all
}

// rejectedAt returns the positions of the rejections among a writer's recent edits before some number, and in the present run if that is its own.
func (w *work) rejectedAt(before lens.Numbered) (positions []uint64) {
	rs := readReceipts(w.tx.View, w.request.Subject, before.Writer)
	verdicts := rs.rows(isVerdict, max(before.Seq, recentEdits+1)-recentEdits, before.Seq)
	if before.Writer == w.run.Writer {
		verdicts = append(verdicts, w.decided...)
	}
	for _, v := range verdicts {
		for i := uint64(0); v.Code != "" && v.At.Position != 0 && i < v.Count; i++ {
			positions = append(positions, v.Of(v.Seq+i).At.Position)
		}
	}
	return positions
}

// rejections gives the last rejected edits of an op's author that the op's cursor has not reached.
func (w *work) rejections(op *lens.Op) resolve.Rejections {
	positions := w.rejectedAt(lens.Numbered{Writer: w.run.Writer, Seq: w.run.Seq})
	for _, mine := range op.Seen.Mine {
		positions = append(positions, w.rejectedAt(lens.Numbered{Writer: mine.Writer, Seq: mine.Seq + 1})...)
	}
	positions = slices.DeleteFunc(positions, func(position uint64) bool { return position <= op.Seen.Cursor.Position })
	slices.Sort(positions)
	return func(yield func(resolve.RejectedEdit) bool) {
		for _, position := range slices.Backward(positions[max(len(positions)-maxUnappliedEdits, 0):]) {
			kept := KeptAt(w.tx.View, position)
			isOwn := kept != nil && kept.Subject == w.request.Subject && kept.Author == w.request.Author
			if isOwn && kept.Reapplied == 0 &&
				!yield(resolve.RejectedEdit{Numbered: lens.Numbered{Writer: kept.Writer, Seq: kept.Seq}, Code: kept.Code, IsHeld: kept.IsHeld(), Ops: kept.ops()}) {
				return
			}
		}
	}
}

// withdraw adds an op that has just been passed over to each held edit which would create its record.
func (w *work) withdraw(op lens.Op) {
	var positions []uint64
	for row := range w.tx.Rows(HeldRows, rowsAbout(creatorRow, op.Key), "") {
		positions = append(positions, lastNumber(row))
	}
	for _, position := range positions {
		var edit wire.Edit
		kept := KeptAt(w.tx.View, position)
		if kept == nil || kept.Writer != op.Needs.Writer || edit.Decode(kept.Body) != nil || len(edit.Ops) == lens.MaxOps {
			continue
		}
		edit.Ops = append(edit.Ops, op)
		if body := wire.Freeze(edit.Append(nil)); len(body) <= wire.MaxEditBytes {
			w.standing.kept += uint64(len(body) - len(kept.Body))
			kept.Body = body
			kept.save(w.tx)
		}
	}
}
