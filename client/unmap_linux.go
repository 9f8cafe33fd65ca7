package client

import (
	"syscall"

	"go.etcd.io/bbolt"
)

// unmap takes what has been read of the file off the process's account. It stays in the system's cache.
func (f *File) unmap(tx *bbolt.Tx) {
	if f.isCutShort { // beyond the map, the call would clear the program's own memory
		return
	}
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, tx.DB().Info().Data, uintptr(tx.Size()), syscall.MADV_DONTNEED) // it is only advice
}
