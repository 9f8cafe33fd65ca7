package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// spreadOverZones adds a node in each of two more zones, and waits until both have a replica of everything.
func (f *fleet) spreadOverZones() {
	f.start(3, 4)
	f.awaitStatus("a replica in each zone", func(s cluster.Status) bool {
		return s.Settled && len(s.Nodes) == 5 && !slices.ContainsFunc(append(s.Placement, s.Directory), func(g cluster.ShardStatus) bool {
			return len(slices.DeleteFunc(g.Replicas, func(r cluster.ReplicaStatus) bool { return indexOf(r.Address) < 3 })) != 2
		})
	})
}

func TestSeedsThatAllLoseTheirDisksRejoinTheirCluster(t *testing.T) {
	t.Parallel()
	f := planFleet(t, 3, cluster.Config{Shards: 3})
	f.zones = map[int]string{0: "first", 1: "first", 2: "first"}
	f.start(0, 1, 2)
	f.spreadOverZones()
	f.write(0, 3)
	was := f.node(3).Identity()
	f.crash(0, 1, 2)
	for i := range 3 {
		f.disks[i] = emptyDisk()
	}
	f.start(0, 1, 2)
	if <-f.node(0).Formed(); f.node(0).Identity() != was {
		t.Fatalf("the cluster was %+v, and the seeds are %+v", was, f.node(0).Identity())
	}
	f.verify()
	f.settle()
	f.verifyReplicas()
}

func TestEmptySeedsThatMayNotFoundWaitForTheirCluster(t *testing.T) {
	t.Parallel()
	f := planFleet(t, 3, cluster.Config{Shards: 1})
	f.zones = map[int]string{0: "first", 1: "first", 2: "first"}
	f.start(0, 1, 2)
	f.spreadOverZones()
	f.write(0, 3)
	f.base.NeverFound = true
	f.crash(0, 1, 2)
	f.wires.isolate(address(3), true)
	f.wires.isolate(address(4), true)
	for i := range 3 {
		f.disks[i] = emptyDisk()
	}
	f.start(0, 1, 2)
	f.awaitUnready(0, "may not found one")
	f.wires.isolate(address(3), false)
	f.wires.isolate(address(4), false)
	f.settle()
	f.verifyReplicas()
}

func TestASingleNodeThatMayNotFoundStopsOnAnEmptyDisk(t *testing.T) {
	n := must.Get(cluster.Start(cluster.Config{Dir: "/data", FS: emptyDisk(), NeverFound: true}, &toys{files: emptyDisk()}))
	defer n.Close()
	select {
	case <-n.Formed():
		t.Error("it has founded a cluster")
	case <-n.Done():
	}
}

func TestFoundersThatArePutBackWaitForASeedThatJoinedLater(t *testing.T) {
	t.Parallel()
	f := planFleet(t, 3, cluster.Config{Shards: 1})
	f.zones = map[int]string{0: "first", 1: "first", 2: "first"}
	f.start(0, 1, 2)
	f.settle()
	early := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
	f.spreadOverZones()
	f.write(0, 3)
	f.base.Seeds = append(f.base.Seeds, address(3))
	f.crash(0, 1, 2)
	f.wires.isolate(address(3), true)
	f.wires.isolate(address(4), true)
	for i := range 3 {
		f.disks[i] = early[i]
	}
	f.start(0, 1, 2)
	f.awaitUnready(0, address(3)+" to answer, or to be taken off the seeds")
	f.wires.isolate(address(3), false)
	f.wires.isolate(address(4), false)
	f.verify()
	f.settle()
	f.verifyReplicas()
}

// foundInOneZoneAndAddTwo does not start those two.
func (f *fleet) foundInOneZoneAndAddTwo() {
	f.zones = map[int]string{0: "first", 1: "first", 2: "first"}
	f.start(0, 1, 2)
	f.settle()
	must.Do(f.t, f.node(0).AddNodes(f.context(), address(3)))
	must.Do(f.t, f.node(0).AddNodes(f.context(), address(4)))
	f.eventually(func() error {
		if slices.ContainsFunc(f.running(), func(i int) bool { return !f.node(i).Knows(address(4)) }) {
			return errors.New("a node has an old map")
		}
		return nil
	})
}

func TestNoShardWaitsForASeedThatAnOperatorSaysIsGone(t *testing.T) {
	for name, say := range map[string]func(*cluster.Node, context.Context, []string) error{
		"destroyed": (*cluster.Node).Destroyed, "abandon": (*cluster.Node).Abandon,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := planFleet(t, 3, cluster.Config{Shards: 1})
			f.foundInOneZoneAndAddTwo()
			f.write(0, 3)
			f.base.Seeds = append(f.base.Seeds, address(3), address(4))
			f.crash(0, 1, 2)
			f.start(0, 1, 2)
			f.awaitUnready(0, address(4)+" to answer, or to be taken off the seeds")
			must.Do(t, say(f.node(0), f.context(), []string{address(3), address(4)}))
			f.eventually(f.node(0).Serving)
			f.verify()
		})
	}
}

// The copies know of the other zones' nodes, but are from before any replica moved there.
func TestFoundersThatArePutBackWaitForASeedThatHadNoReplicaYet(t *testing.T) {
	t.Parallel()
	f := planFleet(t, 3, cluster.Config{Shards: 1})
	f.foundInOneZoneAndAddTwo()
	early := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
	f.spreadOverZones()
	f.write(0, 3)
	f.base.Seeds = append(f.base.Seeds, address(3), address(4))
	f.crash(0, 1, 2)
	f.wires.isolate(address(3), true)
	f.wires.isolate(address(4), true)
	for i := range 3 {
		f.disks[i] = early[i]
	}
	f.start(0, 1, 2)
	f.awaitUnready(0, address(4)+" to answer, or to be taken off the seeds")
	f.wires.isolate(address(3), false)
	f.wires.isolate(address(4), false)
	f.verify()
	f.settle()
	f.verifyReplicas()
}

// Only the founder that still has a replica hears the other zones. It passes the fence with them, and its log is then as old as before.
func TestAFounderThatHasYetToCatchUpDoesNotLetTheOthersStart(t *testing.T) {
	t.Parallel()
	f := planFleet(t, 3, cluster.Config{Shards: 1})
	f.foundInOneZoneAndAddTwo()
	early := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
	f.spreadOverZones()
	f.write(0, 3)
	replicas := f.settle().Placement[0].Replicas
	f.base.Seeds = append(f.base.Seeds, address(3), address(4))
	f.crash(0, 1, 2)
	f.wires.isolate(address(3), true)
	f.wires.isolate(address(4), true)
	sever := func(cut bool) (former int) {
		for i := range 3 {
			if !slices.ContainsFunc(replicas, func(r cluster.ReplicaStatus) bool { return r.Address == address(i) }) {
				f.wires.sever(address(i), address(3), cut)
				f.wires.sever(address(i), address(4), cut)
				former = i
			}
		}
		return former
	}
	former := sever(true)
	for i := range 3 {
		f.disks[i] = early[i]
	}
	f.start(0, 1, 2)
	f.awaitUnready(former, address(4)+" to answer, or to be taken off the seeds")
	f.wires.isolate(address(3), false)
	f.wires.isolate(address(4), false)
	must.Do(t, f.complete(0, func() ([]byte, error) { return f.node(former).Query(f.context(), 0, nil) }))
	sever(false)
	f.verify()
	f.settle()
	f.verifyReplicas()
}

// The history that was given up has more elections behind it, and a map with a higher revision.
func TestADiskFromBeforeARecoveryDoesNotOverruleTheOthers(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 8})
	f.write(0, 2)
	monday := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
	for i := range 2 {
		f.crash(0, 1, 2)
		f.start(0, 1, 2)
		f.write(0, 5)
		must.Do(t, f.node(0).AddNodes(f.context(), address(10+i)))
	}
	f.crash(0, 1, 2)
	friday := f.disks[0]
	for i := range 3 {
		f.disks[i] = monday[i]
	}
	clear(f.acked)
	f.start(0, 1, 2)
	f.settle()
	must.Do(t, f.node(1).Abandon(f.context(), nil))
	f.awaitRecovery()
	f.write(1, 1)

	f.crash(0)
	f.disks[0] = friday
	f.start(0)
	if nodes := f.settle().Nodes; len(nodes) != 3 {
		t.Errorf("the map that was given up is back, with the nodes %+v", nodes)
	}
	f.verify()
	f.verifyReplicas()
}

func TestANodeThatListsOnlyItselfKnowsThatOthersHaveCopies(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.write(0, 3)
	f.crash(0)
	f.base.Seeds = []string{address(0)}
	if only, err := cluster.HoldsOnlyCopy(f.config(0)); only || err != nil {
		t.Errorf("HoldsOnlyCopy() = %v, %v", only, err)
	}
	harms["damaged log"](t, f.disks[0], nil)
	f.start(0)
	f.settle()
	f.verifyReplicas()
}

func TestALeaderWhoseStateIsStuckTransfersLeadership(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	leader, _, _ := f.roles(0)
	f.toys[leader].applying.Lock()
	defer f.toys[leader].applying.Unlock()
	f.write(leader, 2) // even a request that waits on that very node is served
	if f.node(leader).Leads(0) {
		t.Error("it still leads")
	}
}

// A shard was split in the history that was given up, so one disk has a replica that the cluster knows nothing of.
func TestADiskWithASplitThatARecoveryGaveUpStopsOnlyItsOwnNode(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.write(0, 2)
	monday := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
	must.Do(t, f.node(0).BeginSplit(f.context(), 0))
	f.crash(0, 1, 2)
	friday := f.disks[0]
	for i := range 3 {
		f.disks[i] = monday[i]
	}
	f.start(0, 1, 2)
	f.settle()
	must.Do(t, f.node(1).Abandon(f.context(), nil))
	f.awaitRecovery()
	f.write(1, 1)

	f.crash(0)
	f.disks[0] = friday
	f.start(0)
	f.eventually(func() error {
		if err := f.node(0).Err(); err == nil || !strings.Contains(err.Error(), "from before an unsafe recovery") {
			return fmt.Errorf("the node with the old disk has the error %v", err)
		}
		return nil
	})
	f.crash(0)
	f.write(1, 1)
	f.verify()

	f.disks[0] = emptyDisk()
	f.start(0)
	f.settle()
	f.verifyReplicas()
}

// A machine hangs and is replaced. The other nodes restart both before and after that, and its address then leads to it again.
func TestAReplacedNodeIsToldToStopAlthoughEveryOtherHasRestarted(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.crash(2)
	config := f.config(2)
	port := f.wires.listen("hung")
	var awake atomic.Bool
	config.Listener, config.Dial = port, func(ctx context.Context, to string) (net.Conn, error) {
		if !awake.Load() {
			return nil, syscall.EHOSTUNREACH
		}
		return f.wires.dialer(address(2))(ctx, to)
	}
	wake := func(up bool) {
		awake.Store(up)
		f.wires.mu.Lock()
		defer f.wires.mu.Unlock()
		if delete(f.wires.listeners, address(2)); up {
			f.wires.listeners[address(2)] = port.(*socket)
		}
	}
	old := must.Get(cluster.Start(config, &toys{files: f.disks[2]}))
	defer old.Close()
	wake(true)
	f.eventually(old.Ready)
	f.settle()

	wake(false)
	f.crash(0, 1)
	f.disks[2] = emptyDisk()
	f.start(0, 1, 2)
	f.settle()
	f.write(0, 3)

	f.crash(0, 1, 2)
	wake(true)
	f.start(0, 1)
	f.eventually(func() error {
		if err := old.Err(); err == nil || !strings.Contains(err.Error(), "another process has taken the address") {
			return fmt.Errorf("the replaced node has the error %v", err)
		}
		return nil
	})
	f.start(2)
	f.settle()
	f.verifyReplicas()
}

func (f *fleet) awaitRecovery() {
	f.t.Helper()
	f.eventually(func() error { // until it has lapsed, and the map has leapt
		if slices.ContainsFunc(f.running(), func(i int) bool { return f.node(i).Recovering() }) {
			return errors.New("the recovery is not over")
		}
		return nil
	})
}

// Every disk is put back to before one recovery, and another is ordered on a node whose clock is behind. Then a disk from between the two turns up.
func TestADiskFromARecoveryThatTheOthersKnowNothingOfIsKeptApart(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 2})
	f.write(0, 2)
	monday := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
	must.Do(t, f.node(0).AbandonWithID(10<<28))
	f.write(0, 10)
	f.awaitRecovery()
	f.crash(0, 1, 2)
	friday := f.disks[0]
	for i := range 3 {
		f.disks[i] = monday[i]
	}
	clear(f.acked)
	f.start(0, 1, 2)
	f.settle()
	must.Do(t, f.node(1).AbandonWithID(1<<28))
	f.awaitRecovery()
	f.write(1, 2)
	was := f.node(1).Identity()

	f.crash(0)
	f.disks[0] = friday
	f.start(0)
	f.eventually(func() error {
		if now := f.node(1).Identity(); now != was {
			t.Fatalf("the cluster was %+v, and is now %+v", was, now)
		} else if err := f.node(0).Ready(); err == nil || !strings.Contains(err.Error(), "that the other knows nothing of") {
			return fmt.Errorf("the node with the old disk says %v", err)
		}
		return nil
	})
	f.write(1, 2)
	f.crash(0)
	f.verify()
	f.disks[0] = emptyDisk()
	f.start(0)
	f.settle()
	f.verifyReplicas()
}

func TestAFurtherRecoveryJoinsNodesThatAreEstranged(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.write(0, 2)
	f.wires.isolate(address(0), true)
	must.Do(t, f.node(0).AbandonWithID(10<<28))
	must.Do(t, f.node(1).AbandonWithID(1<<28))
	f.crash(0, 1, 2) // which ends both
	f.start(0, 1, 2)
	f.awaitUnready(0, "that the other knows nothing of")
	must.Do(t, f.node(1).Abandon(f.context(), nil))
	f.settle()
	f.verifyReplicas()
}
