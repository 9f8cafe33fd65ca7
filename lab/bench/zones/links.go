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

// With these variables, this program is a node that dials from its zone's own address, and whose links to other zones are delayed each way.
const delayVariable, nearVariable, sourceVariable = "ZONES_DELAY", "ZONES_NEAR", "ZONES_SOURCE"

func (s *site) programWithLinks(n *local.Node) []string {
	var near []string
	for _, other := range s.zone(n.Index % zones).Nodes {
		near = append(near, other.Peer)
	}
	return []string{
		"env", delayVariable + "=" + (*apart / 2).String(), nearVariable + "=" + strings.Join(near, ","), sourceVariable + "=" + sourceOf(n.Index%zones),
		must(os.Executable()),
	}
}

func serveWithLinks() {
	far, near := rig.Link{Delay: must(time.ParseDuration(os.Getenv(delayVariable)))}, strings.Split(os.Getenv(nearVariable), ",")
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(os.Getenv(sourceVariable))}}
	os.Exit(cli.Main(func(config *node.Config) {
		config.Cluster.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if far.Delay == 0 || slices.Contains(near, addr) {
				return dialer.DialContext(ctx, "tcp", addr)
			}
			return rig.Dial(ctx, addr, func() rig.Link { return far })
		}
	}))
}
