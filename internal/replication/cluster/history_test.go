package cluster_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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

// The history that was given up has more elections behind it, and a map with a higher revision.
func TestADiskFromBeforeARecoveryDoesNotOverruleTheOthers(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 8})
	f.write(0, 2)
	monday := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
	for i := range 2 {
		f.crash(0, 1, 2)
		f.start(0, 1, 2)
		f.write(0, 5)
		must.Do(t, f.node(0).AddNode(f.context(), address(10+i)))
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
	f.eventually(func() error { // until the recovery has lapsed, and the map has leapt
		if f.node(1).Recovering() || f.node(2).Recovering() {
			return errors.New("the recovery is not over")
		}
		return nil
	})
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
	f.eventually(func() error {
		if f.node(1).Recovering() || f.node(2).Recovering() {
			return errors.New("the recovery is not over")
		}
		return nil
	})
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
