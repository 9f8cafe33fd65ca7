package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
)

// zoneFaults strike every node of one zone. A run with zones has them.
var zoneFaults = []fault{
	{"kill-zone", onNodes((*nemesis).zone, kill), false},
	{"partition-zone", onNodes((*nemesis).zone, isolate), false},
	{"empty-zone", onNodes((*nemesis).zone, emptyDisks), true},
	{"old-zone", onNodes((*nemesis).zone, putBackOldDisks), true},
}

// minorityFaults take as many of a shard's disks as it can lose. A run with more than three replicas has them.
var minorityFaults = []fault{
	{"empty-minority", onNodes((*nemesis).minorityOfReplicas, emptyDisks), true},
	{"old-minority", onNodes((*nemesis).minorityOfReplicas, putBackOldDisks), true},
}

// place puts a node in a zone, from its next start.
func (n *nemesis) place(node *local.Node, zone string) {
	if zone != "" {
		n.zones[node], node.Args = zone, append(node.Args, "--zone", zone)
	}
	for placed := range n.zones {
		if n.config.Apart > 0 {
			n.impose(placed, n.conditions[placed])
		}
	}
}

// withDistances adds the delay of the links from a node to other zones.
func (n *nemesis) withDistances(from *local.Node, c rig.Conditions) rig.Conditions {
	links := map[string]rig.Link{}
	maps.Copy(links, c.Links)
	for to, zone := range n.zones {
		if link := links[to.Peer]; zone != n.zones[from] && link.Delay < n.config.Apart/2 {
			link.Delay = n.config.Apart / 2
			links[to.Peer] = link
		}
	}
	c.Links = links
	return c
}

// zone returns a leader and the other members in its zone, once they hold only a minority of each shard.
func (n *nemesis) zone(ctx context.Context) []*local.Node {
	leader := n.leader(ctx)[0]
	nodes := slices.DeleteFunc(slices.Clone(n.members), func(node *local.Node) bool {
		return node != leader && (n.zones[node] == "" || n.zones[node] != n.zones[leader])
	})
	n.must(n.await(ctx, "the shards to be spread over the zones", func(ctx context.Context) error {
		status, err := n.status(ctx)
		if err != nil {
			return err
		}
		for _, shard := range append(status.Placement, status.Directory) {
			elsewhere := func(r cluster.ReplicaStatus) bool { return !slices.Contains(nodes, n.member(r.Address)) }
			if len(slices.DeleteFunc(slices.Clone(shard.Replicas), elsewhere)) > (status.Replicas-1)/2 {
				return fmt.Errorf("a shard is %+v", shard)
			}
		}
		return nil
	}))
	return nodes
}

func (n *nemesis) minorityOfReplicas(ctx context.Context) []*local.Node {
	return n.replicas(ctx)[:(n.config.Replicas-1)/2]
}

func emptyDisks(n *nemesis, ctx context.Context, nodes []*local.Node) {
	kill(n, ctx, nodes)
	n.strike(nodes, func(node *local.Node) error { return os.RemoveAll(node.Dir) })
}

func putBackOldDisks(n *nemesis, ctx context.Context, nodes []*local.Node) {
	n.strike(nodes, copyDisk)
	n.hold(ctx)
	kill(n, ctx, nodes)
	n.strike(nodes, swapDisk)
}

// wakeReplacedMachine hangs a leader, and starts the spare, empty, under its address. The old machine then wakes up on one side of
// a partition, with a follower for which the address leads to it again. If it were heard, each side would have a quorum. It must stop.
func (n *nemesis) wakeReplacedMachine(ctx context.Context) {
	replicas, members := n.replicas(ctx), n.members
	old, follower, successor := replicas[0], replicas[1], n.spare
	address, args := successor.Peer, slices.Clone(successor.Args)
	pause(n, ctx, replicas[:1])
	successor.Peer, successor.Args = old.Peer, append(successor.Args, "--advertise", old.Peer)
	n.place(successor, n.zones[old])
	n.members = append(n.allBut(replicas[:1]), successor)
	for _, node := range n.members {
		n.setLink(node, old.Peer, rig.Link{To: address})
	}
	n.must(errors.Join(os.RemoveAll(successor.Dir), successor.Start()))
	n.must(n.await(ctx, "the new machine to catch up", n.whole))
	if n.dice.oneIn(2) { // so that only their disks tell of the old one
		kill(n, ctx, n.members)
		n.strike(n.members, (*local.Node).Start)
		n.must(n.await(ctx, "every node to restart", n.whole))
	}

	isolate(n, ctx, replicas[1:2])
	for _, node := range n.allBut(replicas[1:2]) {
		n.setLink(old, node.Peer, cut)
	}
	n.setLink(follower, old.Peer, rig.Link{})
	n.must(old.Resume())
	sleep(ctx, electionTime)
	n.awaitExit(ctx, replicas[:1])

	// The new machine's disk goes on in the old one's place, so that the spare is free again.
	n.must(errors.Join(successor.Kill(), containedBug(successor), os.RemoveAll(old.Dir), os.Rename(successor.Dir, old.Dir)))
	successor.Peer, successor.Args, n.members, n.fragile = address, args, members, old
}
