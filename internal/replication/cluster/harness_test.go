package cluster_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// patience bounds every wait for something that must happen.
const patience = 90 * time.Second

var verbose = flag.Bool("cluster.log", false, "print the nodes' logs")

func TestMain(m *testing.M) {
	// These tests mostly wait for elections, so more can run at once than there are cores.
	if err := flag.Set("test.parallel", "12"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// A fleet is a cluster in one process, and a record of the words that it has acknowledged.
type fleet struct {
	starved sync.Map // the addresses of nodes whose hosts steal their time
	crowded sync.Map // and of those that have far too much to do

	t     testing.TB
	wires *wires
	base  cluster.Config
	disks map[int]*disk
	toys  map[int]*toys
	zones map[int]string // of the nodes that are not in the usual one
	words atomic.Int64

	mu    sync.Mutex
	nodes map[int]*cluster.Node
	acked map[uint32][]string
}

func address(i int) string { return fmt.Sprintf("node%03d:1", i) }

func indexOf(addr string) int {
	i, _ := strconv.Atoi(addr[len("node") : len(addr)-len(":1")])
	return i
}

// planFleet prepares a cluster with the given founders, and starts none of them.
func planFleet(t testing.TB, founders int, base cluster.Config) *fleet {
	f := &fleet{
		t: t, base: base, wires: &wires{listeners: map[string]*socket{}, cut: map[string]bool{}},
		disks: map[int]*disk{}, toys: map[int]*toys{},
		nodes: map[int]*cluster.Node{}, acked: map[uint32][]string{},
	}
	for i := range founders {
		f.base.Seeds = append(f.base.Seeds, address(i))
	}
	if base.Logger == nil {
		f.base.Logger = must.Logger(t)
	}
	t.Cleanup(func() { f.crash(f.running()...) })
	return f
}

// newFleet starts a cluster, and waits until it has settled.
func newFleet(t *testing.T, founders int, base cluster.Config) *fleet {
	t.Parallel()
	f := planFleet(t, founders, base)
	for i := range founders {
		f.start(i)
	}
	f.settle()
	return f
}

// realFleet starts three nodes on real sockets and directories. They cannot be restarted.
func realFleet(t testing.TB, base cluster.Config) *fleet {
	dir := t.TempDir()
	f := planFleet(t, 0, base)
	var listeners []net.Listener
	for range 3 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must.Do(t, err)
		listeners, f.base.Seeds = append(listeners, l), append(f.base.Seeds, l.Addr().String())
	}
	f.base.Dir = dir
	for i, l := range listeners {
		c := f.base
		c.Dir, c.Listener, f.disks[i] = filepath.Join(dir, strconv.Itoa(i)), l, emptyDisk()
		if i > 0 {
			c.Metrics = nil
		}
		n, err := cluster.Start(c, &toys{files: f.disks[i]})
		must.Do(t, err)
		f.nodes[i] = n
	}
	return f
}

func (f *fleet) config(i int) cluster.Config {
	if f.disks[i] == nil {
		f.disks[i] = emptyDisk()
	}
	c := f.base
	c.Dir, c.FS, c.Zone = "/data", f.disks[i], cmp.Or(f.zones[i], fmt.Sprintf("zone%d", i%3))
	c.Advertise, c.Dial = address(i), f.wires.dialer(address(i))
	var times cluster.CoreTimes
	c.Cores = func() cluster.CoreTimes {
		times.Busy, times.Idle = times.Busy+1, times.Idle+1
		if _, starved := f.starved.Load(address(i)); starved {
			times.Stolen, times.Idle = times.Stolen+3, times.Idle+1
		}
		if _, crowded := f.crowded.Load(address(i)); crowded {
			times.Busy += 100
		}
		times.Own, times.Share = times.Busy, 1
		return times
	}
	if *verbose {
		c.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", i)
	}
	return c
}

func (f *fleet) start(nodes ...int) {
	f.t.Helper()
	for _, i := range nodes {
		c := f.config(i)
		c.Listener = f.wires.listen(address(i))
		if f.toys[i] == nil || f.toys[i].files != f.disks[i] {
			f.toys[i] = &toys{files: f.disks[i]}
		}
		n, err := cluster.Start(c, f.toys[i])
		if err != nil {
			f.t.Fatal(err)
		}
		f.mu.Lock()
		f.nodes[i] = n
		f.mu.Unlock()
	}
}

// crash cuts the power of some nodes at one moment: what they have not synced is lost.
func (f *fleet) crash(nodes ...int) {
	for _, i := range nodes {
		f.wires.isolate(address(i), true)
	}
	f.mu.Lock()
	var closing sync.WaitGroup
	for _, i := range nodes {
		n := f.nodes[i]
		delete(f.nodes, i)
		f.disks[i] = f.disks[i].synced()
		closing.Go(func() { n.Close() })
	}
	f.mu.Unlock()
	closing.Wait()
	for _, i := range nodes {
		f.wires.isolate(address(i), false)
	}
}

func (f *fleet) node(i int) *cluster.Node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.nodes[i]
}

func (f *fleet) running() (nodes []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.nodes {
		nodes = append(nodes, i)
	}
	slices.Sort(nodes)
	return nodes
}

func (f *fleet) context() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	f.t.Cleanup(cancel)
	return ctx
}

// eventually waits until check returns nil.
func (f *fleet) eventually(check func() error) {
	f.t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			f.t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// awaitStatus waits until the cluster's status passes check, and returns it.
func (f *fleet) awaitStatus(what string, check func(cluster.Status) bool) (status cluster.Status) {
	f.t.Helper()
	f.eventually(func() (err error) {
		if status, err = f.node(f.running()[0]).Status(context.Background()); err != nil || check(status) {
			return err
		}
		shown, _ := json.Marshal(status)
		return fmt.Errorf("still waiting for %s: %.6000s", what, shown)
	})
	return status
}

func (f *fleet) settle() cluster.Status {
	f.t.Helper()
	for _, i := range f.running() {
		f.eventually(f.node(i).Ready)
	}
	return f.awaitStatus("the cluster to settle", func(s cluster.Status) bool { return s.Settled })
}

// awaitUnready waits until a node says that it is not ready, for a reason that includes text.
func (f *fleet) awaitUnready(i int, text string) {
	f.t.Helper()
	f.eventually(func() error {
		if err := f.node(i).Ready(); err == nil || !strings.Contains(err.Error(), text) {
			return fmt.Errorf("node %d: Ready() = %v, want %q in it", i, err, text)
		}
		return nil
	})
}

// roles returns the leader of a shard of three settled replicas, then its followers.
func (f *fleet) roles(shard uint32) (leader, second, third int) {
	s := f.settle().Placement[shard]
	others := slices.DeleteFunc(s.Replicas, func(r cluster.ReplicaStatus) bool { return r.Address == s.Leader })
	return indexOf(s.Leader), indexOf(others[0].Address), indexOf(others[1].Address)
}

// put proposes a new word, and records it if it is acknowledged.
func (f *fleet) put(ctx context.Context, via *cluster.Node, shard uint32, padding int) (string, error) {
	word := fmt.Sprint("w", f.words.Add(1))
	result, err := via.Propose(ctx, shard, append([]byte(word+" "), make([]byte, padding)...))
	if err != nil {
		return "", err
	}
	if string(result) != word {
		f.t.Errorf("the result of %s is %q", word, result)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// A node runs on for a moment after its power is cut, and what it says then does not count.
	if !slices.Contains(slices.Collect(maps.Values(f.nodes)), via) {
		return "", cluster.ErrClosed
	}
	f.acked[shard] = append(f.acked[shard], word)
	return word, nil
}

// write puts count words in every shard through one node.
func (f *fleet) write(via, count int) {
	f.t.Helper()
	for shard := range uint32(f.base.Shards) {
		for range count {
			if _, err := f.put(f.context(), f.node(via), shard, 100); err != nil {
				f.t.Fatal(err)
			}
		}
	}
}

// verify checks that a query at each running node has every acknowledged word.
func (f *fleet) verify() {
	f.t.Helper()
	for _, i := range f.running() {
		for shard := range uint32(f.base.Shards) {
			err := f.complete(shard, func() ([]byte, error) { return f.node(i).Query(f.context(), shard, nil) })
			if err != nil {
				f.t.Fatalf("node %d: %v", i, err)
			}
		}
	}
}

// verifyReplicas checks that every replica itself comes to hold every acknowledged word.
func (f *fleet) verifyReplicas() {
	f.t.Helper()
	via := f.node(f.running()[0])
	for shard := range uint32(f.base.Shards) {
		f.eventually(func() (err error) {
			_, replicas := via.Route(shard)
			for _, addr := range replicas {
				read := func() ([]byte, error) { return via.QueryReplica(context.Background(), addr, shard, nil) }
				err = errors.Join(err, f.complete(shard, read))
			}
			return err
		})
	}
}

func (f *fleet) complete(shard uint32, read func() ([]byte, error)) error {
	f.mu.Lock()
	acked := f.acked[shard]
	f.mu.Unlock()
	answer, err := read()
	var words []string
	if err == nil {
		err = json.Unmarshal(answer, &words)
	}
	for _, word := range acked {
		if _, found := slices.BinarySearch(words, word); err == nil && !found {
			return fmt.Errorf("shard %d lacks the acknowledged %s; it has %d words of %d",
				shard, word, len(words), len(acked))
		}
	}
	return err
}
