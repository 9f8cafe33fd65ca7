package space

import (
	"bufio"
	"bytes"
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

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A shard is sent to another replica as its keys and values in order, each with its length; then
// an empty key; then a checksum of all that.
const (
	maxTransferItemBytes = 1 << 30
	transferFileBytes    = 64 << 20
	transferBufferBytes  = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A transfer keeps the store's tables as they were when it began, with any values that have been erased since, in any shard.
// So it is given up once it has outlasted an erasure by a quarter of [Config.EraseWithin]. The next transfer of that shard is
// not, or a large shard could never be repaired while erasures went on.
type transfer struct {
	*Reader
	next *compaction // nil in a backup, which is never given up
}

// A compaction is one that has taken erased values out of the store's tables, or the next that will.
type compaction struct{ ended atomic.Pointer[time.Time] }

var errKeepsErased = errors.New("the copy was given up, because it keeps values that have been erased")

func (m *machine) Snapshot() (cluster.Snapshot, error) {
	next := m.store.nextCompaction.Load()
	r, err := m.newReader()
	return transfer{r, next}, err
}

func (t transfer) mustEnd() bool {
	if t.next == nil {
		return false
	}
	ended := t.next.ended.Load()
	return ended != nil && time.Since(*ended) >= t.machine.store.config.EraseWithin/4 && !t.machine.gaveUpTransfer.Load()
}

func (t transfer) Close() error { return t.close() }

func (t transfer) WriteTo(w io.Writer) (written int64, err error) {
	sum := crc32.New(castagnoli)
	out := bufio.NewWriterSize(io.MultiWriter(w, sum), transferBufferBytes)
	var item []byte
	for k, stored := range t.scan(shardKey(t.shard, 0)[:4], nil) {
		if t.mustEnd() {
			t.machine.gaveUpTransfer.Store(true)
			return written, errKeepsErased
		}
		item = wire.AppendString(wire.AppendString(item[:0], wire.Freeze(k)), wire.Freeze(stored))
		if _, err := out.Write(item); err != nil {
			return written, err
		}
		written += int64(len(item))
	}
	// Without its end, a stream cut short by a damaged block cannot be taken for a whole one.
	if t.err != nil {
		return written, classify(t.err)
	}
	if err := errors.Join(out.WriteByte(0), out.Flush()); err != nil {
		return written, err
	}
	if t.next != nil {
		t.machine.gaveUpTransfer.Store(false)
	}
	n, err := w.Write(sum.Sum(nil))
	return written + 1 + int64(n), err
}

// Restore writes the stream to table files, and swaps them for the shard's keys in one step.
func (m *machine) Restore(r io.Reader) error {
	s := m.store
	in := incoming{store: s, span: shardSpan(m.shard), dir: s.config.FS.PathJoin(s.incomingDir(), fmt.Sprint(m.shard))}
	defer s.config.FS.RemoveAll(in.dir)
	if err := errors.Join(in.receive(bufio.NewReaderSize(r, transferBufferBytes)), in.closeFile()); err != nil {
		return err
	}
	m.applying.Lock()
	defer m.applying.Unlock()
	return m.swap(func() (err error) {
		if len(in.paths) == 0 {
			err = s.Discard(m.shard)
		} else {
			_, err = s.db.IngestAndExcise(context.Background(), in.paths, nil, nil, shardSpan(m.shard))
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
	paths     []string
	file      *sstable.Writer
	fileBytes int
}

func (in *incoming) receive(r *bufio.Reader) error {
	if err := in.store.config.FS.MkdirAll(in.dir, 0o755); err != nil {
		return err
	}
	return readTransfer(r, func(k, stored []byte) error {
		if bytes.Compare(k, in.span.Start) < 0 || bytes.Compare(k, in.span.End) >= 0 {
			return fmt.Errorf("%w: an incoming key is outside the shard", wire.ErrMalformed)
		}
		return in.add(k, stored)
	})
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
		path := s.config.FS.PathJoin(in.dir, fmt.Sprintf("%d.sst", len(in.paths)))
		file, err := s.config.FS.Create(path, IncomingFile)
		if err != nil {
			return err
		}
		options := s.options.MakeWriterOptions(len(s.options.Levels)-1, s.db.TableFormat())
		in.file = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		in.paths = append(in.paths, path)
	}
	if err := in.file.Set(k, stored); err != nil {
		return err
	}
	if in.fileBytes += len(k) + len(stored); in.fileBytes >= transferFileBytes {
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
