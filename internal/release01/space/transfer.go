package space

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// A shard is sent to another replica as its keys and values in order, each with its length; then
// an empty key; then a checksum of all that.
//
// A transfer keeps the store's tables as they were when it began, with any values that have been erased since, in any shard.
// So once it has outlasted an erasure, it goes on from a later moment. It then begins a new pass over the keys, which has
// only what has changed until it reaches the point where the last pass stopped. The receiver merges each pass into what it has.
//
// The changes may take long to send, as when an erased field was in every page. Both ends keep the old values meanwhile. So a pass
// may hurry: it has the receiver drop all that it has yet to bring up to date, or it stops before it has gained much.
//
// If that happens again and again, the shard changes faster than it can be sent. The copy is then paced: edits wait whenever the shard
// has changed by more than a share of what the pass has sent. A paced pass ends in time even if nothing is erased, so its changes stay few.
const (
	// A copy is paced once so many passes have hurried.
	pacedAfterPasses = 4
	// A paced pass sends so many bytes for each that the shard may change.
	sentPerChanged = 4
	// maxHurriedPasses makes every copy end, even if erasures alone outpace it, or the two moments take too long to compare.
	maxHurriedPasses = 8

	maxTransferItemBytes = 1 << 30
	transferFileBytes    = 64 << 20
	transferBufferBytes  = 256 << 10
)

// These keys are too short to be a shard's.
const (
	transferPass    = "p" // a new pass begins
	transferDelete  = "d" // the value is a key that an earlier pass has sent, and that is gone
	transferCut     = "c" // the value is a key, from which on all that earlier passes have sent is to be dropped
	transferPadding = "-" // the value is to be ignored
)

// A pass sends a byte of padding for so many that it passes over. So neither end works for long without a word to the other.
const passedPerPadding = 64

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A compaction is one that has taken values out of the store's tables, or the next that will. Either they have been erased,
// or they have left this node, which will not hear if they are.
type compaction struct{ ended atomic.Pointer[time.Time] }

// noteCompaction tells the moments that are open that they alone now keep some values.
func (s *Store) noteCompaction() { s.nextCompaction.Swap(new(compaction)).ended.Store(new(time.Now())) }

// A moment is a reader that may be open for long.
type moment struct {
	*Reader
	next *compaction
}

// hasOutlasted reports whether it has kept erased values on the disk for so many quarters of [Config.EraseWithin].
func (m moment) hasOutlasted(quarters time.Duration) bool {
	ended := m.next.ended.Load()
	return ended != nil && time.Since(*ended) >= quarters*m.machine.store.config.EraseWithin/4
}

// A transferWriter writes that stream.
type transferWriter struct {
	out     *bufio.Writer
	item    []byte
	sum     uint32
	written int64
}

func (w *transferWriter) put(k, stored []byte) error {
	w.item = wire.AppendString(wire.AppendString(w.item[:0], wire.Freeze(k)), wire.Freeze(stored))
	w.sum, w.written = crc32.Update(w.sum, castagnoli, w.item), w.written+int64(len(w.item))
	_, err := w.out.Write(w.item)
	return err
}

// end must not follow a failed read. Without it, a stream cut short by a damaged block cannot be taken for a whole one.
func (w *transferWriter) end() error {
	end := binary.BigEndian.AppendUint32([]byte{0}, crc32.Update(w.sum, castagnoli, []byte{0}))
	w.written += int64(len(end))
	_, err := w.out.Write(end)
	return cmp.Or(err, w.out.Flush())
}

type transfer struct {
	moment
	transferWriter
	earlier moment // what the last pass was of, until the changes since have been sent
	from    key    // the first key that no pass has reached
	hurried int    // how many passes have hurried

	pace atomic.Pointer[pace] // nil unless the pass is paced
}

// A pace passes on what a paced pass sends, and counts it.
type pace struct {
	io.Writer
	began   time.Time
	changed *atomic.Int64
	allowed atomic.Int64 // what that may reach
}

func (p *pace) Write(b []byte) (int, error) {
	n, err := p.Writer.Write(b)
	p.allowed.Add(int64(n / sentPerChanged))
	return n, err
}

// IsOutpaced implements [cluster.Resumable].
func (t *transfer) IsOutpaced() bool {
	p := t.pace.Load()
	return p != nil && p.changed.Load() > p.allowed.Load()
}

// MayWait reports whether a command is to wait while its shard outpaces a copy. Only edits do, so that erasures go on.
func MayWait(command []byte) bool { return len(command) > 0 && command[0] == commandBatch }

// isOverdue reports whether a paced pass has gone on for a quarter of [Config.EraseWithin].
func (t *transfer) isOverdue() bool {
	p := t.pace.Load()
	return p != nil && time.Since(p.began) >= t.machine.store.config.EraseWithin/4
}

func (m *machine) Snapshot() (cluster.Snapshot, error) {
	next := m.store.nextCompaction.Load()
	r, err := m.newReader()
	return &transfer{moment: moment{r, next}, from: shardKey(m.shard, 0)}, err
}

func (t *transfer) Resume(later cluster.Snapshot) {
	t.earlier, t.moment = t.moment, later.(*transfer).moment
}

func (t *transfer) Close() error { return errors.Join(t.closeEarlier(), t.close()) }

func (t *transfer) closeEarlier() (err error) {
	if t.earlier.Reader != nil {
		err, t.earlier = t.earlier.close(), moment{}
	}
	return err
}

func (t *transfer) WriteTo(w io.Writer) (int64, error) {
	if t.hurried >= pacedAfterPasses {
		p := &pace{Writer: w, began: time.Now(), changed: &t.machine.changed}
		p.allowed.Store(p.changed.Load())
		t.pace.Store(p)
		w = p
	}
	t.out, t.written = bufio.NewWriterSize(w, transferBufferBytes), 0
	err := t.writePass()
	return t.written, err
}

// writePass does not stop before it has sent more that is new than it has sent again, unless it hurries.
func (t *transfer) writePass() error {
	mayHurry, reached := t.hurried < maxHurriedPasses, t.from
	if t.earlier.Reader != nil {
		if err := errors.Join(t.writeChanges(mayHurry), t.closeEarlier()); err != nil {
			return err
		}
	}
	again, wasCut := t.written, !bytes.Equal(t.from, reached)
	for k, stored := range t.scan(shardKey(t.shard, 0)[:4], t.from) {
		hasGained := t.written > 2*again
		if (hasGained || mayHurry && t.written > again) && t.hasOutlasted(1) || hasGained && t.isOverdue() {
			if t.from = k.clone(); wasCut || !hasGained {
				t.hurried++
			}
			return cmp.Or(t.out.Flush(), cluster.ErrOutdated)
		} else if err := t.put(k, stored); err != nil {
			return err
		}
	}
	if t.err != nil {
		return classify(t.err)
	}
	return t.end()
}

// writeChanges begins a pass, with the differences between the two moments in the keys that have been sent. If it
// cuts that short, the keys that are left count as unsent.
func (t *transfer) writeChanges(mayCut bool) error {
	err, passed := t.put([]byte(transferPass), nil), 0
	padding, start := make([]byte, transferBufferBytes), shardKey(t.shard, 0)
	t.earlier.within(start, t.from, func(was *pebble.Iterator) {
		t.within(start, t.from, func(is *pebble.Iterator) {
			hasOld, hasNew := was.First(), is.First()
			for err == nil && (hasOld || hasNew) && cmp.Or(t.err, t.earlier.err, was.Error(), is.Error()) == nil {
				isOld := hasOld && (!hasNew || bytes.Compare(was.Key(), is.Key()) <= 0)
				isNew := hasNew && (!hasOld || bytes.Compare(is.Key(), was.Key()) <= 0)
				if mayCut && t.earlier.hasOutlasted(3) {
					next := was
					if isNew {
						next = is
					}
					t.from = bytes.Clone(next.Key())
					err = t.put([]byte(transferCut), t.from)
					return
				}
				before, _ := t.earlier.value(was, isOld)
				now, _ := t.value(is, isNew)
				if !isNew {
					err = t.put([]byte(transferDelete), was.Key())
				} else if !isOld || !bytes.Equal(before, now) {
					err = t.put(is.Key(), now)
				}
				if isOld {
					passed += len(was.Key()) + len(before)
					hasOld = was.Next()
				}
				if isNew {
					hasNew = is.Next()
				}
				if err == nil && passed >= len(padding)*passedPerPadding {
					err, passed = t.put([]byte(transferPadding), padding), 0
				}
			}
		})
	})
	return cmp.Or(err, classify(t.err))
}

// Restore writes the stream to table files, and swaps them for the shard's keys in one step.
func (m *machine) Restore(r io.Reader) error {
	s := m.store
	in := incoming{store: s, span: shardSpan(m.shard), dir: s.config.FS.PathJoin(s.incomingDir(), fmt.Sprint(m.shard))}
	defer s.config.FS.RemoveAll(in.dir)
	if err := errors.Join(in.receive(bufio.NewReaderSize(r, transferBufferBytes)), in.closeFile(), in.closeMerged()); err != nil {
		return err
	}
	m.applying.Lock()
	defer m.applying.Unlock()
	return m.swap(func() (err error) {
		var paths []string
		for _, table := range in.tables {
			paths = append(paths, table.path)
		}
		if len(paths) == 0 {
			err = s.Discard(m.shard)
		} else {
			_, err = s.db.IngestAndExcise(context.Background(), paths, nil, nil, shardSpan(m.shard))
			s.noteCompaction()
		}
		if err != nil {
			return err
		}
		return errors.Join(s.sync(), m.load())
	})
}

func (s *Store) incomingDir() string { return s.config.FS.PathJoin(s.config.Dir, "incoming") }

// IncomingFile is the category of the files that a copy of a shard is written to.
const IncomingFile vfs.DiskWriteCategory = "incoming-shard"

// incoming is a shard on its way into table files.
type incoming struct {
	store     *Store
	span      pebble.KeyRange
	dir       string
	tables    []incomingTable // of this pass, in order
	made      int
	file      *sstable.Writer
	fileBytes int

	earlier []incomingTable // of the last pass, which this one has yet to reach
	merged  *mergedTable    // the one that it is in, if any
}

// An incomingTable is a file, with its first and last keys.
type incomingTable struct {
	path        string
	first, last key
}

// A mergedTable is one that is being copied, with the changes of a later pass.
type mergedTable struct {
	path     string
	reader   *sstable.Reader
	iterator sstable.Iterator
	next     func() error // moves k and stored on
	k        []byte       // nil at the end
	stored   []byte
}

func (in *incoming) receive(r *bufio.Reader) error {
	if err := in.store.config.FS.MkdirAll(in.dir, 0o755); err != nil {
		return err
	}
	err := readTransfer(r, func(k, stored []byte) error {
		marker := ""
		switch string(k) {
		case transferPadding:
			return nil
		case transferPass:
			err := errors.Join(in.keepBelow(in.span.End), in.closeFile())
			in.earlier, in.tables = in.tables, nil
			return err
		case transferDelete, transferCut:
			marker, k = string(k), stored
		}
		if bytes.Compare(k, in.span.Start) < 0 || bytes.Compare(k, in.span.End) >= 0 {
			return fmt.Errorf("%w: an incoming key is outside the shard", wire.ErrMalformed)
		} else if err := in.keepBelow(k); err != nil || marker == transferDelete {
			return err
		} else if marker == transferCut {
			return in.dropEarlier()
		}
		return in.add(k, stored)
	})
	if err != nil {
		return err
	}
	return in.keepBelow(in.span.End)
}

// keepBelow takes over what the last pass has before a key, and drops what it has for the key itself.
func (in *incoming) keepBelow(k []byte) (err error) {
	for err == nil {
		switch m := in.merged; {
		case m == nil && (len(in.earlier) == 0 || bytes.Compare(k, in.earlier[0].first) < 0):
			return nil
		case m == nil && bytes.Compare(in.earlier[0].last, k) < 0: // nothing in it has changed
			err = in.closeFile()
			in.tables, in.earlier = append(in.tables, in.earlier[0]), in.earlier[1:]
		case m == nil:
			err, in.earlier = in.openMerged(in.earlier[0].path), in.earlier[1:]
		case m.k == nil:
			err = in.closeMerged()
		case bytes.Compare(m.k, k) > 0:
			return nil
		case bytes.Equal(m.k, k):
			err = m.next()
		default:
			if err = in.add(m.k, m.stored); err == nil {
				err = m.next()
			}
		}
	}
	return err
}

// dropEarlier deletes what the last pass has, and this one has yet to reach.
func (in *incoming) dropEarlier() error {
	err := in.closeMerged()
	for _, table := range in.earlier {
		err = errors.Join(err, in.store.config.FS.Remove(table.path))
	}
	in.earlier = nil
	return err
}

func (in *incoming) openMerged(path string) error {
	file, err := in.store.config.FS.Open(path)
	if err != nil {
		return err
	}
	m := &mergedTable{path: path}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		m.reader, err = sstable.NewReader(context.Background(), readable, in.store.options.MakeReaderOptions())
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if m.iterator, err = m.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles); err != nil {
		return errors.Join(err, m.reader.Close())
	}
	in.merged = m
	step := m.iterator.First
	m.next = func() (err error) {
		found := step()
		if step, m.k = m.iterator.Next, nil; found == nil {
			return m.iterator.Error()
		}
		m.k = found.K.UserKey
		m.stored, _, err = found.Value(nil)
		return err
	}
	return m.next()
}

func (in *incoming) closeMerged() error {
	m := in.merged
	if in.merged = nil; m == nil {
		return nil
	}
	return errors.Join(m.iterator.Close(), m.reader.Close(), in.store.config.FS.Remove(m.path))
}

// readTransfer calls f with each key and value of a stream, which are valid until the next.
func readTransfer(r *bufio.Reader, f func(k, stored []byte) error) (err error) {
	in := transferReader{Reader: r}
	var k, stored []byte
	for {
		if k, err = in.item(k); err != nil {
			return err
		}
		if len(k) == 0 {
			break
		}
		if stored, err = in.item(stored); err != nil {
			return err
		}
		if err := f(k, stored); err != nil {
			return err
		}
	}
	var sum uint32
	if err := binary.Read(r, binary.BigEndian, &sum); err != nil {
		return err
	}
	if sum != in.sum {
		return fmt.Errorf("%w: the checksum of a shard is wrong", wire.ErrMalformed)
	}
	return nil
}

type transferReader struct {
	*bufio.Reader
	sum uint32
}

// item takes memory as the bytes arrive, and not on the word of their length.
func (in *transferReader) item(buffer []byte) ([]byte, error) {
	n, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if n > maxTransferItemBytes {
		return nil, wire.ErrMalformed
	}
	buffer = wire.AppendUint(buffer[:0], n)
	in.sum = crc32.Update(in.sum, castagnoli, buffer)
	for buffer = buffer[:0]; len(buffer) < int(n) && err == nil; {
		have := len(buffer)
		more := min(int(n)-have, transferBufferBytes)
		buffer = slices.Grow(buffer, more)[:have+more]
		_, err = io.ReadFull(in, buffer[have:])
	}
	in.sum = crc32.Update(in.sum, castagnoli, buffer)
	return buffer, err
}

func (in *incoming) add(k, stored []byte) error {
	if in.file == nil {
		s := in.store
		path := s.config.FS.PathJoin(in.dir, fmt.Sprintf("%d.sst", in.made))
		file, err := s.config.FS.Create(path, IncomingFile)
		if err != nil {
			return err
		}
		options := s.options.MakeWriterOptions(len(s.options.Levels)-1, s.db.TableFormat())
		in.file = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		in.tables, in.made = append(in.tables, incomingTable{path: path, first: bytes.Clone(k)}), in.made+1
	}
	table := &in.tables[len(in.tables)-1]
	table.last = append(table.last[:0], k...)
	if err := in.file.Set(k, stored); err != nil {
		return err
	}
	if in.fileBytes += len(k) + len(stored); in.fileBytes >= in.store.config.transferFileBytes {
		return in.closeFile()
	}
	return nil
}

func (in *incoming) closeFile() error {
	if in.file == nil {
		return nil
	}
	file := in.file
	in.file, in.fileBytes = nil, 0
	return file.Close()
}
