package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// A harm turns a crashed node's disk into the one that it comes back with. old is an earlier copy.
type harm func(t testing.TB, now, old *disk) *disk

var harms = map[string]harm{
	"old disk":      func(_ testing.TB, _, old *disk) *disk { return old },
	"empty disk":    func(testing.TB, *disk, *disk) *disk { return emptyDisk() },
	"no log":        erase("/data/log"),
	"no state":      erase("/data/state"),
	"damaged log":   garble("/data/log"),
	"damaged state": garble("/data/state"),
	"damaged files": garble("/data"),
	"old log":       graft("/data/log"),
	"old state":     graft("/data/state"),
}

func loseSector(path string) harm {
	return func(_ testing.TB, now, _ *disk) *disk {
		now.lost.Store(&path)
		return now
	}
}

func erase(dir string) harm {
	return func(t testing.TB, now, _ *disk) *disk {
		must.Do(t, now.RemoveAll(dir))
		return now
	}
}

func graft(dir string) harm {
	return func(t testing.TB, now, old *disk) *disk {
		must.Do(t, now.RemoveAll(dir))
		_, err := vfs.Clone(old.memory, now.memory, dir, dir, vfs.CloneSync)
		must.Do(t, err)
		return now
	}
}

// garble flips a bit in every file under a path: the first, and one more at random.
func garble(path string) harm {
	return func(t testing.TB, now, old *disk) *disk {
		if info, err := now.Stat(path); err == nil && info.IsDir() {
			names, _ := now.List(path)
			for _, name := range names {
				garble(now.PathJoin(path, name))(t, now, old)
			}
		} else if content, _ := readFile(now, path); len(content) > 1 {
			content[0] ^= 1
			content[1+rand.New(rand.NewPCG(1, uint64(len(content)))).IntN(len(content)-1)] ^= 4
			must.Do(t, writeFile(now, path, content))
		}
		return now
	}
}

func TestHarmedDiskIsRefilled(t *testing.T) {
	t.Parallel()
	all := map[string]harm{"lost sector in the log": loseSector("/data/log/0"), "lost sector in the label": loseSector("/data/NODE")}
	maps.Copy(all, harms)
	for name, harm := range all {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, cluster.Config{Shards: 3, TrimBytes: 2 << 10})
			f.write(0, 5)
			old := f.disks[1].synced()
			f.write(0, 60)
			f.crash(1)
			f.disks[1] = harm(t, f.disks[1], old)
			f.start(1)
			f.verify()
			f.settle()
			f.write(1, 1)
			f.verifyReplicas()
		})
	}
}

func TestACopyOfAnotherNodesDiskIsRefusedAlthoughItsLabelIsDamaged(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.crash(2)
	f.disks[2] = garble("/data/NODE")(t, f.disks[1].synced(), nil)
	for range 2 { // the first start must not have made the disk its own
		f.start(2)
		f.awaitUnready(2, "belongs to the node "+address(1))
		f.crash(2)
	}
}

func TestReadsGoOnAfterAnElectionWhileAWriteWaitsForRoom(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, second, third := f.roles(0)
	f.write(leader, 1)
	f.verifyReplicas()
	for _, i := range []int{second, third} {
		f.disks[i].full.Store(true)
		f.awaitStatus("a full disk", func(s cluster.Status) bool { return s.Nodes[i].Problem == "disk nearly full" })
	}
	ctx, cancel := context.WithTimeout(f.context(), time.Second)
	defer cancel()
	if _, err := f.put(ctx, f.node(leader), 0, 0); err == nil {
		t.Fatal("full disks have taken a write")
	}
	f.crash(leader)
	f.start(leader)
	f.verify()
}

func TestCorruptionAtRunTimeRebuildsTheReplica(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	for i := range 3 { // the leader among them
		f.toys[i].rotten.Store(true)
		f.write(i, 3)
		f.eventually(func() error {
			if f.toys[i].rotten.Load() {
				return fmt.Errorf("node %d has not discarded its state", i)
			}
			return nil
		})
		f.settle()
		f.verifyReplicas()
	}
}

// The leader's disk is lost while a follower's power is cut in the middle of restoring. That is one
// bad disk, and the third replica has the only sound state.
func TestAnInterruptedRestoreCostsNoCopy(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, follower, third := f.roles(0)
	f.write(leader, 5)
	copied := make(chan *disk, 1)
	live := f.disks[follower]
	hook := sync.OnceFunc(func() { copied <- live.synced() })
	f.toys[follower].beforeRestore.Store(&hook)
	must.Do(t, f.node(follower).Rebuild(0))
	interrupted := <-copied
	_, logged := f.node(follower).LogRange(0)
	f.crash(0, 1, 2)
	f.disks[follower] = interrupted
	f.start(follower)
	f.awaitUnready(follower, "to answer")
	f.disks[leader] = emptyDisk()
	f.start(leader, third)
	f.settle()
	f.verifyReplicas()
	if _, last := f.node(follower).LogRange(0); last < logged {
		t.Errorf("the follower's log went back from %d to %d", logged, last)
	}
}

func TestOnlyCopyIsNeverDiscarded(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"no log", "no state", "damaged log"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, cluster.Config{Shards: 1, TrimBytes: 100})
			f.write(0, 5)
			f.eventually(func() error { return f.trimmed(0) })
			f.write(0, 1) // which syncs the trim, or else the whole log might outlast the crash
			f.crash(0)
			harms[name](t, f.disks[0], nil)
			before, _ := readFile(f.disks[0], toyPath(0))
			f.start(0)
			select {
			case <-f.node(0).Done():
			case <-f.context().Done():
				t.Fatal("the node runs on with what is left")
			}
			if after, _ := readFile(f.disks[0], toyPath(0)); string(after) != string(before) {
				t.Errorf("the state changed to %s", after)
			}
		})
	}
}

// trimmed returns nil once a node has finished trimming the log of shard 0 at least once.
func (f *fleet) trimmed(i int) error {
	if after, _ := f.node(i).LogRange(0); after <= 2 {
		return errors.New("the log has not been trimmed")
	}
	return nil
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, second, _ := f.roles(0)
	f.disks[leader].failSync.Store(true)
	f.write(second, 3)
	f.awaitUnready(leader, "injected")
	if _, err := f.put(f.context(), f.node(leader), 0, 0); !errors.Is(err, cluster.ErrClosed) {
		t.Errorf("a proposal at the stopped node gave %v", err)
	}
	f.crash(leader)
	f.start(leader)
	f.verifyReplicas()
}

// A leader whose disk hangs still answers calls, and never learns that it has been replaced.
func TestLeaderWithAHungDiskIsLeftBehind(t *testing.T) {
	f := newFleet(t, 6, cluster.Config{Shards: 12})
	for _, i := range f.running() {
		f.write(i, 1)
	}
	hung := indexOf(f.settle().Directory.Leader)
	f.disks[hung].hang.Lock()
	defer f.disks[hung].hang.Unlock()
	for _, i := range f.running() {
		if i != hung {
			must.Do(t, f.node(i).Append(f.context(), address(i), 0, nil))
			f.write(i, 1)
		}
	}
}

func TestFullDisksDelayWritesAndRecover(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, second, third := f.roles(0)
	fill := func(i int) {
		f.disks[i].full.Store(true)
		f.awaitStatus("a full disk", func(s cluster.Status) bool { return s.Nodes[i].Problem == "disk nearly full" })
	}
	fill(leader)
	f.write(leader, 3)
	fill(second)
	fill(third)

	written := make(chan error, 1)
	go func() {
		_, err := f.put(f.context(), f.node(second), 0, 0)
		written <- err
	}()
	f.verify()
	select {
	case err := <-written:
		t.Fatalf("a proposal to full disks ended with %v", err)
	case <-time.After(time.Second):
	}
	for i := range 3 {
		f.disks[i].full.Store(false)
	}
	must.Do(t, <-written)
	f.verifyReplicas()
}

// Such a replica goes on hearing its leader. Whoever follows it must be told to look elsewhere,
// even if nobody reads from it.
func TestAFollowerThatTakesNoEntriesIsNotCurrent(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, second, _ := f.roles(0)
	f.disks[second].full.Store(true)
	f.awaitStatus("a full disk", func(s cluster.Status) bool { return s.Nodes[second].Problem == "disk nearly full" })
	f.write(leader, 1)
	f.eventually(func() error {
		if f.node(second).Current(0) {
			return errors.New("a replica that lacks a write says that it is current")
		}
		return nil
	})
}

// Such a node goes on hearing its leaders, and can apply nothing that they commit.
func TestReadsAtANodeWithAHungDiskGoElsewhere(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 3})
	f.disks[0].hang.Lock()
	defer f.disks[0].hang.Unlock()
	f.write(1, 1)
	f.verify()
	f.eventually(func() error {
		if slices.ContainsFunc([]uint32{0, 1, 2}, f.node(0).Current) {
			return errors.New("a replica that can store nothing says that it is current")
		}
		return nil
	})
}

func TestALeaderWithASlowDiskTransfersLeadershipAndIsNotGivenItsShardBack(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, Steered: true})
	slow, second, _ := f.roles(0)
	f.disks[slow].syncTime.Store(int64(100 * time.Millisecond))
	f.awaitStatus("the slow node to transfer its leadership", func(s cluster.Status) bool {
		f.write(second, 1)
		return s.Settled && s.Nodes[slow].Leaders == 0 && s.Nodes[slow].Problem == "slow: others take over its shards"
	})
	f.disks[slow].syncTime.Store(0)
	f.write(second, 100)
	if leader, _, _ := f.roles(0); leader == slow {
		t.Error("it took the shard back at once")
	}
	f.verifyReplicas()
}

// The gateway sends devices away only from a node that is marked, and only from one that does not lead are they better off elsewhere.
func TestASlowNodeIsMarkedAlthoughDevicesAreNotSteered(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	starved, _, _ := f.roles(0)
	f.starved.Store(address(starved), true)
	f.awaitStatus("the node to be marked", func(s cluster.Status) bool { return s.Nodes[starved].Slow && s.Nodes[starved].Leaders == 0 })
}

func TestALeaderWhoseHostStealsItsTimeTransfersLeadershipWhileOthersHaveRoom(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, Steered: true})
	starved, second, third := f.roles(0)
	f.starved.Store(address(starved), true)
	f.awaitStatus("the node with CPU steal to transfer its leadership", func(s cluster.Status) bool {
		f.write(second, 1)
		return s.Settled && s.Nodes[starved].Leaders == 0 && s.Nodes[starved].Problem == "slow: others take over its shards"
	})
	f.crowded.Store(address(second), true)
	f.crowded.Store(address(third), true)
	f.awaitStatus("the mark to lapse in a busy cluster", func(s cluster.Status) bool {
		for _, node := range []int{second, third} {
			if n := f.node(node); n.Leads(0) {
				n.BeginWork(0, 1000).End()
			}
		}
		return !s.Nodes[starved].Slow
	})
	f.verifyReplicas()
}

func TestAFullNodeHandsAShardToOneThatHasRoom(t *testing.T) {
	const shards, full = 6, 0
	f := newFleet(t, 3, cluster.Config{Shards: shards, Steered: true})
	f.settle()
	own, _ := f.node(full).Duties()
	f.crowded.Store(address(full), true)
	f.awaitStatus("the full node to lead less", func(s cluster.Status) bool {
		for node := range 3 {
			for shard := range uint32(shards) {
				if n := f.node(node); n.Leads(shard) {
					if n.BeginWork(shard, 1000).End(); node == full {
						n.BeginWork(shard, 100) // which it never gets to
					}
				}
			}
		}
		led, _ := f.node(full).Duties()
		return s.Settled && len(led) < shards/3
	})
	if !slices.ContainsFunc(own, f.node(full).IsRidOf) {
		t.Error("it would still forward the work of the shard that it has given away")
	}
	for shard := range uint32(shards) {
		if !slices.Contains(own, shard) && f.node(full).IsRidOf(shard) || f.node(1).IsRidOf(shard) {
			t.Errorf("a node turns away the devices of shard %d, which it has not given up for want of CPU", shard)
		}
	}
	f.write(full, 1)
	f.verifyReplicas()
}

func TestAVoterThatLaggedIsSentEntriesAfterEveryNodeRestarts(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, second, laggard := f.roles(0)
	write := func() {
		const writers = 64
		var all sync.WaitGroup
		for range writers {
			all.Go(func() { f.write(leader, 16) })
		}
		all.Wait()
	}
	write()
	write()
	f.verifyReplicas()
	f.crash(laggard)
	write()
	write()
	must.Do(t, f.toys[leader].flush())
	f.crash(leader, second)

	refuse := func() { t.Error("the voter that lagged needed a snapshot") }
	f.toys[laggard] = &toys{files: f.disks[laggard]}
	f.toys[laggard].beforeRestore.Store(&refuse)
	f.start(0, 1, 2)
	f.settle()
	f.verifyReplicas()

	f.crash(0, 1, 2)
	f.start(0, 1, 2)
	f.write(laggard, 1)
	f.verifyReplicas()
}

func TestANodeWhoseDiskStallsSendsItsClientsElsewhereUntilItAnswers(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, stalled, _ := f.roles(0)
	f.disks[stalled].hang.Lock()
	resume := sync.OnceFunc(f.disks[stalled].hang.Unlock)
	defer resume()
	f.write(leader, 1)
	f.awaitUnready(stalled, "disk does not answer")
	if !f.node(stalled).IsCutOff() {
		t.Error("the node keeps its devices")
	}
	resume()
	f.eventually(f.node(stalled).Ready)
}

func TestAShardMovesOffFullDisksWhileWritesWait(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.write(0, 1)
	for i := range 3 {
		f.disks[i].full.Store(true)
		f.awaitStatus("a full disk", func(s cluster.Status) bool { return s.Nodes[i].Problem == "disk nearly full" })
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	f.replace(0, 3)
	fresh := f.node(3)
	for range 3 {
		writers.Go(func() { // these are too large to share an append with the next change of members
			if _, err := f.put(f.context(), fresh, 0, 1<<20); err != nil {
				t.Error(err)
			}
		})
	}
	f.awaitStatus("the new node to lead", func(s cluster.Status) bool { return s.Placement[0].Leader == address(3) })
	f.replace(1, 4)
	writers.Wait()
	// The last full node may have missed those writes. The second then stays until three others have them.
	f.replace(2, 5)
	f.awaitGone(1)
	f.awaitGone(2)
}

// Its state is stale, but is the best that is left if the other disks are lost.
func TestAFullNodeThatCanNoLongerFollowKeepsItsCopy(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, LogAge: time.Second})
	leader, full, third := f.roles(0)
	f.write(leader, 3)
	f.verifyReplicas()
	stored := maps.Clone(f.acked)
	f.disks[full].full.Store(true)
	f.awaitStatus("a full disk", func(s cluster.Status) bool { return s.Nodes[full].Problem == "disk nearly full" })
	for range 2 { // by the second time it has long heard that no log follows on from its state
		f.write(leader, 1)
		_, written := f.node(leader).LogRange(0)
		f.eventually(func() error {
			for _, i := range []int{leader, third} {
				if trimmed, _ := f.node(i).LogRange(0); trimmed < written {
					return errors.New("the log is not yet trimmed")
				}
			}
			return nil
		})
	}
	f.crash(leader, third)
	f.disks[leader], f.disks[third], f.acked = emptyDisk(), emptyDisk(), stored
	f.disks[full].full.Store(false)
	f.start(leader, third)
	f.eventually(func() error {
		must.Do(t, f.node(full).Abandon(f.context(), nil))
		return errors.Join(f.node(0).Ready(), f.node(1).Ready(), f.node(2).Ready())
	})
	f.verifyReplicas()
}

// As when the storage that they share stalls. A load balancer would be left with no node.
func TestNodesWhoseDisksAllStallKeepTheirClients(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, stalled, third := f.roles(0)
	var writer sync.WaitGroup
	defer writer.Wait()
	f.disks[stalled].hang.Lock()
	defer f.disks[stalled].hang.Unlock()
	f.write(leader, 1)
	f.awaitUnready(stalled, "disk does not answer")
	for _, i := range []int{leader, third} {
		f.disks[i].hang.Lock()
		defer f.disks[i].hang.Unlock()
	}
	writer.Go(func() { _, _ = f.put(f.context(), f.node(leader), 0, 0) }) // it only has to reach their disks
	f.eventually(func() error {
		if node := f.node(stalled); node.IsCutOff() || node.Err() != nil {
			return errors.New("the node sends its devices to others that are no better off")
		}
		return nil
	})
}

// The core never hears of the sync with which a node that only reads tries its disk.
func TestNodesWhoseDisksAllStallWhileNobodyWritesKeepTheirClients(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.settle()
	leader, stalled, third := f.roles(0)
	stall := func(i int) (resume func()) {
		f.disks[i].hang.Lock()
		endRead := f.node(i).BeginRead()
		return func() { endRead(); f.disks[i].hang.Unlock() }
	}
	defer stall(stalled)()
	f.awaitUnready(stalled, "disk does not answer")
	defer stall(leader)()
	defer stall(third)()
	f.eventually(func() error {
		for _, i := range f.running() {
			if node := f.node(i); node.IsCutOff() || node.Ready() != nil {
				return fmt.Errorf("node %d sends its devices to others that are no better off: %w", i, node.Ready())
			}
		}
		return nil
	})
}
