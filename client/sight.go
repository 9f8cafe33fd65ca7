package client

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A move renumbers a record's cells, so the cursor of a pending edit no longer says which of them its author had seen.
// The server renumbers the cursor too, but a device may not follow the spaces that the record has passed through.
//
// So an edit names the writes that it replaces, by what no move changes. That matters only to a write through a lens,
// which merges with an unseen cell and replaces one that it has seen, and to one on top of a pending edit, which is
// rebased only if it has missed nothing. The TypeScript SDK does the same, in view/sight.ts.

func nameOfWrite(s *lens.Stamp) string {
	return fmt.Sprintf("%d %d %d", s.Launch, lens.Untag(s.Launch, s.Seq), s.Time)
}

// writesSeenBy returns the names of the stored writes that some ops replace, if a lens or a pending edit has a say in that.
func (s *Space) writesSeenBy(ops []lens.Op, seen uint64) (names []string) {
	for i := range ops {
		record := s.stored(keyOf(&ops[i]))
		for j := 0; record != nil && j < len(ops[i].Sets); j++ {
			set, matters := &ops[i].Sets[j], false
			for k := range record.Cells {
				cell := &record.Cells[k]
				if set.Base == "" || cell.Position > seen || !s.client.translator.Moves(set.Slot, cell.Slot) {
					continue
				}
				if matters = matters || cell.Slot != set.Slot || cell.Merge != nil || cell.Value != set.Base.Apply(set.Value); matters {
					names = append(names, nameOfWrite(&cell.Stamp))
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// seenOf returns how much the edit's author had seen of a record, in the positions of the space that has it now.
func (e *Edit) seenOf(record *lens.Record) (seen uint64) {
	if record == nil || record.Arrived <= e.seen {
		return e.seen
	}
	for i := range record.Cells {
		if cell := &record.Cells[i]; slices.Contains(e.entry.Saw, nameOfWrite(&cell.Stamp)) {
			seen = max(seen, cell.Position)
		}
	}
	return seen
}
