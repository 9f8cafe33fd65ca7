package marks

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A repair is logged as a whole record, after which nothing is known of any of its fields. But the leader that has made it knows which
// fields it has replayed, and keeps the marks and heads of the others. Those of a busy record cost more to derive than the repair did.

// AddRepair takes in a repair of a record, which log appends to the space's log.
func (s *Space) AddRepair(key lens.Key, repair *resolve.Repair, log func()) {
	n := s.find(key)
	var spared []*head
	if s.replayed = s.fieldsOf(repair.Replayed); s.replayed != nil {
		spared = s.catchUpOtherHeads(n)
	}
	log()
	s.CatchUp()
	s.replayed = nil
	for _, h := range spared {
		h.through = s.last
	}
}

// fieldsOf returns the fields of some slots, or nil if any of them can name a parent.
func (s *Space) fieldsOf(slots []schema.Slot) (fields []schema.Slot) {
	for _, id := range slots {
		slot := s.layout.slot(id)
		if slot.isLink || len(slot.parents) > 0 {
			return nil
		} else if !slices.Contains(fields, slot.Field) {
			fields = append(fields, slot.Field)
		}
	}
	return fields
}

// catchUpOtherHeads returns the heads that a record has of the fields which have not been replayed, if they need no page to catch up.
func (s *Space) catchUpOtherHeads(n uint32) (heads []*head) {
	for i := s.records[n].firstMark; i != 0; i = s.marks[i].next {
		name := fieldOf{n, s.marks[i].field}
		h := s.heads.all[name]
		if h == nil || slices.Contains(s.replayed, name.field) {
			continue
		}
		if h.endForecast(); h.through == 0 || s.heads.upset[n] > h.through {
			continue
		} else if !s.isCurrent(name, h) {
			s.head(name)
		}
		heads = append(heads, h)
	}
	return heads
}

// takeReplayed is [Space.reset] for the fields that a repair at a position has replayed.
func (s *Space) takeReplayed(n uint32, whole *lens.Record, position uint64) {
	s.records[n].flags &^= suspect
	for _, field := range s.replayed {
		m := s.mark(&s.records[n], field)
		*m = mark{at: position, others: position, field: field, next: m.next}
	}
	for i := range whole.Cells {
		if c := &whole.Cells[i]; slices.Contains(s.replayed, s.layout.slot(c.Slot).Field) {
			s.takeOriginal(n, c)
		}
	}
}
