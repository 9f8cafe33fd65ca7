package value

import "strings"

// Shared decodes arrays that have most of their items in common. It decodes each item once, so nobody may change one.
// The zero Shared is ready for use, and a nil one shares nothing.
type Shared struct {
	items map[Raw]any
	bytes int
	// last has the items of the last array. The next has most of them in the same places, and those need not be looked up.
	last []sharedItem
}

type sharedItem struct {
	raw   Raw
	value any
}

// Decode is [Raw.Decode].
func (s *Shared) Decode(r Raw) any {
	if s == nil || r.Tag() != TagArray {
		return r.Decode()
	}
	array, rest := make([]any, r.count()), r.content()
	if s.items == nil {
		s.items, s.last = make(map[Raw]any, len(array)+2), make([]sharedItem, 0, len(array)+1)
	}
	for i := range array {
		if i == len(s.last) {
			s.last = append(s.last, s.find(rest))
		} else if !strings.HasPrefix(rest, string(s.last[i].raw)) { // no value's bytes start with another's
			s.last[i] = s.find(rest)
		}
		array[i], rest = s.last[i].value, rest[len(s.last[i].raw):]
	}
	return array
}

// find returns the item at the front of some values.
func (s *Shared) find(values string) sharedItem {
	raw := Raw(values[:Size(values)])
	item, ok := s.items[raw]
	if !ok {
		item = raw.Decode()
		s.items[raw], s.bytes = item, s.bytes+len(raw)
	}
	return sharedItem{raw, item}
}

// Bytes returns how long all the items that it holds are when they are encoded.
func (s *Shared) Bytes() int { return s.bytes }
