package client

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Ana has a pending edit to some notes when Bo's write to them arrives. Her edit covers his, so she never sees it. If she
// edits the notes again and the first edit is rejected, only the second can tell Bo that his write has been replaced.
// So the second does not claim to have seen his. The TypeScript SDK does the same, in edit/covered.ts.

// A firstWrite is the first pending write to a slot of a record.
type firstWrite struct {
	lens.Set
	edit *Edit
	all  []lens.Set // it and the later ones
}

func (p *pendingWrites) noteFirst(e *Edit) {
	if p.first == nil {
		p.first, p.deletes = map[replica.Key][]firstWrite{}, map[replica.Key]*Edit{}
	}
	if e.Space != "" { // one that is shown from another space has that one's numbers
		p.behind = lens.Follows(e.entry.Behind)
	}
	for i := range e.ops {
		key := keyOf(&e.ops[i])
		switch e.ops[i].Kind {
		case lens.Delete:
			p.deletes[key] = e
		case lens.Restore:
			delete(p.deletes, key)
		}
		for _, set := range e.ops[i].Sets {
			if at := slices.IndexFunc(p.first[key], func(w firstWrite) bool { return w.Slot == set.Slot }); at >= 0 {
				p.first[key][at].all = append(p.first[key][at].all, set)
			} else {
				p.first[key] = append(p.first[key], firstWrite{set, e, []lens.Set{set}})
			}
		}
	}
}

// maxBehind is how many launches an edit remembers. A write of an earlier one may be listed as a conflict.
const maxBehind = 64

// otherLaunches returns the last pending edit of each launch but one, encoded as a [lens.Follows]. It adds those that were
// ahead of the pending edits, since a new edit may claim no more of the log than they do.
func (p *pendingWrites) otherLaunches(launch uint64) []byte {
	latest := append(slices.DeleteFunc(slices.Collect(p.behind.All), func(f lens.Followed) bool {
		return slices.ContainsFunc(p.launches, func(later lens.Followed) bool { return isWith(f, later) })
	}), p.launches...)
	latest = latest[max(0, len(latest)-maxBehind):]
	return []byte(lens.MakeFollows(slices.DeleteFunc(latest, func(f lens.Followed) bool { return f.Launch == launch })...))
}

// wasBehind reports whether a write was ahead of the edit in the device's queue. One by a copy of the device was not.
// Numbers in different spaces cannot be compared, and there the launch decides.
func (e *Edit) wasBehind(stamp *lens.Stamp) bool {
	write := lens.Followed{Launch: stamp.Launch, Seq: stamp.Seq}
	reaches := func(f lens.Followed) bool {
		return f.Launch == write.Launch && (f.Seq >= write.Seq || !isWith(f, write))
	}
	own := []lens.Followed{{Launch: e.entry.Launch, Seq: e.entry.Seq}}
	return slices.ContainsFunc(slices.AppendSeq(own, lens.Follows(e.entry.Behind).All), reaches)
}

// uncovered lowers a cursor to just before the writes which some ops replace, and which pending edits have kept off the
// screen. The ops then have to follow the device's own writes that have been logged since. If the result is less than the
// device's cursor, for that reason or another, they also follow the cursor itself.
func (s *Space) uncovered(ops []lens.Op, seen uint64) uint64 {
	var cover *Edit
	for i := range ops {
		s.eachCovered(&ops[i], func(position uint64, by *Edit) {
			if by != nil && position <= seen {
				seen, cover = position-1, by
			}
		})
	}
	for i := 0; i < len(ops) && seen < s.replica.Cursor; i++ {
		op := &ops[i]
		var followed []lens.Followed
		if cover != nil && op.Kind == lens.Delete { // it hides the records below its own as well
			followed = slices.Collect(lens.Follows(cover.entry.Behind).All)
		}
		for _, cell := range s.storedCells(op) {
			if cover == nil || cell.Position <= seen || !s.replaces(op, cell.Slot) {
				continue
			}
			for _, write := range cell.Writes() {
				own := lens.Followed{Launch: write.Launch, Seq: write.Seq}
				if write.Position > seen && cover.wasBehind(&write) && !slices.Contains(followed, own) {
					followed = append(followed, own)
				}
			}
		}
		followed = append(slices.AppendSeq(followed, op.Follows.All), lens.AtCursor(s.replica.Cursor))
		op.Follows = lens.MakeFollows(followed[max(0, len(followed)-lens.MaxFollows):]...)
	}
	return seen
}

// reached is [wire.Edit.Reached].
func (e *Edit) reached() uint64 {
	if e.seen == 0 || len(e.ops) == 0 {
		return e.seen
	}
	return max(e.seen, e.ops[0].Cursor())
}

// eachCovered calls f with [Space.firstCovered] for each record whose writes an op replaces. A delete hides the records below its
// own as well. If one of those has a pending delete, that has covered all the later writes there and further down.
func (s *Space) eachCovered(op *lens.Op, f func(position uint64, by *Edit)) {
	view, records := s.view(), []replica.Key{keyOf(op)}
	hiddenBy := map[replica.Key]*Edit{keyOf(op): nil}
	for i := 0; i < len(records); i++ {
		key := records[i]
		own, by := &lens.Op{Kind: op.Kind, Table: key.Table, ID: key.ID, Sets: op.Sets}, hiddenBy[key]
		if i == 0 {
			own = op // so that it can be disputed
		}
		f(s.firstCovered(own))
		for _, cell := range s.storedCells(own) {
			if by != nil && cell.Position > by.seen && !by.wasBehind(&cell.Stamp) {
				f(cell.Position, by)
			}
		}
		if op.Kind != lens.Delete || len(view.pending.first)+len(view.pending.deletes) == 0 {
			continue
		}
		for _, src := range []lens.Source{view, s.replica} { // an edit that takes a record elsewhere may yet be rejected
			for table, id := range s.client.translator.Below(key.Table, key.ID, src) {
				child := replica.Key{Table: table, ID: id}
				if _, isMet := hiddenBy[child]; !isMet && s.stored(child).Status() != lens.Deleted {
					hiddenBy[child], records = cmp.Or(view.pending.deletes[child], by), append(records, child)
				}
			}
		}
	}
}

// firstCovered returns the position of the first such write that an op replaces in its own record, and the edit that covers it, if any.
// It disputes each of the op's writes that would merge with such a one in silence.
func (s *Space) firstCovered(op *lens.Op) (position uint64, by *Edit) {
	t, view, stored := s.client.translator, s.view(), s.stored(keyOf(op))
	if stored == nil {
		return 0, nil
	}
	from := lens.Origin{Stamp: lens.Stamp{Version: s.client.version.Number}, Revision: s.client.catalog.Revision()}
	for _, first := range view.pending.first[keyOf(op)] {
		sets := op.Sets
		if op.Kind == lens.Delete {
			sets = []lens.Set{{Slot: first.Slot, Value: value.Null}}
		}
		for _, set := range sets {
			var covered uint64
			for i := 0; i < len(stored.Cells) && t.Moves(set.Slot, first.Slot); i++ {
				cell := &stored.Cells[i]
				// After a move the cursor says nothing, but the base tells whether there has been a write.
				if cell.Position > first.edit.seen && !first.edit.wasBehind(&cell.Stamp) && t.Moves(cell.Slot, set.Slot) && (covered == 0 || stored.Arrived > first.edit.seen) {
					covered = cell.Position
				}
			}
			if covered == 0 {
				continue
			}
			held, _ := value.Encode(t.Values(op.ID, stored, view, []schema.Slot{first.Slot})[0]) // it came from a fold
			cover := t.Covering(stored.Cells, view.Record(op.Table, op.ID).Cells, set, first.all, held, &from)
			if cover == lens.Masked && op.Kind != lens.Delete {
				op.Dispute(set.Slot)
			}
			if cover != lens.Uncovered && (position == 0 || covered < position) {
				position, by = covered, first.edit
			}
		}
	}
	return position, by
}

func (s *Space) storedCells(op *lens.Op) []lens.Cell {
	if record := s.stored(keyOf(op)); record != nil {
		return record.Cells
	}
	return nil
}

func (s *Space) replaces(op *lens.Op, slot schema.Slot) bool {
	return op.Kind == lens.Delete || slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return s.client.translator.Moves(set.Slot, slot) })
}
