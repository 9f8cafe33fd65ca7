package placement

import "slices"

const (
	// A node with under busyLoad, or under busyTraffic of work a second, keeps its shards.
	busyLoad, busyTraffic = 0.3, 200
	// A node is judged by its usual load while its devices wait for under calmWait seconds, and by that of the moment from fullWait.
	// So folds, which fill idle cores and harm nobody, move nothing.
	calmWait, fullWait = 0.05, 0.25
	// These are how many samples the moving averages rest on.
	recentSamples, usualSamples = 7, 120
)

// scales weigh the shards and the nodes, from one sample to the next.
type scales struct {
	shards []burden // by group
	nodes  map[string]*carrier
}

// A burden is a shard as the scales see it.
type burden struct {
	group      int
	work       float64
	recentWork average
	// heirs are its replicas that keep up with it, on nodes that are fit to lead.
	heirs []*carrier
}

// A carrier is a node that has reported its use.
type carrier struct {
	address string
	// Its cost is that of the moment, and the others follow from its memory.
	cost, recentCost, usualCost float64
	busy, stolen                float64
	// Its work is what it will be asked for once the map is obeyed.
	work, recentWork float64
	// leaving is the part of recentWork that is for devices of others' shards, which will follow those in time.
	leaving        float64
	wait, meanWait float64 // see [sample.waitsAt]
	movable        []int   // groups
	memory
}

// memory is what is kept of a carrier from one sample to the next.
type memory struct {
	// Its cost is remembered as a multiple of the median node's, since work is far cheaper everywhere in a storm.
	recent, usual average
	// regret is the waiting that a handover would have spared so far.
	regret float64
	// Once it has taken a shard, it gives none before keepsUntil unless its devices wait, since its usual load has yet to be seen again.
	keepsUntil int
}

// An average is a mean until it has enough samples, and a moving average from then on.
type average struct{ value, samples float64 }

func (a *average) add(sample, enough float64) {
	a.samples = min(a.samples+1, enough)
	a.value += (sample - a.value) / a.samples
}

func newScales(groups int) scales { return scales{shards: make([]burden, groups)} }

// weigh takes in a sample, and returns the carriers in the map's order.
func (sc *scales) weigh(m *Map, s *sample, view View) (carriers []*carrier) {
	earlier, led := sc.nodes, map[string][]int{}
	for group := Directory + 1; group < len(m.Groups); group++ {
		leader, _ := m.Groups[group].Member(view.Groups[group].Leader)
		led[leader.Address] = append(led[leader.Address], group)
	}
	sc.nodes = map[string]*carrier{}
	for _, node := range m.Nodes {
		if usage, hasReported := s.usages[node.Address]; hasReported {
			c := &carrier{address: node.Address, cost: s.costs[node.Address], busy: usage.Busy, stolen: usage.Stolen}
			c.meanWait, c.wait = s.waitsAt(node.Address, led[node.Address])
			if was := earlier[c.address]; was != nil {
				c.memory = was.memory
			}
			sc.nodes[c.address], carriers = c, append(carriers, c)
		}
	}
	for leader, groups := range led {
		for _, group := range groups {
			sc.weighShard(m, s, view, group, sc.nodes[leader])
		}
	}
	for _, c := range carriers {
		sc.weighNode(m, s, view, c)
	}
	return carriers
}

// weighShard is given the shard's present leader, or nil.
func (sc *scales) weighShard(m *Map, s *sample, view View, group int, leader *carrier) {
	shard, wait := &sc.shards[group], 0.0
	if leader != nil {
		wait = leader.wait
	}
	shard.group, shard.work, shard.heirs = group, s.demand(group, wait), shard.heirs[:0]
	shard.recentWork.add(min(s.asked[group], shard.work), recentSamples)
	for _, member := range m.Groups[group].Members {
		isFit := member.Voter && !member.Leaving && view.isOpen(member.Address) && m.isQuick(member)
		if c := sc.nodes[member.Address]; c != nil && isFit && slices.Contains(view.Groups[group].Current, member.ID) {
			shard.heirs = append(shard.heirs, c)
		}
	}
}

func (sc *scales) weighNode(m *Map, s *sample, view View, c *carrier) {
	for _, u := range s.usages[c.address].Shards {
		shard, preferred := &sc.shards[u.Group], m.Groups[u.Group].Leader
		work, recentWork := gatewayShare*float64(u.Asked), gatewayShare*float64(u.Asked)
		isOwn := preferred == c.address || u.Led > 0 && !view.isOpen(preferred)
		if isOwn {
			work, recentWork = shard.work, shard.recentWork.value
		} else {
			c.leaving += recentWork
		}
		c.work += work + replicaShare*s.done[u.Group]
		c.recentWork += recentWork + replicaShare*shard.recentWork.value
		if isOwn && u.Led == 1 {
			c.movable = append(c.movable, u.Group)
		}
	}
	if c.work < busyTraffic { // what it uses with next to no work says nothing of the cost of that
		c.memory = memory{}
	}
	if c.cost > 0 {
		c.recent.add(c.cost/s.medianCost, recentSamples)
		c.usual.add(c.cost/s.medianCost, usualSamples)
	}
	c.recentCost, c.usualCost = c.recent.value*s.medianCost, c.usual.value*s.medianCost
}

func (c *carrier) isBusy() bool { return c.work >= busyTraffic && c.load() >= busyLoad }

// blend gives more weight to the present figure, the longer that the node's devices wait.
func (c *carrier) blend(usual, present float64) float64 {
	return usual + ramp(c.meanWait, calmWait, fullWait)*(present-usual)
}

// load returns the share of its CPU that the node is asked for. It errs low, and loadWith errs high, so noise moves nothing.
func (c *carrier) load() float64 {
	usual, present := min(c.usualCost, c.recentCost)*(c.recentWork-c.leaving), c.cost*c.work
	return c.blend(min(usual, present), present)
}

// loadWith returns what the node's load would be with another's shard.
//
// A node's cost is high if it is slow, but also if its shards are dear. The more of its work one shard is, the less those can
// be told apart, so the more of its cost is taken to go along.
func (c *carrier) loadWith(shard *burden, from *carrier) float64 {
	recentWork, part := c.recentWork+shard.recentWork.value, shard.partOf(from)
	recent := c.recentCost * recentWork
	load := from.blend(max(c.usualCost*recentWork, recent), max(c.cost*(c.work+shard.work), recent))
	return load + part*part*max(from.cost*(1-from.stolen)-c.cost*(1-c.stolen), 0)*shard.work
}

// partOf returns the shard's share of its leader's work.
func (shard *burden) partOf(leader *carrier) float64 {
	return min((1+replicaShare)*shard.recentWork.value/max(leader.recentWork, 1), 1)
}

// pass moves a shard's work to another node, but for that of its connections.
func (shard *burden) pass(from, to *carrier) {
	recent := shard.recentWork.value
	to.work, to.recentWork = to.work+shard.work, to.recentWork+recent
	from.work, from.recentWork = from.work-shard.work+gatewayShare*recent, from.recentWork-(1-gatewayShare)*recent
	from.leaving += gatewayShare * recent
	from.movable = slices.DeleteFunc(from.movable, func(group int) bool { return group == shard.group })
}
