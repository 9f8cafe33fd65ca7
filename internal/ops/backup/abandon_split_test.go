package backup_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// stallSplit begins to split a shard while its node is down, and returns that node.
func (s *site) stallSplit(shard uint32) *local.Node {
	parent := s.holderOf(shard)
	must.Do(s.t, errors.Join(parent.Kill(), s.away(parent).SplitShard(s.ctx, shard)))
	return parent
}

// away returns the site as it is reached through the other nodes.
func (s *site) away(n *local.Node) *site {
	others := s.cluster.Only(func(other *local.Node) bool { return other != n })
	return &site{&admin.Client{URLs: others.URLs(), Patience: patience}, s.t, s.ctx, s.cluster}
}

func (s *site) awaitShards(count int) {
	s.eventually("the split is finished", func() bool { return must.Get(s.Cluster(s.ctx)).Shards == count })
}

// awaitAttempt returns once a new shard's leader has had time to begin the split, and so is waiting for the parent.
func (s *site) awaitAttempt(child uint32) {
	s.eventually("the new shard has a leader", func() bool {
		shards := must.Get(s.Cluster(s.ctx)).Placement
		return len(shards) > int(child) && shards[child].Leader != ""
	})
	time.Sleep(500 * time.Millisecond)
}

func TestAbandonFillsAParentBeforeItsSplitGoesOn(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 4, Shards: 1, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
	spaces, first := s.fill(), s.holderOf(0)
	saved := s.copyDisk(first)
	s.run(true, "Done", "cluster", "split", "0")
	s.putBack(map[*local.Node]string{first: saved, s.stallSplit(1): ""})
	s.abandon(true, "The cluster serves")
	s.awaitShards(3)
	s.serves(spaces, func(string) int { return 1 })
}

// The child has its copy, and the disks that are put back have the split under way and the parent not yet frozen.
func TestAbandonTakesNoEditThatAnUnfinishedSplitWouldDrop(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 1, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
	spaces, directory := s.fill(), s.nodeAt(must.Get(s.Cluster(s.ctx)).Directory.Leader)
	parent := s.stallSplit(0)
	disks := map[*local.Node]string{parent: s.copyOf(parent), directory: s.copyOf(directory)}
	must.Do(t, errors.Join(s.cluster.Start(), s.cluster.WaitReady(s.ctx)))
	s.awaitShards(2)
	child := s.holderOf(1)
	must.Do(t, child.Kill())
	s.putBack(disks)

	s.away(child).abandon(false, "some shards still have no leader")
	s.away(child).isClosed()
	must.Do(t, errors.Join(child.Start(), child.WaitReady(s.ctx)))
	s.serves(spaces, func(string) int { return 1 })
	s.awaitShards(2)
	for _, name := range spaces {
		if records := must.Get(s.AllRecords(s.ctx, name, "inspections", 1)); len(records) != 2 {
			t.Errorf("%s has %v", name, records)
		}
	}
}

func TestASplitLongAfterARecoveryNeedsNoUnrelatedShard(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 2, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
	s.abandon(true, "The cluster serves")
	unrelated := s.holderOf(1)
	must.Do(t, errors.Join(unrelated.Kill(), s.away(unrelated).SplitShard(s.ctx, 0)))
	s.away(unrelated).awaitShards(3)
}

func TestASplitWaitsUntilARestoreHasFilledItsParentAgain(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 1, Migrations: migrations})
	spaces, dir := old.fill(), old.backUpTo()
	s := start(t, local.Config{Nodes: 3, Shards: 1, Replicas: 1})
	s.run(true, "Restored backup", "restore", dir)
	s.putBack(map[*local.Node]string{s.stallSplit(0): ""})
	s.awaitAttempt(1)
	s.abandon(false, "To refill from backup")
	s.eventually("the split has tried", func() bool {
		return must.Get(s.Cluster(s.ctx)).Shards == 2 || slices.ContainsFunc(s.cluster.Nodes, func(n *local.Node) bool {
			return bytes.Contains(must.Get(os.ReadFile(n.LogFile())), []byte("have yet to be filled"))
		})
	})
	s.run(true, "Filled shard 0 again", "restore", dir)
	s.awaitShards(2)
	s.serves(spaces, func(string) int { return 1 })
}
