package gateway

// A stranger is a connection that has not yet shown a good token. On a full node the oldest gives
// its place to a newcomer, so that whoever has no token cannot keep devices out by connecting and
// saying nothing.

// evictStranger makes room for one connection, if it can. The caller holds g.mu.
func (g *Gateway) evictStranger() bool {
	oldest := g.strangers.Front()
	if oldest == nil {
		return false
	}
	c := g.strangers.Remove(oldest).(*conn)
	delete(g.conns, c)
	go c.abort()
	return true
}

// know takes a connection off the strangers, if it is still among them.
func (g *Gateway) know(c *conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.strangers.Remove(c.arrival)
}
