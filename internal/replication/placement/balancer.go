package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// BalanceInterval is how often a [Balancer] is shown the nodes' use.
const BalanceInterval = time.Second

// A node gives up a shard once the waiting which that would have spared its devices has added up to the price of a handover.
// A full node gets there in a second or two, one that is only busier than its peers in a minute or so, and a burst never.
// journal/one-rule-for-leaders.md has the measurements.
const (
	// price is in seconds of waiting, each counted by the share of the node's load that the taker would be without.
	price = 0.2
	// Devices count as waiting for at least leastWait times the square of the load, so that a busy node is relieved before a storm fills it.
	leastWait = 0.18
	mostWait  = 1 // and as waiting for no more than this
	// A handover spares nothing unless the taker would have a share of margin less load than the giver has. While none would, the sum fades.
	margin, fading = 0.05, 0.9
	// A replica that is not the deputy must first warm up, so its load counts for coldFactor times as much while devices wait.
	coldFactor = 1.1
	// Load beyond fullLoad counts twice, since the handover's own work would then join a queue. Such a taker needs fullMargin,
	// or it would be the next to give.
	fullLoad, fullMargin = 0.9, 0.25
	// While at least a share of mostNodes are asked for overload of their CPU, handovers would only add work. So it is for as long again,
	// up to aftermath samples, since a node that has just worked off its queue only seems to have room.
	mostNodes, overload, aftermath = 0.75, 1.0, 30
	// A node that uses takerBusy of its CPU has none to spare.
	takerBusy = 0.85
	// A shard is not worth moving for under leastRelief of the node's load.
	leastRelief = 0.02

	// A shard rests for firstRest samples after a handover. If it moves again within relapse of the end of that, the next rest is
	// restFactor times as long, up to lastRest. So one that is dearer than it seems is not passed around.
	firstRest, restFactor, lastRest, relapse = 60, 2, 480, 30
	// It need not rest at a node whose host takes over heavySteal of its time, since the fault is then not the shard's.
	// From spellSteal, a node gives only if its devices wait. The spell will pass, and the shard might be resting when it has to move.
	heavySteal, spellSteal = 0.5, 0.2

	// A node that returns spends up to settling samples on catching up, warming and handshakes. That says nothing of what its work costs.
	settling = 40
)

// A Handover is a change of a group's preferred leader, for the sake of load.
type Handover struct {
	Group int
	To    string
	// Load is the share of its CPU that the giver was asked for, and TakerLoad what the taker will be. Wait is that of the giver's devices.
	Load, TakerLoad float64
	Wait            time.Duration
}

// A Balancer moves leaders from busy nodes to those that have room. It stores nothing, and its zero value is ready.
type Balancer struct {
	scales
	now      int    // in samples
	rests    []rest // by group
	deputies *Deputies
	settled  map[string]int // by when each node that has been away will have
	// overloaded is for how many more samples nothing is to move.
	overloaded int
}

type rest struct{ length, end int }

func (r rest) next(now int) rest {
	length := firstRest
	if now < r.end+relapse {
		length = min(max(restFactor*r.length, firstRest), lastRest)
	}
	return rest{length, now + length}
}

// Plan takes in the use of the live nodes. It returns the handovers that are due, and whether any node is busy enough for those.
func (b *Balancer) Plan(m *Map, usages map[string]Usage, view View) (handovers []Handover, isBusy bool) {
	if len(b.rests) != len(m.Groups) { // a split changes what the shards hold
		*b = Balancer{scales: newScales(len(m.Groups)), rests: make([]rest, len(m.Groups)), settled: map[string]int{}}
	}
	if b.deputies == nil || b.deputies.layout != m {
		b.deputies = m.Deputies()
	}
	b.now++
	for _, node := range m.Nodes {
		if _, hasReported := usages[node.Address]; !hasReported && len(usages) > 0 && view.Nodes[node.Address].Health != Unknown {
			b.settled[node.Address] = b.now + settling
		}
	}
	carriers := b.weigh(m, newSample(len(m.Groups), usages), view)
	slices.SortStableFunc(carriers, func(x, y *carrier) int { return cmp.Compare(y.load(), x.load()) })
	if len(carriers) > 0 && carriers[int(math.Ceil(mostNodes*float64(len(carriers))))-1].load() >= overload {
		b.overloaded = min(b.overloaded+1, aftermath)
	} else {
		b.overloaded = max(b.overloaded-1, 0)
	}
	for _, c := range carriers {
		isBusy = isBusy || c.isBusy()
		isSettling := b.now < b.settled[c.address]
		if b.overloaded > 0 {
			c.regret = 0
		} else if !isSettling || c.wait >= fullWait {
			handovers = append(handovers, b.relieve(c)...)
		}
		if isSettling {
			c.usual = average{}
		}
	}
	return handovers, isBusy
}

// relieve adds to a node's regret, and hands over a shard if that has reached the price. It goes on to others while this second
// alone would pay twice for each.
func (b *Balancer) relieve(from *carrier) (handovers []Handover) {
	for {
		h, found := b.bestHandover(from)
		if !found {
			from.regret *= fading
			return handovers
		}
		spared := min(max(from.wait, leastWait*h.Load*h.Load), mostWait) * (1 - margin - h.TakerLoad/h.Load)
		if len(handovers) > 0 && spared < 2*price {
			return handovers
		}
		if from.regret += spared; from.regret < price {
			return handovers
		}
		b.shards[h.Group].pass(from, b.nodes[h.To])
		b.nodes[h.To].keepsUntil = b.now + usualSamples
		from.regret, b.rests[h.Group], handovers = 0, b.rests[h.Group].next(b.now), append(handovers, h)
	}
}

// mostFrom returns the most load that a node may have once it has taken a shard from one with so much. Between nodes that are all short of
// CPU, handovers mostly add work, and have turned an overload into a collapse.
func (c *carrier) mostFrom(load float64) float64 {
	switch {
	case c.wait >= mostWait:
		return 0
	case c.busy >= takerBusy:
		return load / 2
	}
	return max(fullLoad, load*(1-fullMargin))
}

// bestHandover returns the one that leaves the busier of the two nodes least busy, if any leaves the taker a margin below the giver.
func (b *Balancer) bestHandover(from *carrier) (best Handover, found bool) {
	isPassing := b.now < from.keepsUntil || from.stolen > spellSteal
	if !from.isBusy() || isPassing && from.meanWait < calmWait {
		return best, false
	}
	load, least := from.load(), math.Inf(1)
	for _, group := range from.movable {
		shard := &b.shards[group]
		eased := load * shard.partOf(from) * (1 - gatewayShare) // its devices stay for a while
		isResting := b.now < b.rests[group].end && from.stolen <= heavySteal
		if isResting || eased < leastRelief*load {
			continue
		}
		for _, to := range shard.heirs {
			after := to.loadWith(shard, from)
			if to == from || after > min(load, to.mostFrom(load)) {
				continue // before the deputy is worked out, which is costly
			}
			after += max(after-fullLoad, 0)
			if to.address != b.deputies.Of(group) {
				after *= from.blend(1, coldFactor)
			}
			worst := max(load-eased, after) + after/10 // of two that leave the giver as busy, the idler is better
			if after <= load*(1-margin) && worst < least {
				best, least = Handover{group, to.address, load, after, time.Duration(from.wait * float64(time.Second))}, worst
			}
		}
	}
	return best, best.To != ""
}
