// Package scratch keeps lists of byte strings in a temporary file, from which any one string can be read by a single system call.
// The kernel's cache decides which stay in memory, and the garbage collector sees none of them.
//
// It is only ever a cache. Any write may be refused and any read may fail, and the caller then goes back to its source.
//
// Invariants:
//
//   - A read gives exactly what was written, or fails. Each string is sealed with AES-GCM under its own place in its list, so that
//     holds for a damaged disk too, and for a list whose blocks have been given to another.
//   - Nothing on the disk can be read without its [Key], which is only in memory. To forget the key erases the strings.
//   - The file has no name, so it ends with the process.
//   - It grows to at most a third of the disk that nothing else uses, and is emptied once it is larger than the disk that is left. Neither
//     counts the node's [cluster.Reserve], so the file gives way before the node refuses a write.
package scratch

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/offcore"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const (
	// blockBytes is the unit in which the file is given out.
	blockBytes = 16 << 10
	// A write is of whole pages. To write a part of one, the kernel would first read the rest from the disk, if the block was used before.
	pageBytes = 4 << 10
	// diskShare is the part of the available disk, its own included, to which the file may grow.
	diskShare = 3
)

// ErrFull is the error of a write for which the file has no room.
var ErrFull = errors.New("the scratch file is full")

// A File is a temporary file. It is safe for concurrent use.
type File struct {
	dir     string
	usage   func() (vfs.DiskUsage, error)
	written atomic.Int64

	mu        sync.Mutex
	volume    *volume // nil while the file is empty
	maxBlocks int
}

// A volume is the file from one time that it was emptied to the next.
type volume struct {
	vfs.File
	blocks int
	free   []uint32
}

// New returns a file in a directory. It has no room until the first call of [File.Fit].
func New(dir string) *File {
	return &File{dir: dir, usage: func() (vfs.DiskUsage, error) { return vfs.Default.GetDiskUsage(dir) }}
}

// Fit sets the file's bound from the disk that is available, and no higher than so many bytes. Call it every second or so.
// It reports whether it has had to empty the file, which loses every list.
func (f *File) Fit(maxBytes int64) (isEmptied bool) {
	usage, _ := f.usage() // a disk that does not answer has no room
	available := usage.AvailBytes - min(usage.AvailBytes, cluster.Reserve(usage.TotalBytes))
	own := uint64(f.Bytes())
	f.mu.Lock()
	f.maxBlocks = int(min((available+own)/diskShare, uint64(maxBytes)) / blockBytes)
	f.mu.Unlock()
	if own <= min(available, uint64(maxBytes)) {
		return false
	}
	f.empty()
	return true
}

// Close empties the file, and leaves it no room.
func (f *File) Close() { f.Fit(0) }

func (f *File) empty() {
	f.mu.Lock()
	old := f.volume
	f.volume = nil
	f.mu.Unlock()
	if old != nil {
		_ = old.Close() // nothing in it is wanted
	}
}

// Bytes returns how much of the disk the file takes.
func (f *File) Bytes() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.volume == nil {
		return 0
	}
	return int64(f.volume.blocks) * blockBytes
}

// Written returns how many bytes have ever been written to the file.
func (f *File) Written() int64 { return f.written.Load() }

// Room returns how many bytes could be written now, and how many if nothing else were in the file.
func (f *File) Room() (room, bound int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int64(f.room()) * blockBytes, int64(f.maxBlocks) * blockBytes
}

func blocksFor(bytes int) int { return (bytes + blockBytes - 1) / blockBytes }

// room returns how many blocks can be given out. The caller holds f.mu.
func (f *File) room() int {
	if f.volume == nil || f.maxBlocks == 0 {
		return f.maxBlocks
	}
	return len(f.volume.free) + max(f.maxBlocks-f.volume.blocks, 0)
}

// allocate gives out some blocks. It takes free ones first, so the file is no larger than the most that it has held at once.
func (f *File) allocate(count int) (*volume, []uint32, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if count > f.room() {
		return nil, nil, ErrFull
	}
	if f.volume == nil {
		file, err := createNameless(f.dir)
		if err != nil {
			f.maxBlocks = 0
			return nil, nil, err
		}
		f.volume = &volume{File: file}
	}
	v := f.volume
	kept := max(len(v.free)-count, 0)
	blocks := append(make([]uint32, 0, count), v.free[kept:]...)
	for v.free = v.free[:kept]; len(blocks) < count; v.blocks++ {
		blocks = append(blocks, uint32(v.blocks))
	}
	return v, blocks, nil
}

// refuseWrites leaves the file no room until the next call of [File.Fit], so that a disk which fails is not asked again and again.
func (f *File) refuseWrites() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.maxBlocks = 0
}

func createNameless(dir string) (vfs.File, error) {
	name := filepath.Join(dir, "scratch-"+rand.Text())
	file, err := offcore.Disk().OpenReadWrite(name, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
