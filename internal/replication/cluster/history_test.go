package cluster_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// simulated runs a test on a cluster with a simulated clock, so that waits are exact and cost nothing.
func simulated(t *testing.T, founders int, base cluster.Config, test func(f *fleet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := planFleet(t, founders, base)
		defer func() {
			f.crash(f.running()...)
			time.Sleep(time.Minute) // for what the nodes left to time out
		}()
		f.zones = map[int]string{}
		for i := range founders {
			f.zones[i] = "first"
			f.start(i)
		}
		f.settle()
		test(f)
	})
}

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
	simulated(t, 3, cluster.Config{Shards: 3}, func(f *fleet) {
		f.spreadOverZones()
		f.write(0, 3)
		was := f.node(3).Identity()
		f.crash(0, 1, 2)
		for i := range 3 {
			f.disks[i] = emptyDisk()
		}
		f.start(0, 1, 2)
		if <-f.node(0).Formed(); f.node(0).Identity() != was {
			f.t.Fatalf("the cluster was %+v, and the seeds are %+v", was, f.node(0).Identity())
		}
		f.verify()
		f.settle()
		f.verifyReplicas()
	})
}

func TestAZoneThatIsPutBackToBeforeTheClusterGrewLosesNothing(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 3}, func(f *fleet) {
		f.write(0, 3)
		old := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
		f.spreadOverZones()
		f.write(0, 3)
		f.crash(0, 1, 2)
		for i := range 3 {
			f.disks[i] = old[i]
		}
		unheard := func(cut bool) {
			for i := range 6 {
				f.wires.sever(address(i%3), address(3+i/3), cut)
			}
		}
		unheard(true)
		time.AfterFunc(time.Second, func() { unheard(false) })
		f.start(0, 1, 2)
		f.write(0, 1)
		f.verify()
		f.settle()
		f.verifyReplicas()
	})
}

// The history that was given up has more elections behind it, and a map with a higher revision.
func TestADiskFromBeforeARecoveryDoesNotOverruleTheOthers(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 8}, func(f *fleet) {
		f.write(0, 2)
		monday := []*disk{f.disks[0].synced(), f.disks[1].synced(), f.disks[2].synced()}
		for i := range 4 {
			f.crash(0, 1, 2)
			f.start(0, 1, 2)
			f.write(0, 5)
			must.Do(f.t, f.node(0).AddNode(f.context(), address(10+i)))
		}
		f.crash(0, 1, 2)
		friday := f.disks[0]
		for i := range 3 {
			f.disks[i] = monday[i]
		}
		clear(f.acked)
		f.start(0, 1, 2)
		f.settle()
		must.Do(f.t, f.node(1).Abandon(f.context(), nil))
		time.Sleep(15 * time.Second)
		f.write(1, 1)

		f.crash(0)
		f.disks[0] = friday
		f.start(0)
		time.Sleep(5 * time.Second)
		if nodes := f.settle().Nodes; len(nodes) != 3 {
			f.t.Errorf("the map that was given up is back, with the nodes %+v", nodes)
		}
		f.verify()
		f.verifyReplicas()
	})
}

func TestANodeThatListsOnlyItselfKnowsThatOthersHaveCopies(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 1}, func(f *fleet) {
		f.write(0, 3)
		f.crash(0)
		f.base.Seeds = []string{address(0)}
		if only, err := cluster.HoldsOnlyCopy(f.config(0)); only || err != nil {
			f.t.Errorf("HoldsOnlyCopy() = %v, %v", only, err)
		}
		harms["damaged log"](f.t, f.disks[0], nil)
		f.start(0)
		f.settle()
		f.verifyReplicas()
	})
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
