package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A relay calls the members of one group. If the link to one is down, it goes through another, since a leader is in
// touch with most of its group. So a node that has one link left has no shard out of reach.
type relay struct {
	node  *Node
	group uint64
}

func (r relay) Call(ctx context.Context, addr, method string, request []byte) ([]byte, error) {
	n := r.node
	if !n.isDown(addr) {
		return n.peers.Call(ctx, addr, method, request)
	}
	between := r.goBetween(addr)
	if between == "" {
		return n.peers.Call(ctx, addr, method, request)
	}
	wrapped := wire.AppendString(wire.AppendString(wire.AppendString(nil, addr), method), wire.Freeze(request))
	through := methodRelay
	if method == methodDownload {
		through = methodRelayDownload
	}
	return n.peers.Call(ctx, between, through, wrapped)
}

// goBetween returns a node through which to reach addr: a member of the group if one can be reached, or else any other.
func (r relay) goBetween(addr string) string {
	n, m := r.node, r.node.layout.Load()
	pick := func(count int, address func(int) string) string {
		for i, first := 0, rand.N(count); i < count; i++ {
			if other := address((first + i) % count); other != addr && other != n.config.Advertise && !n.isDown(other) {
				return other
			}
		}
		return ""
	}
	members := m.Groups[r.group].Members
	if member := pick(len(members), func(i int) string { return members[i].Address }); member != "" {
		return member
	}
	return pick(len(m.Nodes), func(i int) string { return m.Nodes[i].Address })
}

// isDown reports whether the link to a node is down, and if so has it dialled again.
func (n *Node) isDown(addr string) bool {
	down := n.peers.Down(addr)
	if down {
		n.peers.Hurry(addr)
	}
	return down
}

func (n *Node) serveRelay(ctx context.Context, wrapped []byte) ([]byte, error) {
	r := wire.NewReader(wire.Freeze(wrapped))
	addr, method, request := strings.Clone(r.Text()), r.Text(), r.Text()
	if err := r.End(); err != nil {
		return nil, err
	} else if method == methodRelay || method == methodRelayDownload || n.layout.Load().Node(addr) == nil || n.isDown(addr) {
		return nil, replica.ErrNotHere
	}
	answer, err := n.peers.Call(ctx, addr, method, []byte(request))
	if errors.Is(err, peer.ErrUnreachable) {
		return nil, replica.ErrNotHere
	}
	return answer, err
}
