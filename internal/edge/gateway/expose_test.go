package gateway

import (
	"runtime"
	"time"
)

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

// Inspect holds the lock of a gateway's one connection for so long that others queue for it, and so are given it in turn.
// It returns how many pushes the connection has yet to finish with, and whether it has anything to write.
func (g *Gateway) Inspect() (pushes int, hasOutput bool) {
	c := g.all()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	time.Sleep(2 * time.Millisecond)
	return len(c.pushes), c.out.Bytes() > 0
}

// PushesOf returns how many pushes of a subject have no verdicts.
func (g *Gateway) PushesOf(subject string) (count int) {
	for _, c := range g.all() {
		c.mu.Lock()
		if len(c.pushes) > 0 && c.pushes[0].Subject == subject {
			count += len(c.pushes)
		}
		c.mu.Unlock()
	}
	return count
}

// WithholdNews keeps a gateway's one connection from hearing of a space's changes, unless it pulls them.
func (g *Gateway) WithholdNews(space string) {
	c := g.all()[0]
	c.mu.Lock()
	f := c.follows[space]
	cancel := f.cancel
	f.cancel = func() {}
	c.mu.Unlock()
	cancel()
}

// Closing is closed once a gateway's one connection has started to close.
func (g *Gateway) Closing() <-chan struct{} { return g.all()[0].ctx.Done() }

// StallPulls takes every place that pulls of a space's shard have, so that it seems to be down.
func (g *Gateway) StallPulls(space string) {
	for range pullsPerShard {
		g.admission.lanesOf(g.Shards.Of(space)).pulls.places.join([]string{"", ""})
	}
}

// LiveBytes is the size over which a push is a backlog.
const LiveBytes = liveBytes

// ShardTimeout is how long a shard may take to answer.
const ShardTimeout = shardTimeout

// LeaveOneLivePlace takes all the others that live pushes to a space's shard have.
func (g *Gateway) LeaveOneLivePlace(space string) {
	for range livePerShardAndCore*runtime.GOMAXPROCS(0) - 1 {
		g.admission.lanesOf(g.Shards.Of(space)).live.join([]string{"", ""})
	}
}

// FeignCrowd has the gateway count a million more connections than it has.
func (g *Gateway) FeignCrowd() { g.crowd.Add(1 << 20) }

// ResumePulls undoes [Gateway.StallPulls].
func (g *Gateway) ResumePulls(space string) {
	for range pullsPerShard {
		g.admission.lanesOf(g.Shards.Of(space)).pulls.places.release()
	}
}

// HoldsLastStep reports whether any connection's download of a space is waiting to end.
func (g *Gateway) HoldsLastStep(space string) (holds bool) {
	for _, c := range g.all() {
		c.locked(func() { holds = holds || c.follows[space] != nil && c.follows[space].lastStep != "" })
	}
	return holds
}

// FeignWorkingDay makes the gateway busy with live edits, and its connections idle.
func (g *Gateway) FeignWorkingDay() {
	for _, c := range g.all() {
		c.locked(func() { c.tempo.answered = time.Now().Add(-time.Hour) })
	}
	g.beat.mu.Lock()
	defer g.beat.mu.Unlock()
	g.beat.isBusy, g.beat.pushes = true, 1<<30
}

// AgeConnections has each seem to have been open for an hour. None may have pushed.
func (g *Gateway) AgeConnections() {
	for _, c := range g.all() {
		c.locked(func() { c.opened = c.opened.Add(-time.Hour) })
	}
}
