package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/shapeshift-sync/shapeshift/wire"
)

// resteerSpread is over how long the devices of a shard follow its leader, so that they do not all
// arrive together.
const resteerSpread = 10 * time.Second

// homeOf returns the URL of a node that holds the device's home space, unless this one will do.
func (g *Gateway) homeOf(hello *wire.Hello) (url string, ok bool) {
	if !g.Steer || hello.Home == "" {
		return "", false
	}
	leader, _ := g.Cluster.Route(g.Shards.Of(hello.Home))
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

// steering is what a connection knows of why the device is here. It is guarded by conn.mu.
type steering struct {
	atHome  bool // this node led the home shard when the device came
	home    uint32
	leaveAt time.Time // set while another node leads it
}

// noteHome remembers the shard of the first space that a device follows, if it may have been
// steered here for that. The caller holds c.mu.
func (c *conn) noteHome(space string) {
	if g := c.gateway; g.Steer && c.follows == nil && g.Cluster.Leads(g.Shards.Of(space)) {
		c.home, c.atHome = g.Shards.Of(space), true
	}
}

// resteer lets go of a device whose shard is now led elsewhere, so that it is steered again.
// Without that, a rolling restart would leave every device on a node that has to forward for it.
func (c *conn) resteer(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.gateway
	if !c.atHome {
		return
	}
	switch leader, _ := g.Cluster.Route(c.home); {
	case leader == "" || leader == g.Cluster.Self().Address:
		c.leaveAt = time.Time{}
	case c.leaveAt.IsZero():
		c.leaveAt = now.Add(rand.N(resteerSpread))
	case now.After(c.leaveAt) && !c.pushing:
		c.closeLocked(&wire.Close{Cause: wire.Busy, Reason: "another node now leads this device's shard", Wait: 1})
	}
}
