package node

import (
	"errors"
	"io"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

// A tightFile takes two bytes at a time, says that the disk is full if there are more, and cannot sync.
type tightFile struct{ vfs.File }

func (f tightFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p[:min(len(p), 2)])
	if n < len(p) {
		err = syscall.ENOSPC
	}
	return n, err
}

func (tightFile) Sync() error { return syscall.ENOSPC }

func TestOnlyWritesThatCannotFailSafelyWaitForSpace(t *testing.T) {
	for _, c := range []struct {
		category vfs.DiskWriteCategory
		running  bool
		want     string
	}{{"pebble-wal", true, "abcde"}, {"pebble-wal", false, "ab"}, {store.CompactionFile, true, "ab"}, {store.IncomingFile, true, "ab"}} {
		disk := newPatientDisk(vfs.NewMem(), slog.New(slog.DiscardHandler))
		disk.closing.Store(!c.running)
		inner, _ := disk.FS.Create("f", c.category)
		file := patientFile{tightFile{inner}, disk, c.category}
		n, err := file.Write([]byte("abcde"))
		stored, _ := disk.Open("f")
		if got, _ := io.ReadAll(stored); string(got) != c.want || n != len(got) || (err == nil) != (n == 5) {
			t.Errorf("%+v: stored %q, and returned %d, %v", c, got, n, err)
		}
		if err := file.Sync(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("%+v: a failed sync gave %v", c, err)
		}
	}
}
