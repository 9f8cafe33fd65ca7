package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/wire"
)

// steered returns a device that has gone where the cluster sent it, and the node there.
func steered(t *testing.T, servers []server) (*device, server) {
	greeting := hello("ana:north", 5)
	greeting.Home = crew
	for at := servers[0]; ; time.Sleep(10 * time.Millisecond) {
		d := at.dial(t, greeting)
		if moved, ok := d.next().(*wire.Close); ok {
			at = servers[slices.IndexFunc(servers, func(s server) bool { return s.URL == moved.URL })]
			continue
		}
		d.send(&wire.Follow{Space: crew})
		await[*wire.CaughtUp](d)
		if at.Cluster.Leads(at.Shards.Of(crew)) {
			return d, at
		}
	}
}

func TestADeviceFollowsTheLeaderOfItsShard(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(config *node.Config) { config.Steer = true })
	for !must.Get(servers[0].Cluster.Status(t.Context())).Settled {
		time.Sleep(10 * time.Millisecond)
	}
	d, first := steered(t, servers)

	must.Do(t, first.Cluster.Drain(t.Context())) // its gateway stays open
	d.awaitClose(wire.Busy)
	if _, second := steered(t, servers); second.URL == first.URL {
		t.Error("the device was sent back to a node that does not lead")
	}
}
