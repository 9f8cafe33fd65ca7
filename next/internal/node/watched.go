package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxStuckSeconds is how long one read, write or sync may take before the disk is given up on.
const maxStuckSeconds = 60

// A watchedDisk notices that a disk has stopped working: a file cannot be made, written or synced, or a call never
// returns. Pebble would try again for ever, and the node would go on looking healthy while it applied nothing.
//
// A want of space or of descriptors passes, and is no failure, unless a sync reports it. Nor is a read that fails,
// since that is damage to one replica, which can be rebuilt.
type watchedDisk struct {
	vfs.FS
	// running counts the calls that have not returned, in two batches. New ones join running[batch], and the batches
	// change places whenever the other is empty. So a call is stuck for as long as they do not.
	running [2]atomic.Int64
	batch   atomic.Int32

	once   sync.Once
	why    error // set before failed is closed
	failed chan struct{}
}

func newWatchedDisk(files vfs.FS) *watchedDisk {
	return &watchedDisk{FS: files, failed: make(chan struct{})}
}

// watch calls fail if the disk fails before done is closed. It counts ticks, since by the clock a process that was
// paused would look stuck.
func (d *watchedDisk) watch(done <-chan struct{}, fail func(error)) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for stuck := 0; ; {
		select {
		case <-done:
			return
		case <-d.failed:
			fail(d.why)
			return
		case <-ticker.C:
		}
		if other := 1 - d.batch.Load(); d.running[other].Load() == 0 {
			d.batch.Store(other)
			stuck = 0
		} else if stuck++; stuck >= maxStuckSeconds {
			d.fail(fmt.Errorf("a read, write or sync has not returned in %d s", maxStuckSeconds))
		}
	}
}

func (d *watchedDisk) fail(err error) {
	d.once.Do(func() {
		d.why = fmt.Errorf("the disk has failed: %w", err)
		close(d.failed)
	})
}

// begin counts a call. Its caller takes one from the result when the call returns.
func (d *watchedDisk) begin() *atomic.Int64 {
	running := &d.running[d.batch.Load()]
	running.Add(1)
	return running
}

func (d *watchedDisk) wrote(err error) error {
	passing := func(errno syscall.Errno) bool { return errors.Is(err, errno) }
	if err != nil && !passing(syscall.ENOSPC) && !passing(syscall.EDQUOT) && !passing(syscall.EMFILE) && !passing(syscall.ENFILE) {
		d.fail(err)
	}
	return err
}

func (d *watchedDisk) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, d}, nil
}

func (d *watchedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer d.begin().Add(-1)
	file, err := d.FS.Create(name, category)
	return d.wrap(file, d.wrote(err))
}

func (d *watchedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer d.begin().Add(-1)
	return d.wrap(d.FS.Open(name, options...))
}

func (d *watchedDisk) OpenDir(name string) (vfs.File, error) {
	defer d.begin().Add(-1)
	return d.wrap(d.FS.OpenDir(name))
}

type watchedFile struct {
	vfs.File
	disk *watchedDisk
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.disk.begin().Add(-1)
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) Write(p []byte) (int, error) {
	defer f.disk.begin().Add(-1)
	n, err := f.File.Write(p)
	return n, f.disk.wrote(err)
}

func (f watchedFile) Sync() error     { return f.sync(f.File.Sync) }
func (f watchedFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f watchedFile) SyncTo(length int64) (whole bool, err error) {
	err = f.sync(func() error { whole, err = f.File.SyncTo(length); return err })
	return whole, err
}

func (f watchedFile) sync(call func() error) error {
	defer f.disk.begin().Add(-1)
	err := call()
	if err != nil {
		f.disk.fail(err)
	}
	return err
}
