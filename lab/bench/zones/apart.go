package main

import (
	"context"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
)

// With these variables, this program is a node whose links to other zones are delayed each way.
const delayVariable, nearVariable = "ZONES_DELAY", "ZONES_NEAR"

func (s *site) programApart(n *local.Node) []string {
	var near []string
	for _, other := range s.zone(n.Index % zones).Nodes {
		near = append(near, other.Peer)
	}
	return []string{"env", delayVariable + "=" + (*apart / 2).String(), nearVariable + "=" + strings.Join(near, ","), must(os.Executable())}
}

func serveApart() {
	far, near := rig.Link{Delay: must(time.ParseDuration(os.Getenv(delayVariable)))}, strings.Split(os.Getenv(nearVariable), ",")
	os.Exit(cli.Main(func(config *node.Config) {
		config.Cluster.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if slices.Contains(near, addr) {
				return new(net.Dialer).DialContext(ctx, "tcp", addr)
			}
			return rig.Dial(ctx, addr, func() rig.Link { return far })
		}
	}))
}
