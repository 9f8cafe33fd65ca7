package placement

import (
	"slices"
	"time"
)

// One machine with a busy host or a sick disk sets the whole fleet's slowest acks. So a node that is far slower than
// the rest is marked in the map, and others lead its shards. Each limit for becoming slow has a lower one for ceasing to be, and the
// mark outlasts its cause, since such trouble tends to come back. journal/slow-nodes.md and journal/full-nodes.md have the measurements.
const (
	// A node's disk is slow when each recent second's syncs took at least slowSync, and slowSyncRatio times as long as
	// the median node's in its worst second. It is well again when no second's took half of that.
	slowSync      = 5 * time.Millisecond
	slowSyncRatio = 4
	// Its host is slow when that steals slowSteal of its time, and well again under calmSteal. Lesser steal comes and goes
	// in a minute, which is too soon to repay a handover.
	slowSteal = 0.6
	calmSteal = 0.35
	// A node is handed a shard for the sake of steal only if spareIdle of its time is idle.
	spareIdle = 0.25
	// If one node in manySlow is slow, the others cannot do without them. A node with steal then keeps its share, and gives shards only to
	// one that has idleMargin more idle time. One with under crowdedIdle hands a shard back.
	manySlow    = 4
	idleMargin  = 0.05
	crowdedIdle = spareIdle - idleMargin

	// RelapseTime is how far back [Strain.Recall] should be shown a node's strains.
	RelapseTime = 3 * time.Minute
)

// A Strain says how a node has fared lately.
type Strain struct {
	// LeastSync and MostSync are what a sync of its log took on average, in the best and the worst of the last few
	// seconds. A second with no sync counts as zero.
	LeastSync, MostSync time.Duration
	// Stolen is the share of the processor time that it asked for and its host withheld. Idle is the share of its time
	// that it had no use for.
	Stolen, Idle float64

	// These are the highest that LeastSync and Stolen have been in the RelapseTime.
	worstSync   time.Duration
	worstStolen float64
}

// Recall returns s with the worst of what went before it.
func (s Strain) Recall(earlier []Strain) Strain {
	for _, was := range earlier {
		s.worstSync, s.worstStolen = max(s.worstSync, was.LeastSync), max(s.worstStolen, was.Stolen)
	}
	return s
}

func (s Strain) isCalm(syncLimit time.Duration) bool {
	return s.MostSync < syncLimit/2 && s.Stolen < calmSteal
}

// burden is what a load weighs on a node that gets only a part of its time.
func (s Strain) burden(load int) float64 { return float64(load) / (1 - s.Stolen) }

// review marks the nodes that are slow, and moves one shard from each, since that may be enough. It returns the
// nodes that have ceased to be slow.
func (b *balance) review(strains map[string]Strain) (recovered []string) {
	limit, slow := syncLimit(strains), 0
	for i := range b.Nodes {
		node := &b.Nodes[i]
		s, known := strains[node.Address]
		if known && (s.LeastSync >= limit || s.Stolen >= slowSteal) {
			node.Slow = true
		} else if known && node.Slow && s.isCalm(limit) && s.worstSync < limit && s.worstStolen < slowSteal {
			node.Slow, recovered = false, append(recovered, node.Address)
		}
		if b.slow[node.Address] = node.Slow; node.Slow {
			slow++
		}
	}
	areNeeded := slow*manySlow >= len(b.Nodes)
	for _, node := range b.Nodes {
		from, known := strains[node.Address]
		b.shift(node.Address, func(group int, address string) bool {
			to, live := strains[address]
			switch {
			case !known || !live:
				return false
			case b.pinned[group] && (!node.Slow || areNeeded && from.LeastSync < limit): // idle time swings within seconds
				return false
			case !node.Slow:
				return areNeeded && from.Idle < crowdedIdle && b.slow[address] && to.Idle >= spareIdle && to.MostSync < limit/2
			case b.slow[address] || from.isCalm(limit):
				return false
			case from.LeastSync >= limit:
				return true
			}
			isFair := to.Idle >= from.Idle+idleMargin && to.burden(b.weight(address)+b.weights[group]) < from.burden(b.weight(node.Address))
			return to.Idle >= spareIdle && to.Stolen < calmSteal && (isFair || !areNeeded && from.Stolen >= slowSteal)
		})
	}
	return recovered
}

// giveBack gives some nodes their share of the shards, and moves none between the others.
func (b *balance) giveBack(recovered []string) {
	for _, node := range b.Nodes {
		b.slow[node.Address] = !slices.Contains(recovered, node.Address)
	}
	b.even()
}

// syncLimit returns how long a slow disk's syncs take.
func syncLimit(strains map[string]Strain) time.Duration {
	var syncs []time.Duration
	for _, s := range strains {
		if s.LeastSync > 0 { // one that has had nothing to sync may only look quick
			syncs = append(syncs, s.MostSync)
		}
	}
	if len(syncs) == 0 {
		return slowSync
	}
	slices.Sort(syncs)
	return max(slowSync, slowSyncRatio*syncs[(len(syncs)-1)/2])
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
