package node

import (
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/descriptors"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

const (
	// fullDiskPause is the pause before a write that found no space is tried again.
	fullDiskPause = 200 * time.Millisecond
	// fullDiskNotice is how often the log says that writes are waiting.
	fullDiskNotice = time.Minute
)

// A patientDisk makes a write that finds no space wait for some, since neither Pebble nor the log
// survives the error. The cluster stops taking edits well before then, but another program can fill
// a disk at any moment. To the rest of the node, and to its peers, the disk is merely slow.
//
// Whatever needs a file descriptor and finds none has connections closed, and takes one of theirs.
//
// A sync is never tried again: after one has failed, the kernel may have dropped the data.
type patientDisk struct {
	vfs.FS
	logger  *slog.Logger
	notice  rate.Sometimes
	closing atomic.Bool // the node is stopping, so writes fail rather than wait
}

func newPatientDisk(files vfs.FS, logger *slog.Logger) *patientDisk {
	return &patientDisk{FS: files, logger: logger, notice: rate.Sometimes{Interval: fullDiskNotice}}
}

// waits pauses if err is for want of space, and reports whether to try again.
func (d *patientDisk) waits(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) || d.closing.Load() {
		return false
	}
	d.notice.Do(func() { d.logger.Error("the disk is full: writes are waiting for space", "error", err) })
	time.Sleep(fullDiskPause)
	return true
}

func (d *patientDisk) persist(try func() error) error {
	for {
		if err := try(); !d.waits(err) {
			return err
		}
	}
}

func (d *patientDisk) open(category vfs.DiskWriteCategory, try func() (vfs.File, error)) (vfs.File, error) {
	for {
		if file, err := descriptors.Retry(try); err == nil {
			return patientFile{file, d, category}, nil
		} else if !d.waits(err) {
			return nil, err
		}
	}
}

func (d *patientDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(category, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *patientDisk) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return d.open(category, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d *patientDisk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(category, func() (vfs.File, error) { return d.FS.ReuseForWrite(from, to, category) })
}

func (d *patientDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return descriptors.Retry(func() (vfs.File, error) { return d.FS.Open(name, options...) })
}

func (d *patientDisk) OpenDir(name string) (vfs.File, error) {
	return descriptors.Retry(func() (vfs.File, error) { return d.FS.OpenDir(name) })
}

func (d *patientDisk) List(dir string) ([]string, error) {
	return descriptors.Retry(func() ([]string, error) { return d.FS.List(dir) })
}

func (d *patientDisk) RemoveAll(name string) error {
	_, err := descriptors.Retry(func() (any, error) { return nil, d.FS.RemoveAll(name) })
	return err
}

func (d *patientDisk) Rename(from, to string) error {
	return d.persist(func() error { return d.FS.Rename(from, to) })
}

func (d *patientDisk) MkdirAll(dir string, mode os.FileMode) error {
	return d.persist(func() error { return d.FS.MkdirAll(dir, mode) })
}

type patientFile struct {
	vfs.File
	disk     *patientDisk
	category vfs.DiskWriteCategory
}

func (f patientFile) Write(p []byte) (int, error) {
	return f.finish(func(done int) (int, error) { return f.File.Write(p[done:]) })
}

func (f patientFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.finish(func(done int) (int, error) { return f.File.WriteAt(p[done:], offset+int64(done)) })
}

// Preallocate does nothing. Pebble would claim 500 MB for write-ahead logs that may stay nearly
// empty, and on a small disk that is the room that the node is waiting for.
func (patientFile) Preallocate(_, _ int64) error { return nil }

// finish goes on from wherever a write stopped. A compaction only pauses, and then fails: that
// frees what it has written, and Pebble begins it again. So does a copy of a shard.
func (f patientFile) finish(write func(done int) (int, error)) (done int, err error) {
	for {
		n, err := write(done)
		if done += n; !f.disk.waits(err) || f.category == store.CompactionFile || f.category == store.IncomingFile {
			return done, err
		}
	}
}
