package cluster

import (
	"context"
	"time"
)

// Running reports whether this node's replica of a shard has passed the fence.
func (n *Node) Running(shard uint32) bool {
	v := n.viewOf(shard)
	return v != nil && v.Running
}

// LogRange returns the index that this node's log of a shard begins after, and its last.
func (n *Node) LogRange(shard uint32) (after, last uint64) {
	_ = n.loop.do(func() {
		status := n.loop.core.Replica(uint64(shard) + 1).Status()
		after, last = status.Trimmed, status.Last
	})
	return after, last
}

// HearDirective hands the node a directive that was given so long ago, and returns the one that it then holds.
func (n *Node) HearDirective(id uint64, age time.Duration) (held uint64, until time.Time) {
	_, _ = n.answerDirective(n.ctx, directive{Recovery: id, Age: age})
	w := n.directive.Load()
	return w.Recovery, w.until
}

// AbandonWithID is Abandon on a node whose clock gives the recovery this id.
func (n *Node) AbandonWithID(id uint64) error {
	return n.announce(n.ctx, directive{Recovery: id, Earlier: n.recovered()})
}

// Recovering reports whether an unsafe recovery is in force, or the map has yet to leap to the last.
func (n *Node) Recovering() bool {
	return n.directive.Load().conditions().UnsafeRecovery || n.layout.Load().Revision < n.recovered().latest()
}

// Knows reports whether the node's map lists an address.
func (n *Node) Knows(addr string) bool { return n.layout.Load().Node(addr) != nil }

// UpdateMirror returns once the node's mirror is level with the directory.
func (n *Node) UpdateMirror(ctx context.Context) error {
	_, err := n.answerUpdateMirror(ctx, struct{}{})
	return err
}

// IsOrphaned reports whether the node's mirror answers for the directory.
func (n *Node) IsOrphaned() bool {
	_, ok := n.standIn()
	return ok
}

// BeginRead has the node count a read of a state as under way, until end is called.
func (n *Node) BeginRead() (end func()) {
	n.storage.readers.Add(1)
	return func() { n.storage.readers.Add(-1) }
}
