package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// shedAfter is how long a push may wait at a slow node before its device is sent to the others.
const shedAfter = 3 * time.Second

// A shedder sends devices away from a node that is far slower than the rest, once they have had to wait for verdicts (P14).
// Such a node still answers pings, so they would otherwise stay, and its queue would grow for as long as a storm lasts.
//
// A device may know of no other node, and loses its place each time that it comes back. So each time it is left to
// wait twice as long, and in the end has its turn. Only the gateway's sweep uses a shedder.
type shedder struct {
	times map[sender]int // how often each device has been sent away; nil unless the node is slow
	most  int            // devices to remember
}

type sender struct{ subject, author string }

// review starts or stops shedding. If every node is slow, a device is no better off elsewhere.
func (s *shedder) review(self string, nodes []cluster.NodeInfo) {
	isSlow := slices.ContainsFunc(nodes, func(n cluster.NodeInfo) bool { return n.Address == self && n.Slow })
	if !isSlow || !slices.ContainsFunc(nodes, func(n cluster.NodeInfo) bool { return n.Live && !n.Leaving && !n.Slow }) {
		s.times = nil
	} else if s.times == nil {
		s.times = map[sender]int{}
	}
}

// sheds reports whether a device that has waited so long is to be sent away, and notes it if so.
func (s *shedder) sheds(device sender, waited time.Duration) bool {
	times, known := s.times[device]
	if s.times == nil || waited < shedAfter<<times || !known && len(s.times) >= s.most {
		return false
	}
	s.times[device]++
	return true
}

// shed closes the connection if the shedder says so. A device that has offered to move goes to the leader of its shard.
func (c *conn) shed(s *shedder, now time.Time, leaderURL func(shard uint32) string) {
	if s.times == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasHome && leaderURL(c.home) == "" { // any other node would send its pushes back here
		return
	}
	if len(c.pushes) == 0 || c.refused || !s.sheds(sender{c.pushes[0].Subject, c.pushes[0].Author}, now.Sub(c.pushes[0].arrived)) {
		return
	}
	const reason = "this node is far slower than the others"
	if c.offered {
		c.closeLocked(&wire.Close{Cause: wire.Moved, Reason: reason, URL: leaderURL(c.home)})
	} else {
		c.closeLocked(&wire.Close{Cause: wire.Busy, Reason: reason, Wait: jitter(drainWait)})
	}
}

// sentOnFor is how often a node forgets which devices it has sent on at their Hello.
const sentOnFor = time.Minute

// sentOn has the devices that have lately been sent on at their Hello. One that comes back may be unable to reach its leader, and the
// Go client then offers to move again, so it must be served here (P14). It is safe for concurrent use, and its zero value is ready.
type sentOn struct {
	mu      sync.Mutex
	since   time.Time
	devices map[sender]bool
}

// add notes a device, and reports whether it is new and there was room for it.
func (s *sentOn) add(device sender, most int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) > sentOnFor {
		s.since, s.devices = time.Now(), map[sender]bool{}
	}
	if s.devices[device] || len(s.devices) >= most {
		return false
	}
	s.devices[device] = true
	return true
}

// leaveIfRidOfHome sends a device that has just said Hello after a shard which this node has had to give up. Later it would lose
// its place in the queue, and its push would be decided twice. The caller holds c.mu.
func (c *conn) leaveIfRidOfHome() {
	if g := c.gateway; c.offered && g.Cluster.IsRidOf(c.home) {
		if url := g.leaderURL(c.home); url != "" && g.sentOn.add(sender{c.out.Subject, c.hello.Author}, g.MaxConnections) {
			c.closeLocked(&wire.Close{Cause: wire.Moved, Reason: "this node has had to give up this device's shard", URL: url})
		}
	}
}

// starvedSweep is how often a node that is starved of CPU looks for devices to send away.
const starvedSweep = 100 * time.Millisecond

// sendAfterShards sends each device to the leader of its shard, as soon as that is another node and for as long as this one is starved.
// A device that has not offered to move is left to the shedder.
func (g *Gateway) sendAfterShards(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.Cluster.Starving():
		}
		for g.Cluster.IsStarved() && pause.For(ctx, starvedSweep) {
			leaderURL := g.leaderURLs()
			for _, c := range g.all() {
				c.guard(func() { c.locked(func() { c.leaveStarved(leaderURL) }) })
			}
		}
	}
}

// leaveStarved is called with c.mu held.
func (c *conn) leaveStarved(leaderURL func(shard uint32) string) {
	if c.hasHome && leaderURL(c.home) != "" {
		c.closeLocked(&wire.Close{Cause: wire.Moved, Reason: "this node is starved of CPU", URL: leaderURL(c.home)})
	}
}
