package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// P14. The node is never silent for long enough to be replaced.
func TestAStarvedNodeHandsOverItsShardsAndDevices(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 3, Migrations: migrations})
	leader := s.await("the cluster to settle", settled).Placement[routing.Of(crew, 3)].Leader
	victim := s.local.Nodes[slices.IndexFunc(s.local.Nodes, func(n *local.Node) bool { return n.Peer == leader })]
	tablet := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: []string{victim.URL}, Home: crew}, Bundle: must.Get(migration.Catalog(migrations)).Bundle(1),
		Storage: client.NewMemory(), Spaces: []string{crew},
	}))
	defer tablet.Close()
	s.check(tablet.Sync(s.ctx))

	starving, stop := context.WithCancel(s.ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- victim.Starve(starving, 180*time.Millisecond, 20*time.Millisecond) }()
	s.await("the node to lead nothing, and say why", func(status cluster.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool {
			return n.Address == leader && n.Leaders == 0 && strings.Contains(n.Problem, "starved")
		})
	})
	s.eventually(func() error {
		if s.metric(victim, "shapeshift_connections") > 0 {
			return errors.New("the device is still at the starved node")
		}
		return nil
	})
	s.check(tablet.Sync(s.ctx))

	stop()
	s.check(<-ended)
	s.await("the node to take its shards back", settled)
}
