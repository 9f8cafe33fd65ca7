package node_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A cable is a connection that falls silent in both directions while it is cut.
type cable struct {
	net.Conn
	cut *atomic.Bool
}

func (c cable) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c cable) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.cut.Load() {
			return n, err
		}
	}
}

// cabled starts a cluster whose first node can be cut off from all but one friend, or from all if that is 0.
func cabled(t *testing.T, nodes, friend int) (h *household, cut *atomic.Bool, urls []string) {
	t.Parallel()
	h, cut = newHousehold(t, nodes), new(atomic.Bool)
	for i := range h.nodes {
		if friend != 0 {
			h.configs[i].Cluster.Shards = 16
		}
		h.configs[i].Cluster.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			conn, err := h.dial(ctx, name)
			if j := slices.IndexFunc(h.configs, func(c node.Config) bool { return c.Cluster.Advertise == name }); err == nil && min(i, j) == 0 && max(i, j) != friend {
				conn = cable{conn, cut}
			}
			return conn, err
		}
		h.check(h.start(i))
		front := httptest.NewServer(h.nodes[i])
		t.Cleanup(front.Close)
		urls = append(urls, front.URL)
	}
	h.Client = &admin.Client{URLs: urls, Patience: patience}
	h.await("the cluster to settle", settled)
	must.Get(h.Publish(h.ctx, must.Get(admin.LoadFiles(migrations))...))
	return h, cut, urls
}

// P14. The device's own connection stays sound throughout, so only the node can tell it to go.
func TestANodeThatIsCutOffFromItsPeersSendsItsDevicesElsewhere(t *testing.T) {
	h, cut, urls := cabled(t, 3, 0)
	tablet, first := h.tablet(), admin.New(urls[0], "")
	if h.metric(&local.Node{URL: urls[0]}, "shapeshift_connections") != 1 {
		t.Fatal("the device is not at the first node")
	}

	cut.Store(true)
	must.Get(tablet.Space(crew).Create("inspections", "during", map[string]any{"title": "t"}))
	h.sync(tablet)
	h.eventually(func() error {
		if first.Ready(h.ctx) == nil {
			return errors.New("the node that is cut off says that it is ready")
		}
		return errors.Join(admin.New(urls[1], "").Ready(h.ctx), admin.New(urls[2], "").Ready(h.ctx))
	})

	cut.Store(false)
	h.eventually(func() error { return first.Ready(h.ctx) })
	h.agree("during", tablet)
}

// P14. The node's one friend has no replica of the device's shard, and nor has the node.
func TestANodeWithOneLinkLeftServesEveryShard(t *testing.T) {
	h, cut, urls := cabled(t, 5, 1)
	shards := h.await("the cluster to settle", settled).Placement
	isNear := func(r cluster.ReplicaStatus) bool { return slices.Contains(h.configs[0].Cluster.Seeds[:2], r.Address) }
	far := "a:crew"
	for ; slices.ContainsFunc(shards[h.nodes[0].Shards.Of(far)].Replicas, isNear); far = "a" + far {
		if len(far) > 100 {
			t.Fatal("every shard is near")
		}
	}
	tablet := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: urls[:1]}, Bundle: must.Get(migration.Catalog(migrations)).Bundle(1),
		Storage: client.NewMemory(), Spaces: []string{far},
	}))
	defer tablet.Close()
	h.sync(tablet)

	cut.Store(true)
	must.Get(tablet.Space(far).Create("inspections", "own", map[string]any{"title": "t"}))
	h.sync(tablet)
	h.URLs = urls[2:]
	must.Get(h.Submit(h.ctx, far, creations("office", 1, func() string { return "t" })))
	h.eventually(func() error {
		if len(tablet.Space(far).List("inspections")) != 2 {
			return errors.New("the device is not sent a change")
		}
		return nil
	})
}

// P14. Each replica refuses such a command by itself, so none waits to hear what a silent voter has made of it.
func TestAnInvalidCommandIsRefusedWhileAVoterIsSilent(t *testing.T) {
	h, cut, urls := cabled(t, 3, 0)
	cut.Store(true)
	n := h.nodes[1]
	h.eventually(func() error { // it is merely stale until this replica has the shard's latest facts
		shard := n.Shards.Of(crew)
		facts := n.Leader.Replica(shard).Facts()
		invalid := command.Transaction{Space: crew + "\x00", Rows: []command.Row{{Key: "Yrow"}}}
		invalid.Catalog, invalid.Epochs = facts.Revision(), uint64(len(facts.Epochs))
		if result := must.Get(command.DecodeResult(must.Get(n.Cluster.Propose(h.ctx, shard, invalid.Encode())))); result.Refusal != command.Invalid {
			return fmt.Errorf("the result is %+v", result)
		}
		return nil
	})
	h.URLs = urls[1:]
	must.Get(h.Submit(h.ctx, crew, creations("office", 1, func() string { return "t" })))
}
