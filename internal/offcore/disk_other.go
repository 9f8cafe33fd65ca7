//go:build !linux

package offcore

import "github.com/cockroachdb/pebble/v2/vfs"

// Disk returns the machine's own files, which on this system keep their cores.
func Disk() vfs.FS { return vfs.Default }
