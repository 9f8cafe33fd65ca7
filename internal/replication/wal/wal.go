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
//   - [Open] reads and checks every frame that is in use, but for files that are shelved (shelf.go). It writes nothing.
//   - An entry that is read back is checked again.
//   - After one failed write nothing is written again.
package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// keptBufferBytes is the largest buffer that is kept for the next write.
const keptBufferBytes = 8 << 20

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
	failure  error

	began      time.Time // when the oldest file was begun, or zero if that is not known
	keep       uint64
	isShelving bool
}

type segment struct {
	start uint64
	ended time.Time // when it was last written, once another has begun

	// A file that is shelved has only slotsAt, which is where the slots begin in its index.
	file        vfs.File // for reading
	entries     int
	chainBefore uint32
	slotsAt     int64
}

func (s *segment) isShelved() bool { return s.file == nil }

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
		all[id] = replica.Stored{Head: g.head, Base: g.base, Last: g.next - 1, Terms: slices.Clone(g.terms), Changes: slices.Clone(g.changes)}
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
	if err := l.removeStrayIndexes(); err != nil {
		return err
	}
	if last := len(l.segments) - 1; last >= 0 && !l.segments[last].isShelved() {
		if err := l.segments[last].file.Sync(); err != nil {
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
		l.mu.RLock()
		isShelving := l.isShelving
		l.mu.RUnlock()
		if err = l.active.Close(); err == nil && isShelving {
			err = l.shelve()
		}
		if l.active = nil; err != nil {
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
	l.segments = append(l.segments, segment{start: start, file: reader, chainBefore: l.chain})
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
		if !s.isShelved() {
			err = errors.Join(err, s.file.Close())
		}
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
