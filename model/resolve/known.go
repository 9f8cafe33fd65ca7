package resolve

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// maxLaidOps bounds the ops that [Resolver.Known] lays on a record. It does that for each edit, and a request may have very many.
const maxLaidOps = 128

// Known returns a record as a program knew it when it made the edit with a key: as it was at its cursor, with the writer's earlier
// edits on top, as a device shows its pending ones. It returns nil if the program did not know of the record.
// If the history cannot tell, it returns the record as it is now, and false.
func (res *Resolver) Known(key lens.Key, r *Record, cursor lens.Cursor, edit lens.OpKey) (_ *lens.Record, isExact bool) {
	if r.Public() == nil {
		return nil, true
	} else if res.lineage.Reaches(cursor, &lens.Stamp{Epoch: res.lineage[len(res.lineage)-1], Position: r.last}) {
		return r.Public(), true
	}
	var birth lens.Stamp // if it knew of that, perhaps from a history that has been lost
	knows := func(s *lens.Stamp) bool {
		return res.lineage.Reaches(cursor, s) || *s == birth || s.Op.Writer == edit.Writer && s.Op.Seq < edit.Seq
	}
	view := (&field.Actor{Seen: lens.Sight{Cursor: cursor}, Stamp: lens.Stamp{Op: edit}}).View(res.lineage, nil)
	var steps []rawEntry // those that it knew
	firstMissed := -1    // how many of them come before the first that it did not
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry && raw.kind() != birthEntry {
			continue
		}
		e, _ := raw.head()
		switch isKnown := knows(&e.stamp) || e.stamp.Epoch != cursor.Epoch && view.Saw(raw.decode().actor()); {
		case e.kind == birthEntry && !isKnown:
			return nil, true
		case e.kind == birthEntry:
			birth = e.stamp
		case e.kind == stepEntry && isKnown:
			steps = append(steps, raw)
		case e.kind == stepEntry && firstMissed < 0:
			firstMissed = len(steps)
		}
	}
	then := &lens.Record{Home: r.Home, Born: r.Born, FirstBorn: r.FirstBorn, Arrived: r.Arrived, Cells: r.start()}
	if slices.ContainsFunc(then.Cells, func(c lens.Cell) bool { return !knows(&c.Stamp) }) {
		if r.CreatedAt() > cursor.Position && !slices.ContainsFunc(then.Cells, func(c lens.Cell) bool { return knows(&c.Stamp) }) {
			return nil, true
		}
		return r.Public(), false
	} else if firstMissed < 0 || len(steps)-firstMissed > maxLaidOps {
		return r.Public(), firstMissed < 0
	}
	replay(then, steps[:firstMissed], func(cells []lens.Cell) []lens.Cell { return res.t.Prune(key.Table, cells) })
	shown := lens.Overlay{Under: lens.NewState(res.t), Top: lens.NewState(res.t)}
	shown.Top.Put(key, then)
	for _, raw := range steps[firstMissed:] {
		e := raw.decode()
		if e.op == nil || e.op.Move != nil || e.op.Settle != nil && e.op.Settle.Lost { // what it did depends on what was missed
			return r.Public(), false
		}
		e.op.Key = key
		shown.Lay(e.op, e.stamp)
	}
	return shown.Record(key.Table, key.ID), true
}

// lateOps ranges over the last ops of a record's history, the latest first, each with its writer. The record may be nil.
func (r *Record) lateOps(yield func(uint64, *lens.Op) bool) {
	var steps []rawEntry
	for _, raw := range r.fork().entries(0) {
		if raw.kind() == stepEntry {
			steps = append(steps, raw)
		}
	}
	for _, raw := range slices.Backward(steps[max(len(steps)-maxLaidOps, 0):]) {
		if e := raw.decode(); e.op != nil && !yield(e.stamp.Op.Writer, e.op) {
			return
		}
	}
}

// Shortened ranges over the values that a writer has lately made shorter, each as a cell.
func (r *Record) Shortened(writer uint64) iter.Seq[[]lens.Cell] {
	return func(yield func([]lens.Cell) bool) {
		for by, op := range r.lateOps {
			for _, w := range op.Writes {
				if by != writer || w.Base == "" {
					continue
				} else if base := w.Base.Apply(w.Value); len(base) > len(w.Value) && !yield([]lens.Cell{{Set: lens.Set{Slot: w.Slot, Value: base}}}) {
					return
				}
			}
		}
	}
}

// Departed ranges over the items that have lately been moved out of the record, each as the cell of an array.
func (r *Record) Departed(yield func([]lens.Cell) bool) {
	for _, op := range r.lateOps {
		if m := op.Move; m != nil && !yield([]lens.Cell{{Set: lens.Set{Slot: m.Slot, Value: encode([]any{m.Value.Decode()})}}}) {
			return
		}
	}
}

// WentTo returns the record to which an item has lately moved from this one, which has the id own. The item is named by its [items.RowID].
func (r *Record) WentTo(own, row string) (_ lens.Key, hasGone bool) {
	for _, op := range r.lateOps {
		if m := op.Move; m != nil && items.RowID(own, m.Item) == row {
			return m.To.Key, true
		}
	}
	return lens.Key{}, false
}
