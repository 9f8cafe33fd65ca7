package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
)

// losePowerAndANode cuts the power of every node, and leaves one of the directory's down. Each shard that has no replica there must serve.
func (n *nemesis) losePowerAndANode(ctx context.Context) {
	status, err := n.status(ctx)
	if n.must(err); err != nil {
		return
	}
	absent := pick(n.dice, status.Directory.Replicas).Address
	n.cutPower(ctx, n.members)
	present := n.allBut([]*local.Node{n.member(absent)})
	for _, node := range present {
		n.impose(node, rig.Conditions{})
	}
	n.strike(present, (*local.Node).Start)
	began := time.Now()
	n.must(n.poll(ctx, "the shards that have all their replicas", func(context.Context) (bool, error) {
		for shard, o := range n.offices {
			needsAbsent := slices.ContainsFunc(status.Placement[shard].Replicas, func(r cluster.ReplicaStatus) bool { return r.Address == absent })
			if !needsAbsent && !o.ackedSince(began) {
				return false, fmt.Errorf("%s takes no edits", o.space)
			}
		}
		return true, nil
	}))
	n.hold(ctx)
}
