package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	stoppingReason = "the node is stopping"
	cutOffReason   = "the node can reach no shard, or waits for its disk"

	// A stopping node lets its devices go in handOverSteps equal groups, so that they do not all arrive together.
	handOverSteps = 20
	handOverEvery = 20 * time.Millisecond
	// handOverTimeout is how long it goes on serving those that are in the midst of something.
	handOverTimeout = 2 * time.Second
)

// Refuse turns new devices away from now on.
func (g *Gateway) Refuse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.draining = true
}

// HandOver sends each device to the leader of its shard, or else to any other node, once it has its verdicts and has caught up.
// It comes after [Gateway.Refuse]. Those that it has not waited for are left to [Gateway.Drain].
func (g *Gateway) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	left := g.all()
	for group := 1 + len(left)/handOverSteps; len(left) > 0 && ctx.Err() == nil; pause.For(ctx, handOverEvery) {
		leaderURL, room := g.leaderURLs(), group
		left = slices.DeleteFunc(left, func(c *conn) (gone bool) {
			if room > 0 && c.guard(func() { gone = c.handOver(leaderURL) }) && gone {
				room--
			}
			return gone
		})
	}
}

// handOver closes the connection unless that would waste work, and reports whether it is closing.
// The few changes that wait for the pacer go ahead of the Close.
func (c *conn) handOver(leaderURL func(shard uint32) string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.awaitsAnswer() || c.out.Bytes() > flow.MinPart:
	case c.hasHome && leaderURL(c.home) != "":
		c.closeLocked(&wire.Close{Cause: wire.Moved, Reason: stoppingReason, URL: leaderURL(c.home)})
	default:
		c.closeLocked(elsewhere(stoppingReason))
	}
	return c.closing
}

// Drain sends every device elsewhere at once, and turns new ones away.
func (g *Gateway) Drain() {
	g.Refuse()
	g.sendAway(stoppingReason)
}

func (g *Gateway) sendAway(reason string) {
	for _, c := range g.all() {
		c.close(elsewhere(reason))
	}
}
