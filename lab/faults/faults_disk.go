package faults

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
)

// electionTime is long enough for a shard to choose a leader, and for it to take some edits.
const electionTime = 4 * time.Second

// failSync fails every fsync of a leader, which must stop.
func (n *nemesis) failSync(ctx context.Context) {
	victim := n.leader(ctx)
	n.fragile = victim[0]
	n.subject(victim, func() rig.Conditions { return rig.Conditions{FailSync: true} })
	n.awaitExit(ctx, victim)
}

// hangTables holds up every fsync of a leader's state store, and leaves its log alone. It may stop.
func (n *nemesis) hangTables(ctx context.Context) {
	victim := n.leader(ctx)
	n.fragile = victim[0]
	n.subject(victim, func() rig.Conditions { return rig.Conditions{HangTables: true} })
}

func (n *nemesis) fillDisk(ctx context.Context) {
	victim := n.leader(ctx)
	n.fragile = victim[0]
	n.subject(victim, func() rig.Conditions { return rig.Conditions{DiskFull: true} })
	n.hold(ctx)
}

func (n *nemesis) emptyDisk(ctx context.Context) { emptyDisks(n, ctx, n.leader(ctx)) }

func (n *nemesis) corruptDisk(ctx context.Context) {
	victim := n.leader(ctx)
	n.fragile = victim[0]
	kill(n, ctx, victim)
	n.must(flipBits(n.dice, victim[0].Dir))
}

// flipBits flips one bit in each of about a third of the files.
func flipBits(d dice, dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !d.oneIn(3) {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[d.IntN(len(data))] ^= 1 << d.IntN(8)
		return os.WriteFile(path, data, 0o600)
	})
}

func oldCopy(node *local.Node) string { return node.Dir + ".old" }

// copyDisk takes a copy of a running node's disk, as a snapshot of its volume would.
func copyDisk(node *local.Node) error {
	err := errors.Join(os.RemoveAll(oldCopy(node)), node.Pause())
	time.Sleep(awaitInterval) // the signal is not instant
	return errors.Join(err, os.CopyFS(oldCopy(node), os.DirFS(node.Dir)), node.Resume())
}

// swapDisk gives a dead node its old copy, and keeps what it had as the copy for another time.
func swapDisk(node *local.Node) error {
	aside := node.Dir + ".aside"
	return errors.Join(os.Rename(node.Dir, aside), os.Rename(oldCopy(node), node.Dir), os.Rename(aside, oldCopy(node)))
}

// putBackOldDisk uses a copy from an earlier fault if there is one, however much has changed since.
func (n *nemesis) putBackOldDisk(ctx context.Context) {
	victim := n.leader(ctx)
	if _, err := os.Stat(oldCopy(victim[0])); err != nil {
		n.strike(victim, copyDisk)
		n.hold(ctx)
	}
	kill(n, ctx, victim)
	n.strike(victim, swapDisk)
}

// loseOnlyOtherCopy is the case that the fence is for. A leader and one follower acknowledge edits
// while the third replica is cut off. Then the leader goes down, and the follower comes back with a
// disk from before those edits. The two that are up are a majority, and neither has the edits.
func (n *nemesis) loseOnlyOtherCopy(ctx context.Context) {
	replicas := n.replicas(ctx)
	leader, follower, lagging := replicas[0], replicas[1], replicas[2]
	n.strike(replicas[1:2], copyDisk)
	isolate(n, ctx, replicas[2:3])
	sleep(ctx, time.Second)
	kill(n, ctx, []*local.Node{leader, follower, lagging})
	n.strike(replicas[1:2], swapDisk)
	for node := range n.conditions {
		n.impose(node, rig.Conditions{})
	}
	n.must(errors.Join(follower.Start(), lagging.Start()))
	sleep(ctx, electionTime)
}
