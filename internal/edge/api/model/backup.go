package model

import (
	"fmt"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// BackupFormat numbers the keys and values in a shard's backup. Any change to them needs a new number.
const BackupFormat = 21

// FormerBackupFormat is that of releases 0.2 and 0.3, which a cluster writes until all its nodes are upgraded. It is a subset of [BackupFormat].
const FormerBackupFormat = 20

// CheckBackupFormat fails unless this release reads a format without converting it.
func CheckBackupFormat(format int) error {
	if format != BackupFormat && format != FormerBackupFormat {
		return fmt.Errorf("it is of format %d, and this release reads formats %d and %d", format, FormerBackupFormat, BackupFormat)
	}
	return nil
}

// FirstBackupFormat is that of release 0.1, whose nodes and commands do not say which they use.
const FirstBackupFormat = 18

// BackupInfo is what a backup needs besides the shards.
type BackupInfo struct {
	Format  int            `json:"format"` // of the node's parts
	Epoch   uint64         `json:"epoch"`
	Shards  int            `json:"shards"`
	Catalog []schema.Entry `json:"catalog"`
	Revoked Revoked        `json:"revoked,omitempty"`
	// FileStore is the path of the node's file store, if that is a directory.
	FileStore string `json:"fileStore,omitempty"`
	// Confirmed is when the file store was last confirmed, as far as the node knows. A store with an earlier time is an old copy.
	Confirmed time.Time `json:"confirmed,omitzero"`
	// LastSetAside is zero unless the cluster descends from a restore that set lost edits aside.
	LastSetAside SetAside   `json:"lastSetAside,omitzero"`
	Orders       []SetAside `json:"orders,omitempty"`
}

// A SetAside is a restore that set lost edits aside: the epoch in which it finished, and the time, in Unix milliseconds.
// It covers every earlier epoch whole. The members "since" and "heads", with which release 0.3 spared some edits, are ignored.
type SetAside struct {
	Epoch uint64 `json:"epoch"`
	Time  uint64 `json:"time"`
	// Origin is set if this is a later restore that has taken over the order of that epoch.
	Origin uint64 `json:"origin,omitempty"`
}

// Lists are what no recovery may undo. Orders are all the restores that have set edits aside, of which release 0.2 kept only the last.
type Lists struct {
	Revoked Revoked   `json:"revoked,omitempty"`
	Erased  []Erasure `json:"erased,omitempty"`
	// Forgotten has, by subject, the Unix second in which its devices were last forgotten. Only the file store keeps this list.
	Forgotten    map[string]int64 `json:"forgotten,omitempty"`
	LastSetAside SetAside         `json:"lastSetAside,omitzero"`
	Orders       []SetAside       `json:"orders,omitempty"`
}

// A Note adds to a cluster's lists, or says that the other notes have all that has been added since some time.
type Note struct {
	Lists
	CompleteSince time.Time `json:"completeSince,omitzero"`
	// Sealed says that they also have all that the cluster knew of when this note was written.
	Sealed bool `json:"sealed,omitempty"`
	// Confirmed goes with CompleteSince, and is when the store was last confirmed. It is added as the note is read.
	Confirmed time.Time `json:"confirmed,omitzero"`
}

// Notes are those that a file store holds.
type Notes struct {
	Notes []Note `json:"notes,omitempty"`
}

// Revoked has, by subject, the last Unix second in which a token that is now revoked was issued. Keys that are too long to be subjects
// have other cutoffs, such as that of scopes.
type Revoked = map[string]int64

// A Restore names a backup and says how many parts it has. In an answer it also says which of them
// the cluster holds, and whether it is serving again.
type Restore struct {
	Backup   string `json:"backup"`
	Parts    int    `json:"parts"`
	Format   int    `json:"format,omitempty"`
	Imported []int  `json:"imported,omitempty"`
	Finished bool   `json:"finished,omitempty"`
	// Erasing is that of the last [RestoreEnd].
	Erasing bool `json:"erasing,omitempty"`
	// Lacking are the shards that an unsafe recovery has left without the backup. They need every part again, and a [RestoreEnd] with Refill.
	Lacking []uint32 `json:"lacking,omitempty"`
}

// StillRepairing is the detail of the answer to a [RestoreEnd] that has done all but an amendment's repairs. It may be sent again.
const StillRepairing = "the backup is restored and the cluster serves, but reads may show values that an amendment has yet to repair: " +
	"release any space that is in quarantine, and wait until shapeshift_shards_unrepaired is 0 on every node"

// A RestoreEnd finishes a restore.
type RestoreEnd struct {
	Backup  string         `json:"backup"`
	Catalog []schema.Entry `json:"catalog"`
	Revoked Revoked        `json:"revoked,omitempty"`
	// SetAside has the edits that the backup lacks handed back to their devices. LastSetAside is that of the backup.
	SetAside     bool       `json:"setAside,omitempty"`
	LastSetAside SetAside   `json:"lastSetAside,omitzero"`
	Orders       []SetAside `json:"orders,omitempty"`
	// Refill only opens the shards that were lacking. No other member but Backup is then read.
	Refill bool `json:"refill,omitempty"`
	// RevokeAll revokes every token that has been issued so far, but for the caller's.
	RevokeAll bool `json:"revokeAll,omitempty"`
	// KeepScopes says that the catalog's scopes are known to be the latest. Without it, no part of a space is served until rules are
	// published. The command of release 0.4 never asks.
	KeepScopes bool `json:"keepScopes,omitempty"`
	// Erasing keeps devices and programs waiting while the caller repeats erasures, until the request comes again without it.
	Erasing bool `json:"erasing,omitempty"`
}

// Hold is a request to hold moves back for a few seconds, or to let them go on, and also its answer.
type Hold struct {
	Hold bool `json:"hold"`
}
