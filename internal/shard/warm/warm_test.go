package warm_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/warm"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const crew = "north:crew"

// A rig is a shard whose second replica has a warmer, and what that one's node says of itself.
type rig struct {
	*testing.T
	*shardtest.Shard
	warmer    *warm.Warmer
	standbys  *marks.Standbys
	keys      []lens.Key
	led, next []uint32
	lag       error
}

func (r *rig) Duties() (led, next []uint32) { return r.led, r.next }
func (r *rig) Current(uint32) bool          { return r.lag == nil }
func (r *rig) Ready() error                 { return r.lag }

func newRig(t *testing.T) *rig { return newRigWith(t, 0) }

func newRigWith(t *testing.T, scratchBytes int64) *rig {
	catalog := must.Get(migration.Catalog("../../../examples/fernhollow/migrations"))
	config := shardtest.Config{Replicas: 2, Store: machine.Config{PageBytes: 512, SegmentBytes: 256, ScratchBytes: scratchBytes}}
	r := &rig{T: t, Shard: shardtest.New(t, catalog, config), standbys: marks.NewStandbys(1 << 30), next: []uint32{shardtest.ID}}
	r.warmer = warm.New(r.Node(1).Store.Replica, r.standbys)
	r.create(100)
	r.Fold(crew)
	r.create(20)
	return r
}

func (r *rig) create(count int) {
	for range count {
		r.Do(crew, func(tx *lead.Tx) {
			table := tx.Translator().Catalog().Version(1).Table("inspections")
			title := lens.Write{Set: lens.Set{Slot: table.Field("title").Slot, Value: lens.True}}
			op := lens.Op{Address: lens.Address{Key: lens.Key{Table: table.Slot, ID: fmt.Sprint(tx.Head())}}, Create: true, Writes: []lens.Write{title}}
			edit := wire.Edit{Ops: []lens.Op{op}}
			tx.Append(&wire.Change{Author: "ana", Writer: 1, Seq: tx.Head() + 1, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})
			r.keys = append(r.keys, op.Key)
		})
	}
}

func (r *rig) pass() bool { return r.warmer.Pass(r.Context(), r) }

// misses reads every record at the second replica, and returns how many pages that has had to unpack for a read.
func (r *rig) misses() uint64 {
	must.Do(r.T, r.Node(1).View(crew, func(v *space.View) {
		for _, key := range r.keys {
			v.PageToKeep(key).Body(key)
		}
	}))
	return r.Node(1).Store.Unpacked().Misses()
}

func TestANodeIsColdAndUnreadyUntilItHasCaughtUpAndReadItsShards(t *testing.T) {
	r := newRig(t)
	r.lag = errors.New("catching up")
	if r.pass() || !r.warmer.IsCold(shardtest.ID) || r.warmer.Ready() == nil {
		t.Fatal("it is warm before it has caught up")
	}
	r.lag = nil
	if !r.pass() || r.warmer.IsCold(shardtest.ID) || r.warmer.Ready() != nil {
		t.Fatal("it is cold after a pass")
	}
	if r.misses() != 0 || r.standbys.Bytes() == 0 {
		t.Errorf("it misses %d pages, and has %d bytes of marks", r.misses(), r.standbys.Bytes())
	}
}

func TestADeputyFollowsAFoldThatComesLongAfterTheLastEdit(t *testing.T) {
	r := newRig(t)
	r.pass()
	r.Fold(crew)
	if r.pass(); r.misses() != 0 {
		t.Errorf("it misses %d pages", r.misses())
	}
}

func TestAFullNodeWarmsAColdShardButFollowsAWarmOneOnlyInALull(t *testing.T) {
	r, isFull := newRig(t), true
	r.warmer.IsFull = func() bool { return isFull }
	if !r.pass() || r.standbys.Bytes() == 0 {
		t.Fatal("it has left a shard cold")
	}
	before := r.standbys.Bytes()
	r.create(200)
	if !r.pass() || r.standbys.Bytes() != before {
		t.Errorf("while it was full, its marks went from %d to %d bytes", before, r.standbys.Bytes())
	}
	isFull = false
	if r.pass(); r.standbys.Bytes() <= before {
		t.Errorf("in a lull, its marks went from %d to %d bytes", before, r.standbys.Bytes())
	}
}

func TestAFullNodeDropsTheStandbyOfALogThatHasBeenRewritten(t *testing.T) {
	r := newRig(t)
	r.warmer.IsFull = func() bool { return true }
	sweep := func() (bytes int) {
		for range 10 {
			r.pass()
		}
		return r.standbys.Bytes()
	}
	r.pass()
	if r.create(200); sweep() == 0 {
		t.Fatal("it has dropped marks that were only behind")
	}
	r.Do(crew, func(tx *lead.Tx) { tx.RewriteLog(0, 1<<30, func(*wire.Change, *space.Notes) bool { return true }) }) // as an erasure does
	if bytes := sweep(); bytes != 0 {
		t.Errorf("it keeps %d bytes of the old log's marks", bytes)
	}
}

func TestStandbysLastUntilTheLeaderHasUsedThemOrTheShardHasGone(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"used": func(r *rig) { r.create(20) },
		"gone": func(r *rig) { r.led = nil },
	} {
		r := newRig(t)
		r.pass()
		r.create(20)
		r.led, r.next = r.next, nil
		if r.pass(); r.standbys.Bytes() == 0 {
			t.Fatal("a new leader has lost its standby")
		}
		end(r)
		if r.pass(); r.standbys.Bytes() != 0 {
			t.Errorf("%s: it keeps %d bytes", name, r.standbys.Bytes())
		}
	}
}

func TestNoStandbyIsMadeThatWouldSoonHaveToGo(t *testing.T) {
	r := newRig(t)
	var tailBytes int
	r.View(crew, func(v *space.View) { tailBytes = int(v.TailBytes()) })
	r.standbys = marks.NewStandbys(tailBytes + 1)
	r.warmer = warm.New(r.Node(1).Store.Replica, r.standbys)
	if !r.pass() || r.standbys.Bytes() != 0 {
		t.Errorf("it is cold, or has %d bytes of marks", r.standbys.Bytes())
	}
}

// newCrowdedRig returns a rig that has a second shard like its first, and a scratch file with room for one. It also returns the size of that one.
func newCrowdedRig(t *testing.T) (r *rig, twin uint32, bytes int64) {
	roomy := newRig(t)
	roomy.pass()
	r = newRigWith(t, roomy.Node(1).Store.Unpacked().FileBytes()*5/2) // with pages so small, its share of memory is the limit
	copied := r.Node(1).Store.Machine(shardtest.ID + 1)
	must.Get(copied.Open())
	t.Cleanup(func() { copied.Close() })
	must.Do(t, copied.Apply(r.Applied()))
	return r, shardtest.ID + 1, roomy.Node(1).Store.Unpacked().WrittenBytes()
}

func TestAShardThatTheNodeLeadsComesFirstInAScratchFileWithRoomForOne(t *testing.T) {
	r, twin, _ := newCrowdedRig(t)
	r.led, r.next = []uint32{shardtest.ID}, []uint32{twin}
	if r.pass(); r.Node(1).Store.Unpacked().FileBytes() == 0 || r.misses() != 0 {
		t.Errorf("the leader misses %d pages", r.misses())
	}
}

func TestANodeThatHasStartedWritesNoDeputysPagesOnlyToDisplaceThem(t *testing.T) {
	r, twin, bytes := newCrowdedRig(t)
	r.next = nil
	r.pass()
	r.led, r.next = []uint32{shardtest.ID}, []uint32{twin}
	r.pass()
	if written := r.Node(1).Store.Unpacked().WrittenBytes(); written >= 2*bytes || r.misses() != 0 {
		t.Errorf("it has written %d bytes for shards of %d, and misses %d pages", written, bytes, r.misses())
	}
}
