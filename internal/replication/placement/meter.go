package placement

import (
	"maps"
	"slices"
	"time"
)

// A shard's work is counted where its pushes arrive, in units of about one edit of a backlog. A node's cost is the share of its
// CPU that one unit a second takes there, so it is high on a small or slow machine, and on one that shares its cores.
// journal/full-nodes.md has the measurements.
const (
	// Of the work that follows a shard's leader, gatewayShare is done where the devices are connected, and so moves late.
	gatewayShare = 0.35
	// replicaShare is what each replica does besides, in proportion to that work.
	replicaShare = 0.17

	// MeterInterval is how often a [Meter] is shown the nodes' use.
	MeterInterval = time.Second
	// The usual traffic and costs are found from between fewestWindows and mostWindows, so a burst moves nothing.
	windowSamples              = 10
	fewestWindows, mostWindows = 6, 30
	// newShare is the weight of the newest load in the moving average, which so rests mostly on the last ten.
	newShare = 0.15
	// pinnedSamples is for how long a shard stays with a new leader, whatever the load.
	pinnedSamples = 60
	// settlingSamples is for how long the usual load moves nothing once a node has come, gone or changed, as in a rolling restart.
	settlingSamples = 60

	// busyLoad is the share of its CPU that some node must usually need, for leaders to be spread by traffic. A storm could fill that one.
	busyLoad = 0.3
	// stormRatio times the usual traffic is a storm.
	stormRatio = 1.5
)

// A Usage is what a node has done in the last few seconds.
type Usage struct {
	// Busy is the share that it has used of the CPU that it could get.
	Busy float64
	// Shards are those of which it has a replica.
	Shards []ShardUsage
}

// A ShardUsage is one node's part in the work of a shard.
type ShardUsage struct {
	Group int
	// Asked and Done are the work a second that the node's own devices have brought, and have had answered.
	Asked, Done int `json:",omitempty"`
	// Queued is the work for which they have been waiting throughout the last second.
	Queued int `json:",omitempty"`
	// Led is the share of the time for which the node has led the shard.
	Led float64 `json:",omitempty"`
}

// A Load is the use of all nodes at one moment.
type Load struct {
	usages              map[string]Usage
	asked, done, queued []int // by group
	// work is how much each node has done a second, as a leader, a replica and a gateway.
	work map[string]float64
	// averaged is the moving average that ends with this load, if a [Meter] has seen it.
	averaged *Load
}

func newLoad(groups int, usages map[string]Usage) *Load {
	l := &Load{usages: map[string]Usage{}, asked: make([]int, groups), done: make([]int, groups), queued: make([]int, groups), work: map[string]float64{}}
	for address, usage := range usages {
		usage.Shards = slices.DeleteFunc(slices.Clone(usage.Shards), func(s ShardUsage) bool { return s.Group <= Directory || s.Group >= groups })
		l.usages[address] = usage
		for _, s := range usage.Shards {
			l.asked[s.Group] += s.Asked
			l.done[s.Group] += s.Done
			l.queued[s.Group] += s.Queued
		}
	}
	for address, usage := range l.usages {
		for _, s := range usage.Shards {
			l.work[address] += gatewayShare*float64(s.Done) + (replicaShare+s.Led*(1-gatewayShare))*float64(l.done[s.Group])
		}
	}
	return l
}

// averagedWith returns l with its traffic and its nodes' use and work averaged with those of an earlier average, which may be nil.
func (l *Load) averagedWith(earlier *Load) *Load {
	next := &Load{usages: maps.Clone(l.usages), asked: slices.Clone(l.asked), done: l.done, queued: l.queued, work: maps.Clone(l.work)}
	if earlier == nil {
		return next
	}
	blend := func(was, is float64) float64 { return was + newShare*(is-was) }
	for group, asked := range l.asked {
		next.asked[group] = int(blend(float64(earlier.asked[group]), float64(asked)))
	}
	for address, usage := range l.usages {
		if was, known := earlier.usages[address]; known {
			usage.Busy = blend(was.Busy, usage.Busy)
			next.usages[address], next.work[address] = usage, blend(earlier.work[address], l.work[address])
		}
	}
	return next
}

// costs divides the CPU that each node has used by its work. One that has had almost none is taken to be like the median node.
func costs(busy, work map[string]float64) map[string]float64 {
	enough := median(slices.Collect(maps.Values(work))) / 10
	found := map[string]float64{}
	for address, used := range busy {
		if work[address] > enough {
			found[address] = used / work[address]
		}
	}
	usual := median(slices.Collect(maps.Values(found)))
	for address := range busy {
		if found[address] == 0 && usual > 0 {
			found[address] = usual
		}
	}
	return found
}

func median[T int | float64](values []T) (middle T) {
	if len(values) == 0 {
		return middle
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// A window sums up some loads.
type window struct {
	samples    int
	asked      []int
	busy, work map[string]float64
	costs      map[string]float64 // once it is complete
}

// A Meter turns what the nodes say of their use into a [View]'s account of the load. It stores nothing, and its zero value is ready.
type Meter struct {
	now       int      // in samples
	leaders   []string // as the map last had them
	movedAt   map[int]int
	nodes     map[string]NodeView // as they last were
	settledAt int

	averaged *Load

	open    window
	windows []window // oldest first
	traffic []int
	costs   map[string]float64
}

// Observe takes in the use of the live nodes. It is called every MeterInterval, and adds what is new to the view.
func (mt *Meter) Observe(m *Map, usages map[string]Usage, view *View) {
	mt.now++
	mt.noteLeaders(m)
	if mt.nodes != nil && !maps.Equal(mt.nodes, view.Nodes) {
		mt.settledAt = mt.now + settlingSamples
	}
	mt.nodes = maps.Clone(view.Nodes)
	load := newLoad(len(m.Groups), usages)
	mt.averaged = load.averagedWith(mt.averaged)
	load.averaged = mt.averaged
	if load.mayHaveFullNode() {
		view.Recent = load
	}
	view.Measured = mt.add(load) && mt.measure(m) && !mt.isStormy() && mt.now >= mt.settledAt
	if view.Recent == nil && !view.Measured {
		return
	}
	view.Pinned = map[int]bool{}
	for group := range mt.movedAt {
		view.Pinned[group] = true
	}
}

// Usual returns each group's usual traffic and each node's usual cost, or nil while those are unknown or every node has much room.
func (mt *Meter) Usual() (traffic []int, costs map[string]float64) { return mt.traffic, mt.costs }

func (mt *Meter) noteLeaders(m *Map) {
	if len(mt.leaders) != len(m.Groups) { // a split changes what the shards hold
		*mt = Meter{now: mt.now, leaders: make([]string, len(m.Groups)), movedAt: map[int]int{}}
	}
	for i, g := range m.Groups {
		if mt.leaders[i] != g.Leader && mt.leaders[i] != "" {
			mt.movedAt[i] = mt.now
		}
		mt.leaders[i] = g.Leader
	}
	maps.DeleteFunc(mt.movedAt, func(_, at int) bool { return mt.now-at >= pinnedSamples })
}

// add reports whether the load has completed a window.
func (mt *Meter) add(load *Load) bool {
	w := &mt.open
	if w.samples == 0 {
		*w = window{asked: make([]int, len(load.asked)), busy: map[string]float64{}, work: map[string]float64{}}
	}
	for group, asked := range load.asked {
		w.asked[group] += asked
	}
	for address, usage := range load.usages {
		w.busy[address] += usage.Busy
		w.work[address] += load.work[address]
	}
	if w.samples++; w.samples < windowSamples {
		return false
	}
	w.costs = costs(w.busy, w.work)
	mt.windows, mt.open = append(mt.windows[max(len(mt.windows)+1-mostWindows, 0):], *w), window{}
	if slices.Max(mt.windows[len(mt.windows)-1].asked) == 0 { // what comes after a silence may be unlike what went before
		mt.windows = nil
	}
	return true
}

// measure finds the usual traffic and costs, and reports whether they are worth acting on.
func (mt *Meter) measure(m *Map) bool {
	mt.traffic, mt.costs = nil, nil
	if len(mt.windows) < fewestWindows {
		return false
	}
	traffic, costs := make([]int, len(m.Groups)), map[string]float64{}
	for group := range traffic {
		var all []int
		for _, w := range mt.windows {
			all = append(all, w.asked[group]/windowSamples)
		}
		traffic[group] = median(all)
	}
	for address := range mt.windows[len(mt.windows)-1].costs {
		var all []float64
		for _, w := range mt.windows {
			if cost, known := w.costs[address]; known {
				all = append(all, cost)
			}
		}
		slices.Sort(all)
		costs[address] = all[len(all)/4] // steal and folds come and go, and only ever add to it
	}
	b := byTraffic(m.Next(), traffic, costs)
	if b == nil || !slices.ContainsFunc(m.Nodes, func(n Node) bool { return b.load(n.Address) >= busyLoad }) {
		return false
	}
	mt.traffic, mt.costs = traffic, costs
	return true
}

// isStormy reports whether the last window had far more work than is usual. That is no time to move a shard for a slight gain.
func (mt *Meter) isStormy() bool {
	var last, usual int
	for group, asked := range mt.windows[len(mt.windows)-1].asked {
		last, usual = last+asked/windowSamples, usual+mt.traffic[group]
	}
	return float64(last) > stormRatio*float64(usual)
}
