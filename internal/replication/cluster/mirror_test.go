package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// directoryRoles returns the nodes that have a replica of the directory, and the others.
func (f *fleet) directoryRoles() (members, others []int) {
	for _, r := range f.settle().Directory.Replicas {
		members = append(members, indexOf(r.Address))
	}
	return members, slices.DeleteFunc(f.running(), func(i int) bool { return slices.Contains(members, i) })
}

// spreadFleet returns six nodes that all have a mirror with one item.
func spreadFleet(t *testing.T) *fleet {
	f := newFleet(t, 6, cluster.Config{Shards: 12})
	for _, i := range f.running() {
		f.eventually(func() error { return f.node(i).Require(cluster.Gate{Protocol: 21}) })
	}
	must.Do(t, f.node(0).Append(f.context(), "list", 0, []byte("first")))
	for _, i := range f.running() {
		f.eventually(func() error { return f.node(i).UpdateMirror(f.context()) })
	}
	return f
}

// The second item is acknowledged by two of the directory's three replicas. One of those stays away, and the other has an old disk.
func TestListsOutlastAPowerCutWithANodeMissingAndADiskPutBack(t *testing.T) {
	f := spreadFleet(t)
	members, others := f.directoryRoles()
	missing, putBack, lagging := members[0], members[1], members[2]
	old := f.disks[putBack].synced()
	f.wires.isolate(address(lagging), true)
	must.Do(t, f.node(missing).Append(f.context(), "list", 1, []byte("second")))
	f.crash(f.running()...)
	f.disks[putBack] = old

	f.start(append(others, putBack, lagging)...)
	for _, i := range f.running() {
		if items := must.Get(f.node(i).Recall(f.context(), "list", 1)); len(items) != 1 || string(items[0]) != "second" {
			t.Errorf("node %d recalls %q", i, items)
		}
	}

	f.start(missing)
	must.Do(t, f.node(lagging).Append(f.context(), "list", 2, []byte("third")))
	for _, i := range f.running() {
		must.Do(t, f.node(i).UpdateMirror(f.context()))
		if items := must.Get(f.node(i).Recall(f.context(), "list", 0)); len(items) != 3 {
			t.Errorf("with the directory back, node %d recalls %q", i, items)
		}
	}
}

func TestAShardsVotersAreTooFewToAnswerForTheDirectory(t *testing.T) {
	f := spreadFleet(t)
	members, _ := f.directoryRoles()
	status := f.settle()
	shard := slices.IndexFunc(status.Placement, func(s cluster.ShardStatus) bool {
		return slices.ContainsFunc(s.Replicas, func(r cluster.ReplicaStatus) bool { return !slices.Contains(members, indexOf(r.Address)) })
	})
	f.crash(f.running()...)
	for _, r := range status.Placement[shard].Replicas {
		f.start(indexOf(r.Address))
	}
	via := f.node(f.running()[0])
	must.Get(f.put(f.context(), via, uint32(shard), 0))
	ctx, cancel := context.WithTimeout(f.context(), 6*time.Second)
	defer cancel()
	if items, err := via.Recall(ctx, "list", 0); err == nil {
		t.Errorf("three mirrors of six have given %q", items)
	}
}

// appendWithout cuts a node off until its mirror stands in, and appends an item.
func (f *fleet) appendWithout(absent, via int) {
	f.wires.isolate(address(absent), true)
	f.eventually(func() error {
		if !f.node(absent).IsOrphaned() {
			return errors.New("the node still waits for the directory")
		}
		return nil
	})
	must.Do(f.t, f.node(via).Append(f.context(), "list", 1, []byte("second")))
}

func (f *fleet) awaitRecall(i, want int) {
	f.eventually(func() error {
		if items, err := f.node(i).Recall(f.context(), "list", 0); len(items) != want {
			return fmt.Errorf("node %d recalls %q, with the error %v", i, items, err)
		}
		return nil
	})
}

func TestANodeThatReturnsWhileTheDirectoryIsDownLearnsFromItsPeers(t *testing.T) {
	f := spreadFleet(t)
	members, others := f.directoryRoles()
	f.appendWithout(others[0], members[0])
	f.crash(members...)
	f.wires.isolate(address(others[0]), false)
	f.awaitRecall(others[0], 2)
}

func TestANodeWithAFullDiskActsOnItemsThatItCannotStore(t *testing.T) {
	f := spreadFleet(t)
	members, others := f.directoryRoles()
	full := others[0]
	f.disks[full].noRoom.Lock()
	defer f.disks[full].noRoom.Unlock()
	f.appendWithout(full, members[0])
	f.wires.isolate(address(full), false)
	f.awaitRecall(full, 2)
	must.Do(t, f.node(members[0]).Append(f.context(), "list", 2, []byte("third")))
	f.awaitRecall(full, 3)

	ctx, cancel := context.WithTimeout(f.context(), time.Second)
	defer cancel()
	if f.node(full).UpdateMirror(ctx) == nil {
		t.Error("the node says that it has stored them")
	}
}
