package node_test

import (
	"context"
	"errors"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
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

// P14. The device's own connection stays sound throughout, so only the node can tell it to go.
func TestANodeThatIsCutOffFromItsPeersSendsItsDevicesElsewhere(t *testing.T) {
	t.Parallel()
	h, cut := newHousehold(t, 3), new(atomic.Bool)
	var urls []string
	for i := range h.nodes {
		h.configs[i].Cluster.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			conn, err := h.dial(ctx, name)
			if err == nil && (i == 0 || name == h.configs[0].Cluster.Advertise) {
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
