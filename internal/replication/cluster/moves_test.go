package cluster_test

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

var manyNodes = flag.Int("cluster.nodes", 7, "nodes in TestFormBalanceAndRepair")

// spread returns the least and the most that a count comes to on the live nodes.
func spread(s cluster.Status, count func(cluster.NodeStatus) int) (least, most int) {
	var counts []int
	for _, n := range s.Nodes {
		if n.Live {
			counts = append(counts, count(n))
		}
	}
	if len(counts) == 0 {
		return 0, 0
	}
	return slices.Min(counts), slices.Max(counts)
}

func replicaCount(n cluster.NodeStatus) int { return n.Replicas }
func leaderCount(n cluster.NodeStatus) int  { return n.Leaders }

// acrossZones reports whether no shard has two replicas in a zone.
func acrossZones(s cluster.Status) bool {
	return !slices.ContainsFunc(s.Placement, func(shard cluster.ShardStatus) bool {
		zones := map[int]bool{}
		for _, r := range shard.Replicas {
			zones[indexOf(r.Address)%3] = true
		}
		return len(zones) < len(shard.Replicas)
	})
}

// balanced allows a spread of two replicas in a zone, since the directory's are not counted.
func balanced(s cluster.Status) bool {
	for zone := range 3 {
		inZone := s
		inZone.Nodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(n cluster.NodeStatus) bool {
			return indexOf(n.Address)%3 != zone
		})
		if least, most := spread(inZone, replicaCount); most-least > 2 {
			return false
		}
	}
	least, most := spread(s, leaderCount)
	return s.Settled && acrossZones(s) && most-least <= 1
}

// Run it with -cluster.nodes=150 -v for a large cluster.
func TestFormBalanceAndRepair(t *testing.T) {
	t.Parallel()
	total, start := *manyNodes, time.Now()
	founders, victims := total-max(1, total/5), max(1, total/30)
	f := planFleet(t, founders, cluster.Config{Shards: 2 * total, DeadAfter: 3 * time.Second})
	reach := func(what string, live int) {
		s := f.awaitStatus(what, func(s cluster.Status) bool { return len(s.Nodes) >= live && balanced(s) })
		fewest, most := spread(s, replicaCount)
		fewestLed, mostLed := spread(s, leaderCount)
		t.Logf("%s: %.1f s; %d live nodes, each with %d-%d replicas and leading %d-%d",
			what, time.Since(start).Seconds(), live, fewest, most, fewestLed, mostLed)
		f.write(f.running()[0], 1)
		start = time.Now()
	}
	for i := range founders {
		f.start(i)
	}
	reach("formed", founders)
	for i := founders; i < total; i++ {
		f.start(i)
	}
	reach("grown", total)
	for i := range victims {
		f.crash(3 * i) // all in one zone, so that every shard keeps a quorum
	}
	reach("repaired", total-victims)
	f.verifyReplicas()
}

func holds(s cluster.Status, i int) bool {
	return slices.ContainsFunc(append(s.Placement, s.Directory), func(shard cluster.ShardStatus) bool {
		return slices.ContainsFunc(shard.Replicas, func(r cluster.ReplicaStatus) bool { return r.Address == address(i) })
	})
}

// replace starts a new node, and removes an old one.
func (f *fleet) replace(old, new int) {
	f.t.Helper()
	f.start(new)
	f.eventually(f.node(new).Ready)
	must.Do(f.t, f.node(new).RemoveNodes(f.context(), address(old)))
}

func (f *fleet) awaitGone(i int) {
	f.t.Helper()
	f.awaitStatus("a node to leave", func(s cluster.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n cluster.NodeStatus) bool { return n.Address == address(i) })
	})
}

func TestARefusedChangeOfSeveralNodesChangesNone(t *testing.T) {
	f := newFleet(t, 4, cluster.Config{Shards: 1})
	n, ctx := f.node(0), f.context()
	for i, err := range []error{
		n.RemoveNodes(ctx, address(2), address(3)), n.RemoveNodes(ctx, address(2), "mistyped:1"), n.AddNodes(ctx, address(9), "no port"),
	} {
		if !errors.Is(err, cluster.ErrRefused) {
			t.Errorf("change %d gave %v", i, err)
		}
	}
	nodes := must.Get(n.Status(ctx)).Nodes
	if len(nodes) != 4 || slices.ContainsFunc(nodes, func(n cluster.NodeStatus) bool { return n.Leaving || n.Address == address(9) }) {
		t.Errorf("the nodes are %+v", nodes)
	}
}

func TestRemoveAndAddAgain(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 2})
	f.write(0, 5)
	if err := f.node(0).RemoveNodes(f.context(), address(2)); !errors.Is(err, cluster.ErrRefused) {
		t.Fatalf("removing one of three nodes gave %v", err)
	}
	f.replace(2, 5)
	f.awaitGone(2)
	f.awaitUnready(2, "removed")
	f.eventually(func() error {
		if content, _ := readFile(f.disks[2], toyPath(0)); string(content) != "{}" {
			return errors.New("the removed node keeps its state")
		}
		return nil
	})
	must.Do(t, f.node(1).AddNodes(f.context(), address(2)))
	f.awaitStatus("the node to be used again", func(s cluster.Status) bool { return s.Settled && holds(s, 2) })
	f.verifyReplicas()
}

// Node 3 takes replicas from node 0. With either it or a bystander gone, node 0 must keep them.
func TestRemovingADeadNodeDuringARebalance(t *testing.T) {
	t.Parallel()
	for who, victim := range map[string]int{"a bystander": 1, "the new node": 3} {
		t.Run(who, func(t *testing.T) {
			f := newFleet(t, 3, cluster.Config{Shards: 8, DeadAfter: 3 * time.Second})
			f.write(2, 5)
			f.start(3)
			f.awaitStatus("a move", func(s cluster.Status) bool { return holds(s, 3) })
			f.crash(victim)
			must.Do(t, f.node(2).RemoveNodes(f.context(), address(victim)))
			f.awaitGone(victim)
			f.settle()
			f.verifyReplicas()
		})
	}
}

// A disk from before the moves lists members that have all been replaced since.
func TestOldDiskWithAnOldMemberList(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.write(0, 5)
	old := f.disks[0].synced()
	f.replace(1, 4)
	f.replace(2, 5)
	f.awaitGone(1)
	f.awaitGone(2)
	f.write(0, 5)
	f.crash(0, 1, 2, 4, 5)

	// The three founders are together again, and two of them know that they no longer count.
	f.disks[0] = old
	f.start(0, 1, 2)
	f.awaitUnready(0, address(4))
	f.refusesFor(2*time.Second, 0)
	f.start(4, 5)
	f.verify()
	f.verifyReplicas()
}

func TestMoveSurvivesRestartsAtEachStage(t *testing.T) {
	t.Parallel()
	stages := map[string]func(cluster.ReplicaStatus) bool{
		"listed":   func(cluster.ReplicaStatus) bool { return true },
		"promoted": func(r cluster.ReplicaStatus) bool { return r.Voter },
	}
	for stage, reached := range stages {
		for who, crashed := range map[string][]int{"the new node": {3}, "all": {0, 1, 2, 3}} {
			t.Run(stage+", "+who, func(t *testing.T) {
				f := newFleet(t, 3, cluster.Config{Shards: 1})
				f.write(1, 5)
				old := f.disks[1].synced()
				f.replace(0, 3)
				f.awaitStatus("the move", func(s cluster.Status) bool {
					return slices.ContainsFunc(s.Placement[0].Replicas, func(r cluster.ReplicaStatus) bool {
						return r.Address == address(3) && reached(r)
					})
				})
				f.write(1, 5)
				f.crash(crashed...)
				if len(crashed) > 1 {
					f.disks[1] = old
				}
				f.start(crashed...)
				f.awaitGone(0)
				f.verify()
				f.verifyReplicas()
			})
		}
	}
}
