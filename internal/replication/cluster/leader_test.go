package cluster_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

func TestACallReachesTheLeaderThroughAFailover(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 1}, func(f *fleet) {
		leader, second, _ := f.roles(0)
		for _, i := range f.running() {
			n := f.node(i)
			n.HandleAtLeader(func(ctx context.Context, shard uint32, word []byte) ([]byte, error) {
				if _, err := n.ProposeHere(ctx, shard, n.Identity().Epoch, word); err != nil {
					return nil, fmt.Errorf("wrapped: %w", err)
				}
				return []byte(address(i)), nil
			})
		}
		if by := string(must.Get(f.node(second).CallLeader(f.context(), 0, []byte("first")))); by != address(leader) {
			t.Errorf("%s answered, and %s leads", by, address(leader))
		}
		if _, err := f.node(second).ProposeHere(f.context(), 0, f.node(second).Identity().Epoch, []byte("stray")); err != cluster.ErrNotLeader {
			t.Errorf("a follower's own proposal gives %v", err)
		}
		f.crash(leader)
		if by := string(must.Get(f.node(second).CallLeader(f.context(), 0, []byte("second")))); by == address(leader) {
			t.Errorf("%s answered after its crash", by)
		}
		words := string(must.Get(f.node(second).Query(f.context(), 0, nil)))
		if !strings.Contains(words, "first") || !strings.Contains(words, "second") || strings.Contains(words, "stray") {
			t.Errorf("the shard has %s", words)
		}
	})
}

func TestDatedEpochsRiseWithEachRecovery(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 1, Format: cluster.DatedFormat}, func(f *fleet) {
		leader, second, _ := f.roles(0)
		first := f.node(leader).Identity().Epoch
		if age := time.Since(time.UnixMilli(int64(first))); age < 0 || age > time.Hour {
			t.Errorf("the first epoch is %v old", age)
		}
		for range 2 {
			must.Do(t, f.node(second).Abandon(f.context(), nil))
			time.Sleep(2 * cluster.DirectiveLifetime)
		}
		leader, _, _ = f.roles(0)
		for _, i := range f.running() {
			if epochs := f.node(i).Epochs(); len(slices.Compact(slices.Clone(epochs))) != 3 || !slices.IsSorted(epochs) ||
				epochs[0] != first || epochs[2] != f.node(leader).Identity().Epoch {
				t.Errorf("node %d has the epochs %v", i, epochs)
			}
		}
		if _, err := f.node(leader).ProposeHere(f.context(), 0, first, []byte("late")); err != cluster.ErrNotLeader {
			t.Errorf("a proposal of the first epoch gives %v", err)
		}
		f.crash(second)
		older := f.config(second)
		if older.Format = 0; cluster.Check(older) == nil {
			t.Error("a release of the earlier format would open the directory")
		}
	})
}

func TestOnlyAProposalThatMayUseTheReserveIsTakenOnALowDisk(t *testing.T) {
	f := newFleet(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	n := f.node(0)
	f.write(0, 1)
	f.disks[0].low.Store(true)
	f.awaitStatus("a low disk", func(s cluster.Status) bool { return s.Nodes[0].Problem == "disk nearly full" })
	if _, err := n.ProposeHere(f.context(), 0, n.Identity().Epoch, []byte("plain")); err == nil {
		t.Error("a plain proposal has used the reserve")
	}
	must.Get(n.ProposeHere(cluster.WithReserve(f.context()), 0, n.Identity().Epoch, []byte("release")))
}
