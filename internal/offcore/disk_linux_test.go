package offcore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestASyncThatGivesUpItsCoreSurvivesCollectionsAndReportsFailure(t *testing.T) {
	file := must.Get(Disk().Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified))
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
	if err := (yieldingFile{File: withDescriptor{fd: in.Fd()}}).SyncData(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("to sync a pipe gave %v", err)
	}
}

type withDescriptor struct {
	vfs.File
	fd uintptr
}

func (f withDescriptor) Fd() uintptr { return f.fd }

// coldFile returns a file of the system's disk with some content, and what drops that from the kernel's cache from an offset on.
func coldFile(t testing.TB, size int) (file vfs.File, content []byte, evict func(from int64)) {
	path, content := filepath.Join(t.TempDir(), "table"), make([]byte, size)
	must.Get(rand.Read(content))
	must.Do(t, os.WriteFile(path, content, 0o600))
	file = must.Get(Disk().Open(path, vfs.RandomReadsOption))
	t.Cleanup(func() { _ = file.Close() })
	must.Do(t, file.Sync())
	return file, content, func(from int64) { must.Do(t, unix.Fadvise(int(file.Fd()), from, 0, unix.FADV_DONTNEED)) }
}

func TestAReadGivesTheSameWhateverTheKernelHasCached(t *testing.T) {
	const size = 100_000
	file, content, evict := coldFile(t, size)
	var all sync.WaitGroup
	for _, cached := range []int64{0, 8 << 10, 1 << 20} {
		for _, c := range []struct{ offset, bytes int64 }{{0, size}, {5000, 9000}, {size - 10, 10}, {size - 10, 11}, {0, 2 * size}, {size, 1}} {
			all.Go(runtime.GC)
			must.Get(file.ReadAt(make([]byte, size), 0))
			evict(cached)
			got, want := make([]byte, c.bytes), content[c.offset:min(c.offset+c.bytes, size)]
			if n, err := file.ReadAt(got, c.offset); !bytes.Equal(got[:n], want) || (n < len(got)) != (err == io.EOF) || err != nil && err != io.EOF {
				t.Errorf("with %d bytes cached, to read %+v gave %d bytes and %v", cached, c, n, err)
			}
		}
	}
	all.Wait()
	got := make([]byte, 9000)
	if n := readOffCore(file.Fd(), got, 5000); !bytes.Equal(got[:n], content[5000:14000]) {
		t.Errorf("a read that gave up its core gave %d bytes, or the wrong ones", n)
	}
	if _, err := file.ReadAt(got, -1); err == nil {
		t.Error("it has read from before the start")
	}
	must.Do(t, file.Close())
	if _, err := file.ReadAt(got, 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("to read a closed file gave %v", err)
	}
}

// BenchmarkWorkOnColdRecords has many goroutines each read a record and compute for 100 µs, as a new leader's do.
func BenchmarkWorkOnColdRecords(b *testing.B) {
	const page, pages = 4 << 10, 1 << 16
	file, _, evict := coldFile(b, page*pages)
	for name, file := range map[string]vfs.File{"yielding": file, "plain": file.(yieldingFile).File} {
		b.Run(name, func(b *testing.B) {
			evict(0)
			var next atomic.Int64
			b.SetParallelism(8)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for record := make([]byte, 600); pb.Next(); runtime.Gosched() {
					must.Get(file.ReadAt(record, next.Add(7919)%pages*page))
					for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
					}
				}
			})
		})
	}
}
