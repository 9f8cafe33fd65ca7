package placement

import (
	"cmp"
	"slices"
)

// A node is full when its devices wait and it is short of CPU. It then gives shards at once to replicas that have room, since
// its queue grows for as long as a storm lasts. journal/full-nodes.md has the measurements.
const (
	// It is full if it uses fullBusy of its CPU and fullWait seconds of work are queued for its shards, or with brimBusy and brimWait.
	fullBusy, fullWait = 0.6, 0.75
	brimBusy, brimWait = 0.85, 0.35
	// It keeps its shards if they bring under fullLoad of what it gets done, since it is then catching up.
	fullLoad = 0.9
	// mostLoad is the most of its CPU that a node may be asked for once it has taken a shard.
	// It may be asked for fairShare of the full node's load if that is more, or a cluster with little room would stay lopsided.
	// It is never asked for more than the full node was.
	mostLoad, fairShare = 0.85, 0.8
	// A shard that is over largeShard of the node's load does not move for a burst, since it would burden the taker for a minute.
	largeShard = 0.2
	// A node that takes a shard must use at least busyMargin less of its CPU than the full one.
	busyMargin = 0.1
	// A shard is not worth moving for under leastRelief of the node's load.
	leastRelief = 0.04
	// coldPenalty is added to the load of a replica that is not the deputy, and so must first warm up.
	coldPenalty = 0.1
)

func (l *Load) mayHaveFullNode() bool {
	for _, usage := range l.usages {
		if usage.Busy >= fullBusy {
			return slices.Max(l.queued) > 0
		}
	}
	return false
}

// A relief is the work of taking shards from full nodes.
type relief struct {
	*Map
	*Load
	view     View
	deputies *Deputies
	nodes    map[string]*carrier // the live ones that have reported their use
	lately   *relief             // the same, by the moving average of the load, or nil
}

// A carrier is a node as a relief sees it. Its load is the share of its CPU that it will be asked for, once the map is obeyed.
type carrier struct {
	address          string
	busy, cost, load float64
	movable          []int // groups
	queued, done     int   // for those
}

func (c *carrier) waits() bool {
	limit := fullWait
	if c.busy >= brimBusy {
		limit = brimWait
	}
	return c.queued > 0 && float64(c.queued) >= limit*float64(c.done)
}

func (c *carrier) isFull() bool {
	return c.waits() && c.busy >= fullBusy && c.done >= busyTraffic && c.load > fullLoad*c.busy
}

// newRelief returns nil unless the view has a recent load.
func newRelief(m *Map, view View) *relief {
	if view.Recent == nil || len(view.Recent.asked) != len(m.Groups) {
		return nil
	}
	r := &relief{Map: m, Load: view.Recent, view: view, nodes: map[string]*carrier{}}
	r.weigh()
	return r
}

// Full returns the nodes that a view shows to be full, the worst first.
func Full(m *Map, view View) []string { return newRelief(m, view).full() }

func (r *relief) full() (addrs []string) {
	if r == nil {
		return nil
	}
	for _, node := range r.Nodes {
		if c := r.nodes[node.Address]; c != nil && c.isFull() {
			addrs = append(addrs, node.Address)
		}
	}
	slices.SortStableFunc(addrs, func(x, y string) int { return cmp.Compare(r.nodes[y].load, r.nodes[x].load) })
	return addrs
}

// relieveFull hands over a shard of each node that is full, and reports whether any is.
func relieveFull(m *Map, view View) bool {
	r := newRelief(m, view)
	full := r.full()
	if len(full) == 0 {
		return false
	}
	r.deputies = m.Next().Deputies() // those that are warm now, whatever is handed over
	view.Recent = r.averaged
	r.lately = newRelief(m, view)
	for _, address := range full {
		r.shed(r.nodes[address])
	}
	return true
}

func (r *relief) weigh() {
	busy := map[string]float64{}
	for address, usage := range r.usages {
		busy[address] = usage.Busy
	}
	for address, cost := range costs(busy, r.work) {
		c := &carrier{address: address, busy: busy[address], cost: cost}
		r.nodes[address] = c
		for _, s := range r.usages[address].Shards {
			work := replicaShare*float64(r.asked[s.Group]) + gatewayShare*float64(s.Asked)
			if r.leader(s.Group) == address {
				work = (replicaShare + 1) * float64(r.asked[s.Group])
			}
			c.load += cost * work
			if r.Groups[s.Group].Leader == address && s.Led == 1 && !r.view.Pinned[s.Group] {
				c.movable = append(c.movable, s.Group)
				c.queued, c.done = c.queued+r.queued[s.Group], c.done+r.done[s.Group]
			}
		}
	}
}

// leader returns the node that is to lead a group: the preferred one, or whichever stands in while that cannot.
func (r *relief) leader(group int) string {
	g := &r.Groups[group]
	if r.isOpen(g.Leader) {
		return g.Leader
	}
	member, _ := g.Member(r.view.Groups[group].Leader)
	return member.Address
}

func (r *relief) isOpen(address string) bool {
	seen := r.view.Nodes[address]
	return seen.Health == Live && !seen.Closed
}

// shed makes the one handover from a node that leaves the busier of the two least busy, if any replica has room.
func (r *relief) shed(from *carrier) {
	var taker *carrier
	best, least := 0, 0.0
	limit := min(max(mostLoad, fairShare*from.load), from.load)
	for _, group := range from.movable {
		asked := float64(r.asked[group])
		eased := from.cost * asked * (1 - gatewayShare) // returning devices still come here first
		for _, to := range r.takers(group, from) {
			after := to.load + to.cost*asked
			if after > limit || eased < leastRelief*from.load || r.isRash(group, from, to) {
				continue
			}
			worst := max(from.load-eased, after) + after/10 // of two that leave the full node as busy, the idler
			if to.address != r.deputies.Of(group) {
				worst += coldPenalty
			}
			if taker == nil || worst < least {
				taker, best, least = to, group, worst
			}
		}
	}
	if taker != nil {
		r.Groups[best].Leader = taker.address
		taker.load += taker.cost * float64(r.asked[best])
	}
}

// isRash reports whether a shard is large and, by the moving average, would give the taker more than the full node has.
func (r *relief) isRash(group int, from, to *carrier) bool {
	if r.lately == nil || from.cost*float64(r.asked[group]) <= largeShard*from.load {
		return false
	}
	from, to = r.lately.nodes[from.address], r.lately.nodes[to.address]
	return from != nil && to != nil && to.load+to.cost*float64(r.lately.asked[group]) > from.load
}

// takers returns the replicas of a group that keep up with it, on nodes that are better off than from.
func (r *relief) takers(group int, from *carrier) (takers []*carrier) {
	g := &r.Groups[group]
	for _, address := range candidates(g) {
		member, _ := g.At(address)
		to := r.nodes[address]
		isFit := r.isOpen(address) && r.isQuick(member) && slices.Contains(r.view.Groups[group].Current, member.ID)
		if isFit && to != nil && !to.waits() && to.busy <= from.busy-busyMargin {
			takers = append(takers, to)
		}
	}
	return takers
}
