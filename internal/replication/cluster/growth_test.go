package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
)

// singleNode returns a fleet of three whose first node has run alone, and is down. It also returns that node's disk as
// it was before its last writes.
func singleNode(t *testing.T) (f *fleet, identity cluster.Identity, old *disk) {
	t.Parallel()
	f = planFleet(t, 3, cluster.Config{Shards: 3, TrimBytes: 1 << 10})
	seeds := f.base.Seeds
	f.base.Seeds = nil
	f.start(0)
	f.write(0, 20)
	must.Do(t, f.node(0).Append(f.context(), "catalog", 0, []byte("a")))
	old = f.disks[0].synced()
	f.write(0, 20)
	identity = f.node(0).Identity()
	f.crash(0)
	f.base.Seeds = seeds
	return f, identity, old
}

func TestASingleNodeBecomesThreeAndItsOldDiskNeverLeadsAloneAgain(t *testing.T) {
	f, was, old := singleNode(t)
	f.start(0, 1)
	f.awaitUnready(0, address(2))
	f.start(2)
	status := f.settle()
	if status.Epoch != was.Epoch || status.Shards != was.Shards || status.Replicas != 3 || status.Nodes[0].Leaders != 1 {
		t.Fatalf("the single node was %+v, and the cluster is %+v", was, status)
	}
	f.write(1, 5)
	f.verifyReplicas()

	f.crash(0, 1, 2)
	f.disks[0] = old
	f.start(0)
	f.refusesFor(2*time.Second, 0)
	f.start(1, 2)
	f.verify()
	f.settle()
	f.verifyReplicas()
	if items, err := f.node(0).List(f.context(), "catalog", 0); err != nil || len(items) != 1 {
		t.Errorf("the list is %q, %v", items, err)
	}
}

func TestWideningSurvivesTheLossOfPowerBeforeAnythingIsCopied(t *testing.T) {
	f, _, _ := singleNode(t)
	held := make(chan struct{})
	hold := func() { <-held }
	for i := 1; i < 3; i++ {
		f.config(i)
		f.toys[i] = &toys{files: f.disks[i]}
		f.toys[i].beforeRestore.Store(&hold)
	}
	f.start(0, 1, 2)
	for _, i := range f.running() {
		<-f.node(i).Formed()
	}
	f.refusesFor(time.Second, 0)
	disks := map[int]*disk{0: f.disks[0].synced(), 1: f.disks[1].synced(), 2: f.disks[2].synced()}
	for i := range 3 {
		f.wires.isolate(address(i), true)
	}
	close(held)
	f.crash(0, 1, 2)
	f.disks = disks
	f.start(0, 1, 2)
	f.settle()
	f.verifyReplicas()
}

func TestAClusterIsUpgradedNodeByNode(t *testing.T) {
	older := peer.ThisRelease
	newer, newest := peer.Protocols{Oldest: older.Newest, Newest: older.Newest + 1}, peer.Protocols{Oldest: older.Newest + 1, Newest: older.Newest + 2}
	f := newFleet(t, 3, cluster.Config{Shards: 2})
	restart := func(i int, release peer.Protocols) {
		f.crash(i)
		f.base.Protocols = release
		f.start(i)
	}
	stops := func(i int, release peer.Protocols, why string) {
		restart(i, release)
		<-f.node(i).Done()
		must.Do(t, wantError(f.node(i).Err(), why))
	}
	gate := cluster.Gate{Name: "a new command", Protocol: newer.Newest}
	for _, step := range []struct {
		node    int
		release peer.Protocols
	}{{0, newer}, {1, newer}, {1, older}, {2, newer}} {
		restart(step.node, step.release)
		f.write(step.node, 1)
		if got := f.settle().Protocol; got != older.Newest {
			t.Fatalf("with an old node left, the protocol is %d", got)
		}
		must.Do(t, wantError(f.node(step.node).Require(gate), gate.Name))
	}
	lastShut := uint64(time.Now().UnixMilli())
	if since := f.node(0).OpenSince(gate); since != 0 {
		t.Errorf("a shut gate has been open since %d", since)
	}
	restart(1, newer)
	for _, i := range f.running() {
		f.eventually(func() error { return f.node(i).Require(gate) })
		if since := f.node(i).OpenSince(gate); since < lastShut {
			t.Errorf("the gate was shut at %d, and is said to have been open since %d", lastShut, since)
		}
	}
	stops(1, older, "has moved on")
	restart(1, newest)
	f.write(1, 1)
	f.verifyReplicas()
}

func TestAClusterThatSkipsAReleaseOpensOnceEveryNodeIsUpgraded(t *testing.T) {
	later := peer.Protocols{Oldest: peer.ThisRelease.Newest + 1, Newest: peer.ThisRelease.Newest + 2}
	f := newFleet(t, 3, cluster.Config{Shards: 2})
	f.write(0, 5)
	for i := range 3 {
		f.crash(i)
	}
	f.base.Protocols = later
	f.start(0, 1, 2)
	for _, i := range f.running() {
		f.eventually(func() error { return f.node(i).Require(cluster.Gate{Name: "a new command", Protocol: later.Newest}) })
	}
	f.write(1, 5)
	f.verifyReplicas()
}

// awaitDemotion waits until a node's replicas have lost their votes.
func (f *fleet) awaitDemotion(i int) {
	f.awaitStatus("a node's replicas to be demoted", func(s cluster.Status) bool {
		for _, shard := range append(s.Placement, s.Directory) {
			for _, r := range shard.Replicas {
				if r.Address == address(i) && r.Voter {
					return false
				}
			}
		}
		return true
	})
}

// P14.
func TestWithOneNodeDeadTheOthersCanRestartInTurn(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 3})
	f.write(0, 2)
	f.crash(2)
	f.awaitDemotion(2)
	for i := range 2 {
		f.crash(i)
		f.start(i)
		f.write(i, 2)
		f.eventually(f.node(i).Ready)
	}
	f.crash(0)
	f.disks[0] = emptyDisk()
	f.start(0)
	f.verify()
	f.start(2)
	f.settle()
	f.verifyReplicas()
}

func TestANodeIsReadyWhileItCanServeSomeShard(t *testing.T) {
	f := newFleet(t, 6, cluster.Config{Shards: 12, DeadAfter: time.Hour})
	a, b, survivor := f.roles(0)
	f.crash(a, b, survivor)
	f.start(survivor)
	for _, i := range f.running() {
		f.eventually(f.node(i).Ready)
	}
	f.refusesFor(time.Second, survivor)

	f.wires.isolate(address(survivor), true)
	<-f.node(survivor).CutOff()
	f.awaitUnready(survivor, "no shard has a leader that this node can reach")
	f.wires.isolate(address(survivor), false)
	f.eventually(f.node(survivor).Ready)
}

// Under overload every node may lack leaders at once. To send all devices from each to the others would keep it so.
func TestANodeThatReachesItsPeersIsNotCutOffForWantOfLeaders(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.crash(0, 1, 2)
	f.start(0, 1)
	f.awaitUnready(0, "no shard has a leader")
	for _, isAlone := range []bool{false, true} {
		f.wires.isolate(address(1), isAlone)
		f.eventually(func() error {
			if f.node(0).IsCutOff() != isAlone {
				return fmt.Errorf("IsCutOff() is not %t", isAlone)
			}
			return nil
		})
	}
}

func TestAMemberRestartsWithFewerSeedsThanReplicas(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, Replicas: 3})
	f.crash(0)
	f.base.Seeds = f.base.Seeds[:2]
	f.start(0)
	f.settle()
}

func TestADestroyedDiskIsDeclaredWithNoNewEpoch(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 2})
	f.write(0, 5)
	identity := f.node(0).Identity()
	f.crash(0, 1, 2)
	f.start(0, 1)
	f.awaitUnready(0, address(2))
	if err := f.node(0).Destroyed(context.Background(), []string{address(1)}); !errors.Is(err, cluster.ErrRefused) {
		t.Errorf("declaring a running node gave %v", err)
	}
	must.Do(t, f.node(0).Destroyed(f.context(), []string{address(2)}))
	f.verify()
	f.awaitDemotion(2)
	if got := f.node(1).Identity(); got != identity {
		t.Errorf("the identity was %+v, and is %+v", identity, got)
	}
	f.disks[2] = emptyDisk()
	f.start(2)
	f.settle()
	f.verifyReplicas()
}
