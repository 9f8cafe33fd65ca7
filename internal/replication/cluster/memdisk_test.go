package cluster_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// A disk is a file system in memory that can lose power, fail and fill up.
type disk struct {
	vfs.FS
	memory   *vfs.MemFS
	failSync atomic.Bool
	full     atomic.Bool
	low      atomic.Bool
	lost     atomic.Pointer[string] // the next read under this path meets a lost sector
	syncTime atomic.Int64           // of the log, as a time.Duration
	hang     sync.RWMutex           // syncs of the log wait while it is locked
	noRoom   sync.RWMutex           // writes of the mirror wait while it is locked, as on a node's full disk
}

func newDisk(memory *vfs.MemFS) *disk {
	d := &disk{memory: memory}
	d.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
		if lost := d.lost.Load(); reads && lost != nil && strings.HasPrefix(op.Path, *lost) && d.lost.CompareAndSwap(lost, nil) {
			return syscall.EIO
		}
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "LISTS") {
			d.noRoom.RLock()
			defer d.noRoom.RUnlock()
		}
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if !syncs || !strings.HasSuffix(op.Path, ".log") {
			return nil
		}
		time.Sleep(time.Duration(d.syncTime.Load()))
		d.hang.RLock()
		defer d.hang.RUnlock()
		if d.failSync.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))
	return d
}

func emptyDisk() *disk { return newDisk(vfs.NewCrashableMem()) }

// synced returns a new disk with only what has been synced to this one.
func (d *disk) synced() *disk { return newDisk(d.memory.CrashClone(vfs.CrashCloneCfg{})) }

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	} else if d.low.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: cluster.Reserve(1<<40) * 3 / 4}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}
