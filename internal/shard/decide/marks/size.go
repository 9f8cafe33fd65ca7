package marks

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// grow adds to the size of a record, and of those whose lists it is in. If it was deleted or restored, it first counts all of itself again.
func (s *Space) grow(n uint32, bytes int, isToggled bool) {
	if isToggled && s.records[n].state == live {
		bytes += int(s.records[n].size)
	}
	for range maxDepth {
		r := &s.records[n]
		if r.size, r.flags = uint32(min(int(r.size)+bytes, math.MaxInt32)), r.flags&^measured; r.flags&inList == 0 {
			return
		}
		n = r.parent
	}
}

// Holder returns the record whose lists an op's record is in, through any number of others, or else that record itself.
// It reads the tables of the holder's lists, so that every item there counts towards its size.
func (s *Space) Holder(op *lens.Op) lens.Key {
	n := s.find(op.Key)
	for i := range op.Writes {
		if slot := s.layout.slot(op.Writes[i].Slot); slot.isList && op.Writes[i].Value.Text() != "" {
			n = s.number(lens.Key{Table: slot.parents[0], ID: op.Writes[i].Value.Text()})
		}
	}
	for depth := 0; depth < maxDepth && s.records[s.read(n)].flags&inList != 0; depth++ {
		n = s.records[n].parent
	}
	s.indexLists(s.records[n].table)
	return s.keyOf(n)
}

// indexLists reads the items of a table's lists, and those of their lists.
func (s *Space) indexLists(table schema.Slot) {
	tables := append(make([]schema.Slot, 0, maxDepth), table)
	for i := 0; i < len(tables); i++ {
		for _, link := range s.layout.lists[tables[i]] {
			s.indexTable(link.Table)
			if !slices.Contains(tables, link.Table) {
				tables = append(tables, link.Table)
			}
		}
	}
}

// Holds reports whether the values of a record, with those of the live items in its lists, take at least so many bytes.
// It reads them only if its upper bound does not rule that out, and then only once until the record changes.
func (s *Space) Holds(key lens.Key, bytes uint64) bool {
	n := s.find(key)
	if r := &s.records[n]; uint64(r.size) >= bytes && r.flags&measured == 0 {
		size := uint32(min(s.measure(n, maxDepth), math.MaxInt32))
		s.records[n].size, s.records[n].flags = size, s.records[n].flags|measured
	}
	return uint64(s.records[n].size) >= bytes
}

// measure reads only cells. A record's history may be thousands of times as large.
func (s *Space) measure(n uint32, depth int) (bytes int) {
	key := s.keyOf(n)
	record := s.Cells(key)
	if record == nil || depth == 0 {
		return 0
	}
	for _, c := range s.layout.resolver.Translator().Prune(key.Table, slices.Clone(record.Cells)) {
		bytes += sizeOf(&c)
	}
	for _, link := range s.layout.lists[key.Table] {
		for _, child := range s.children(link.Table, link.Slot, key.ID) {
			if s.records[child].state == live && s.Cells(s.keyOf(child)).Text(link.Slot) == key.ID {
				bytes += s.measure(child, depth-1)
			}
		}
	}
	return bytes
}

func sizeOf(c *lens.Cell) int {
	size := len(c.Value)
	for i := 0; c.Wide != nil && i < len(c.Wide.Sets); i++ {
		size += len(c.Wide.Sets[i].Value)
	}
	return size
}
