// Package wal is a node's one write-ahead log. It holds the Raft logs of all the node's replicas, so that
// one sync covers a step of every group, and a few named values.
//
// The log is a run of frames, each written and synced as a whole, cut into segment files. A file is named
// for the offset in the log at which it begins, and its first frame repeats every group's head and every
// value. So the oldest file can be deleted as soon as no group needs its entries.
//
//	log/0000000000000000.log
//	log/00000000010003f2.log
//	log/END
//
// A crash can tear the last frame, which then counts as never written. Nothing in a file tells that from
// a file that has been cut short, so END says how far the log was synced. It is written after each sync
// and is seldom synced itself: it may lag after a loss of power, but it never runs ahead.
//
// Invariants:
//
//   - [Open] reads and checks every frame that is in use, and writes nothing.
//   - An entry that is read back is checked again.
//   - After one failed write nothing is written again.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// maxSegments bounds the files, since each start begins a new one however short the last was.
	maxSegments = 128
	// maxEntries bounds the entries that are kept for followers that lag, since each takes some memory.
	maxEntries = 1 << 20
	// keptBufferBytes is the largest buffer that is kept for the next write.
	keptBufferBytes = 8 << 20
)

// ErrDamaged wraps an error that is due to what the files hold.
var ErrDamaged = errors.New("the log is damaged")

// A Log is a node's log. Write and Close must be called from one goroutine at a time. The other methods
// may run beside them.
type Log struct {
	files        vfs.FS
	dir          string
	segmentBytes uint64
	shortened    error

	// These belong to the writer.
	active, endFile vfs.File
	opened, rollAt  uint64 // where the last file's first frame ends, and where that file is to end
	chain           uint32 // the checksum of the last frame
	buffer          []byte

	mu       sync.RWMutex
	segments []segment // oldest first
	end      uint64
	groups   map[uint64]*group
	values   map[string][]byte
	keep     uint64
	failure  error
}

type segment struct {
	start uint64
	file  vfs.File  // for reading
	ended time.Time // when it was last written, once another has begun
}

// A group is one replica's log.
type group struct {
	head replica.Head
	base replica.Base
	// slots say where its entries are, from the index first on.
	first   uint64
	slots   []slot
	changes []replica.Entry
}

func (g *group) next() uint64 { return g.first + uint64(len(g.slots)) }

// A slot is the place of one entry's type and data.
type slot struct {
	term, offset uint64
	size, sum    uint32
}

// A Value is a few bytes that the node stores under a name.
type Value struct {
	Name  string
	Bytes []byte
}

// Shortened says why the log may have lost entries from its end, or is nil. What it holds is sound all the
// same: it is the log as it was at some earlier moment.
func (l *Log) Shortened() error { return l.shortened }

// Value returns the bytes stored under a name, or nil.
func (l *Log) Value(name string) []byte {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.values[name]
}

// Stored describes each group's log.
func (l *Log) Stored() map[uint64]replica.Stored {
	l.mu.RLock()
	defer l.mu.RUnlock()
	all := map[uint64]replica.Stored{}
	for id, g := range l.groups {
		s := replica.Stored{Head: g.head, Base: g.base, Last: g.next() - 1, Changes: slices.Clone(g.changes)}
		for i, slot := range g.slots {
			if i == 0 || slot.term != g.slots[i-1].term {
				s.Terms = append(s.Terms, replica.Position{Term: slot.term, Index: g.first + uint64(i)})
			}
		}
		all[id] = s
	}
	return all
}

// Err returns the error of the first read or write that failed. The node must then stop.
func (l *Log) Err() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.failure
}

func (l *Log) fail(err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil && err != nil {
		l.failure = fmt.Errorf("the log in %s: %w", l.dir, err)
	}
	return l.failure
}

// Entries implements [replica.LogReader]. It also returns none if the log does not have the first.
func (l *Log) Entries(group, low, high uint64, maxBytes int) []replica.Entry {
	entries, err := l.read(group, low, high, maxBytes)
	if err != nil {
		_ = l.fail(err)
		return nil
	}
	return entries
}

// nearBytes is how far apart two entries may be and still be fetched in one read, and readBytes bounds that read.
const nearBytes, readBytes = 4 << 10, 256 << 10

func (l *Log) read(group, low, high uint64, maxBytes int) (entries []replica.Entry, err error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	g := l.groups[group]
	if g == nil || low < g.first || low >= min(high, g.next()) {
		return nil, nil
	}
	slots := g.slots[low-g.first : min(high, g.next())-g.first]
	for i, slot := range slots {
		if maxBytes -= int(slot.size) + slotBytes; maxBytes < 0 && i > 0 {
			slots = slots[:i]
			break
		}
	}
	entries = make([]replica.Entry, 0, len(slots))
	var stretch []byte
	for len(slots) > 0 {
		in := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > slots[0].offset }) - 1
		limit := l.end
		if in+1 < len(l.segments) {
			limit = l.segments[in+1].start
		}
		from, to, count := slots[0].offset, slots[0].offset+uint64(slots[0].size), 1
		for ; count < len(slots) && slots[count].offset < min(to+nearBytes, from+readBytes, limit); count++ {
			to = slots[count].offset + uint64(slots[count].size)
		}
		stretch = slices.Grow(stretch[:0], int(to-from))[:to-from]
		if n, err := l.segments[in].file.ReadAt(stretch, int64(from-l.segments[in].start)); n < len(stretch) {
			return nil, err
		}
		for _, slot := range slots[:count] {
			index, stored := low+uint64(len(entries)), stretch[slot.offset-from:][:slot.size]
			if crc32.Checksum(stored, castagnoli) != slot.sum {
				return nil, fmt.Errorf("%w: entry %d of group %d has changed in %s", ErrDamaged, index, group, segmentName(l.segments[in].start))
			}
			entries = append(entries, entryOf(slot.term, index, stored))
		}
		slots = slots[count:]
	}
	return entries, nil
}

// slotBytes is added to the size of each entry that is read, so that a limit in bytes also limits their number.
const slotBytes = 64

// Write stores records and values, atomically and durably. The first call also makes sure of all that Open read,
// so it must be made, if need be with nothing, before the node acts on that.
func (l *Log) Write(records []replica.Record, values ...Value) error {
	if err := l.Err(); err != nil {
		return err
	}
	var err error
	if l.active == nil {
		err = l.resume()
	}
	if err == nil && len(records)+len(values) > 0 {
		err = l.writeFrame(records, values)
	}
	if err == nil && l.end >= l.rollAt {
		err = errors.Join(l.roll(), l.unpin())
	}
	if err == nil {
		err = l.reclaim()
	}
	if err != nil {
		return l.fail(err)
	}
	return nil
}

// Roll begins a new file if anything has been written to the last, so that even a quiet log has files that grow old.
func (l *Log) Roll() error {
	if l.end > l.opened {
		l.rollAt = l.end
	}
	return l.Write(nil)
}

// resume begins a new file. The last one may end in a torn frame, or in whole ones that were never synced.
func (l *Log) resume() (err error) {
	if err := errors.Join(l.files.MkdirAll(l.dir, 0o755), syncDir(l.files, l.files.PathDir(l.dir))); err != nil {
		return err
	}
	if len(l.segments) > 0 {
		if err := l.segments[len(l.segments)-1].file.Sync(); err != nil {
			return err
		}
	}
	// It is replaced in one step, so that no crash leaves a log without it.
	path := l.files.PathJoin(l.dir, endName)
	if l.endFile, err = l.files.Create(path+".new", vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if err := errors.Join(l.noteEnd(), l.endFile.Sync()); err != nil {
		return err
	}
	if err := errors.Join(l.files.Rename(path+".new", path), syncDir(l.files, l.dir)); err != nil {
		return err
	}
	return l.roll()
}

// roll begins a new file, with a frame that makes the older ones needless for all but their entries.
func (l *Log) roll() (err error) {
	if l.active != nil {
		if err := l.active.Close(); err != nil {
			return err
		}
	}
	path, start := l.files.PathJoin(l.dir, segmentName(l.end)), l.end
	if l.active, err = l.files.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	reader, err := l.files.Open(path)
	if err != nil {
		return err
	}
	l.mu.Lock()
	if last := len(l.segments) - 1; last >= 0 && l.segments[last].ended.IsZero() {
		l.segments[last].ended = time.Now()
	}
	l.segments = append(l.segments, segment{start: start, file: reader})
	l.mu.Unlock()
	if err := syncDir(l.files, l.dir); err != nil {
		return err
	}
	var records []replica.Record
	var values []Value
	for _, id := range slices.Sorted(maps.Keys(l.groups)) {
		records = append(records, replica.Record{Group: id, Head: l.groups[id].head, Base: new(l.groups[id].base)})
	}
	for _, name := range slices.Sorted(maps.Keys(l.values)) {
		values = append(values, Value{name, l.values[name]})
	}
	err = l.writeFrame(records, values)
	l.opened = l.end
	l.rollAt = l.end + max(l.segmentBytes, l.end-start)
	return err
}

func (l *Log) writeFrame(records []replica.Record, values []Value) error {
	frame := l.appendFrame(l.buffer[:0], records, values)
	if l.buffer = frame; cap(frame) > keptBufferBytes {
		l.buffer = nil
	}
	if _, err := l.active.WriteAt(frame, int64(l.end-l.segments[len(l.segments)-1].start)); err != nil {
		return err
	}
	if err := l.active.SyncData(); err != nil {
		return err
	}
	l.mu.Lock()
	err := l.index(frame)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	return l.noteEnd()
}

// An Expiry says that an old file could be deleted if a group's log were trimmed through an index.
type Expiry struct{ Group, Index uint64 }

// Outdated returns what must be trimmed for the log to keep no file that was last written before a time.
func (l *Log) Outdated(before time.Time) []Expiry {
	l.mu.RLock()
	defer l.mu.RUnlock()
	old := 0
	for old+1 < len(l.segments) && l.segments[old].ended.Before(before) {
		old++
	}
	return l.pinning(old)
}

// Expire returns what must be trimmed for the log to keep about so many bytes. The rest is kept for followers
// that lag, whichever groups it is of.
func (l *Log) Expire(keep uint64) []Expiry {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keep = keep
	entries := 0
	for _, g := range l.groups {
		entries += len(g.slots)
	}
	old := max(len(l.segments)-maxSegments, 0)
	if entries > maxEntries {
		old = max(old, 1)
	}
	for old+1 < len(l.segments) && l.end-l.segments[old+1].start >= keep {
		old++
	}
	return l.pinning(old)
}

// pinning returns the entries that are in so many of the oldest files.
func (l *Log) pinning(old int) (expired []Expiry) {
	if old == 0 || old >= len(l.segments) {
		return nil
	}
	for id, g := range l.groups {
		count := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].offset >= l.segments[old].start })
		if count > 0 {
			expired = append(expired, Expiry{id, g.first + uint64(count) - 1})
		}
	}
	slices.SortFunc(expired, func(a, b Expiry) int { return cmp.Compare(a.Group, b.Group) })
	return expired
}

// pins reports whether a group needs the oldest file, of which there must be a next.
func (l *Log) pins(g *group) bool { return len(g.slots) > 0 && g.slots[0].offset < l.segments[1].start }

// unpin writes again the logs that keep the oldest file from being deleted, once the log is far larger than it
// should be. A group with no quorum cannot be trimmed, and would otherwise keep all that the others write.
func (l *Log) unpin() error {
	l.mu.RLock()
	keep, size := l.keep, l.end-l.segments[0].start
	l.mu.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(l.groups)) {
		g, bytes := l.groups[id], uint64(0)
		if keep == 0 || size <= 2*keep || !l.pins(g) {
			continue
		}
		for _, slot := range g.slots {
			bytes += uint64(slot.size) + slotBytes
		}
		if size <= 2*keep+4*bytes || bytes > maxFrameBytes/2 {
			continue
		}
		entries, err := l.read(id, g.first, g.next(), maxFrameBytes)
		if err == nil {
			err = l.writeFrame([]replica.Record{{Group: id, Head: g.head, Base: new(g.base), Reset: true, Entries: entries}}, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reclaim deletes the oldest files, as far as no group needs them.
func (l *Log) reclaim() error {
	for len(l.segments) > 1 {
		for _, g := range l.groups {
			if l.pins(g) {
				return nil
			}
		}
		l.mu.Lock()
		oldest := l.segments[0]
		l.segments = l.segments[1:]
		l.mu.Unlock()
		if err := errors.Join(oldest.file.Close(), l.files.Remove(l.files.PathJoin(l.dir, segmentName(oldest.start)))); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the files.
func (l *Log) Close() (err error) {
	if l.endFile != nil {
		if l.Err() == nil {
			err = l.endFile.Sync()
		}
		err = errors.Join(err, l.endFile.Close())
	}
	if l.active != nil {
		err = errors.Join(err, l.active.Close())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments, l.groups = nil, nil
	return err
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
