package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// nearBytes is how far apart two entries may be and still be fetched in one read, and readBytes bounds that read.
	nearBytes, readBytes = 4 << 10, 256 << 10
	// entryOverhead is added to the size of each entry that is read, so that a limit in bytes also limits their number.
	entryOverhead = 64
)

// Entries implements [replica.LogReader]. It also returns none if the log does not have the first.
func (l *Log) Entries(group, low, high uint64, maxBytes int) []replica.Entry {
	entries, err := l.read(group, low, high, maxBytes)
	if err != nil {
		_ = l.fail(err)
		return nil
	}
	return entries
}

// A reading gathers consecutive entries of a group.
type reading struct {
	id        uint64
	group     *group
	low, high uint64 // those that are still wanted
	room      int    // in bytes
	entries   []replica.Entry
	stretch   []byte
}

func (l *Log) read(id, low, high uint64, maxBytes int) ([]replica.Entry, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	g := l.groups[id]
	if g == nil || low < g.first {
		return nil, nil
	}
	r := reading{id: id, group: g, low: low, high: min(high, g.next), room: maxBytes}
	for r.low < r.high {
		s := &g.spans[g.spanOf(r.low)]
		from, to := r.low-s.first, min(r.high, s.next)-s.first
		var err error
		if s.slots == nil {
			err = l.readShelved(&r, s.segment, s.shelf+from, to-from)
		} else {
			err = r.take(l.segmentAt(s.segment).file, s.segment, s.slots[from:to])
		}
		if err != nil {
			return nil, err
		}
	}
	return r.entries, nil
}

func (l *Log) segmentAt(start uint64) *segment {
	return &l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start >= start })]
}

// take adds the entries in some slots of one file, as far as there is room.
func (r *reading) take(file io.ReaderAt, start uint64, slots []slot) error {
	for i, slot := range slots {
		if r.room -= int(slot.size) + entryOverhead; r.room < 0 && len(r.entries)+i > 0 {
			slots, r.high = slots[:i], r.low+uint64(i)
			break
		}
	}
	r.entries = slices.Grow(r.entries, len(slots))
	for len(slots) > 0 {
		from, to, count := slots[0].offset, slots[0].offset+uint64(slots[0].size), 1
		for ; count < len(slots) && slots[count].offset < min(to+nearBytes, from+readBytes); count++ {
			to = slots[count].offset + uint64(slots[count].size)
		}
		r.stretch = slices.Grow(r.stretch[:0], int(to-from))[:to-from]
		if n, err := file.ReadAt(r.stretch, int64(from-start)); n < len(r.stretch) {
			return errors.Join(err, fmt.Errorf("entry %d of group %d cannot be read from %s", r.low, r.id, segmentName(start)))
		}
		for _, slot := range slots[:count] {
			stored := r.stretch[slot.offset-from:][:slot.size]
			if crc32.Checksum(stored, castagnoli) != slot.sum {
				return fmt.Errorf("%w: entry %d of group %d has changed in %s", ErrDamaged, r.low, r.id, segmentName(start))
			}
			r.entries = append(r.entries, entryOf(r.group.termOf(r.low), r.low, stored))
			r.low++
		}
		slots = slots[count:]
	}
	return nil
}
