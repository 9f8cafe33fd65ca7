package node_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/scrub"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const fernhollowMigrations = "../../examples/fernhollow/migrations"

// startOneShard starts three nodes with one shard, and with a logger that may be nil.
func startOneShard(t *testing.T, logger *slog.Logger) []nodetest.Node {
	return nodetest.Start(t, 3, func(config *node.Config) {
		config.Cluster.Shards, config.Cluster.Logger, config.Migrations = 1, logger, must.Get(migration.Load(fernhollowMigrations))
	})
}

// proposeCreate proposes an edit until it has a result, or ctx ends. With a retry, it says that it retries a held edit, but
// not which, and every replica panics.
func proposeCreate(ctx context.Context, n nodetest.Node, retry uint64) space.Result {
	op := lens.Op{Kind: lens.Create, Table: must.Get(migration.Catalog(fernhollowMigrations)).Version(1).Table("inspections").Slot, ID: "x"}
	run := space.Run{Space: "north:crew", Launch: 1, Seq: 1, Version: 1, Edits: wire.MakeEdits(string((&wire.Edit{Ops: []lens.Op{op}}).Append(nil)))}
	for ctx.Err() == nil {
		command := (&space.Batch{Author: "tablet", Caller: 1, Runs: []space.Run{run}, Retry: retry}).Command()
		if answer, err := n.Cluster.Propose(ctx, 0, command); err == nil {
			if result := must.Get(space.DecodeResult(answer)); result.Refusal != space.Behind {
				return result
			}
		}
	}
	return space.Result{}
}

func TestAnEntryOnWhichEveryReplicaPanicsStopsNone(t *testing.T) {
	t.Parallel()
	n := startOneShard(t, nil)[0]
	if result := proposeCreate(t.Context(), n, 1); result.Refusal != space.Faulted {
		t.Fatalf("the result is %+v", result)
	}
	if result := proposeCreate(t.Context(), n, 0); result.Refusal != space.NotRefused {
		t.Fatalf("the next edit gets %+v", result)
	}
	_, replicas := n.Cluster.Route(0)
	for _, address := range replicas {
		for digest := (scrub.Digest{}); digest.Head != 1; {
			digest, _ = scrub.Ask(t.Context(), n.Cluster, address, 0, "north:crew")
		}
	}
}

// A logWatcher is given each line of a log.
type logWatcher func(line string)

func (w logWatcher) Write(line []byte) (int, error) {
	w(string(line))
	return len(line), nil
}

func TestNodesThatWaitForAMissingReplicaRefuseNothingAndCanStop(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	nodes := startOneShard(t, slog.New(slog.NewTextHandler(logWatcher(func(line string) {
		if strings.Contains(line, "has been refused") {
			t.Error(line)
		}
		if strings.Contains(line, "a command cannot be applied") {
			cancel()
		}
	}), nil)))
	// It keeps its vote, so it cannot be done without.
	nodes[2].Cluster.Peers().Handle("cluster.decider", func(context.Context, []byte) ([]byte, error) { return nil, net.ErrClosed })
	if result := proposeCreate(ctx, nodes[0], 1); result.Refusal != space.NotRefused {
		t.Errorf("the result is %+v", result)
	}
}

func TestAnOperatorCanEndTheWaitForAReplicaThatIsGone(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	waiting, waits := context.WithCancel(ctx)
	nodes := startOneShard(t, slog.New(slog.NewTextHandler(logWatcher(func(line string) {
		if strings.Contains(line, "a command cannot be applied") {
			waits()
		}
	}), nil)))
	gone := nodes[2].Cluster
	gone.Peers().Handle("cluster.decider", func(context.Context, []byte) ([]byte, error) { return nil, net.ErrClosed })
	proposeCreate(waiting, nodes[0], 1)
	must.Do(t, gone.Close())
	must.Do(t, nodes[0].Cluster.Abandon(ctx, []string{gone.Self().Address}))
	if proposeCreate(ctx, nodes[0], 0); ctx.Err() != nil {
		t.Error("the shard takes no edit")
	}
}

// The node's state is from before a command that is in its log. For all it knows, it applied and acknowledged that before it stopped.
func TestANodeThatFailsOnACommandAsItReplaysItsLogRefusesItOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir, earlier := t.TempDir(), t.TempDir()
	state := filepath.Join(dir, "state")
	start := func(watch logWatcher) nodetest.Node {
		return nodetest.Node{Node: must.Get(node.Start(node.Config{Verifier: auth.Open{}, Migrations: must.Get(migration.Load(fernhollowMigrations)),
			Cluster: cluster.Config{Dir: dir, Shards: 1, Logger: slog.New(slog.NewTextHandler(watch, nil))}}))}
	}
	n := start(func(string) {})
	proposeCreate(ctx, n, 0)
	must.Do(t, n.Close())
	must.Do(t, os.CopyFS(earlier, os.DirFS(state)))
	n = start(func(string) {})
	if result := proposeCreate(ctx, n, 1); result.Refusal != space.Faulted {
		t.Errorf("a new command gets %+v", result)
	}
	must.Do(t, errors.Join(n.Close(), os.RemoveAll(state), os.CopyFS(state, os.DirFS(earlier))))

	said := make(chan string, 8)
	n = start(func(line string) {
		if strings.Contains(line, "cannot be applied") {
			said <- line
		}
	})
	defer n.Close()
	select {
	case line := <-said:
		if !strings.Contains(line, "may have been acknowledged") {
			t.Fatal(line)
		}
	case <-ctx.Done():
		t.Fatal("it has not replayed the command")
	}
	must.Do(t, n.Cluster.Abandon(ctx, nil))
	if proposeCreate(ctx, n, 0); ctx.Err() != nil {
		t.Error("the shard takes no edit")
	}
}

func TestAVoterThatWaitsForACopyDoesNotHoldUpARefusal(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	nodes := startOneShard(t, nil)
	proposeCreate(ctx, nodes[0], 0)
	follower := slices.IndexFunc(nodes, func(n nodetest.Node) bool { return !n.Cluster.Leads(0) })
	for _, n := range nodes {
		n.Cluster.Peers().HandleStream("cluster.copy", func(context.Context, *peer.Stream) {})
	}
	must.Do(t, nodes[follower].Cluster.Rebuild(0))
	for nodes[follower].Cluster.Current(0) && pause.For(ctx, time.Millisecond) {
	}
	if result := proposeCreate(ctx, nodes[(follower+1)%3], 1); result.Refusal != space.Faulted {
		t.Errorf("the result is %+v", result)
	}
}

// A cuttableConn fails while its cut is set.
type cuttableConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cuttableConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func TestAReplicaThatHasLostItsVoteNeitherHoldsUpARefusalNorTriesTheCommand(t *testing.T) {
	t.Parallel()
	var cut, missed atomic.Bool
	var away string
	nodes := nodetest.Start(t, 3, func(config *node.Config) {
		c := &config.Cluster
		c.Shards, config.Migrations, away = 1, must.Get(migration.Load(fernhollowMigrations)), c.Seeds[2]
		self, away := c.Listener.Addr().String(), away
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err == nil && (self == away || addr == away) {
				conn = cuttableConn{conn, &cut}
			}
			return conn, err
		}
		if self == away {
			c.Logger = slog.New(slog.NewTextHandler(logWatcher(func(line string) {
				if strings.Contains(line, "a panic was contained") {
					t.Error("it has tried the command")
				}
				missed.CompareAndSwap(false, strings.Contains(line, "have refused a command without this one"))
			}), nil))
		}
	})
	n := nodes[0]
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	await := func(what string, done func(cluster.Status) bool) {
		t.Helper()
		for status, _ := n.Cluster.Status(ctx); len(status.Placement) == 0 || !done(status); status, _ = n.Cluster.Status(ctx) {
			if !pause.For(ctx, 10*time.Millisecond) {
				t.Fatal("still waiting for " + what)
			}
		}
	}
	await("the cluster to settle", settled)
	cut.Store(true)
	await("the demotion", func(s cluster.Status) bool {
		return slices.ContainsFunc(s.Placement[0].Replicas, func(r cluster.ReplicaStatus) bool { return r.Address == away && !r.Voter })
	})
	if result := proposeCreate(ctx, n, 1); result.Refusal != space.Faulted {
		t.Fatalf("the result is %+v", result)
	}
	proposeCreate(ctx, n, 0)
	cut.Store(false)
	await("it to take a copy", func(s cluster.Status) bool { return s.Settled && missed.Load() })
	if digest, err := scrub.Ask(ctx, n.Cluster, away, 0, "north:crew"); digest.Head != 1 {
		t.Errorf("it has %+v, %v", digest, err)
	}
}

func TestANodeWhoseStoreCannotBeWrittenStops(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	n := must.Get(node.Start(node.Config{Verifier: auth.Open{}, Migrations: must.Get(migration.Load(fernhollowMigrations)), Cluster: cluster.Config{
		Dir: t.TempDir(), Shards: 1, TrimBytes: 1 << 10, // so that the store is soon flushed
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				return syscall.EIO
			}
			return nil
		})),
	}}))
	defer n.Close()
	defer broken.Store(false)
	proposeCreate(t.Context(), nodetest.Node{Node: n}, 0)
	broken.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ctx.Err() == nil && n.Cluster.Err() == nil {
		_, _ = n.Cluster.Propose(ctx, 0, (&space.Batch{Author: "tablet", Caller: 1}).Command())
	}
	if err := n.Cluster.Err(); err == nil || !strings.Contains(err.Error(), "the disk has failed") {
		t.Errorf("the node has the error %v", err)
	}
}
