package placement

import (
	"cmp"
	"maps"
	"slices"
)

// A shard's work is counted where its pushes arrive, in units of about one edit of a backlog. A node's cost is the share of its
// CPU that one unit a second takes there, so it is high on a small or slow machine, and on one whose host steals its time.
// journal/full-nodes.md has the measurements.
const (
	// Of the work that follows a shard's leader, gatewayShare is done where the devices are connected, and so moves late.
	gatewayShare = 0.35
	// replicaShare is what each replica does besides, in proportion to that work.
	replicaShare = 0.17

	// A queue is put down to the CPU in a part that rises from none to all between these uses of it, if mostWork of the node's is in one.
	ampleBusy, shortBusy, mostWork = 0.55, 0.8, 0.75
	// It then adds to the load as if it had to be worked off in drainSeconds. In less, a node would shed too much, and its queue would
	// make each taker look full in turn.
	drainSeconds = 20
)

// A Usage is what a node has done in the last few seconds.
type Usage struct {
	// Busy is the share that it has used of the CPU that it could get.
	Busy float64
	// Stolen is the share of the time that it asked for and its host withheld.
	Stolen float64 `json:",omitempty"`
	// Shards are those of which it has a replica.
	Shards []ShardUsage
}

// A ShardUsage is one node's part in the work of a shard.
type ShardUsage struct {
	Group int
	// Asked and Done are the work a second that the node's own devices have brought, and have had answered.
	Asked, Done int `json:",omitempty"`
	// Queued is the work for which they have been waiting throughout the last second or, if that is more, the mean of what was overdue.
	Queued int `json:",omitempty"`
	// Led is the share of the time for which the node has led the shard.
	Led float64 `json:",omitempty"`
}

// A sample is the use of all nodes at one moment.
type sample struct {
	usages              map[string]Usage
	asked, done, queued []float64 // by group
	// costs are by address. One that has had almost no work is taken to be like the median node.
	costs      map[string]float64
	medianCost float64
}

func newSample(groups int, usages map[string]Usage) *sample {
	s := &sample{
		usages: map[string]Usage{}, costs: map[string]float64{},
		asked: make([]float64, groups), done: make([]float64, groups), queued: make([]float64, groups),
	}
	for address, usage := range usages {
		usage.Shards = slices.DeleteFunc(slices.Clone(usage.Shards), func(u ShardUsage) bool { return u.Group <= Directory || u.Group >= groups })
		s.usages[address] = usage
		for _, u := range usage.Shards {
			s.asked[u.Group] += float64(u.Asked)
			s.done[u.Group] += float64(u.Done)
			s.queued[u.Group] += float64(u.Queued)
		}
	}
	s.findCosts()
	return s
}

// findCosts divides the CPU that each node has used by the work that it has done, as a leader, a replica and a gateway.
func (s *sample) findCosts() {
	work := map[string]float64{}
	for address, usage := range s.usages {
		for _, u := range usage.Shards {
			work[address] += gatewayShare*float64(u.Done) + (replicaShare+u.Led*(1-gatewayShare))*s.done[u.Group]
		}
	}
	enough := median(slices.Collect(maps.Values(work))) / 10
	for address, usage := range s.usages {
		if work[address] > enough {
			s.costs[address] = usage.Busy / work[address]
		}
	}
	s.medianCost = median(slices.Collect(maps.Values(s.costs)))
	for address := range s.usages {
		if s.costs[address] == 0 {
			s.costs[address] = s.medianCost
		}
	}
}

// wait returns for how many seconds a group's pushes wait.
func (s *sample) wait(group int) float64 { return s.queued[group] / max(s.done[group], 1) }

// waitsAt returns for how long pushes wait at a node that leads some groups, or zeros if it has CPU to spare. A lack of CPU delays
// all of them, where a busy space or a stall delays one. So the common wait is the one that most of their work has at least.
func (s *sample) waitsAt(leader string, groups []int) (mean, common float64) {
	var queued, done float64
	for _, group := range groups {
		queued, done = queued+s.queued[group], done+s.done[group]
	}
	slices.SortFunc(groups, func(x, y int) int { return cmp.Compare(s.wait(x), s.wait(y)) })
	exempt := (1 - mostWork) * done
	for _, group := range groups {
		if exempt -= s.done[group]; exempt < 0 {
			common = s.wait(group)
			break
		}
	}
	shortage := ramp(s.usages[leader].Busy, ampleBusy, shortBusy)
	return shortage * queued / max(done, 1), shortage * common
}

// demand returns a group's work a second, with its queue, as far as it is the leader's wait that holds that back.
func (s *sample) demand(group int, leaderWait float64) float64 {
	behind := s.asked[group] - s.done[group] + s.queued[group]/drainSeconds
	if own := s.wait(group); own > leaderWait {
		behind *= leaderWait / own
	}
	return s.done[group] + behind
}

// ramp rises from 0 to 1 as x goes from low to high.
func ramp(x, low, high float64) float64 { return min(max((x-low)/(high-low), 0), 1) }

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
