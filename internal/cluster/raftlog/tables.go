package raftlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkTables checks every block of the store's tables. Reading the logs passes over the blocks of
// entries that are trimmed or overwritten, but a later seek or compaction may read one, and damage that
// is met then stops the node.
func (s *Store) checkTables(dir string, options *pebble.Options) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		path := options.FS.PathJoin(dir, table.BackingSSTNum.String()+".sst")
		// One that has gone since was compacted.
		if err := checkTable(options.FS, path, options.MakeReaderOptions()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func checkTable(files vfs.FS, path string, options sstable.ReaderOptions) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
