package marks

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A record gets its marks when an edit first needs it, from its page and then from its steps in the tail. Until then its steps are only filed.

// find returns the record with a key, once it is known whether that exists.
func (s *Space) find(key lens.Key) uint32 { return s.read(s.number(key)) }

func (s *Space) read(n uint32) uint32 {
	switch r := &s.records[n]; {
	case r.state != unread:
	case s.isIndexed(r.table):
		r.state = missing
	default:
		key := s.keyOf(n)
		p := s.page(key)
		body, ledger := p.Stored(key)
		s.takeStored(n, body, ledger, p.AsOf)
	}
	return n
}

// takeStored makes the marks of an unread record, from what its page has as of a position.
func (s *Space) takeStored(n uint32, body, ledger string, asOf uint64) {
	whole := &s.scratch.record
	*whole = resolve.Record{Record: lens.Record{Cells: whole.Cells[:0]}}
	if body != "" {
		s.source.Unreadable(wire.DecodeRecord(body, &whole.Record))
		s.source.Unreadable(whole.Reopen(ledger, nil))
	}
	if s.source.Err() != nil {
		*whole = resolve.Record{}
	}
	s.reset(n, &whole.Record, whole.LastChange())
	s.summarize(n, &whole.Record)
	if body != "" && s.layout.amended != 0 {
		s.records[n].flags |= suspect
	}
	for _, place := range s.tail.after(asOf, s.records[n].lastStep) {
		step := lens.Step{Key: s.keyOf(n)}
		revision, _ := s.tail.read(place, &step)
		s.takeLogged(n, &step, &logged, revision)
	}
}

// logged stands for an edit of which nothing is known but its steps.
var logged Edit

// page returns the page that covers a key. Each is unpacked at most once in a piece of work.
func (s *Space) page(key lens.Key) *space.Page {
	i, _ := slices.BinarySearchFunc(s.pages, key, func(p *space.Page, k lens.Key) int { return p.Through.Compare(k) })
	if i == len(s.pages) || !s.pages[i].Covers(key) {
		s.pages = slices.Insert(s.pages, i, s.source.PageToKeep(key))
	}
	return s.pages[i]
}

func (s *Space) isIndexed(table schema.Slot) bool { return slices.Contains(s.indexed, table) }

// indexTable reads all the records of a table that it has not read yet.
func (s *Space) indexTable(table schema.Slot) {
	if s.isIndexed(table) {
		return
	}
	yielder := pause.Yielder{Line: &catchingUp}
	for p := range s.source.Pages(space.Successor(lens.Key{Table: table})) {
		yielder.Yield()
		p.Each(func(stored wire.KeyedRecord, ledger string) {
			if stored.Table != table {
				return
			} else if n := s.number(stored.Key); s.records[n].state == unread {
				s.takeStored(n, stored.Body, ledger, p.AsOf)
			}
		})
		if p.Through.Table > table {
			break
		}
	}
	for n := uint32(1); int(n) < len(s.records); n++ {
		if r := &s.records[n]; r.table == table && r.state == unread && r.lastStep != 0 {
			s.takeStored(n, "", "", s.page(s.keyOf(n)).AsOf)
		}
	}
	s.indexed, *s.waited = append(s.indexed, table), *s.waited+yielder.Waited
}
