package store

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// wholeTables is a file system on which a table that has lost its end is corrupt. Pebble knows each table's size and never reads beyond
// that, but it would pass on a short read as a plain error, for which nobody rebuilds the replica.
type wholeTables struct{ vfs.FS }

func (w wholeTables) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return wholeTable{file}, nil
}

func (w wholeTables) Unwrap() vfs.FS { return w.FS }

type wholeTable struct{ vfs.File }

func (t wholeTable) ReadAt(into []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(into, offset)
	if n < len(into) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: a table ends before byte %d", pebble.ErrCorruption, offset+int64(len(into)))
	}
	return n, err
}
