//go:build !linux

package node

import "github.com/cockroachdb/pebble/v2/vfs"

func systemDisk() vfs.FS { return vfs.Default }
