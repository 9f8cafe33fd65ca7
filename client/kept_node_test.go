package client_test

import (
	"context"
	"net"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestTheNextLaunchDoesNotGoToANodeThatTheAppDoesNotName(t *testing.T) {
	t.Parallel()
	nodes := nodetest.Start(t, 3, func(config *node.Config) {
		config.Cluster.Shards, config.Steer, config.Migrations = 1, gateway.SteerAll, must.Get(migration.Load(migrations))
	})
	w := &world{t, t.Context(), "", "north:crew"}
	// A device starts at each node, so two are steered. The first to be tells its storage and its own URL.
	type steered struct {
		own     string
		storage *client.Memory
	}
	first := make(chan steered, 100)
	for _, n := range nodes {
		w.url = n.URL
		storage, own, wasMoved := client.NewMemory(), n.URL, false
		config := w.config(5, storage)
		config.Network.Home = w.space
		config.Network.Trace = func(sent bool, f wire.Frame) {
			if sent {
				return
			}
			switch f := f.(type) {
			case *wire.Close:
				wasMoved = f.Cause == wire.Moved
			case *wire.CaughtUp:
				if wasMoved {
					first <- steered{own, storage.Clone()}
				}
			}
		}
		c, _ := w.open(config)
		c.Connect()
	}
	device := <-first
	w.url = device.own
	config, dials := w.config(5, device.storage), make(chan string, 100)
	config.Network.Home = w.space
	config.Network.Dial = func(ctx context.Context, kind, address string) (net.Conn, error) {
		dials <- "http://" + address
		return new(net.Dialer).DialContext(ctx, kind, address)
	}
	c, _ := w.open(config)
	c.Connect()
	if url := <-dials; url != device.own {
		t.Errorf("a device whose own URL is %s has gone first to %s", device.own, url)
	}
}
