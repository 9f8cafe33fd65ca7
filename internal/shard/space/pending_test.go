package space

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// editLive has Ana make the edits with these numbers, each in a command of its own, to crew and to another space.
func (r *rig) editLive(first, last uint64) {
	for seq := first; seq <= last; seq++ {
		for _, space := range []string{crew, crew + "0"} {
			run := r.run(seq, 1, note("a", strings.Repeat(fmt.Sprint(seq), 30)))
			if run.Space = space; seq == 1 {
				run.Edits = r.run(seq, 1, create("a")).Edits
			}
			r.submit(Writer{Author: "ana", Launch: 1}, run)
		}
	}
}

// wantPulls checks that a device at any cursor is sent each later change once.
func (r *rig) wantPulls(from, head uint64) {
	r.t.Helper()
	for cursor := from; cursor <= head; cursor++ {
		answer, _ := r.pull(Pull{Cursor: cursor})
		at := cursor
		r.check(wire.EachChange(answer.Frames, func(c *wire.Change) error {
			if at++; c.Position != at || c.Space != crew {
				return fmt.Errorf("after %d, a pull has %d of %s where %d is due", cursor, c.Position, c.Space, at)
			}
			return nil
		}))
		if at != head || answer.Head != head || answer.Cursor != head {
			r.t.Fatalf("after %d, a pull reaches %d and says %+v; the head is %d", cursor, at, answer, head)
		}
	}
}

func (r *rig) storedLooseKeys() (keys int) {
	r.check(r.readStored(func(reader *Reader) error {
		for range reader.scan(reader.Space(crew).key(kindLog), nil) {
			keys++
		}
		return nil
	}))
	return keys
}

func TestLiveEditsAreReadBeforeTheyAreStoredAndThenShareKeys(t *testing.T) {
	r := newRig(t, fernhollow(), Config{LogBytes: 5000})
	defer r.close()
	r.store.upkeep.load.Store(&Load{Busy: true})
	r.editLive(1, 60)
	r.wantPulls(0, 60)
	if keys := r.storedLooseKeys(); keys != 0 || r.store.FoldDebt() == 0 {
		t.Fatalf("%d keys were stored at once, and the debt is %d", keys, r.store.FoldDebt())
	}
	r.writeBack()
	if keys := r.storedLooseKeys(); keys == 0 || keys > 3 {
		t.Fatalf("60 small changes have %d keys", keys)
	}
	r.editLive(61, 70)
	r.wantPulls(0, 70)

	// A segment ends in the middle of a value, whose other entries stay loose.
	r.wantPulls(must.Get(r.rewrite(crew, (*rewrite).seal)).sealed, 70)
	r.sealAll()
	if keys := r.storedLooseKeys(); keys != 0 {
		t.Fatalf("%d keys are left of a log that is all sealed", keys)
	}
}

func TestACrashLosesOnlyWhatRaftAppliesAgain(t *testing.T) {
	r := startRig(t, fernhollow())
	r.editLive(1, 10)
	r.check(r.Sync())
	synced := r.applied
	r.editLive(11, 20)
	r.check(r.store.db.Flush()) // as when a memtable is full
	log := r.log
	r.log = nil
	if r.crash(); r.applied != synced || r.head() != 10 {
		t.Fatalf("entry %d was synced, and the replica has %d, with a head of %d", synced, r.applied, r.head())
	}
	r.log = log
	r.check(r.Apply(log[synced:]))
	r.wantPulls(0, 20)
}

func TestReadsDoNotCopyPendingRowsWithoutEnd(t *testing.T) {
	r := newRig(t, fernhollow(), Config{})
	defer r.close()
	r.store.upkeep.load.Store(&Load{Busy: true})
	r.editLive(1, 60)
	for range 1000 {
		r.pull(Pull{Cursor: 60})
	}
	if r.storedLooseKeys() == 0 {
		t.Error("a thousand reads each copied the same pending rows")
	}
	r.wantPulls(0, 60)
}
