package cluster

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// These are in ticks of the core.
const (
	// cutOffTicks is how long a node may be out of touch with every shard before it sends its devices elsewhere.
	// An election takes less.
	cutOffTicks = 16
	// doubtTicks is how long it waits for word of a shard before it asks for some.
	doubtTicks = 5
	// shardsAskedAtOnce is how many shards it then asks about in one tick.
	shardsAskedAtOnce = 8
)

var (
	errCutOff  = errors.New("no shard has a leader that this node can reach")
	errStalled = errors.New("this node's disk does not answer, or is completely full")
)

// reach knows whether the node can serve anything at all. Its own replicas usually tell it so. One that has none, or
// none with a leader, asks other nodes.
type reach struct {
	mu sync.Mutex
	// silence is for how many ticks the node has been out of touch with every leader that is in touch with a quorum.
	silence int
	// isolation is the same, but counts from when most of some shard's voters last answered, even if none of them led.
	isolation int
	next      int // the shard to ask about
	// hearsOnlyUnfit is [replica.Core.HearsOnlyUnfit] as of the last tick.
	hearsOnlyUnfit atomic.Bool
}

// note takes word of a shard's leader that is so many ticks old.
func (r *reach) note(silence int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silence, r.isolation = min(r.silence, silence), min(r.isolation, silence)
}

// noteVoters takes word that most of a shard's voters have just answered.
func (r *reach) noteVoters() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isolation = 0
}

func (r *reach) tick(n *Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hearsOnlyUnfit.Store(n.loop.core.HearsOnlyUnfit())
	r.silence++
	shards := n.groups[placement.Directory+1 : len(n.layout.Load().Groups)]
	for i := range shards {
		if v := shards[i].view.Load(); v != nil && v.Current {
			r.silence = min(r.silence, v.Silence)
		}
	}
	if r.isolation = min(r.isolation+1, r.silence); r.isolation == cutOffTicks {
		n.logger.Warn("sending devices elsewhere", "reason", errCutOff)
		n.cutOff.raise()
	}
	if r.silence >= doubtTicks {
		for range min(shardsAskedAtOnce, len(shards)) {
			r.next = (r.next + 1) % len(shards)
			n.askClaims(uint64(r.next + 1))
		}
	}
}

// Serving returns nil unless the node has lately been unable to serve any shard, or its disk has stalled while other nodes serve.
func (n *Node) Serving() error {
	if !n.hearsALeader() {
		return errCutOff
	} else if n.isStalled() {
		return errStalled
	}
	return nil
}

func (n *Node) hearsALeader() bool {
	silence, _ := n.outOfTouch()
	return silence < cutOffTicks
}

// isStalled reports whether the node waits for its disk. It can then neither read its replicas nor take a new map, although it answers pings.
func (n *Node) isStalled() bool { return isClosed(n.formed) && n.storage.isStalled.Load() }

// hasRefuge reports whether this node's clients could go elsewhere: some group is led by another node, and not all others are in trouble too.
func (n *Node) hasRefuge() bool {
	if !isClosed(n.formed) || n.loop.reach.hearsOnlyUnfit.Load() {
		return false
	}
	for group := range len(n.layout.Load().Groups) {
		if leader := n.groups[group].route.hop.Load().leader; leader != "" && leader != n.config.Advertise {
			return true
		}
	}
	return false
}

// IsCutOff reports whether the node can neither serve any shard nor reach the nodes that could, or its disk has stalled. Its clients are then better off elsewhere.
// They are not while the shards only lack leaders, and to move them all would take the time that the elections need.
func (n *Node) IsCutOff() bool {
	_, isolation := n.outOfTouch()
	return isolation >= cutOffTicks || n.isStalled()
}

func (n *Node) outOfTouch() (silence, isolation int) {
	if !isClosed(n.formed) {
		return 0, 0
	}
	r := &n.loop.reach
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.silence, r.isolation
}

// CutOff delivers a value, to one receiver, each time that [Node.IsCutOff] becomes true.
func (n *Node) CutOff() <-chan struct{} { return n.cutOff }
