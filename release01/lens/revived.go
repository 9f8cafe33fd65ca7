package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Bo removes a part, and Ana's late change of its colour brings it back as her version had shown it. Like a move, that copies the
// values which a lens had converted, so it needs a restatement: see restate.go. What had been written is in the cells that she had
// seen, unless the removal has dropped them. The record then gets a note that an amendment would not repair it.

// anyItem is the [Departure.Gone] of the note that says when an array whose items a lens converts may last have lost one.
const anyItem = 1

// A revival is an item of a write's base that its record no longer has, and that the write changes or moves.
type revival struct {
	from, to *arrayWrite // whose base and whose value have it
	was, is  any
}

// shrinkage returns that note, if an array needs it.
func (e *ItemEdit) shrinkage(record key, s *slot) []ItemMove {
	if !s.converts(e.catalog.Latest()) {
		return nil
	}
	return []ItemMove{{record.table, record.id, Departure{Position: e.from.Position, Tally: Tally{Array: e.rowsFor(s).id}, Gone: anyItem}}}
}

// shrinkages returns those of the arrays from which the edit may remove an item.
func (e *ItemEdit) shrinkages() (notes []ItemMove) {
	for _, w := range e.writes {
		if w.slot.converts(e.catalog.Latest()) && slices.Contains(w.fates(), -1) {
			notes = append(notes, e.shrinkage(w.record, w.slot)...)
		}
	}
	for _, op := range e.ops {
		for _, set := range op.Sets {
			if op.Kind == Update && set.Base == "" && e.HoldsRows(set.Slot) {
				notes = append(notes, e.shrinkage(recordKey(&op), e.slot(set.Slot))...)
			}
		}
	}
	return notes
}

// mayRevive reports whether a write changes a converted item, and may have missed its removal.
func (e *ItemEdit) mayRevive(w *arrayWrite) bool {
	if !w.slot.converts(e.catalog.Latest()) {
		return false
	}
	e.departures(w.record)
	isMissed := func(d Departure) bool { return d.Gone == anyItem && d.Position > e.seenBy(&e.ops[w.op]) }
	return slices.ContainsFunc(e.tallies[w.record], isMissed) && slices.ContainsFunc(w.changed(), func(n int) bool { return w.fates()[n] >= 0 })
}

// findRevivals notes the items that a write changes, and that its record lacks.
func (r *relocation) findRevivals(w *arrayWrite) {
	if !r.mayRevive(w) {
		return
	}
	here := w.follow(w.base, r.array(w.record, w.slot))
	for _, n := range w.changed() {
		if fate := w.fates()[n]; fate >= 0 && here[n] < 0 {
			r.revivals = append(r.revivals, revival{w, w, w.base[n], w.ours[fate]})
		}
	}
}

// traceRevivals finds what had been written of each item that has come back, and returns the notes of those for which it cannot.
func (r *relocation) traceRevivals() (notes []ItemMove) {
	for _, v := range r.revivals {
		w := v.to
		items, rows, content := r.array(w.record, w.slot), r.array(w.record, w.rows), w.contentOf(v.is)
		i := slices.IndexFunc(items, func(item any) bool { return w.contentOf(item) == content })
		if i < 0 && !r.isSpent() || v.isMeasuredAgain() {
			continue // the change may have gone to an item that was still there, or have followed it
		} else if written := r.writtenAsSeen(v.from, v.was); written == nil || i < 0 || len(rows) != len(items) {
			notes = append(notes, r.unrestated(w.record, w.slot))
		} else {
			r.brought[itemAt{w.record, rowID(w.record.id, rows[i])}], r.copyings = written, append(r.copyings, copying{w.record, w, false})
		}
	}
	return notes
}

// isMeasuredAgain reports whether the author has entered each value of the item that a lens converts.
func (v revival) isMeasuredAgain() bool {
	was, isObject := v.from.slot.lensedPart(v.was).(map[string]any)
	is, _ := v.is.(map[string]any)
	for name, seen := range was {
		_, isArray := seen.([]any)
		if _, hasMembers := seen.(map[string]any); isArray || hasMembers || same(seen, is[name]) {
			return false
		}
	}
	return isObject && len(was) > 0
}

// writtenAsSeen is [Translator.Written] for an item of a write's base, by the cells that its author had seen. It is nil unless those still show it.
func (r *relocation) writtenAsSeen(w *arrayWrite, item any) (written []Set) {
	if !r.spend(recordSteps) {
		return nil
	}
	cells := slices.DeleteFunc(r.space.Record(w.record.table, w.record.id).Clone().Cells, func(c Cell) bool {
		return c.Position > r.from.Seen && c.Author != r.from.Author
	})
	shown := r.arraysIn(cells, 0, w.slot)
	if shown == nil {
		return nil
	}
	n := slices.IndexFunc(w.base, func(other any) bool { return same(other, item) })
	i := slices.IndexFunc(shown[0], func(other any) bool { return same(other, item) })
	if i < 0 && n >= 0 {
		i = w.follow(w.base, shown[0])[n] // the cell of its removal may have taken the place of one that had changed it
	}
	if i < 0 || !same(w.slot.lensedPart(shown[0][i]), w.slot.lensedPart(item)) {
		return nil
	}
	for _, far := range r.beyondConversions(w.slot) {
		arrays := r.writtenIn(cells, far)
		if arrays == nil || len(arrays[0]) != len(shown[0]) {
			return nil
		}
		raw, _ := value.Encode(arrays[0][i]) // it came from a fold
		written = append(written, Set{Slot: far.id, Value: raw})
	}
	return written
}

// lensedPart returns an item of s with only the fields that some lens changes.
func (s *slot) lensedPart(item any) any {
	fields, isObject := item.(map[string]any)
	if !isObject {
		return item
	}
	fields = maps.Clone(fields)
	maps.DeleteFunc(fields, func(name string, _ any) bool {
		return name == "id" || !slices.ContainsFunc(s.route, func(h *hop) bool { return h.items != nil && slices.Contains(h.items.Changes(), name) })
	})
	return fields
}
