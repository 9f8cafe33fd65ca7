package marks

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Standbys are the marks of spaces that a node may soon lead. Marks depend only on the pages and the log, so any replica can keep them.
// Its first transaction as the leader then has little of the tail left to read. It is safe for concurrent use, and a nil one keeps nothing.
type Standbys struct {
	maxBytes int

	mu     sync.Mutex
	all    map[standbyName]standby
	bytes  int
	layout *Layout // the last that was needed
}

type standbyName struct {
	loading uint64 // of the replica
	space   string
}

// A standby is right for as long as its space has the same past.
type standby struct {
	*Space
	past  uint64
	bytes int
	stowage
}

// NewStandbys returns standbys that take about so many bytes at most.
func NewStandbys(maxBytes int) *Standbys {
	return &Standbys{maxBytes: maxBytes, all: map[standbyName]standby{}}
}

// A record's marks take about recordBytes.
const recordBytes = 200

// Follow brings a space's marks up to date with a view of what is committed. It drops them if there is no room.
func (all *Standbys) Follow(v *space.View) {
	s := all.takeStowed(v)
	isNew := s.layout == nil
	if s.folded < v.Folded() || s.isOutgrown() { // nearly all that it knows is of the tail that has gone
		s.free()
		s.Space = newSpace(v.Folded())
	}
	// New work leaves a quarter of the room for growth. Otherwise each standby that was made would push out another.
	spare := all.maxBytes/4*3 - all.Bytes()
	if all.Bytes() >= all.maxBytes || isNew && int(v.TailBytes()) > spare {
		s.free()
		return
	}
	layout := all.layoutOf(v.Facts().Resolver)
	var tables []schema.Slot
	if int(v.Layout().Records)*recordBytes <= spare { // the first create or delete of any parent needs all of them
		tables = layout.children
	}
	if slices.ContainsFunc(tables, func(table schema.Slot) bool { return !s.isIndexed(table) }) {
		s.Space = s.restored(v) // otherwise the tail is only appended to
	}
	s.begin(v, layout, new(time.Duration))
	for _, table := range tables {
		s.indexTable(table)
	}
	if s.Done(); v.Err() != nil {
		s.free()
		return
	}
	if len(s.chunks) < len(s.tail.chunks)-1 {
		s.stow(&s.tail, v.SpareScratch())
	}
	s.past, s.bytes = v.Past(), s.Bytes()
	all.put(standbyName{v.Facts().Loading, strings.Clone(v.Name())}, s)
}

// restored returns the marks with all of their tail, or else empty ones for a view's space.
func (s *standby) restored(v *space.View) *Space {
	if !s.restore(&s.tail) {
		return newSpace(v.Folded())
	}
	return s.Space
}

func (all *Standbys) layoutOf(resolver *resolve.Resolver) *Layout {
	all.mu.Lock()
	layout := all.layout
	all.mu.Unlock()
	if layout != nil && layout.resolver == resolver {
		return layout
	}
	layout = NewLayout(resolver)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.layout = layout
	return layout
}

func (all *Standbys) put(name standbyName, s standby) {
	all.mu.Lock()
	defer all.mu.Unlock()
	old := all.all[name]
	old.free()
	all.all[name], all.bytes = s, all.bytes+s.bytes-old.bytes
}

// take gives up the marks that it has of a view's space, if they can catch up with that. Otherwise it returns empty ones.
func (all *Standbys) take(v *space.View) *Space { return new(all.takeStowed(v)).restored(v) }

// takeStowed is take, but leaves the tail where it is.
func (all *Standbys) takeStowed(v *space.View) standby {
	s := all.remove(standbyName{v.Facts().Loading, v.Name()})
	if s.Space == nil || s.past != v.Past() || s.last > v.Head() || s.folded > v.Folded() || !s.recompile(all.layoutOf(v.Facts().Resolver)) {
		s.free()
		return standby{Space: newSpace(v.Folded())}
	}
	return s
}

func (all *Standbys) remove(name standbyName) standby {
	if all == nil {
		return standby{}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.all[name]
	delete(all.all, name)
	all.bytes -= s.bytes
	return s
}

// Forget drops the marks of one space of a replica, which has this [space.Facts.Loading].
func (all *Standbys) Forget(loading uint64, name string) {
	new(all.remove(standbyName{loading, name})).free()
}

// ForgetRewritten drops the marks of a view's space if its past has been rewritten since they were made, as by an erasure.
func (all *Standbys) ForgetRewritten(v *space.View) {
	all.mu.Lock()
	s, has := all.all[standbyName{v.Facts().Loading, v.Name()}]
	all.mu.Unlock()
	if has && s.past != v.Past() {
		all.Forget(v.Facts().Loading, v.Name())
	}
}

// ForgetReplica drops those of all its spaces.
func (all *Standbys) ForgetReplica(loading uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.all, func(name standbyName, s standby) bool {
		if name.loading == loading {
			all.bytes -= s.bytes
			s.free()
		}
		return name.loading == loading
	})
}

// Bytes returns about how much memory they hold.
func (all *Standbys) Bytes() int {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.bytes
}
