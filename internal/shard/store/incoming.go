package store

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

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Restore writes the stream of a [Shard.Transfer] to table files, and swaps them for the shard's keys in one step.
// It calls swapping just before that.
func (s *Shard) Restore(r io.Reader, swapping func()) (err error) {
	store := s.store
	in := incoming{store: store, span: shardSpan(s.id), dir: store.config.FS.PathJoin(store.incomingDir(), fmt.Sprint(s.id))}
	defer store.config.FS.RemoveAll(in.dir)
	if err := errors.Join(in.receive(bufio.NewReaderSize(r, transferBufferBytes)), in.closeFile(), in.closeMerged()); err != nil {
		return err
	}
	var paths []string
	for _, table := range in.tables {
		paths = append(paths, table.path)
	}
	swapping()
	s.writeBack()
	if len(paths) == 0 {
		err = store.Discard(s.id)
	} else {
		_, err = store.db.IngestAndExcise(context.Background(), paths, nil, nil, shardSpan(s.id))
		store.noteCompaction()
	}
	if err != nil {
		return classify(err)
	}
	return errors.Join(s.load(), store.Sync())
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
