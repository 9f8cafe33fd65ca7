package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/shapeshift-sync/shapeshift/wire"
)

// resteerSpread is over how long the devices of a shard follow its leader, so that they do not all
// arrive together.
const resteerSpread = 10 * time.Second

// steering is the shard whose leader a device should be with. It is guarded by conn.mu.
type steering struct {
	hasHome bool
	home    uint32
	leaveAt time.Time // set while another node leads it
}

// leaderURL returns where to send the devices of a shard, unless this node will do.
func (g *Gateway) leaderURL(shard uint32) (url string, ok bool) {
	leader, _ := g.Cluster.Route(shard)
	if leader == g.Cluster.Self().Address {
		return "", false
	}
	for _, node := range g.Cluster.Nodes() {
		if node.Address == leader && node.Live && !node.Leaving && node.URL != "" {
			return node.URL, true
		}
	}
	return "", false
}

// ledElsewhere returns a function that says whether a shard has a leaderURL. It asks once for each.
func (g *Gateway) ledElsewhere() func(shard uint32) bool {
	known := map[uint32]bool{}
	return func(shard uint32) bool {
		if _, ok := known[shard]; !ok {
			_, known[shard] = g.leaderURL(shard)
		}
		return known[shard]
	}
}

// steer returns the Close that sends a device to the leader of the home that it names, or else nil.
// One that is kept for want of a leader goes on later.
func (c *conn) steer(home string) *wire.Close {
	g := c.gateway
	if !g.Steer || home == "" {
		return nil
	}
	if url, ok := g.leaderURL(g.Shards.Of(home)); ok {
		return &wire.Close{Cause: wire.Moved, Reason: "another node holds " + home, URL: url}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hasHome, c.home = true, g.Shards.Of(home)
	return nil
}

// guessHome is for a device that names no home, as one that was sent here does not. It takes the
// first space that it follows, if this node leads that. The caller holds c.mu.
func (c *conn) guessHome(space string) {
	if g := c.gateway; g.Steer && !c.hasHome && c.follows == nil && g.Cluster.Leads(g.Shards.Of(space)) {
		c.hasHome, c.home = true, g.Shards.Of(space)
	}
}

// resteer lets go of a device whose shard is now led elsewhere, so that it is steered again.
// Without that, a rolling restart would leave every device on a node that has to forward for it.
func (c *conn) resteer(now time.Time, elsewhere func(shard uint32) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasHome {
		return
	}
	switch {
	case !elsewhere(c.home):
		c.leaveAt = time.Time{}
	case c.leaveAt.IsZero():
		c.leaveAt = now.Add(rand.N(resteerSpread))
	case now.After(c.leaveAt) && !c.pushing:
		c.closeLocked(&wire.Close{Cause: wire.Busy, Reason: "another node now leads this device's shard", Wait: 1})
	}
}
