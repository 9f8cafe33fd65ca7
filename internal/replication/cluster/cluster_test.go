package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

func TestSingleNodeNeedsNoConfigurationAndRestartsOnOtherPorts(t *testing.T) {
	t.Parallel()
	f, dir, machines := planFleet(t, 0, cluster.Config{}), t.TempDir(), &toys{files: vfs.NewMem()}
	var identity cluster.Identity
	for run, listen := range []string{"", "127.0.0.1:0", "127.0.0.1:1"} {
		n, err := cluster.Start(cluster.Config{Dir: dir, Listen: listen, TrimBytes: 1 << 10}, machines)
		if err != nil {
			t.Fatal(err)
		}
		f.nodes[0], f.disks[0], f.base.Shards = n, emptyDisk(), 8
		f.write(0, 20)
		f.verify()
		f.eventually(n.Ready)
		if run == 0 {
			identity = n.Identity()
		}
		if got := n.Identity(); got != identity || got.Epoch == 0 || got.Epoch >= 1<<53 || got.Replicas != 1 {
			t.Fatalf("identity is %+v, and was %+v", got, identity)
		}
		if err := n.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestThreeNodesOverTCP(t *testing.T) {
	t.Parallel()
	f := realFleet(t, cluster.Config{Shards: 2})
	f.write(0, 5)
	long := fmt.Sprintf("%x", noise(3<<20)) // so that the snapshot takes several chunks
	_, err := f.node(2).Propose(f.context(), 0, []byte(long))
	must.Do(t, err)
	f.acked[0] = append(f.acked[0], long)
	f.settle()
	must.Do(t, f.node(1).Rebuild(0))
	f.settle()
	f.verifyReplicas()
}

func TestAnyNodeServesAnyShard(t *testing.T) {
	f := newFleet(t, 5, cluster.Config{Shards: 5})
	for _, i := range f.running() {
		f.write(i, 2)
		for shard := range uint32(5) {
			if _, err := f.node(i).Query(f.context(), shard, []byte("bad")); err == nil ||
				err.Error() != errBadQuery.Error() {
				t.Errorf("node %d, shard %d: a bad query gave %v", i, shard, err)
			}
			if leader, replicas := f.node(i).Route(shard); len(replicas) != 3 ||
				leader != "" && !slices.Contains(replicas, leader) {
				t.Errorf("node %d routes shard %d to %s of %v", i, shard, leader, replicas)
			}
		}
	}
	for _, i := range f.running() {
		if _, err := f.put(f.context(), f.node(i), 0, cluster.MaxCommandBytes-16); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := f.put(f.context(), f.node(0), 0, cluster.MaxCommandBytes); !errors.Is(err, cluster.ErrTooLarge) {
		t.Errorf("a command over the limit gave %v", err)
	}
	if _, err := f.put(f.context(), f.node(0), 5, 0); err == nil {
		t.Error("a shard that does not exist took a command")
	}
	f.verify()
}

func TestListsCompareAndAppend(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, TrimBytes: 100})
	for i, step := range []struct {
		after uint64
		item  string
		want  error
	}{
		{0, "a", nil}, {0, "a", nil}, {0, "b", cluster.ErrConflict}, {2, "b", cluster.ErrConflict},
		{1, "b", nil}, {0, "a", nil},
	} {
		if err := f.node(i%3).Append(f.context(), "catalog", step.after, []byte(step.item)); !errors.Is(err, step.want) {
			t.Fatalf("step %d gave %v, want %v", i, err, step.want)
		}
	}
	f.crash(0, 1, 2)
	f.disks[1] = emptyDisk()
	f.start(0, 1, 2)
	f.settle()
	for after, want := range []string{"[a b]", "[b]", "[]", "[]"} {
		items, err := f.node(1).List(f.context(), "catalog", uint64(after))
		if got := fmt.Sprintf("%s", items); err != nil || got != want {
			t.Errorf("after %d: %s, %v; want %s", after, got, err, want)
		}
	}
}

func TestFoundingWaitsForEveryFounder(t *testing.T) {
	t.Parallel()
	f := planFleet(t, 3, cluster.Config{Shards: 1})
	f.start(0, 1)
	f.awaitUnready(0, address(2))
	f.awaitUnready(1, address(2))
	f.start(2)
	f.write(2, 1)
}

func TestEmptyDisksNeverFoundASecondCluster(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	identity := f.node(0).Identity()
	f.crash(0, 1, 2)
	f.disks[0], f.disks[1] = emptyDisk(), emptyDisk()
	f.start(0, 1)
	f.awaitUnready(0, address(2))
	f.start(2)
	<-f.node(0).Formed()
	if got := f.node(0).Identity(); got != identity {
		t.Fatalf("identity is %+v, and was %+v", got, identity)
	}
}

func TestRequestsOutliveTheirLeader(t *testing.T) {
	f := newFleet(t, 4, cluster.Config{Shards: 1})
	leader, second, third := f.roles(0)
	outsider := 0 + 1 + 2 + 3 - leader - second - third
	f.write(outsider, 1)
	f.wires.isolate(address(leader), true)
	f.write(outsider, 1)
	f.write(second, 1)

	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	if answer, err := f.node(leader).Query(ctx, 0, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a leader that is cut off answered %s, %v", answer, err)
	}
	f.wires.isolate(address(leader), false)
	f.verify()
}

func TestPowerLossOfEveryNode(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 3, TrimBytes: 2 << 10})
	for range 2 {
		f.write(1, 30)
		f.crash(0, 1, 2)
		f.start(0, 1, 2)
		f.verify()
	}
}

func TestDrainHandsOverEveryGroup(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 6})
	f.eventually(func() error {
		if err := f.node(0).Drain(f.context()); err != nil {
			return err
		}
		status, err := f.node(0).Status(f.context())
		if err == nil && (status.Nodes[0].Leaders > 0 || status.Directory.Leader == address(0)) {
			return errors.New("the drained node still leads")
		}
		return err
	})
	f.write(0, 1)
	f.crash(0)
	f.start(0)
	if leaders := f.settle().Nodes[0].Leaders; leaders != 2 {
		t.Errorf("the restarted node leads %d shards of 6", leaders)
	}
}

func TestForeignDirectoriesAreRefusedAndLeftUntouched(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.crash(0, 1, 2)
	foreign := f.disks[2]
	clear(f.disks)
	f.start(0, 1, 2)
	f.settle()
	f.crash(2)
	f.disks[2] = foreign
	before := foreign.memory.String()

	f.eventually(func() error { return wantError(cluster.Check(f.config(2)), "the seeds are cluster") })
	moved := f.config(2)
	moved.Advertise = address(7)
	if err := wantError(cluster.Check(moved), "belongs to the cluster node"); err != nil {
		t.Error(err)
	}
	if after := foreign.memory.String(); after != before {
		t.Errorf("the directory changed from\n%s\nto\n%s", before, after)
	}
	f.start(2)
	f.awaitUnready(2, "the seeds are cluster")
	<-f.node(2).Done()

	newer := f.config(3)
	if err := writeFile(newer.FS, "/data/NODE", []byte("{\"format\":999}\ndf272e99\n")); err != nil {
		t.Fatal(err)
	}
	_, err := cluster.Start(newer, nil)
	if err := wantError(err, "has format 999"); err != nil {
		t.Error(err)
	}
	if names, _ := newer.FS.List("/data"); len(names) != 1 {
		t.Errorf("the directory now holds %v", names)
	}
}

func TestADirectoryOfAnOlderFormatIsRefused(t *testing.T) {
	f := planFleet(t, 1, cluster.Config{})
	older, line := f.config(0), `{"format":3}`
	must.Do(t, writeFile(older.FS, "/data/NODE", fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE([]byte(line)))))
	_, err := cluster.Start(older, nil)
	must.Do(t, wantError(err, "has format 3"))
}

func wantError(err error, text string) error {
	if err == nil || !strings.Contains(err.Error(), text) {
		return fmt.Errorf("got %v, want an error with %q", err, text)
	}
	return nil
}

func TestSmallCommandsPassLargeOnesFromAnyNumberOfNodes(t *testing.T) {
	checkSmallCommandsPass(t, cluster.Config{Shards: 1}, 2)
}

func TestSmallCommandsWaitBehindOnlyOneThatStalls(t *testing.T) {
	checkSmallCommandsPass(t, cluster.Config{Shards: 1, Stalls: func(command []byte) bool { return len(command) > 1000 }}, 1)
}

// checkSmallCommandsPass proposes six large commands, of which only so many may enter the log ahead of a small one.
func checkSmallCommandsPass(t *testing.T, config cluster.Config, ahead uint64) {
	f := newFleet(t, 3, config)
	leader, second, third := f.roles(0)
	f.write(leader, 1)
	_, before := f.node(leader).LogRange(0)
	var all sync.WaitGroup
	propose := func(via, padding int) {
		all.Go(func() {
			if _, err := f.put(f.context(), f.node(via), 0, padding); err != nil {
				t.Error(err)
			}
		})
	}
	awaitLogged := func(want uint64) {
		f.eventually(func() error {
			if _, last := f.node(leader).LogRange(0); last-before != want {
				return fmt.Errorf("%d commands are in the log, want %d", last-before, want)
			}
			return nil
		})
	}

	func() {
		f.toys[leader].applying.Lock()
		defer f.toys[leader].applying.Unlock()
		for _, via := range []int{leader, second, third, leader, second, third} {
			propose(via, 100<<10)
		}
		awaitLogged(ahead)
		propose(second, 100)
		awaitLogged(ahead + 1)
	}()
	all.Wait()
	f.verifyReplicas()
}
