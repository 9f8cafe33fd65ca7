package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// These drills need much of a machine, or root, so they are benchmarks. Run one with
//
//	go test ./internal/node -v -run '^$' -benchtime 1x -bench ManyProcesses

var (
	manyNodes = flag.Int("drill.nodes", 150, "nodes in BenchmarkManyProcesses")
	shardMB   = flag.Int("drill.mb", 600, "megabytes of records in BenchmarkRebuild")
	fullFor   = flag.Duration("drill.full", 70*time.Second, "how long the disks stay full in BenchmarkFullDisk")
)

// memory returns a process's present and highest resident size, in MB.
func memory(n *local.Node) (now, peak int) {
	status := string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.Pid()))))
	field := func(name string) int {
		_, rest, _ := strings.Cut(status, name)
		return must.Get(strconv.Atoi(strings.Fields(rest)[0])) / 1000
	}
	return field("VmRSS:"), field("VmHWM:")
}

func (s *site) logMemory(when string) {
	for _, n := range s.local.Nodes {
		now, peak := memory(n)
		s.t.Logf("%s: %s holds %d MB, at most %d", when, n.Name, now, peak)
	}
}

// BenchmarkRebuild empties one of three nodes, which hold one large shard, under load.
func BenchmarkRebuild(b *testing.B) {
	s := start(b, local.Config{Nodes: 3, Shards: 1, Migrations: migrations, Args: []string{"--log-bytes", "100000"}})
	noise := func() (text string) {
		for len(text) < 1000 {
			text += rand.Text()
		}
		return text
	}
	var loaders errgroup.Group
	loaders.SetLimit(4)
	for i := range *shardMB {
		loaders.Go(func() error {
			_, err := s.Submit(s.ctx, fmt.Sprint("bulk:", i), creations("loader", 1000, noise))
			return err
		})
	}
	s.check(loaders.Wait())
	s.underLoad(s.local.Nodes, append(slices.Clone(smallFleet), "live.rate=2000", "duration=20s"), func() {
		s.logMemory("before")
		victim := s.local.Nodes[2]
		s.empty(victim)
		s.timed("rebuilding", func() { s.up(victim) })
		s.logMemory("after")
		b.Logf("%.0f snapshots, %.0f MB received", s.metric(victim, "shapeshift_cluster_snapshots_restored_total"),
			s.metric(victim, "shapeshift_cluster_peer_received_bytes_total")/1e6)
	})
}

// BenchmarkFullDisk has another program take every last byte of real file systems, under load.
func BenchmarkFullDisk(b *testing.B) {
	for _, c := range []struct{ nodes, full int }{{1, 1}, {3, 1}, {3, 3}} {
		b.Run(fmt.Sprintf("%d of %d", c.full, c.nodes), func(b *testing.B) { drillFullDisk(b, c.nodes, c.full) })
	}
}

func drillFullDisk(b *testing.B, nodes, full int) {
	dir := b.TempDir()
	for i := range full {
		mount := filepath.Join(dir, fmt.Sprint("node-", i))
		if err := errors.Join(os.Mkdir(mount, 0o755), syscall.Mount("tmpfs", mount, "tmpfs", 0, "size=512m")); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = syscall.Unmount(mount, syscall.MNT_DETACH) })
	}
	s := start(b, local.Config{
		Dir: dir, Nodes: nodes, Shards: 4, Migrations: migrations, Args: []string{"--http-wait", "3s"},
	})
	s.underLoad(s.local.Nodes, append(slices.Clone(smallFleet), "live.rate=1000", "duration=10s"), func() {
		var fillers errgroup.Group
		ctx, cancel := context.WithTimeout(s.ctx, *fullFor)
		defer cancel()
		for _, n := range s.local.Nodes[:full] {
			fillers.Go(func() error { return keepFull(ctx, n.Dir) })
		}
		edits := creations("w", 100, rand.Text)
		s.await("the disks to fill", func(c cluster.Status) bool {
			return len(slices.DeleteFunc(c.Nodes, func(n cluster.NodeStatus) bool { return n.Problem == "" })) >= full
		})
		once := admin.New(s.URLs[0], "")
		if _, err := once.Submit(s.ctx, crew, edits); admin.Is(err, model.Unavailable) != (full == nodes) {
			b.Errorf("a write got %v", err)
		}
		_, err := once.AllRecords(s.ctx, crew, "inspections", 1)
		if b.Logf("a read got %v", err); err != nil && full < nodes {
			b.Error("the other nodes could have answered")
		}
		s.check(fillers.Wait())
		s.timed("recovering", func() {
			s.check(s.local.WaitReady(s.ctx))
			must.Get(s.Submit(s.ctx, crew, edits))
			s.await("the cluster to settle", settled)
		})
	})
}

// keepFull takes whatever space there is in dir until ctx ends, and then gives it back.
func keepFull(ctx context.Context, dir string) error {
	filler, err := os.Create(filepath.Join(dir, "filler"))
	if err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if _, err := io.Copy(filler, zeros{}); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	return errors.Join(filler.Close(), os.Remove(filler.Name()))
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// BenchmarkManyProcesses founds a cluster, grows it by a quarter, and kills a thirtieth of it.
func BenchmarkManyProcesses(b *testing.B) {
	b.Setenv("GOMAXPROCS", "1") // of each node
	total := *manyNodes
	s := operate(b, must.Get(local.New(local.Config{
		Binary: localtest.Binary(b), Dir: b.TempDir(), Nodes: total - total/5, Shards: 2 * total,
		Args: []string{"--cache-bytes", "8000000", "--dead-after", "10s"},
	})))
	b.Cleanup(func() { s.check(s.local.Kill()) })
	s.URLs = s.URLs[1:2]
	launch := func(nodes []*local.Node) {
		for _, n := range nodes {
			n.Args = append(n.Args, "--zone", strconv.Itoa(n.Index%3))
		}
		s.check(s.only(nodes...).Start())
	}
	s.reach("forming", len(s.local.Nodes), func() { launch(s.local.Nodes) })
	s.timed("publishing", func() { must.Get(s.Publish(s.ctx, must.Get(admin.LoadFiles(migrations))...)) })
	space := func(i int) string { return fmt.Sprintf("g%d:crew", i) }
	for i := range 4 * total {
		must.Get(s.Submit(s.ctx, space(i), creations("w", 10, rand.Text)))
	}
	s.reach("growing", total, func() {
		for range total / 5 {
			must.Get(s.local.Add())
		}
		launch(s.local.Nodes[total-total/5:])
	})
	victims := s.local.Only(func(n *local.Node) bool { return n.Index%3 == 0 && n.Index < total/10 })
	s.reach("repairing", total-len(victims.Nodes), func() { s.check(victims.Kill()) })
	for i := range 4 * total {
		if records := must.Get(s.AllRecords(s.ctx, space(i), "inspections", 1)); len(records) != 10 {
			b.Errorf("%s has %d records of 10", space(i), len(records))
		}
	}
}

// reach times a change, until so many nodes are live, and have even shares of the replicas and leaders.
func (s *site) reach(what string, live int, change func()) {
	var replicas, leaders []int
	s.timed(what, func() {
		change()
		s.await(what, func(c cluster.Status) bool {
			replicas, leaders = nil, nil
			for _, n := range c.Nodes {
				if n.Live {
					replicas, leaders = append(replicas, n.Replicas), append(leaders, n.Leaders)
				}
			}
			return c.Settled && len(replicas) == live &&
				slices.Max(replicas)-slices.Min(replicas) <= 3 && slices.Max(leaders)-slices.Min(leaders) <= 1
		})
	})
	var megabytes int
	var seconds float64
	for _, n := range s.local.Only(func(n *local.Node) bool { return n.Pid() != 0 }).Nodes {
		now, _ := memory(n)
		megabytes, seconds = megabytes+now, seconds+s.metric(n, "process_cpu_seconds_total")
	}
	s.t.Logf("%d nodes hold %d-%d replicas and lead %d-%d; together %d MB, and %.0f s of CPU so far", live,
		slices.Min(replicas), slices.Max(replicas), slices.Min(leaders), slices.Max(leaders), megabytes, seconds)
}
