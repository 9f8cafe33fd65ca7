package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A program's later save stands against so many of its unapplied edits. The rejected ones must be among its last so many.
const maxUnappliedEdits, recentEdits = 64, 4096

// unapplied returns the ops of the program's held edits that name a record, and perhaps those of its latest rejected edits, in order.
func (w *work) unapplied(record lens.Key, rejected bool) (all []lower.Unapplied) {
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
		kept := w.ownKept(position)
		if kept == nil {
			continue
		}
		ops := kept.ops()
		if w.tx.Translator().Validate(kept.Version, ops) != nil {
			continue
		}
		stamp := lens.Stamp{Position: lens.PendingPosition + position, Version: kept.Version, Op: lens.OpKey{Writer: kept.Writer, Seq: kept.Seq}}
		for i := range ops {
			all = append(all, lower.Unapplied{Op: ops[i], Stamp: stamp.Of(&ops[i], i)})
		}
	}
	return all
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
			delete(w.recent().edits, position)
		}
	}
}
