package placement

import (
	"slices"
	"time"
)

// One machine with a busy host or a sick disk sets the whole fleet's slowest acks. So a node that is far slower than
// the rest is marked in the map. Others lead the shards of a sick disk, and those that a busy host leaves no time for. Each limit for
// becoming slow has a lower one for ceasing to be, and that takes the place of any timer. journal/slow-nodes.md has
// the measurements.
const (
	// A node's disk is slow when each recent second's syncs took at least slowSync, and slowSyncRatio times as long as
	// the median node's in its worst second. It is well again when no second's took half of that.
	slowSync      = 5 * time.Millisecond
	slowSyncRatio = 4
	// Its host is slow when that steals slowSteal of its time, and well again under calmSteal. Lesser steal comes and goes
	// in a minute, which is too soon to repay a handover.
	slowSteal = 0.6
	calmSteal = 0.35
	// A node is handed a shard for the sake of steal only if spareIdle of its time is idle, and idleMargin more than
	// the slow node's. With under crowdedIdle it is worse off than a slow host with time to spare, and hands one back.
	spareIdle   = 0.25
	idleMargin  = 0.05
	crowdedIdle = spareIdle - idleMargin
)

// A Strain says how a node has fared lately.
type Strain struct {
	// LeastSync and MostSync are what a sync of its log took on average, in the best and the worst of the last few
	// seconds. A second with no sync counts as zero.
	LeastSync, MostSync time.Duration
	// Stolen is the share of the processor time that it asked for and its host withheld. Idle is the share of its time
	// that it had no use for.
	Stolen, Idle float64
}

// burden is what a load weighs on a node that gets only a part of its time. A node with steal keeps the shards that it can carry,
// since a storm needs all the cores that there are. journal/where-the-time-goes.md has what came of giving all away.
func (s Strain) burden(load int) float64 { return float64(load) / (1 - s.Stolen) }

// Overloaded reports whether most nodes have no time to spare. A node that has not measured its time counts as having some.
func Overloaded(strains map[string]Strain) bool {
	short := 0
	for _, s := range strains {
		if s.Idle+s.Stolen > 0 && s.Idle < spareIdle {
			short++
		}
	}
	return 2*short > len(strains)
}

// review marks the nodes that are slow, and moves one shard from each, since that may be enough. It reports whether
// any node has ceased to be slow.
func (b *balance) review(strains map[string]Strain) (recovered bool) {
	var syncs []time.Duration
	for _, s := range strains {
		if s.LeastSync > 0 { // one that has had nothing to sync may only look quick
			syncs = append(syncs, s.MostSync)
		}
	}
	limit := slowSync
	if slices.Sort(syncs); len(syncs) > 0 {
		limit = max(limit, slowSyncRatio*syncs[(len(syncs)-1)/2])
	}
	for i := range b.Nodes {
		node := &b.Nodes[i]
		s, known := strains[node.Address]
		if known && (s.LeastSync >= limit || s.Stolen >= slowSteal) {
			node.Slow = true
		} else if known && node.Slow && s.MostSync < limit/2 && s.Stolen < calmSteal {
			node.Slow, recovered = false, true
		}
		b.slow[node.Address] = node.Slow
	}
	for _, node := range b.Nodes {
		from, known := strains[node.Address]
		b.shift(node.Address, func(group int, address string) bool {
			to, live := strains[address]
			switch {
			case !known || !live:
				return false
			case node.Slow:
				better := to.Idle >= max(spareIdle, from.Idle+idleMargin) && to.Stolen < calmSteal &&
					to.burden(b.load(address)+b.weights[group]) < from.burden(b.load(node.Address))
				return !b.slow[address] && (from.LeastSync >= limit || better)
			}
			return from.Idle < crowdedIdle && b.slow[address] && to.Idle >= spareIdle && to.MostSync < limit/2
		})
	}
	return recovered
}

// shift hands one of a node's shards to the least loaded node that suits, if there is one.
func (b *balance) shift(from string, suits func(group int, address string) bool) {
	best, taker := 0, ""
	for _, group := range slices.Backward(b.led[from]) {
		for _, to := range candidates(&b.Groups[group]) {
			if to != from && suits(group, to) && (taker == "" || b.load(to) < b.load(taker)) {
				best, taker = group, to
			}
		}
	}
	if taker != "" {
		b.handOver(best, taker)
	}
}
