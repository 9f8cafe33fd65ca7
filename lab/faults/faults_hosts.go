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
				return false, o.stalled()
			}
		}
		return true, nil
	}))
	n.hold(ctx)
}

// starveLeader lets a leader run for a tenth of the time. It must give up its shards, and none may stall.
func (n *nemesis) starveLeader(ctx context.Context) {
	victim := n.leader(ctx)[0]
	n.strike([]*local.Node{victim}, func(*local.Node) error { return nil })
	starving, stop := context.WithCancel(ctx)
	ended := make(chan error)
	go func() { ended <- victim.Starve(starving, 180*time.Millisecond, 20*time.Millisecond) }()
	n.must(n.await(ctx, "the starved node to give up its shards", func(ctx context.Context) error {
		status, err := n.status(ctx)
		if err == nil && slices.ContainsFunc(status.Placement, func(s cluster.ShardStatus) bool { return s.Leader == victim.Peer }) {
			return fmt.Errorf("%s still leads", victim.Name)
		}
		return err
	}))
	lasting(func(*nemesis, context.Context) {})(n, ctx)
	stop()
	n.must(<-ended)
}
