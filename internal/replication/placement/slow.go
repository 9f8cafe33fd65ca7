package placement

import (
	"slices"
	"time"
)

// One machine with a sick disk or a busy host sets the whole fleet's slowest acks. So a node that is far slower than
// the rest is marked in the map, and others lead its shards. Each limit for becoming slow has a lower one for ceasing to be, and the
// mark outlasts its cause, since such trouble tends to come back. journal/slow-nodes.md has the measurements.
const (
	// A node's disk is slow when each recent second's syncs took at least slowSync, and slowSyncRatio times as long as
	// the median node's in its worst second. It is well again when no second's took half of that.
	slowSync      = 5 * time.Millisecond
	slowSyncRatio = 4
	// A sync includes a wait for a core. So with under crowdedIdle of its time idle, a node's must be that many times as slow again.
	crowdedIdle = 0.2
	// Its host is slow when that steals slowSteal of its time, and well again under calmSteal. Lesser steal comes and goes
	// in a minute, which is too soon to repay a handover.
	slowSteal = 0.6
	calmSteal = 0.35
	// If one node in manySlow has over calmSteal, that is how these hosts are, and none is slow for it.
	manySlow = 4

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

func (s Strain) isSick(syncLimit time.Duration) bool {
	if s.Idle < crowdedIdle {
		syncLimit *= slowSyncRatio
	}
	return s.LeastSync >= syncLimit || s.Stolen >= slowSteal
}

func (s Strain) isWell(syncLimit time.Duration) bool {
	return s.MostSync < syncLimit/2 && s.Stolen < calmSteal && s.worstSync < syncLimit && s.worstStolen < slowSteal
}

// review marks the nodes that are slow, and moves one shard from each, since that may be enough. It reports whether any has
// ceased to be slow. A busy cluster needs every core, and its [Balancer] knows what steal costs, so steal then marks nobody.
func (b *balance) review(strains map[string]Strain, isBusy bool) (hasRecovered bool) {
	limit, countsSteal := syncLimit(strains), !isBusy && isStealRare(strains)
	var sick []string
	for i := range b.Nodes {
		node := &b.Nodes[i]
		s, known := strains[node.Address]
		if !known {
			continue
		} else if !countsSteal {
			s.Stolen, s.worstStolen = 0, 0
		}
		if s.isSick(limit) {
			node.Slow, sick = true, append(sick, node.Address)
		} else if node.Slow && s.isWell(limit) {
			node.Slow, hasRecovered = false, true
		}
		b.slow[node.Address] = node.Slow
	}
	for _, address := range sick {
		b.shift(address, strains)
	}
	return hasRecovered
}

// isStealRare allows for one node in a cluster of any size.
func isStealRare(strains map[string]Strain) bool {
	robbed := 0
	for _, s := range strains {
		if s.Stolen >= calmSteal {
			robbed++
		}
	}
	return robbed <= max(len(strains)/manySlow, 1)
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

// shift hands one of a node's shards to the live node that leads fewest, of those that are not slow.
func (b *balance) shift(from string, live map[string]Strain) {
	best, taker := 0, ""
	for _, group := range slices.Backward(b.led[from]) {
		for _, to := range candidates(&b.Groups[group]) {
			if _, isLive := live[to]; isLive && !b.slow[to] && (taker == "" || b.load(to) < b.load(taker)) {
				best, taker = group, to
			}
		}
	}
	if taker != "" {
		b.handOver(best, taker)
	}
}
