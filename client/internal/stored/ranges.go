package stored

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Scan implements [lens.Space]. It keeps none of the records that it decodes.
func (s *Records) Scan(table schema.Slot, after string) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		loose := slices.DeleteFunc(slices.Sorted(s.Loose(table)), func(id string) bool { return id <= after })
		give := func(id, body string) bool {
			r := s.decode(lens.Key{Table: table, ID: id}, body)
			return r == nil || yield(id, r)
		}
		giveLoose := func() bool {
			id := loose[0]
			loose = loose[1:]
			return give(id, s.loose[lens.Key{Table: table, ID: id}])
		}
		for key, body := range s.packed.Range(pageKey(keyOfRecord, table, ""), pageKey(keyOfRecord, table, after+"\x00")) {
			id := recordOf(key).ID
			for len(loose) > 0 && loose[0] < id {
				if !giveLoose() {
					return
				}
			}
			if isLoose := len(loose) > 0 && loose[0] == id; !isLoose && !give(id, strings.Clone(body)) {
				return
			}
		}
		for len(loose) > 0 && giveLoose() {
		}
	}
}

// All implements [replica.Store].
func (s *Records) All(yield func(lens.Key, *lens.Record) bool) {
	s.encodeChanged()
	loose := maps.Clone(s.loose)
	for pageKey, body := range s.packed.Range(keyOfRecord, "") {
		key := recordOf(pageKey)
		if _, isLoose := loose[key]; isLoose {
			continue
		} else if r := s.decode(key, strings.Clone(body)); r != nil && !yield(key, r) {
			return
		}
	}
	for key, body := range loose {
		if r := s.decode(key, body); r != nil && !yield(key, r) {
			return
		}
	}
}

// Notable implements [replica.Store].
func (s *Records) Notable(yield func(lens.Key, *lens.Record) bool) {
	s.encodeChanged()
	keys := maps.Clone(s.moved)
	for key := range s.conflicts {
		keys[key] = true
	}
	for key := range s.packed.Range(keyOfMoved, "") {
		keys[recordOf(key)] = true
	}
	for key := range keys {
		if r := s.Record(key.Table, key.ID); r != nil && !yield(key, r) {
			return
		}
	}
}

// Unsaved ranges over the records that have changed since the last [Records.Save]. The caller must not keep one, or call s.
func (s *Records) Unsaved(yield func(*lens.Record) bool) {
	s.encodeChanged()
	for key := range s.unsaved {
		if r := s.peek(s.loose[key]); r != nil && !yield(r) {
			return
		}
	}
}

// Children implements [lens.Source]. It yields no others.
func (s *Records) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		unlisted, prefix := s.unlistedChildren(table, link), familyKey(link, parent)
		ids := slices.Compact(slices.Sorted(slices.Values(unlisted[parent])))
		if len(ids) > 0 {
			unlisted[parent] = slices.Clone(ids)
		}
		for key := range s.packed.Range(prefix, "") {
			ids = append(ids, strings.Clone(key[len(prefix):]))
		}
		slices.Sort(ids)
		names := func(c lens.Cell) bool { return c.Slot == link && c.Value.Text() == parent }
		for _, id := range slices.Compact(ids) {
			if r := s.Record(table, id); r != nil && slices.ContainsFunc(r.Cells, names) && !yield(id, r) {
				return
			}
		}
	}
}

func (s *Records) unlistedChildren(table, link schema.Slot) map[string][]string {
	if s.encodeChanged(); s.families[link] != nil {
		return s.families[link]
	} else if s.families == nil {
		s.families = map[schema.Slot]map[string][]string{}
	}
	s.families[link] = map[string][]string{}
	for key, body := range s.loose {
		if key.Table == table && s.peek(body) != nil {
			s.noteRelations(key, &s.scratch)
		}
	}
	if !slices.Contains(s.head.Links, link) {
		for key, body := range s.packed.Range(pageKey(keyOfRecord, table, ""), "") {
			if s.peek(body) != nil {
				s.noteRelations(recordOf(key), &s.scratch)
			}
		}
	}
	return s.families[link]
}

// HasMany reports whether at least so many of a table's records are loose, or at least so many are packed.
func (s *Records) HasMany(table schema.Slot, many int) bool {
	packed, loose := 0, 0
	for range s.packed.Range(pageKey(keyOfRecord, table, ""), "") {
		if packed++; packed >= many {
			return true
		}
	}
	for range s.Loose(table) {
		if loose++; loose >= many {
			return true
		}
	}
	return false
}
