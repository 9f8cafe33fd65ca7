package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A pastWrite is an op that has written a field, with the field's cells on either side of it.
type pastWrite struct {
	stamp         lens.Stamp
	before, after []lens.Cell
	// entry is nil if only a cell is left of the op.
	entry *entry
}

// A fieldPast is the last writes of a field in the start of a history. It never changes, so a record and its forks can share it.
type fieldPast struct {
	field *compiledField
	// offset is the end of the entries that it covers.
	offset int
	writes []pastWrite
}

// maxPasts is how many fields' pasts a record keeps.
const maxPasts = 4

// pastOf returns the last writes of a field, oldest first, and no more than [maxTurns]. A step with no record knows only some cells.
// The record keeps the result, so each edit of a backlog reads only the entries that have come since the last.
func (s *step) pastOf(f *compiledField, cells []lens.Cell) []pastWrite {
	r := s.record
	if s.readsBeyondHeads = true; r == nil || len(r.history) == 0 {
		return s.pastIn(f, cells)
	}
	past, others := fieldPast{field: f}, slices.Clone(r.pasts)
	if i := slices.IndexFunc(others, func(p fieldPast) bool { return p.field == f }); i >= 0 {
		past, others = r.pasts[i], slices.Delete(others, i, i+1)
	} else {
		past.writes = s.pastIn(f, r.start())
	}
	for _, e := range r.writesTo(f, past.offset) {
		past.writes = s.extendPast(f, past.writes, pastWrite{stamp: e.stamp, entry: e}, e.cellsAfter(nil))
	}
	past.offset, past.writes = len(r.history), slices.Clip(past.writes)
	r.pasts = append(others[max(len(others)+1-maxPasts, 0):], past)
	return past.writes
}

// pastIn returns the writes of a field of which only some cells are left.
func (s *step) pastIn(f *compiledField, cells []lens.Cell) (past []pastWrite) {
	for i := range cells {
		if f.has(cells[i].Slot) {
			past = s.extendPast(f, past, pastWrite{stamp: cells[i].Stamp}, cells[i:i+1])
		}
	}
	return past
}

// extendPast appends a write that has added some cells to its record.
func (s *step) extendPast(f *compiledField, past []pastWrite, w pastWrite, added []lens.Cell) []pastWrite {
	if len(past) > 0 {
		w.before = past[len(past)-1].after
	}
	w.after = s.t.Prune(s.key.Table, slices.DeleteFunc(slices.Concat(w.before, added), func(c lens.Cell) bool { return !f.has(c.Slot) }))
	return append(past[max(len(past)+1-maxTurns, 0):], w)
}

// writesTo returns the steps of the history that have written a field, from an offset on.
func (r *Record) writesTo(f *compiledField, offset int) (entries []*entry) {
	for _, raw := range r.entries(offset) {
		if raw.kind() != stepEntry {
			continue
		} else if e := raw.decode(); slices.ContainsFunc(e.written(), f.has) {
			entries = append(entries, e)
		}
	}
	return entries
}
