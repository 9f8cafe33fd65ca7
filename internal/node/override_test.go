package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// startApart starts a cluster in which some nodes, and not the gateway, hold the only shard. So
// that can lose its data while the gateway's devices stay connected. With seven nodes, so can the
// directory.
func startApart(t *testing.T, nodes int) (s *site, gateway *local.Node, holders []*local.Node) {
	t.Parallel()
	s = start(t, local.Config{Nodes: nodes, Shards: 1, Args: []string{"--dead-after", "1h"}})
	status := s.await("the cluster to settle", settled)
	for _, n := range s.local.Nodes {
		here := func(r cluster.ReplicaStatus) bool { return r.Address == n.Peer }
		if slices.ContainsFunc(status.Placement[0].Replicas, here) {
			holders = append(holders, n)
		} else if gateway == nil || !slices.ContainsFunc(status.Directory.Replicas, here) {
			gateway = n
		}
	}
	s.URLs = []string{gateway.URL}
	return s, gateway, holders
}

// tablet returns a device that has synced, and stays connected.
func (s *site) tablet() *client.Client {
	c := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: s.URLs}, Bundle: must.Get(migration.Catalog(migrations)).Bundle(1),
		Storage: client.NewMemory(), Spaces: []string{crew},
	}))
	s.t.Cleanup(func() { c.Close() })
	s.sync(c)
	return c
}

func (s *site) sync(c *client.Client) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	c.Connect()
	s.check(c.Sync(ctx))
}

// agree checks that the server and the devices hold just these records.
func (s *site) agree(want string, devices ...*client.Client) {
	s.t.Helper()
	for i, c := range devices {
		s.sync(c)
		if got := strings.Join(ids(c.Space(crew).List("inspections")), " "); got != want {
			s.t.Errorf("device %d holds %q, not %q", i, got, want)
		}
	}
	if got := strings.Join(ids(must.Get(s.AllRecords(s.ctx, crew, "inspections", 1))), " "); got != want {
		s.t.Errorf("the server holds %q, not %q", got, want)
	}
}

// copyDisks kills some nodes and copies their data. It returns what kills them again, and puts that back.
func (s *site) copyDisks(nodes ...*local.Node) (putBack func()) {
	s.check(s.only(nodes...).Kill())
	for _, n := range nodes {
		s.check(os.CopyFS(n.Dir+".old", os.DirFS(n.Dir)))
	}
	return func() {
		s.empty(nodes...)
		for _, n := range nodes {
			s.check(os.Rename(n.Dir+".old", n.Dir))
		}
	}
}

// override starts some nodes, and abandons others until those are ready.
func (s *site) override(started []*local.Node, abandoned ...string) {
	s.t.Helper()
	s.check(s.only(started...).Start())
	for _, n := range started {
		s.eventually(func() error {
			return errors.Join(s.AbandonNodes(s.ctx, abandoned...), admin.New(n.URL, "").Ready(s.ctx))
		})
	}
}

func TestDevicesAreToldWhenAShardGoesOnFromAnOlderCopy(t *testing.T) {
	s, _, holders := startApart(t, 4)
	gone, older := holders[0], holders[1:]
	must.Get(s.Publish(s.ctx, must.Get(admin.LoadFiles(migrations))...))
	s.write("kept", 1)
	putBack := s.copyDisks(older...)
	s.up(older...)
	s.write("lost", 2)
	connected, away := s.tablet(), s.tablet()
	away.Disconnect()
	must.Get(away.Space(crew).Create("inspections", "offline", map[string]any{"title": "t"}))
	_, before, err := s.Records(s.ctx, crew, "inspections", 1, "")
	s.check(err)

	s.check(gone.Kill())
	putBack()
	s.override(older, gone.Peer)
	s.write("new", 3) // which takes the log past the devices' cursors
	const want = "kept0 new0 new1 new2 offline"
	s.agree(want, away, connected)
	path := fmt.Sprintf("/v1/spaces/%s/log?after=%s", crew, before.Cursor)
	if _, err := admin.Get[model.Log](s.ctx, s.Client, path); !admin.Is(err, model.Restored) {
		t.Errorf("a cursor from before the loss got %v", err)
	}

	s.check(gone.Start())
	if err := gone.WaitReady(s.ctx); err == nil || !strings.Contains(err.Error(), "abandon") {
		t.Fatalf("the abandoned disk came back with %v", err)
	}
	epoch := connected.Epoch()
	s.empty(gone)
	s.up(gone)
	s.check(s.local.Kill())
	s.up(s.local.Nodes...)
	for _, n := range s.local.Nodes {
		if got := must.Get(admin.New(n.URL, "").Cluster(s.ctx)).Epoch; got != epoch || got == before.Cursor.Epoch {
			t.Errorf("the epoch went from %d to %d, and %s now has %d", before.Cursor.Epoch, epoch, n.Name, got)
		}
	}
	s.agree(want, away, connected)
}

func TestWhatBeginsAgainFromNothingGetsTheCatalogBack(t *testing.T) {
	s, gateway, _ := startApart(t, 7)
	files := must.Get(admin.LoadFiles(migrations))
	must.Get(s.Publish(s.ctx, files[:3]...))
	s.write("lost", 2)
	connected := s.tablet()

	others := s.local.Only(func(n *local.Node) bool { return n != gateway }).Nodes
	s.empty(others...)
	s.override(others)
	s.write("new", 3)
	s.agree("new0 new1 new2", connected)
	_, err := s.Publish(s.ctx, files...)
	s.check(err)
	s.URLs = []string{others[0].URL}
	must.Get(s.AllRecords(s.ctx, crew, "inspections", uint32(len(files))))
}

func TestASingleNodeOnAnOlderCopy(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	only := s.local.Nodes[0]
	putBack := s.copyDisks(only)
	s.up(only)
	s.write("lost", 2)
	early, late := s.tablet(), s.tablet()
	late.Disconnect()
	putBack()
	s.up(only)

	s.agree("", early)
	if s.metric(only, "shapeshift_cursors_past_head_total") == 0 {
		t.Error("a device that was ahead of the log went unnoticed")
	}
	s.write("new", 3)
	s.check(s.AbandonNodes(s.ctx))
	s.agree("new0 new1 new2", early, late)
}

func TestASingleNodeNoticesACursorFromALostHistory(t *testing.T) { noticesALostCursor(t, 1) }

func TestThreeNodesOnOldDisksNoticeACursorFromALostHistory(t *testing.T) { noticesALostCursor(t, 3) }

func noticesALostCursor(t *testing.T, nodes int) {
	t.Parallel()
	s := start(t, local.Config{Nodes: nodes, Shards: 1, Migrations: migrations})
	all := s.local.Nodes
	s.write("kept", 1)
	innocent, byChanges := s.tablet(), s.tablet()
	innocent.Disconnect()
	putBack := s.copyDisks(all...)
	s.up(all...)
	s.write("lost", 2)
	s.sync(byChanges)
	bySnapshot := s.tablet()
	byChanges.Disconnect()
	bySnapshot.Disconnect()
	putBack()
	s.up(all...)

	s.write("new", 3)
	s.agree("kept0 new0 new1 new2", innocent, byChanges, bySnapshot)
	told := 0.0
	for _, n := range all {
		told += s.metric(n, "shapeshift_cursors_past_head_total")
	}
	if told != 2 {
		t.Errorf("%v devices were made to start over, not the 2 that saw lost edits", told)
	}
}

// The tablet has seen a job leave, and makes another with its id. The recovery brings the first back.
func TestACreateDoesNotSilentlyReplaceARecordThatAnUnsafeRecoveryHasBroughtBack(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	only := s.local.Nodes[0]
	s.write("kept", 1)
	putBack := s.copyDisks(only)
	s.up(only)
	must.Get(s.Move(s.ctx, crew, "inspections", "kept0", 1, "north:away"))
	tablet := s.tablet()
	tablet.Disconnect()
	must.Get(tablet.Space(crew).Create("inspections", "kept0", map[string]any{"title": "Second"}))
	putBack()
	s.up(only)
	s.check(s.AbandonNodes(s.ctx))
	s.agree("kept0", tablet)
	if len(tablet.Conflicts()) != 1 {
		t.Errorf("the tablet shows %v with the conflicts %v", tablet.Space(crew).List("inspections"), tablet.Conflicts())
	}
}

// publishAdding publishes a version 2 that adds a field.
func (s *site) publishAdding(field string) {
	s.t.Helper()
	_, err := s.Publish(s.ctx, model.File{Name: "002.yaml", Source: "{version: 2, steps: [{add: inspections." + field + ", type: int}]}"})
	s.check(err)
}

func TestADiskFromBeforeARecoveryDoesNotBringBackAVersionThatWasGivenUp(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 1})
	all := s.local.Nodes
	must.Get(s.Publish(s.ctx, must.Get(admin.LoadFiles(migrations))[0]))
	s.await("every replica to have version 1", func(status cluster.Status) bool {
		replicas := status.Placement[0].Replicas
		return status.Settled && !slices.ContainsFunc(replicas, func(r cluster.ReplicaStatus) bool { return r.Applied != replicas[0].Applied })
	})
	s.check(all[2].Kill())
	s.publishAdding("pressure")
	s.eventually(func() error { // so that it is in this node's own replica
		_, err := admin.New(all[0].URL, "").AllRecords(s.ctx, crew, "inspections", 2)
		return err
	})
	s.check(s.only(all[0]).Stop())
	putBack := s.copyDisks(all[0])
	s.empty(all[:2]...)
	s.override(all)
	s.publishAdding("depth")
	edits := creations("a", 1, func() string { return "t" })
	edits.Version, edits.Edits[0].Ops[0].Set["depth"] = 2, 7
	must.Get(s.Submit(s.ctx, crew, edits))
	s.await("the cluster to settle", settled)

	putBack()
	s.up(all[0])
	s.URLs = []string{all[0].URL}
	s.await("the cluster to settle", settled)
	if got := must.Get(s.AllRecords(s.ctx, crew, "inspections", 2)); len(got) != 1 || fmt.Sprint(got[0]["depth"]) != "7" {
		t.Errorf("the node reads %v", got)
	}
}
