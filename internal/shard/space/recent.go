package space

import (
	"container/list"
	"slices"
	"strings"
	"sync"
)

// recents are the spaces whose logs have grown since a replica was loaded, in order of their last transactions.
// So a reader of all spaces looks only at those that have changed, however many are idle.
type recents struct {
	mu     sync.Mutex
	since  uint64    // they know of every Raft entry after this one
	order  list.List // of *recent, the latest first
	byName map[string]*list.Element
}

// A recent has the last Raft entries that changed a space in any way, and that appended to its log.
type recent struct {
	name           string
	changed, grown uint64
}

func (all *recents) reset(applied uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.since, all.byName = applied, map[string]*list.Element{}
	all.order.Init()
}

// NoteChange must be called before the Raft entry at index installs a transaction in a space.
func (r *Replica) NoteChange(space string, index uint64, appends bool) {
	all := &r.recents
	all.mu.Lock()
	defer all.mu.Unlock()
	place := all.byName[space]
	if place == nil && !appends {
		return
	} else if place == nil {
		space = strings.Clone(space)
		place = all.order.PushFront(&recent{name: space})
		all.byName[space] = place
	}
	all.order.MoveToFront(place)
	s := place.Value.(*recent)
	s.changed = index
	if appends {
		s.grown = index
	}
}

// SpacesSince is [Reader.SpacesSince]. Even if it is not ok, it has the spaces that have grown since the replica was loaded.
func (r *Replica) SpacesSince(applied uint64) (names []string, ok bool) {
	return r.recents.after(applied, func(s *recent) uint64 { return s.grown })
}

// ChangedSince returns, in order, the spaces that have had any transaction after a Raft entry, such as a fold or an erasure.
// It knows only of those whose logs have grown since the replica was loaded.
func (r *Replica) ChangedSince(applied uint64) []string {
	names, _ := r.recents.after(applied, func(s *recent) uint64 { return s.changed })
	return names
}

func (all *recents) after(applied uint64, index func(*recent) uint64) (names []string, ok bool) {
	all.mu.Lock()
	for place := all.order.Front(); place != nil && place.Value.(*recent).changed > applied; place = place.Next() {
		if s := place.Value.(*recent); index(s) > applied {
			names = append(names, s.name)
		}
	}
	ok = applied >= all.since
	all.mu.Unlock()
	slices.Sort(names)
	return names, ok
}
