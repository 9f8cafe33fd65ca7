package decide

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A subject that uses a writer after another has either inherited it or forged it, and the two leave the same receipts. What tells
// them apart is the time of each edit, which a forger cannot foresee. The log loses that when it is trimmed, so such a subject's
// edits also get a row with their time. No other writer pays for it. A receipt on a seat has the time itself.

// isWriterShared reports whether another subject had the run's writer before its sender first used it.
func (w *work) isWriterShared() bool {
	rs := &w.receipts
	if rs.next <= 1 {
		return lead.Memo(w.tx, w.readEarlierWriters).has(w.run.Writer)
	} else if !rs.hasRows {
		return false
	}
	_, found := w.tx.Get(programRows, timeRow+rs.row)
	return found
}

// noteNewWriter comes with the first receipts that a subject gets for a device's writer. The caller saves the receipts.
func (w *work) noteNewWriter() {
	lead.Memo(w.tx, w.readEarlierWriters).add(w.run.Writer)
	if w.isShared {
		w.tx.Put(programRows, timeRow+w.receipts.row, wire.Freeze(wire.AppendBool(nil, true)))
		w.receipts.hasRows = true
	}
}

// keepTime keeps that of an edit whose writer is shared.
func (w *work) keepTime(e *edit) {
	var edit wire.Edit
	if edit.Decode(e.body) != nil {
		return // it has been rejected for good
	}
	row, time := timeRow+w.receipts.row+space.Number(e.seq), wire.Freeze(wire.AppendUint(nil, edit.Time))
	w.tx.Put(programRows, row, time)
	w.written += uint64(len(row) + len(time))
}

// keptTime returns what [work.keepTime] has kept of the edit that has a number among some receipts.
func (w *work) keptTime(rs *receipts, seq uint64) (kept seat.EditTime) {
	if rs.hasRows {
		kept.IsKnown = w.tx.Decode(programRows, timeRow+rs.row+space.Number(seq), func(r *wire.Reader) { kept.Time = r.Uint() })
	}
	return kept
}

// timeForSeat returns that of the work's edit, once every node can read a receipt that has one.
func (w *work) timeForSeat(e *edit) seat.EditTime {
	if !w.config.Leader.MayBatch() {
		return seat.EditTime{}
	}
	return seat.EditTime{Time: cmp.Or(w.run.Mark(e.index), w.edit.Time), IsKnown: true}
}
