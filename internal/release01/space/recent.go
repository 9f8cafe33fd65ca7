package space

import (
	"cmp"
	"slices"
	"sync"
)

// recent remembers which entry of a shard's log last appended to each space, so that a reader of all
// spaces need not look at each to find the few that have changed. It is kept only in memory.
type recent struct {
	mu      sync.Mutex
	since   uint64             // it knows of every entry after this one
	entries map[string]*uint64 // by space
}

func (r *recent) reset(applied uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.since, r.entries = applied, map[string]*uint64{}
}

// note must be called before the changes are committed, so that it is never behind a reader.
func (r *recent) note(changes []appended, entry uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, change := range changes {
		s := change.space
		if s.lastEntry == nil {
			s.lastEntry = cmp.Or(r.entries[s.name], new(uint64))
			r.entries[s.name] = s.lastEntry
		}
		*s.lastEntry = entry
	}
}

// Applied returns the index of the last entry of the shard's log that the reader sees.
func (r *Reader) Applied() uint64 { return r.applied() }

// SpacesSince returns, in order, names that include every space whose log has grown since some
// replica of the shard gave this index. It is not ok if this replica was loaded after that.
func (r *Reader) SpacesSince(applied uint64) (names []string, ok bool) {
	recent := &r.machine.recent
	recent.mu.Lock()
	for name, entry := range recent.entries {
		if *entry > applied {
			names = append(names, name)
		}
	}
	ok = applied >= recent.since
	recent.mu.Unlock()
	slices.Sort(names)
	return names, ok
}
