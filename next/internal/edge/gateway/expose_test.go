package gateway

// Spoil plants a bug in a gateway that has one connection, and returns a function that takes it out.
func (g *Gateway) Spoil(what string) (mend func()) {
	c := g.all()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	switch what {
	case "lanes":
		for shard := range uint32(g.Shards.Count()) {
			g.admission.lanes.Store(shard, new(lanes))
		}
	case "pacer":
		c.pacer = nil
	case "follows":
		c.follows["spoiled"] = nil
	}
	return g.admission.lanes.Clear
}

// Connections returns how many the gateway has, and how many it counts against subjects.
func (g *Gateway) Connections() (open, counted int) {
	g.subjects.mu.Lock()
	for _, count := range g.subjects.connections {
		counted += count
	}
	g.subjects.mu.Unlock()
	return len(g.all()), counted
}
