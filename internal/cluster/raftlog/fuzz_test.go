package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// FuzzLoad stores any head and snapshot for a group. Loading may fail, but must not crash or hang.
func FuzzLoad(f *testing.F) {
	store, err := Open(vfs.NewMem(), "log")
	if err == nil {
		err = store.Begin(Beginning{Group: group, ID: 1, Founders: map[uint64]string{1: "a"}})
	}
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { store.Close() })
	headKey, snapshotKey := groupKey(headPrefix, group), groupKey(snapshotPrefix, group)
	head, _ := store.get(headKey)
	snapshot, _ := store.get(snapshotKey)
	f.Add(head, snapshot)
	inputs := 0
	f.Fuzz(func(_ *testing.T, head, snapshot []byte) {
		if inputs++; inputs%500 == 0 {
			_ = store.db.Flush() // or each read would step over every earlier input
		}
		_ = store.db.Set(headKey, head, pebble.NoSync)
		_ = store.db.Set(snapshotKey, snapshot, pebble.NoSync)
		_ = store.load()
	})
}
