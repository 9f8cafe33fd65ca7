package node

import (
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A goroutine keeps its core during a system call, until Go's monitor has seen it there twice. That takes up to 20 ms, and a sync of
// the log takes about one. So the core would stand idle through every sync, of which a storm has hundreds a second.
// These files give it up at once. journal/idle-cores.md has the measurements.

// systemDisk returns the machine's own files.
func systemDisk() vfs.FS { return yieldingDisk{vfs.Default} }

type yieldingDisk struct{ vfs.FS }

func (d yieldingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

type yieldingFile struct{ vfs.File }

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
