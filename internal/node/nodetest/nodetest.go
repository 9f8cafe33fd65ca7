// Package nodetest gives tests a cluster of real nodes inside their own process, so that they can
// reach its parts. A test that must kill a node uses package localtest.
package nodetest

import (
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const (
	startTimeout = 2 * time.Minute
	readyPoll    = 10 * time.Millisecond
)

// A Node is a node, and the URL at which it serves.
type Node struct {
	*node.Node
	URL string
}

// Start starts nodes that end with the test, and waits until all are ready. They have no auth and
// no migrations, but for what adjust gives each.
func Start(t testing.TB, count int, adjust func(*node.Config)) []Node {
	t.Helper()
	var seeds []string
	listeners := make([]net.Listener, count)
	for i := 0; i < count && count > 1; i++ {
		listeners[i] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		seeds = append(seeds, listeners[i].Addr().String())
	}
	nodes := make([]Node, count)
	for i, listener := range listeners {
		nodes[i] = start(t, cluster.Config{Dir: must.EvidenceDir(t), Logger: must.Logger(t), Seeds: seeds, Listener: listener}, adjust)
	}
	for _, n := range nodes {
		for deadline := time.Now().Add(startTimeout); n.Ready() != nil; time.Sleep(readyPoll) {
			if time.Now().After(deadline) {
				t.Fatal(n.Ready())
			}
		}
	}
	return nodes
}

func start(t testing.TB, member cluster.Config, adjust func(*node.Config)) Node {
	front := httptest.NewUnstartedServer(nil)
	member.URL = "http://" + front.Listener.Addr().String()
	config := node.Config{Cluster: member, Verifier: auth.Open{}}
	adjust(&config)
	n := must.Get(node.Start(config))
	front.Config.Handler = n
	front.Start()
	t.Cleanup(func() {
		front.CloseClientConnections()
		front.Close()
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	return Node{n, member.URL}
}
