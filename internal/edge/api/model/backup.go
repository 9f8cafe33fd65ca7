package model

import "github.com/shapeshift-sync/shapeshift/model/schema"

// FirstBackupFormat is that of release 0.1, whose nodes and commands do not say which they use.
const FirstBackupFormat = 18

// BackupInfo is what a backup needs besides the shards.
type BackupInfo struct {
	Format  int            `json:"format"` // of the node's parts
	Epoch   uint64         `json:"epoch"`
	Shards  int            `json:"shards"`
	Catalog []schema.Entry `json:"catalog"`
	Revoked Revoked        `json:"revoked,omitempty"`
	// SetAsideBefore is 0 unless the cluster descends from a restore that set lost edits aside. It is then the epoch that began with that.
	SetAsideBefore uint64 `json:"setAsideBefore,omitempty"`
}

// Revoked has, by subject, the last Unix second in which a token that is now revoked was issued.
type Revoked = map[string]int64

// A Restore names a backup and says how many parts it has. In an answer it also says which of them
// the cluster holds, and whether it is serving again.
type Restore struct {
	Backup   string `json:"backup"`
	Parts    int    `json:"parts"`
	Format   int    `json:"format,omitempty"`
	Imported []int  `json:"imported,omitempty"`
	Finished bool   `json:"finished,omitempty"`
}

// A RestoreEnd finishes a restore.
type RestoreEnd struct {
	Backup  string         `json:"backup"`
	Catalog []schema.Entry `json:"catalog"`
	Revoked Revoked        `json:"revoked,omitempty"`
	// SetAside has the edits that the backup lacks handed back to their devices. SetAsideBefore is that of the backup.
	SetAside       bool   `json:"setAside,omitempty"`
	SetAsideBefore uint64 `json:"setAsideBefore,omitempty"`
}

// Hold is a request to hold moves back for a few seconds, or to let them go on, and also its answer.
type Hold struct {
	Hold bool `json:"hold"`
}
