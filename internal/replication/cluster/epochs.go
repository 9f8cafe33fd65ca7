package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Epochs returns the epochs that a cluster of [DatedFormat] has had, oldest first: the time of its founding, and then about that
// of each unsafe recovery, in Unix milliseconds. They rise, and the last is that of [Node.Identity]. It is nil until the node is formed.
// A cluster that has been upgraded begins in the old cluster's epoch instead, which may be any number.
func (n *Node) Epochs() []uint64 {
	if m := n.layout.Load(); m != nil {
		epochs := n.recovered().epochs(m.Founded)
		epochs[0] = cmp.Or(m.Inherited, m.Founded)
		return epochs
	}
	return nil
}

// IsUpgraded reports whether the cluster has begun in the epoch of one of release 0.1.
func (n *Node) IsUpgraded() bool {
	m := n.layout.Load()
	return m != nil && m.Inherited != 0
}

// epochs dates each recovery. Every id so far adds a random part of a minute, so two different sets are unlikely to end in one
// epoch, even if their last recovery is the same or the clocks have stood still.
func (set recoveries) epochs(founded uint64) []uint64 {
	const minute = uint64(time.Minute / time.Millisecond)
	epochs, spread := []uint64{founded}, uint64(0)
	for _, id := range slices.Sorted(maps.Keys(set)) {
		spread += 1 + id%minute
		epochs = append(epochs, max(founded, uint64(firstMinute.UnixMilli())+id/idsPerMinute*minute)+spread)
	}
	return epochs
}

func (set recoveries) lastEpoch(founded uint64) uint64 {
	if len(set) == 0 {
		return founded
	}
	return set.epochs(founded)[len(set)]
}
