package store

import (
	"bufio"
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// Left alone, Pebble compacts in bursts that take half of a small machine, and every ack waits for
// them. The same work spread thin goes unnoticed. journal/background-work.md has the measurements.
const (
	// compactionBytesPerCore is how fast compactions write, each second, while edits are arriving and there is no pressure.
	compactionBytesPerCore = 8 << 20
	// The pace is that for up to easySublevels in level 0, each of which a read must look in. It
	// doubles with every doublingSublevels more, so a store that falls behind soon has no limit.
	easySublevels     = 10
	doublingSublevels = 2
	maxDoublings      = 16
	// paceEvery is how often the sublevels are counted.
	paceEvery = time.Second
	// tableWriteBytes is how much of a table is written at once. Pebble would write each block.
	tableWriteBytes = 256 << 10
)

// CompactionFile is what Pebble calls the files that a compaction writes.
const CompactionFile vfs.DiskWriteCategory = "pebble-compaction"

// A pacedDisk is the store's file system. It slows compactions down while edits are arriving.
type pacedDisk struct {
	vfs.FS
	cores int
	limit *rate.Limiter // of bytes
	// edited is set by each write-back, and busy says whether it was between the last two looks.
	edited, busy atomic.Bool
}

func newPacedDisk(files vfs.FS, cores int) *pacedDisk {
	d := &pacedDisk{FS: files, cores: cores, limit: rate.NewLimiter(0, tableWriteBytes)}
	d.keepUpWith(0, 1)
	return d
}

func (d *pacedDisk) keepUpWith(sublevels int32, slowdown float64) {
	d.busy.Store(d.edited.Swap(false))
	doublings := min(float64(max(sublevels-easySublevels, 0))/doublingSublevels, maxDoublings)
	d.limit.SetLimit(rate.Limit(float64(d.cores*compactionBytesPerCore) * math.Exp2(doublings) / slowdown))
}

// hurry lifts the limit, until the next call of keepUpWith.
func (d *pacedDisk) hurry() { d.limit.SetLimit(rate.Inf) }

// delay returns how long a compaction should pause after writing so many bytes.
func (d *pacedDisk) delay(now time.Time, bytes int) time.Duration {
	if !d.busy.Load() && !d.edited.Load() {
		return 0
	}
	return d.limit.ReserveN(now, min(bytes, tableWriteBytes)).DelayFrom(now)
}

func (d *pacedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if category == CompactionFile {
		file = pacedFile{file, d}
	}
	return bufferedFile{file, bufio.NewWriterSize(file, tableWriteBytes)}, nil
}

type pacedFile struct {
	vfs.File
	disk *pacedDisk
}

func (f pacedFile) Write(p []byte) (int, error) {
	time.Sleep(f.disk.delay(time.Now(), len(p)))
	return f.File.Write(p)
}

// A bufferedFile is a table being written. Nothing reads one before it is synced and closed.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }
func (f bufferedFile) Sync() error                 { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error             { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (whole bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
