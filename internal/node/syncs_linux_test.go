package node

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestASyncThatGivesUpItsCoreSurvivesCollectionsAndReportsFailure(t *testing.T) {
	file := must.Get(systemDisk().Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified))
	defer file.Close()
	var all sync.WaitGroup
	for range 20 {
		all.Go(runtime.GC)
		all.Go(func() {
			must.Get(file.Write([]byte("entry")))
			must.Do(t, file.SyncData())
		})
	}
	all.Wait()

	out, in, err := os.Pipe()
	must.Do(t, err)
	defer out.Close()
	defer in.Close()
	if err := (yieldingFile{withDescriptor{fd: in.Fd()}}).SyncData(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("to sync a pipe gave %v", err)
	}
}

type withDescriptor struct {
	vfs.File
	fd uintptr
}

func (f withDescriptor) Fd() uintptr { return f.fd }
