package cluster

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/cluster/placement"
)

// One machine with a busy host or a sick disk sets the whole fleet's slowest acks. So a leader that
// is far slower than a follower gives way to it. journal/slow-nodes.md has the measurements.
const (
	// That is when each recent second's syncs took at least strainedSync, and strainRatio times as
	// long as in the follower's worst second.
	strainedSync = 5 * time.Millisecond
	strainRatio  = 4
	// A node gives up one shard in each giveWayEvery, since that may be enough.
	giveWayEvery = 5 * time.Second
	// restFor is how long it is then given none back. It may look well only because it has shed them.
	restFor = 5 * time.Minute
)

// gaveWayWithin reports whether the node has given up a shard so lately.
func (n *Node) gaveWayWithin(span time.Duration) bool {
	last := n.gaveWay.Load()
	return last != nil && time.Since(*last) < span
}

// giveWay hands the shard to the quickest follower, if that is far quicker than this node.
func (r *replica) giveWay() {
	n := r.node
	last, own := n.gaveWay.Load(), n.log.SyncTime().Least
	if !n.config.Steered || r.group == placement.Directory || own < strainedSync || n.gaveWayWithin(giveWayEvery) {
		return
	}
	tenure, heirs := r.tenure.Load(), r.heirs(func(placement.Member) bool { return true })
	heir, best := heirs.quickest(own / strainRatio)
	if heir != 0 && n.gaveWay.CompareAndSwap(last, new(time.Now())) {
		r.logger.Warn("giving way to a quicker node", "sync", own, "its_sync", best)
		r.transfer(tenure, heir)
	}
}

// quickest returns the member whose syncs are quickest and take less than limit, if there is one.
// One that has had a second with nothing to sync may only look quick.
func (r round) quickest(limit time.Duration) (heir uint64, sync time.Duration) {
	sync = limit
	for _, id := range r.ids() {
		if a := r.answers[id]; a.Ready && !a.Resting && a.Sync.Least > 0 && a.Sync.Most < sync {
			heir, sync = id, a.Sync.Most
		}
	}
	return heir, sync
}
