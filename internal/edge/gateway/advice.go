package gateway

import (
	"runtime"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device cannot tell a busy node from a dead one, nor know how many others will dial when it does. So the node tells it, in a
// [wire.Pace]. A node with few devices and time to spare never sends one. journal/dialling.md has the measurements.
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

// advise sends a Pace, unless the device would learn nothing from it. The caller holds c.mu, as for the next.
func (c *conn) advise(quiet, spread time.Duration) {
	if (quiet > 0 || spread != c.spread) && !c.out.IsBrief() {
		c.spread = spread
		c.enqueueControl(&wire.Pace{Quiet: uint64(quiet.Milliseconds()), Spread: uint64(spread.Milliseconds())})
	}
}

// adviseQuiet answers a Ping.
func (c *conn) adviseQuiet() {
	if len(c.pushes) > 0 {
		c.advise(c.gateway.quiet(time.Since(c.pushes[0].arrived)), c.spread)
	} else if c.awaitsAnswer() {
		c.advise(c.gateway.quiet(0), c.spread)
	}
}

// adviseSpread tells an idle device of a spread that has doubled, or fallen to a quarter, which is seldom.
func (c *conn) adviseSpread(spread time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isStale := spread >= 2*c.spread || 4*max(spread, minSpread) <= c.spread; isStale && c.grant != nil && len(c.pushes) == 0 {
		c.advise(0, spread)
	}
}
