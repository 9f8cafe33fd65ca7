package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
)

const (
	longestClockJump = 10 * 365 * 24 * time.Hour
	// DefaultLasting is longer than a node waits for a disk that hangs.
	DefaultLasting = 90 * time.Second
)

// A fault breaks something and lets it last. The nemesis then repairs whatever is still broken.
type fault struct {
	kind    string
	inflict func(*nemesis, context.Context)
	// needsWhole is set for a fault that takes away a copy. The fault model allows that only
	// with every other copy in place, so the nemesis waits for them before and after.
	needsWhole bool
}

// Faults that do not wait for full redundancy land while the last one's victims are catching up.
var faults = []fault{
	{"kill-leader", onNodes((*nemesis).leader, kill), false},
	{"kill-minority", onNodes((*nemesis).minority, kill), false},
	{"kill-all", onNodes((*nemesis).everyone, kill), false},
	{"kill-until-rebuilt", (*nemesis).killUntilRebuilt, false},
	{"power-loss-leader", onNodes((*nemesis).leader, (*nemesis).cutPower), false},
	{"power-loss-all", onNodes((*nemesis).everyone, (*nemesis).cutPower), false},
	{"pause-leader", onNodes((*nemesis).leader, pause), false},
	{"pause-majority", onNodes((*nemesis).majority, pause), false},
	{"partition-leader", onNodes((*nemesis).leader, isolate), false},
	{"partition-minority", onNodes((*nemesis).minority, isolate), false},
	{"partition-one-way", onNodes((*nemesis).leader, isolateOneWay), false},
	{"partition-one-link", (*nemesis).cutOneLink, false},
	{"slow-links", onNodes((*nemesis).majority, slowLinks), false},
	{"slow-disk", onNodes((*nemesis).leader, slowDisk), false},
	{"clock-jump", onNodes((*nemesis).majority, jumpClocks), false},
	{"rolling-restart", (*nemesis).restartInTurn, false},
	{"replace-node", (*nemesis).replaceNode, true},
	{"failed-fsync", (*nemesis).failSync, true},
	{"full-disk", (*nemesis).fillDisk, true},
	{"empty-disk", (*nemesis).emptyDisk, true},
	{"flipped-bits", (*nemesis).corruptDisk, true},
	{"old-disk", (*nemesis).putBackOldDisk, true},
	{"old-disk-worst-case", (*nemesis).loseOnlyOtherCopy, true},
}

// A run has namedFaults only if they are named. The long ones leave every shard a healthy quorum, so none may stall.
var namedFaults = []fault{
	{"replaced-machine-wakes", (*nemesis).wakeReplacedMachine, true},
	{"power-loss-one-stays-away", (*nemesis).losePowerAndANode, true},
	{"long-dead-node", lasting(func(n *nemesis, ctx context.Context) { kill(n, ctx, n.leader(ctx)) }), true},
	{"long-paused-node", lasting(func(n *nemesis, ctx context.Context) { pause(n, ctx, n.leader(ctx)) }), true},
	{"long-starved-node", (*nemesis).starveLeader, true},
	{"long-one-link", lasting((*nemesis).cutOneLink), true},
	{"long-stuck-store", lasting((*nemesis).hangTables), true},
	{"long-dead-zone", lasting(func(n *nemesis, ctx context.Context) { kill(n, ctx, n.zone(ctx)) }), true},
	{"long-dead-minority", lasting(func(n *nemesis, ctx context.Context) { kill(n, ctx, n.minorityOfReplicas(ctx)) }), true},
}

// lasting lets a fault go on, and fails if a shard stalls meanwhile.
func lasting(begin func(*nemesis, context.Context)) func(*nemesis, context.Context) {
	return func(n *nemesis, ctx context.Context) {
		begin(n, ctx)
		for end := time.Now().Add(n.config.Lasting); time.Now().Before(end) && n.err == nil && ctx.Err() == nil; sleep(ctx, awaitInterval) {
			if err := n.ackedSince(time.Now().Add(-stallLimit)); err != nil {
				n.must(fmt.Errorf("for %v with a healthy quorum, %w", stallLimit, err))
			}
		}
	}
}

// Kinds returns the name of every kind of fault on nodes.
func Kinds() (kinds []string) {
	for _, f := range slices.Concat(faults, zoneFaults, minorityFaults, namedFaults) {
		kinds = append(kinds, f.kind)
	}
	return kinds
}

// onNodes makes a fault out of a choice of victims and what is done to them.
func onNodes(
	choose func(*nemesis, context.Context) []*local.Node,
	act func(*nemesis, context.Context, []*local.Node),
) func(*nemesis, context.Context) {
	return func(n *nemesis, ctx context.Context) {
		act(n, ctx, choose(n, ctx))
		n.hold(ctx)
	}
}

func (n *nemesis) leader(ctx context.Context) []*local.Node { return n.replicas(ctx)[:1] }
func (n *nemesis) everyone(context.Context) []*local.Node   { return n.members }

func (n *nemesis) minority(context.Context) []*local.Node {
	return shuffled(n.dice, n.members)[:(len(n.members)-1)/2]
}

func (n *nemesis) majority(context.Context) []*local.Node {
	return shuffled(n.dice, n.members)[:len(n.members)/2+1]
}

func kill(n *nemesis, _ context.Context, nodes []*local.Node)  { n.strike(nodes, (*local.Node).Kill) }
func pause(n *nemesis, _ context.Context, nodes []*local.Node) { n.strike(nodes, (*local.Node).Pause) }

// subject puts each of the fault's victims under the conditions that draw returns.
func (n *nemesis) subject(nodes []*local.Node, draw func() rig.Conditions) {
	n.strike(nodes, func(*local.Node) error { return nil })
	for _, node := range nodes {
		n.impose(node, draw())
	}
}

// cutPower first slows the disks, so that there are unsynced writes to lose.
func (n *nemesis) cutPower(ctx context.Context, nodes []*local.Node) {
	slow := n.dice.between(0, 400*time.Millisecond)
	n.subject(nodes, func() rig.Conditions { return rig.Conditions{SlowSync: slow} })
	sleep(ctx, 2*slow)
	n.subject(nodes, func() rig.Conditions { return rig.Conditions{SlowSync: slow, PowerLost: true} })
	n.awaitExit(ctx, nodes)
}

func (n *nemesis) awaitExit(ctx context.Context, nodes []*local.Node) {
	n.must(n.poll(ctx, "a node to stop", func(context.Context) (bool, error) {
		if i := slices.IndexFunc(nodes, func(node *local.Node) bool { return node.Pid() != 0 }); i >= 0 {
			return false, errors.New(nodes[i].Name + " is running")
		}
		return true, nil
	}))
}

// separate gives every link from a node of one side to a node of the other this state.
func (n *nemesis) separate(side, other []*local.Node, link rig.Link) {
	n.strike(side, func(*local.Node) error { return nil })
	for _, a := range side {
		for _, b := range other {
			n.setLink(a, b.Peer, link)
			n.setLink(b, a.Peer, rig.Link{CutOut: link.CutIn, CutIn: link.CutOut, Delay: link.Delay})
		}
	}
}

func (n *nemesis) setLink(from *local.Node, to string, link rig.Link) {
	c := n.conditions[from]
	if c.Links == nil {
		c.Links = map[string]rig.Link{}
	}
	c.Links[to] = link
	n.impose(from, c)
}

func (n *nemesis) allBut(nodes []*local.Node) []*local.Node {
	return slices.DeleteFunc(slices.Clone(n.members), func(node *local.Node) bool { return slices.Contains(nodes, node) })
}

var cut = rig.Link{CutOut: true, CutIn: true}

// isolate cuts nodes off from the others. Clients still reach both sides.
func isolate(n *nemesis, _ context.Context, nodes []*local.Node) {
	n.separate(nodes, n.allBut(nodes), cut)
}

func isolateOneWay(n *nemesis, _ context.Context, nodes []*local.Node) {
	mute := n.dice.oneIn(2)
	n.separate(nodes, n.allBut(nodes), rig.Link{CutOut: mute, CutIn: !mute})
}

// cutOneLink parts a leader from one follower, and leaves the third replica hearing both.
func (n *nemesis) cutOneLink(ctx context.Context) {
	replicas := n.replicas(ctx)
	n.separate(replicas[:1], replicas[1:2], cut)
	n.hold(ctx)
}

func slowLinks(n *nemesis, _ context.Context, nodes []*local.Node) {
	n.separate(nodes, n.allBut(nodes), rig.Link{Delay: n.dice.between(20*time.Millisecond, 400*time.Millisecond)})
}

func slowDisk(n *nemesis, _ context.Context, nodes []*local.Node) {
	n.subject(nodes, func() rig.Conditions {
		return rig.Conditions{SlowSync: n.dice.between(50*time.Millisecond, 2*time.Second)}
	})
}

func jumpClocks(n *nemesis, _ context.Context, nodes []*local.Node) {
	n.subject(nodes, func() rig.Conditions {
		reach := pick(n.dice, []time.Duration{time.Minute, 24 * time.Hour, longestClockJump})
		return rig.Conditions{ClockOffset: n.dice.between(-reach, reach)}
	})
}

// killUntilRebuilt keeps a node down until its replicas are being rebuilt elsewhere, if there is
// anywhere else, and brings it back with the replicas that it no longer should have.
func (n *nemesis) killUntilRebuilt(ctx context.Context) {
	kill(n, ctx, n.leader(ctx))
	sleep(ctx, deadAfter)
	n.hold(ctx)
}

func (n *nemesis) restartInTurn(ctx context.Context) {
	for _, node := range shuffled(n.dice, n.members) {
		n.strike([]*local.Node{node}, (*local.Node).Stop)
		n.must(node.Start())
		n.must(n.await(ctx, node.Name+" to be ready", n.nodeAt(node.URL).Ready))
	}
}

// replaceNode adds the spare and removes a member, which becomes the spare. Another member crashes
// while the replicas move.
func (n *nemesis) replaceNode(ctx context.Context) {
	order, joiner, operator := shuffled(n.dice, n.members), n.spare, n.operator()
	leaver := order[0]
	n.place(joiner, n.zones[leaver])
	n.strike([]*local.Node{joiner}, func(node *local.Node) error {
		return errors.Join(os.RemoveAll(node.Dir), node.Start())
	})
	n.members = append(n.members, joiner)
	n.must(n.await(ctx, joiner.Name+" to join", func(ctx context.Context) error {
		return operator.AddNodes(ctx, joiner.Peer)
	}))
	n.must(operator.RemoveNodes(ctx, leaver.Peer))
	n.members, n.spare = n.allBut(order[:1]), leaver
	sleep(ctx, n.dice.between(0, time.Second))
	kill(n, ctx, order[1:2])
	n.must(order[1].Start())
	n.must(n.await(ctx, leaver.Name+" to leave", func(ctx context.Context) error {
		status, err := n.status(ctx)
		if slices.ContainsFunc(status.Nodes, func(s cluster.NodeStatus) bool { return s.Address == leaver.Peer }) {
			return fmt.Errorf("the nodes are %+v", status.Nodes)
		}
		return err
	}))
	n.strike(order[:1], (*local.Node).Kill)
}
