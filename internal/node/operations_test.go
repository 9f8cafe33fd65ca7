package node_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/lab/fleet"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
)

// smallFleet is 90 devices that make 200 edits a second, for 5 s.
var smallFleet = []string{
	"fleet.devices=90", "fleet.depots=9", "data={crew_records: 100, depot_records: 10}", "live.rate=200",
	"warmup=0s", "duration=5s", "checks={history_records: 300, replicas: 0.1, riders: 0, applied: 0.8}",
}

// underLoad does some work while a fleet edits through the given nodes, in one run after another.
// Each run checks every one of its edits.
func (s *site) underLoad(nodes []*local.Node, settings []string, work func()) {
	plan := must.Get(scenario.Load("../../lab/scenarios/steady.yaml", 1, settings...))
	options := fleet.Options{URLs: s.only(nodes...).URLs(), Workers: 1, Loaders: 4, Progress: io.Discard}
	var done atomic.Bool
	var runs sync.WaitGroup
	defer runs.Wait()
	defer done.Store(true)
	runs.Go(func() {
		for !done.Load() {
			r, err := fleet.Run(s.ctx, plan, options)
			if err != nil || r.Violations > 0 || r.EditsApplied == 0 {
				s.t.Errorf("the fleet ended with %v\n%v", err, r)
				return
			}
			s.t.Logf("%d edits applied; ack p99 %.0f ms; longest stall %.0f ms; %d reconnects",
				r.EditsApplied, r.AckP99, r.LongestStall.Millis, r.Reconnects)
		}
	})
	// Loading the records takes a few connections, and the devices many. Each goes to the leader of its shard,
	// so one node may have hardly any.
	count := float64(len(nodes))
	s.awaitTotal(nodes, "shapeshift_connections", 20*count)
	s.awaitTotal(nodes, liveAcks, s.total(nodes, liveAcks)+10*count)
	work()
}

const liveAcks = `shapeshift_ack_seconds_count{push="live"}`

// total adds up a metric over some nodes.
func (s *site) total(nodes []*local.Node, name string) (sum float64) {
	for _, n := range nodes {
		sum += s.metric(n, name)
	}
	return sum
}

func (s *site) awaitTotal(nodes []*local.Node, name string, least float64) {
	s.eventually(func() error {
		if got := s.total(nodes, name); got < least {
			return fmt.Errorf("%s adds up to only %v of %v", name, got, least)
		}
		return nil
	})
}

// timed logs how long a step takes.
func (s *site) timed(what string, step func()) {
	s.t.Helper()
	began := time.Now()
	step()
	s.t.Logf("%s: %.1f s", what, time.Since(began).Seconds())
}

func TestARollingRestartFailsNoEdit(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 6})
	s.underLoad(s.local.Nodes, smallFleet, func() {
		for _, n := range slices.Repeat(s.local.Nodes, 2) {
			s.timed("restarting "+n.Name, func() {
				if s.check(n.Stop()); n.Failed() {
					t.Errorf("%s did not stop cleanly", n.Name)
				}
				s.up(n)
			})
		}
	})
}

// replicasOn returns how many shards a node holds, or -1 if it is not a member.
func replicasOn(status cluster.Status, n *local.Node) int {
	for _, member := range status.Nodes {
		if member.Address == n.Peer {
			return member.Replicas
		}
	}
	return -1
}

func TestNodesJoinLeaveAndReturnUnderLoad(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 6})
	founders := slices.Clone(s.local.Nodes)
	leaver := founders[2]
	if err := s.RemoveNodes(s.ctx, leaver.Peer); !admin.Is(err, model.Refused) {
		t.Fatalf("removing one of three nodes got %v", err)
	}
	awaitShare := func(n *local.Node) {
		s.await(n.Name+" to get its share", func(c cluster.Status) bool { return c.Settled && replicasOn(c, n) >= 4 })
	}
	s.underLoad(founders, smallFleet, func() {
		joiner := must.Get(s.local.Add())
		s.timed("joining", func() {
			s.up(joiner)
			awaitShare(joiner)
		})
		s.timed("leaving", func() {
			s.check(s.RemoveNodes(s.ctx, leaver.Peer))
			s.await("a node to leave", func(c cluster.Status) bool { return c.Settled && replicasOn(c, leaver) < 0 })
		})
		s.check(errors.Join(leaver.Stop(), leaver.Start()))
		s.timed("returning", func() {
			s.check(s.AddNodes(s.ctx, leaver.Peer))
			awaitShare(leaver)
		})
	})
}
