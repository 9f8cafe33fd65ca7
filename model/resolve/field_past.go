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

// pastOf returns the last writes of a field, oldest first, and no more than [maxTurns]. A step with no record knows only some cells.
func (s *step) pastOf(f *compiledField, cells []lens.Cell) (past []pastWrite) {
	var entries []*entry
	if s.readsBeyondHeads = true; s.record != nil && len(s.record.history) > 0 {
		cells, entries = s.record.start(), s.record.writesTo(f)
	}
	var last []lens.Cell
	add := func(stamp lens.Stamp, after []lens.Cell, e *entry) {
		after = s.t.Prune(s.key.Table, slices.DeleteFunc(after, func(c lens.Cell) bool { return !f.has(c.Slot) }))
		past, last = append(past[max(len(past)+1-maxTurns, 0):], pastWrite{stamp, last, after, e}), after
	}
	for _, c := range cells {
		if f.has(c.Slot) {
			add(c.Stamp, append(slices.Clone(last), c), nil)
		}
	}
	for _, e := range entries {
		add(e.stamp, e.cellsAfter(last), e)
	}
	return past
}

// writesTo returns the steps of the history that have written a field.
func (r *Record) writesTo(f *compiledField) (entries []*entry) {
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry {
			continue
		} else if e := raw.decode(); slices.ContainsFunc(e.written(), f.has) {
			entries = append(entries, e)
		}
	}
	return entries
}
