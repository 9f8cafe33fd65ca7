package rig

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncTime is how long an fsync takes. The real one is never called, since the machine itself
// stays up; the wait is what gives an early acknowledgement time to escape.
const syncTime = time.Millisecond

// A Disk is the real file system, with a note of what has not been synced.
//
// When it loses power, a file keeps what was synced and perhaps a torn part of the rest. A
// directory loses the names made since it was last synced, or last lost a name: its operations
// reach the disk in order, as in a journal.
type Disk struct {
	vfs.FS
	conditions func() *Conditions
	die        func(error)

	mu      sync.Mutex
	extents map[string]*extent  // of the files written since the process began, by path
	names   map[string][]naming // not yet durable, by directory
}

// An extent is how much of a file is written, and how much of that is synced.
type extent struct{ written, synced int64 }

// A naming gave a file a path: a new one, or else in place of old.
type naming struct{ path, old string }

// NewDisk returns a disk that is subject to what conditions returns.
func NewDisk(conditions func() *Conditions) *Disk {
	return &Disk{FS: vfs.Default, conditions: conditions, extents: map[string]*extent{}, names: map[string][]naming{}}
}

// LosePower drops what is not durable. Every later write or sync blocks for good.
func (d *Disk) LosePower() (err error) {
	d.mu.Lock()
	for path, e := range d.extents {
		if keep := e.synced; keep < e.written {
			if rand.IntN(2) == 0 {
				keep += rand.Int64N(e.written - keep)
			}
			err = errors.Join(err, ignoreMissing(os.Truncate(path, keep)))
		}
	}
	for _, names := range d.names {
		for _, n := range slices.Backward(names) {
			if n.old != "" {
				err = errors.Join(err, ignoreMissing(os.Rename(n.path, n.old)))
			} else {
				err = errors.Join(err, ignoreMissing(os.Remove(n.path)))
			}
		}
	}
	return err
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// name runs an operation that gives path a file, which had the name old if that is set.
func (d *Disk) name(path, old string, operation func() error) error {
	path, dir := filepath.Clean(path), filepath.Dir(path)
	_, err := os.Lstat(path)
	replaces := err == nil
	if err := operation(); err != nil {
		return err
	}
	if replaces {
		delete(d.names, dir)
	} else {
		d.names[dir] = append(d.names[dir], naming{path, old})
	}
	return nil
}

func (d *Disk) open(path, old string, operation func() (vfs.File, error)) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := &file{disk: d, extent: &extent{}, isTable: filepath.Ext(path) == ".sst"}
	if err := d.name(path, old, func() (err error) { f.File, err = operation(); return err }); err != nil {
		return nil, err
	}
	delete(d.extents, filepath.Clean(old))
	d.extents[filepath.Clean(path)] = f.extent
	return f, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(path, "", func() (vfs.File, error) { return d.FS.Create(path, category) })
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(path, old, func() (vfs.File, error) { return d.FS.ReuseForWrite(old, path, category) })
}

// Link implements vfs.FS.
func (d *Disk) Link(old, path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.extents[filepath.Clean(old)]; e != nil {
		d.extents[filepath.Clean(path)] = e
	}
	return d.name(path, "", func() error { return d.FS.Link(old, path) })
}

// Rename implements vfs.FS.
func (d *Disk) Rename(old, path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.name(path, old, func() error { return d.FS.Rename(old, path) }); err != nil {
		return err
	}
	delete(d.extents, filepath.Clean(path))
	if e := d.extents[filepath.Clean(old)]; e != nil {
		d.extents[filepath.Clean(path)] = e
		delete(d.extents, filepath.Clean(old))
	}
	return nil
}

// Remove implements vfs.FS.
func (d *Disk) Remove(path string) error { return d.remove(path, d.FS.Remove) }

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(path string) error { return d.remove(path, d.FS.RemoveAll) }

func (d *Disk) remove(path string, operation func(string) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	path = filepath.Clean(path)
	delete(d.names, filepath.Dir(path))
	for known := range d.extents {
		if known == path || strings.HasPrefix(known, path+string(filepath.Separator)) {
			delete(d.extents, known)
		}
	}
	return operation(path)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) {
	f, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &directory{f, d, filepath.Clean(path)}, nil
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.conditions().DiskFull {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// sync waits as an fsync would, and then notes what it made durable.
func (d *Disk) sync(note func()) error {
	time.Sleep(syncTime + d.conditions().SlowSync)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.conditions().FailSync {
		return syscall.EIO
	}
	note()
	return nil
}

type directory struct {
	vfs.File
	disk *Disk
	path string
}

func (dir *directory) Sync() error { return dir.disk.sync(func() { delete(dir.disk.names, dir.path) }) }

// A file can lose only its end: bytes that are written again in place count as synced.
type file struct {
	vfs.File
	disk    *Disk
	extent  *extent
	isTable bool
}

func (f *file) Write(p []byte) (int, error) { return f.WriteAt(p, f.extent.written) }

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.conditions().DiskFull {
		return 0, syscall.ENOSPC
	}
	n, err := f.File.WriteAt(p, offset)
	f.extent.written = max(f.extent.written, offset+int64(n))
	lacks := func(mark []byte) bool { return !bytes.Contains(p, mark) }
	if marks := f.disk.conditions().FatalWrite; len(marks) > 0 && !slices.ContainsFunc(marks, lacks) {
		f.disk.die(errors.New("the node has reached the step at which it was to die"))
	}
	return n, err
}

func (f *file) Sync() error {
	for f.isTable && f.disk.conditions().HangTables {
		time.Sleep(pollInterval)
	}
	f.disk.mu.Lock()
	written := f.extent.written
	f.disk.mu.Unlock()
	return f.disk.sync(func() { f.extent.synced = max(f.extent.synced, written) })
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo, like sync_file_range, promises nothing.
func (f *file) SyncTo(int64) (bool, error) { return false, nil }

// Preallocate reserves nothing, so that a run's many nodes take little space.
func (f *file) Preallocate(int64, int64) error { return nil }
