//go:build unix && !solaris && !aix

package client

import (
	"encoding/binary"
	"os"
	"syscall"
)

// firstPages is how many pages bbolt begins a file with.
const firstPages = 4

// emptyIfUnfinished clears what a full disk has left of a new file, on which bbolt would fail for good.
func emptyIfUnfinished(file *os.File) {
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil { // it is the lock that bbolt takes next
		return
	}
	if info, err := file.Stat(); err == nil && info.Size() < int64(firstPages*os.Getpagesize()) && !hasCommits(file) {
		_ = file.Truncate(0) // or else opening it fails
	}
}

// hasCommits reports whether the first header names a commit, in which case a short file is a damaged one.
func hasCommits(file *os.File) bool {
	const offset = 64
	var id [8]byte
	_, _ = file.ReadAt(id[:], offset) // a file that ends before it has none
	return binary.NativeEndian.Uint64(id[:]) > 0
}
