package marks

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A new catalog changes no step, and leaves most fields alone. So a space keeps its tail, and what it knows of those fields. Otherwise
// every space of the cluster would go cold in the same second. If the catalog joins fields, or erases any, only the tail is kept.

// OutlastsCatalog implements [lead.Lasting].
func (*Space) OutlastsCatalog() {}

// recompile makes the marks those of a layout. If it cannot, it reports false, and they are of no use.
func (s *Space) recompile(layout *Layout) bool {
	if s.layout == nil || s.layout.resolver == layout.resolver {
		return true
	} else if !layout.keepsFieldsOf(s.layout) {
		return false
	}
	if changed, ok := layout.changesSince(s.layout); ok {
		s.forgetChanged(changed, layout.amended != s.layout.amended)
	} else {
		for i := range s.tail.links {
			if l := &s.tail.links[i]; isOrdinary(l.filed) && l.filed != severalFields {
				l.filed = layout.slot(l.filed).Field
			}
		}
		s.keepOnlyTail()
	}
	s.layout = layout
	return true
}

// changesSince returns the fields whose writes may now be resolved otherwise than by an earlier layout, whose fields it keeps.
// It reports false if marks that were made by that one cannot serve.
func (l *Layout) changesSince(earlier *Layout) (changed map[schema.Slot]bool, ok bool) {
	entries, had := l.resolver.Translator().Catalog().Entries(), len(earlier.resolver.Translator().Catalog().Entries())
	if len(entries) <= had || slices.ContainsFunc(entries[had:], func(e schema.Entry) bool { return e.Kind == schema.Erase }) {
		return nil, false
	}
	changed = map[schema.Slot]bool{}
	for version, slots := range earlier.slots {
		for ordinal := range slots {
			was, now := &slots[ordinal], &l.slots[version][ordinal]
			if !now.isMarkedLike(was) {
				return nil, false
			} else if now.Kind != was.Kind || now.forms != was.forms || now.isAmended && l.amended != earlier.amended {
				changed[now.Field] = true
			}
		}
	}
	return changed, true
}

// isMarkedLike reports whether the marks that a slot's cells got under an earlier layout have all that a shortcut now relies on.
func (s *slot) isMarkedLike(was *slot) bool {
	isLinkedAlike := s.isLink == was.isLink && s.isList == was.isList && slices.Equal(s.parents, was.parents)
	lacksOriginals := s.mustMatch && !was.mustMatch && s.initial != "" // a field with no mark would be taken to have that value
	return s.Field == was.Field && isLinkedAlike && !lacksOriginals
}

// forgetChanged forgets the claims on some fields, and all that was decoded by the former catalog.
func (s *Space) forgetChanged(changed map[schema.Slot]bool, isAmended bool) {
	s.decoded, s.summaries = decodedRecords{}, summaries{}
	for i := range s.records {
		r := &s.records[i]
		if r.summary, r.flags = 0, r.flags&^measured; isAmended && r.state >= live {
			r.flags |= suspect
		}
	}
	for i := range s.marks {
		if m := &s.marks[i]; changed[m.field] {
			m.others = max(m.others, m.at)
		}
	}
	for name, h := range s.heads.all {
		if changed[name.field] {
			s.heads.drop(name)
		} else if h.encoded == "" { // as in a ledger's checkpoint, which serves any later catalog
			h.Head, h.encoded = resolve.Head{}, h.Encode()
		}
	}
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
	kept.layout, kept.last, kept.steps, kept.births, kept.derived, kept.opened = s.layout, s.last, s.steps, s.births, s.derived, s.opened
	kept.records, kept.buckets, kept.ids, kept.tail = s.records, s.buckets, s.ids, s.tail
	for i, r := range kept.records {
		kept.records[i] = record{hash: r.hash, table: r.table, id: r.id, lastStep: r.lastStep}
	}
	*s = *kept
}
