package client

import (
	"syscall"

	"go.etcd.io/bbolt"
)

// unmap takes what has been read of the file off the process's account. It stays in the system's cache.
func unmap(tx *bbolt.Tx) {
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, tx.DB().Info().Data, uintptr(tx.Size()), syscall.MADV_DONTNEED) // it is only advice
}
