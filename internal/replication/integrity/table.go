package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckTable checks the checksum of every block of a table of the store in dir, past Pebble's cache.
// It calls pace before each read, and gives up if that fails. A table that has gone since it was
// listed was compacted, and passes.
func CheckTable(dir string, options *pebble.Options, table pebble.SSTableInfo, pace func(bytes int) error) error {
	path := options.FS.PathJoin(dir, table.BackingSSTNum.String()+".sst")
	file, err := options.FS.Open(path)
	if err == nil {
		err = checkBlocks(pacedFile{file, pace}, options.MakeReaderOptions())
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

// checkBlocks closes the file.
func checkBlocks(file vfs.File, options sstable.ReaderOptions) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	layout, err := reader.Layout()
	if err == nil {
		err = checkChecksums(file, reader.BlockReader().ChecksumType(), blocksOf(layout))
	}
	return errors.Join(err, reader.Close())
}

// blocksOf returns all the blocks of a table, in order. Only its footer is left out, which was checked when it was opened.
func blocksOf(l *sstable.Layout) []block.Handle {
	all := slices.Concat(l.Index, l.ValueBlock, []block.Handle{l.TopIndex, l.RangeDel, l.RangeKey, l.ValueIndex, l.Properties, l.MetaIndex, l.BlobReferenceIndex})
	for _, b := range l.Data {
		all = append(all, b.Handle)
	}
	for _, b := range l.Filter {
		all = append(all, b.Handle)
	}
	slices.SortFunc(all, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.DeleteFunc(all, func(b block.Handle) bool { return b.Length == 0 })
}

// readBytes is how much of a table is read at once, unless one block is larger.
const readBytes = 256 << 10

// checkChecksums reads blocks into one buffer. Pebble's own check would make garbage of each, which was a quarter of a busy node's.
func checkChecksums(file io.ReaderAt, kind block.ChecksumType, blocks []block.Handle) error {
	end := func(b block.Handle) uint64 { return b.Offset + b.Length + block.TrailerLen }
	buffer := make([]byte, readBytes)
	for len(blocks) > 0 {
		start, size, count := blocks[0].Offset, end(blocks[0])-blocks[0].Offset, 1
		for ; count < len(blocks) && end(blocks[count])-start <= readBytes; count++ {
			size = max(size, end(blocks[count])-start)
		}
		buffer = slices.Grow(buffer[:0], int(size))[:size]
		if _, err := file.ReadAt(buffer, int64(start)); err != nil {
			return err
		}
		for _, b := range blocks[:count] {
			if err := block.ValidateChecksum(kind, buffer[b.Offset-start:], b); err != nil {
				return err
			}
		}
		blocks = blocks[count:]
	}
	return nil
}

type pacedFile struct {
	vfs.File
	pace func(bytes int) error
}

func (f pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.pace(len(p)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}
