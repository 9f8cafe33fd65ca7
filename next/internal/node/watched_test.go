package node

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestADiskThatStopsWorkingStopsTheNode(t *testing.T) {
	hangs := func(limit time.Duration) func() error { return func() error { time.Sleep(limit); return nil } }
	fails := func(err error) func() error { return func() error { return err } }
	for name, c := range map[string]struct {
		op    errorfs.OpKind
		fault func() error
		want  string
	}{
		"a sync fails":          {errorfs.OpFileSync, fails(syscall.EIO), "input/output error"},
		"a write fails":         {errorfs.OpFileWrite, fails(syscall.EIO), "input/output error"},
		"the directory is gone": {errorfs.OpCreate, fails(syscall.ENOENT), "no such file"},
		"a sync hangs":          {errorfs.OpFileSync, hangs(time.Hour), "has not returned"},
		"a read hangs":          {errorfs.OpFileReadAt, hangs(time.Hour), "has not returned"},
		"a sync is slow":        {errorfs.OpFileSync, hangs(50 * time.Second), ""},
		"the disk is full":      {errorfs.OpFileWrite, fails(syscall.ENOSPC), ""},
		"a sector is lost":      {errorfs.OpFileReadAt, fails(syscall.EIO), ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := newWatchedDisk(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == c.op {
						return c.fault()
					}
					return nil
				})))
				done, why := make(chan struct{}), make(chan string, 1)
				go func() {
					defer close(why)
					disk.watch(done, func(err error) { why <- err.Error() })
				}()
				for range 3 {
					if file, err := disk.Create("1.sst", vfs.WriteCategoryUnspecified); err == nil {
						_, _ = file.Write([]byte("table"))
						_ = file.Sync()
						_, _ = file.ReadAt(make([]byte, 1), 0)
					}
				}
				synctest.Wait()
				close(done)
				if got := <-why; !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
					t.Errorf("the node was told %q, want %q", got, c.want)
				}
			})
		})
	}
}
