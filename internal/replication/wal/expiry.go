package wal

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// These count only the files that are not shelved.
const (
	// maxSegments bounds the files, since each start begins a new one however short the last was.
	maxSegments = 128
	// maxEntries bounds the entries that are kept for followers that lag, since each takes some memory.
	maxEntries = 1 << 20
)

// An Expiry says that an old file could be deleted if a group's log were trimmed through an index.
type Expiry struct{ Group, Index uint64 }

// Size returns how many bytes the log's files have.
func (l *Log) Size() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return 0
	}
	return l.end - l.segments[0].start
}

// Outdated returns what must be trimmed for the log to keep no file that was last written before one time, and begun before another.
func (l *Log) Outdated(ended, begun time.Time) []Expiry {
	l.mu.RLock()
	defer l.mu.RUnlock()
	old := 0
	for began := l.began; old+1 < len(l.segments) && l.segments[old].ended.Before(ended) && began.Before(begun); old++ {
		began = l.segments[old].ended
	}
	return l.pinning(old)
}

// Expire returns what must be trimmed for the log to keep about so many bytes. The rest is kept for followers
// that lag, whichever groups it is of. If shelved is more than usual, it keeps that much, and shelves each file that ends.
func (l *Log) Expire(usual, shelved uint64) []Expiry {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keep, l.isShelving = max(usual, shelved), shelved > usual
	old := len(l.segments)
	for files, entries := 0, 0; old > 0; old-- { // from the newest, for as long as they fit
		s := &l.segments[old-1]
		if entries += s.entries; !s.isShelved() {
			files++
		}
		if old < len(l.segments) && (files > maxSegments || entries > maxEntries || l.end-l.segments[old].start >= l.keep) {
			break
		}
	}
	return l.pinning(old)
}

// pinning returns the entries that are in so many of the oldest files.
func (l *Log) pinning(old int) (expired []Expiry) {
	if old == 0 || old >= len(l.segments) {
		return nil
	}
	for id, g := range l.groups {
		if count := sort.Search(len(g.spans), func(i int) bool { return g.spans[i].segment >= l.segments[old].start }); count > 0 {
			expired = append(expired, Expiry{id, g.spans[count-1].next - 1})
		}
	}
	slices.SortFunc(expired, func(a, b Expiry) int { return cmp.Compare(a.Group, b.Group) })
	return expired
}

// pins reports whether a group needs the oldest file, of which there must be a next.
func (l *Log) pins(g *group) bool {
	return len(g.spans) > 0 && g.spans[0].segment < l.segments[1].start
}

// weigh returns about how many bytes a group's entries take. Those in a shelved file count as all of it, since it costs as much to gather them.
func (l *Log) weigh(g *group) (bytes uint64) {
	for _, s := range g.spans {
		if s.slots == nil {
			bytes += l.segmentBytes
		}
		for _, slot := range s.slots {
			bytes += uint64(slot.size) + entryOverhead
		}
	}
	return bytes
}

// unpin writes again the logs that keep the oldest file from being deleted, once the log is far larger than it
// should be. A group with no quorum cannot be trimmed, and would otherwise keep all that the others write.
func (l *Log) unpin() error {
	l.mu.RLock()
	keep, size := l.keep, l.end-l.segments[0].start
	l.mu.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(l.groups)) {
		g := l.groups[id]
		if keep == 0 || size <= 2*keep || !l.pins(g) {
			continue
		} else if bytes := l.weigh(g); size <= 2*keep+4*bytes || bytes > maxFrameBytes/2 {
			continue
		}
		entries, err := l.read(id, g.first, g.next, maxFrameBytes)
		if err == nil && uint64(len(entries)) == g.next-g.first {
			err = l.writeFrame([]replica.Record{{Group: id, Head: g.head, Base: new(g.base), Reset: true, Entries: entries}}, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HasNeedlessFile reports whether the next write will delete a file.
func (l *Log) HasNeedlessFile() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, g := range l.groups {
		if len(l.segments) > 1 && l.pins(g) {
			return false
		}
	}
	return len(l.segments) > 1
}

// reclaim deletes the oldest files, as far as no group needs them. Thousands of shelved ones may become needless at once, so it stops after one of those.
func (l *Log) reclaim() error {
	for l.HasNeedlessFile() {
		l.mu.Lock()
		oldest := l.segments[0]
		l.segments, l.began = l.segments[1:], oldest.ended
		l.mu.Unlock()
		path := l.files.PathJoin(l.dir, segmentName(oldest.start))
		if oldest.isShelved() {
			return errors.Join(l.files.Remove(path), l.files.Remove(l.files.PathJoin(l.dir, indexName(oldest.start))))
		} else if err := errors.Join(oldest.file.Close(), l.files.Remove(path)); err != nil {
			return err
		}
	}
	return nil
}
