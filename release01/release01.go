// Package release01 reads what release 0.1 stored: a backup, or the data directory of a stopped node. It changes neither, and uses no
// network. README.md says why this folder is frozen.
package release01

// The formats of its backups and of its data directories.
const (
	BackupFormat = 18
	DiskFormat   = 19
)
