package marks

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The record that a crowd corrects has megabytes of conflicts. What an edit needs to know of them is told here without reading them all.

// recentConflicts implements [resolve.RecentConflicts] from the tail alone.
func (s *Space) recentConflicts(n uint32, from uint64) []lens.Conflict {
	if from <= s.source.Layout().Newest {
		return nil
	}
	var r lens.Record
	step := lens.Step{Key: s.keyOf(n)}
	for _, place := range s.tail.after(from-1, s.records[n].lastStep) {
		if !isOrdinary(s.tail.filedUnder(place)) {
			return nil
		}
		s.tail.read(place, &step)
		lens.Install(&r, &step)
	}
	return r.Conflicts
}

// A conflictBound is at least what a record's open conflicts count for. It is exact when it is made, and no step lowers it.
type conflictBound struct {
	bytes uint64
	// last has the size of the last value in each slot, which a conflict holds if a write overwrites it.
	last []slotSize
}

type slotSize struct {
	slot  schema.Slot
	bytes uint32
}

// perConflictBound is about how much memory one takes.
const perConflictBound = 200

// ConflictsReach reports whether a record's open conflicts count for at least so many bytes. It reads them only if their bound does
// not rule that out.
func (s *Space) ConflictsReach(key lens.Key, bytes uint64) bool {
	n := s.find(key)
	if b := s.conflictBounds[n]; s.records[n].state == missing || b != nil && b.bytes < bytes {
		return false
	}
	record := s.whole(n)
	b := &conflictBound{bytes: quota.OfConflicts(record.Conflicts)}
	b.noteCells(record.Cells)
	if s.conflictBounds == nil {
		s.conflictBounds = map[uint32]*conflictBound{}
	}
	s.conflictBounds[n] = b
	return b.bytes >= bytes
}

// advanceConflictBound takes in a step of a record, if that has a bound.
func (s *Space) advanceConflictBound(n uint32, step *lens.Step) {
	b, effect := s.conflictBounds[n], step.Effect
	if b == nil {
		return
	} else if effect == nil {
		effect = &asWritten
	}
	if effect.Kind != lens.Resolve {
		delete(s.conflictBounds, n)
		return
	}
	b.bytes += quota.OfConflicts(effect.Opened)
	for i := 0; step.Op != nil && i < len(step.Op.Writes); i++ {
		if w := &step.Op.Writes[i]; slices.Contains(effect.Overwrote, w.Slot) {
			b.bytes += quota.ConflictBytes + uint64(b.lastIn(w.Slot).bytes) + uint64(len(w.Value))
		}
	}
	b.noteCells(step.AppendCells(nil))
}

func (b *conflictBound) noteCells(cells []lens.Cell) {
	for i := range cells {
		b.lastIn(cells[i].Slot).bytes = uint32(len(cells[i].Value))
	}
}

func (b *conflictBound) lastIn(slot schema.Slot) *slotSize {
	i := slices.IndexFunc(b.last, func(size slotSize) bool { return size.slot == slot })
	if i < 0 {
		i, b.last = len(b.last), append(b.last, slotSize{slot: slot})
	}
	return &b.last[i]
}
