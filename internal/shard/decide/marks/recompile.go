package marks

import "github.com/shapeshift-sync/shapeshift/model/schema"

// A new catalog changes what a step means for a record's marks, but not the step. So a space keeps its tail, and makes each record's
// marks again when that is next needed. Otherwise every space of the cluster would read its whole tail in the same second.

// OutlastsCatalog implements [lead.Lasting].
func (*Space) OutlastsCatalog() {}

// recompile makes the marks those of a layout. If it cannot, it reports false, and they are of no use.
func (s *Space) recompile(layout *Layout) bool {
	if s.layout == nil || s.layout.resolver == layout.resolver {
		return true
	} else if !layout.keepsFieldsOf(s.layout) {
		return false
	}
	for i := range s.tail.links {
		if l := &s.tail.links[i]; isOrdinary(l.filed) && l.filed != severalFields {
			l.filed = layout.slot(l.filed).Field
		}
	}
	s.keepOnlyTail()
	s.layout = layout
	return true
}

// keepsFieldsOf reports whether each field of an earlier layout lies within one of its own.
func (l *Layout) keepsFieldsOf(earlier *Layout) bool {
	for version, slots := range earlier.slots {
		if version >= len(l.slots) || len(l.slots[version]) != len(slots) {
			return false
		}
		for ordinal, was := range slots {
			if was.Field != 0 && l.slot(schema.MakeSlot(uint32(version), ordinal)).Field != l.slot(was.Field).Field {
				return false
			}
		}
	}
	return true
}

// keepOnlyTail makes the marks what a new leader has once it has read the tail.
func (s *Space) keepOnlyTail() {
	kept := newSpace(s.folded)
	kept.layout, kept.last, kept.steps, kept.births = s.layout, s.last, s.steps, s.births
	kept.records, kept.buckets, kept.ids, kept.tail = s.records, s.buckets, s.ids, s.tail
	for i, r := range kept.records {
		kept.records[i] = record{hash: r.hash, table: r.table, id: r.id, lastStep: r.lastStep}
	}
	*s = *kept
}
