package socket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they do not tell Go's scheduler that they might. Telling it wakes its
// monitor thread, which on a quiet node costs more than the call. They are the calls for sockets, which
// skip the checks that the kernel makes for a file.

func read(fd int, p []byte) (int, error)  { return transfer(unix.SYS_RECVFROM, fd, p, 0) }
func write(fd int, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// isHungUp reports whether the peer has closed its end.
func isHungUp(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return n > 0
}
