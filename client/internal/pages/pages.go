// Package pages is a sorted map that rests in numbered pages, of which it reads only those that it needs.
//
// Its directory has the first key of every page. So a page that the storage has lost is noticed, where a lost key would not be, and the
// storage sees no key of the map, which lets it be encrypted. Nothing here is safe for concurrent use.
package pages

import (
	"errors"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// pageBytes is the size at which a page is cut. One may grow to half as much again before it is split.
	pageBytes = 8 << 10
	// cachedPages is how many pages stay in memory.
	cachedPages = 64
)

// A Map is a sorted map of strings.
type Map struct {
	directory []heading // in order of key
	read      func(number uint32) (data string, ok bool)
	cache     [cachedPages]page
	isDamaged bool
	// Beside, unless it is nil, is another map whose numbers this one must leave alone.
	Beside *Map
}

type heading struct {
	first  string
	number uint32
}

type page struct {
	number  uint32
	entries []Entry // nil unless it has been read
}

// An Entry is a key with its value. As a change, an empty value deletes the key.
type Entry struct{ Key, Value string }

// Open returns the map that has a directory, which is empty for a new one. read fails if a page is lost or damaged.
func Open(directory string, read func(number uint32) (data string, ok bool)) (*Map, error) {
	m, r := &Map{read: read}, wire.NewReader(directory)
	for r.More() {
		m.directory = append(m.directory, heading{r.Text(), r.Uint32()})
	}
	if !slices.IsSortedFunc(m.directory, func(a, b heading) int { return strings.Compare(a.first, b.first) }) {
		return nil, errors.New("the pages are out of order")
	}
	return m, r.Done()
}

// AppendDirectory appends what [Open] takes.
func (m *Map) AppendDirectory(b []byte) []byte {
	for _, h := range m.directory {
		b = wire.AppendUint(wire.AppendString(b, h.first), h.number)
	}
	return b
}

// Numbers ranges over the numbers of the pages.
func (m *Map) Numbers(yield func(uint32) bool) {
	for _, h := range m.directory {
		if !yield(h.number) {
			return
		}
	}
}

// IsEmpty reports whether the map has no page.
func (m *Map) IsEmpty() bool { return len(m.directory) == 0 }

// IsDamaged reports whether a page could not be read. It has been taken for an empty one.
func (m *Map) IsDamaged() bool { return m.isDamaged }

// find returns the index of the page to which a key belongs.
func (m *Map) find(key string) int {
	return max(0, sort.Search(len(m.directory), func(i int) bool { return m.directory[i].first > key })-1)
}

func (m *Map) entries(index int) []Entry {
	number := m.directory[index].number
	cached := &m.cache[number%cachedPages]
	if cached.entries != nil && cached.number == number {
		return cached.entries
	}
	data, ok := m.read(number)
	r := wire.NewReader(data)
	entries := make([]Entry, r.Count())
	for i := range entries {
		entries[i] = Entry{r.Text(), r.Text()}
	}
	if !ok || r.Done() != nil {
		m.isDamaged = true
		return nil
	}
	*cached = page{number, entries}
	return entries
}

func search(entries []Entry, key string) (int, bool) {
	return slices.BinarySearchFunc(entries, key, func(e Entry, key string) int { return strings.Compare(e.Key, key) })
}

// Get returns a key's value, or "". That is a part of its page, so a caller who keeps it should copy it.
func (m *Map) Get(key string) string {
	if m.IsEmpty() {
		return ""
	}
	entries := m.entries(m.find(key))
	if i, found := search(entries, key); found {
		return entries[i].Value
	}
	return ""
}

// Range ranges in order over the keys that have a prefix, from one on. The map must not change meanwhile.
func (m *Map) Range(prefix, from string) iter.Seq2[string, string] {
	from = max(from, prefix)
	return func(yield func(key, value string) bool) {
		for index := m.find(from); index < len(m.directory); index++ {
			if first := m.directory[index].first; first > from && !strings.HasPrefix(first, prefix) {
				return
			}
			entries := m.entries(index)
			start, _ := search(entries, from)
			for _, e := range entries[start:] {
				if !strings.HasPrefix(e.Key, prefix) || !yield(e.Key, e.Value) {
					return
				}
			}
		}
	}
}
