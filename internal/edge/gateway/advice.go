package gateway

import (
	"cmp"
	"runtime"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device cannot tell a busy node from a dead one, nor know how many others will dial when it does. So the node tells it, in a
// [wire.Pace]. That also names the node to go to if this one is lost. journal/dialling.md has the measurements.
const (
	// A device that waits is told to be quiet for twice as long as it has so far, within these limits.
	minQuiet, maxQuiet = 800 * time.Millisecond, 4 * time.Second
	// pressedQuiet is the least on a node with no CPU to spare, whose Pongs are late too.
	pressedQuiet = 2 * time.Second

	// spreadPerDevice is for each device that one core holds. Their handshakes then take about a tenth of the other nodes' time.
	spreadPerDevice      = 4 * time.Millisecond
	minSpread, maxSpread = time.Second, 8 * time.Second
)

// spread returns over how long the node's idle devices should come back, were it lost.
func (g *Gateway) spread() time.Duration {
	if spread := spreadPerDevice * time.Duration(g.crowd.Load()) / time.Duration(runtime.GOMAXPROCS(0)); spread >= minSpread {
		return min(spread, maxSpread)
	}
	return 0
}

// quiet returns for how long a device that has waited so long should leave the node alone.
func (g *Gateway) quiet(waited time.Duration) time.Duration {
	if quiet := max(2*waited, time.Duration(g.Load().Pressure*float64(pressedQuiet))); quiet >= minQuiet {
		return min(quiet, maxQuiet)
	}
	return 0
}

// advise sends a Pace, unless the device would learn nothing from it. The caller holds c.mu, as for the next few.
func (c *conn) advise(quiet, spread time.Duration, spare string) {
	if (quiet > 0 || spread != c.spread || spare != "") && !c.out.IsBrief() {
		c.spread, c.spare = spread, cmp.Or(spare, c.spare)
		c.enqueueControl(&wire.Pace{Quiet: uint64(quiet.Milliseconds()), Spread: uint64(spread.Milliseconds()), Spare: spare})
	}
}

// newSpare returns the URL of the node that would lead the device's shard in place of this one, unless the device has that already.
// At any other node its work would be forwarded, and it would then shake hands once more.
func (c *conn) newSpare(spareURL func(shard uint32) string) string {
	if c.hasHome {
		if spare := spareURL(c.home); spare != c.spare {
			return spare
		}
	}
	return ""
}

func (g *Gateway) spareURL(shard uint32) string {
	return cmp.Or(g.leaderURL(shard), g.urlOf(g.Cluster.Successor(shard)))
}

// adviseQuiet answers a Ping.
func (c *conn) adviseQuiet() {
	if len(c.pushes) > 0 {
		c.advise(c.gateway.quiet(time.Since(c.pushes[0].arrived)), c.spread, "")
	} else if c.awaitsAnswer() {
		c.advise(c.gateway.quiet(0), c.spread, "")
	}
}

// adviseOnLoss tells an idle device of a spread that has doubled, or fallen to a quarter, which is seldom. It also tells of a new spare.
func (c *conn) adviseOnLoss(spread time.Duration, spareURL func(shard uint32) string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isStale := spread >= 2*c.spread || 4*max(spread, minSpread) <= c.spread; isStale && c.grant != nil && len(c.pushes) == 0 {
		c.advise(0, spread, "")
	}
	if spare := c.newSpare(spareURL); spare != "" && !c.awaitsAnswer() {
		c.advise(0, c.spread, spare)
	}
}
