package pages

import (
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Writer is given each page that changes, or nil for one that goes. They must be committed together with the directory, and until
// then the map's reader must find them.
type Writer func(number uint32, data []byte)

// Clear removes every page.
func (m *Map) Clear(write Writer) {
	for _, h := range m.directory {
		write(h.number, nil)
	}
	*m = Map{read: m.read}
}

// Apply makes some changes, which it sorts. Of two to one key, the later counts. No key that it deletes stays in the directory.
func (m *Map) Apply(changes []Entry, write Writer) {
	slices.SortStableFunc(changes, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	w := rewrite{write: write, used: make(map[uint32]bool, len(m.directory))}
	for _, h := range m.directory {
		w.used[h.number] = true
	}
	if m.Beside != nil {
		for number := range m.Beside.Numbers {
			w.used[number] = true
		}
	}
	for i, h := range m.directory {
		own := len(changes)
		if i+1 < len(m.directory) {
			own = sort.Search(own, func(j int) bool { return changes[j].Key >= m.directory[i+1].first })
		}
		if own == 0 && len(w.waiting) == 0 {
			w.directory = append(w.directory, h)
			continue
		}
		w.merge(m.entries(i), changes[:own])
		w.release(h.number)
		if changes = changes[own:]; w.waitingBytes >= pageBytes/2 { // or else they join the next page
			w.cut()
		}
	}
	w.merge(nil, changes)
	w.cut()
	m.directory, m.cache = w.directory, [cachedPages]page{}
}

// A rewrite makes the next directory.
type rewrite struct {
	write     Writer
	directory []heading
	used      map[uint32]bool
	lowest    uint32 // no number below it is free

	waiting      []Entry // they have no page yet
	waitingBytes int
}

func (e Entry) size() int { return len(e.Key) + len(e.Value) + 3 }

func (w *rewrite) merge(old, changes []Entry) {
	keep := func(entries ...Entry) {
		for _, e := range entries {
			w.waiting, w.waitingBytes = append(w.waiting, e), w.waitingBytes+e.size()
		}
	}
	for i, change := range changes {
		if i+1 < len(changes) && changes[i+1].Key == change.Key {
			continue
		}
		before, isReplaced := search(old, change.Key)
		keep(old[:before]...)
		if old = old[before:]; isReplaced {
			old = old[1:]
		}
		if change.Value != "" {
			keep(change)
		}
	}
	keep(old...)
}

func (w *rewrite) release(number uint32) {
	w.write(number, nil)
	delete(w.used, number)
	w.lowest = min(w.lowest, number)
}

// cut writes the entries that wait.
func (w *rewrite) cut() {
	for rest := w.waiting; len(rest) > 0; {
		count, bytes, isLast := 0, 0, w.waitingBytes < pageBytes*3/2
		for ; count < len(rest) && (bytes < pageBytes || isLast); count++ {
			bytes += rest[count].size()
		}
		for w.used[w.lowest] {
			w.lowest++
		}
		const roomForCountAndChecksum = 16
		w.write(w.lowest, wire.AppendList(make([]byte, 0, bytes+count+roomForCountAndChecksum), rest[:count], func(e *Entry, b []byte) []byte {
			return wire.AppendString(wire.AppendString(b, e.Key), e.Value)
		}))
		w.used[w.lowest], w.directory = true, append(w.directory, heading{strings.Clone(rest[0].Key), w.lowest})
		rest, w.waitingBytes = rest[count:], w.waitingBytes-bytes
	}
	w.waiting = w.waiting[:0]
}
