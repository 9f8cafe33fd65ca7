package offcore

import (
	"errors"
	"strconv"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Disk returns the machine's own files.
func Disk() vfs.FS { return yieldingDisk{vfs.Default} }

type yieldingDisk struct{ vfs.FS }

func (d yieldingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return yielding(d.FS.Create(name, category))
}

func (d yieldingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return yielding(d.FS.Open(name, options...))
}

func (d yieldingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return yielding(d.FS.OpenReadWrite(name, category, options...))
}

type yieldingFile struct {
	vfs.File
	raw syscall.RawConn // keeps the descriptor open during a read
}

func yielding(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	raw, err := file.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return yieldingFile{file, raw}, nil
}

// ReadAt leaves the end of the file, and any trouble, to an ordinary read.
func (f yieldingFile) ReadAt(p []byte, offset int64) (int, error) {
	done := 0
	if offset >= 0 { // the kernel would take -1 for the file's own position
		_ = f.raw.Control(func(fd uintptr) { done = readYielding(fd, p, offset) })
	}
	if done == len(p) {
		return done, nil
	}
	rest, err := f.File.ReadAt(p[done:], offset+int64(done))
	return done + rest, err
}

// readYielding takes what the kernel has cached, and gives up its core to wait for the rest. It returns how much it has read,
// which is nothing on a file system that cannot tell those apart.
func readYielding(fd uintptr, p []byte, offset int64) int {
	cached, err := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	if cached = max(cached, 0); cached == len(p) || err != nil && err != syscall.EAGAIN || strconv.IntSize < 64 {
		return cached
	}
	return cached + readOffCore(fd, p[cached:], offset+int64(cached))
}

// readOffCore is like syncDataOffCore. Its offset must fit in one register.
//
//go:nosplit
//go:norace
//go:nocheckptr
func readOffCore(fd uintptr, p []byte, offset int64) int {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset), 0, 0)
	exitsyscall()
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (f yieldingFile) SyncData() error {
	if errno := syncDataOffCore(f.Fd()); errno != 0 {
		return errno
	}
	return nil
}

// syncDataOffCore may neither allocate nor grow its stack between the first call and the last.
//
//go:nosplit
//go:norace
func syncDataOffCore(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime has promised to keep these two as they are (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
