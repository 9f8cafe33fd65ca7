package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// A fleet plays the national fleet's day against the planner, a second at a time. Its costs are on purpose not those that the planner
// assumes: shards differ in what a unit of their work takes, nodes have fixed costs, and gateways and replicas have other shares.
type fleet struct {
	*world
	dice     *rand.Rand
	meter    Meter
	machines []*machine
	shards   []*shard // by group, with nil for the directory
	// tamper, if set, changes what the planner is shown.
	tamper func(*View)

	now      int
	returns  float64 // a depot's returning devices a second
	handed   []handover
	waits    []float64 // of each return, in seconds
	liveWork float64   // a depot's, each second
}

type handover struct{ at, group int }

type machine struct {
	speed  float64 // in work a second
	stolen float64 // the share of that which its host is taking
	sway   float64 // how much that varies
	busy   [3]float64
}

type shard struct {
	depots, dearness  float64
	leader            int
	warmAt            int       // when its preferred leader can take over
	remembered        int       // the node that its returning devices dial
	connected         []float64 // the share of its other devices that each node has
	queued, wasQueued float64
	asked, done       [3][]float64 // in each of the last seconds, by node
	leaders           [3]int
}

const (
	simGateway, simReplica, simFixed = 0.4, 0.14, 0.04
	// Work that is forwarded costs so much more at each end, with the second handshake.
	simForwarding = 0.15
	// A node that is used beyond simUsable only queues.
	simUsable = 0.92
	// The day's traffic takes 30% of the mean node, and the storm another 38%.
	simDepots, simLiveWork, simReturns, simReturnWork = 2000, 520, 0.83, 900
)

func index(address string) (i int) {
	i, _ = strconv.Atoi(address[1:])
	return i
}

// newFleet returns one whose processors differ by about spread, and whose hosts steal about so much.
func newFleet(t testing.TB, seed uint64, nodes, shards int, spread, steal float64) *fleet {
	f := &fleet{world: found(t, nodes, shards, 3), dice: rand.New(rand.NewPCG(seed, 0)), shards: []*shard{nil}, liveWork: simLiveWork}
	speed := simDepots * simLiveWork * (1 + 3*simReplica) / (0.3 - simFixed) / float64(nodes)
	for range nodes {
		f.machines = append(f.machines, &machine{speed: speed * math.Exp(spread*f.dice.NormFloat64()), sway: steal})
	}
	for group, count := range depots(f.dice, shards, simDepots, 1)[1:] {
		s := &shard{depots: float64(count), dearness: math.Exp(0.12 * f.dice.NormFloat64()), connected: make([]float64, nodes)}
		s.leader = index(f.Groups[group+1].Leader)
		s.remembered, s.connected[s.leader] = s.leader, 1
		for i := range s.asked {
			s.asked[i], s.done[i], s.leaders[i] = make([]float64, nodes), make([]float64, nodes), s.leader
		}
		f.shards = append(f.shards, s)
	}
	return f
}

// day plays so many seconds of live edits, and storm as many with returns on top, at a multiple of the national fleet's rate.
func (f *fleet) day(seconds int) (handovers int) { return f.storm(seconds, 0) }

func (f *fleet) storm(seconds int, rate float64) (handovers int) {
	before := len(f.handed)
	for _, s := range f.shards[1:] {
		s.remembered = s.leader
	}
	for f.returns = rate * simReturns; seconds > 0; seconds-- {
		f.now++
		f.work()
		f.plan()
	}
	return len(f.handed) - before
}

func (f *fleet) poisson(mean float64) (count int) {
	for at := f.dice.ExpFloat64(); at < mean; at += f.dice.ExpFloat64() {
		count++
	}
	return count
}

// work lets a second's pushes arrive, and each node decide as many as it can.
func (f *fleet) work() {
	slot, nodes := f.now%3, len(f.machines)
	chores, wanted, returned := make([]float64, nodes), make([]float64, nodes), make([]int, len(f.shards))
	for group := 1; group < len(f.shards); group++ {
		s := f.shards[group]
		returned[group] = f.poisson(f.returns * s.depots)
		live, backlogs := f.liveWork*s.depots*(1+0.1*f.dice.NormFloat64()), simReturnWork*float64(returned[group])
		for node, share := range s.connected {
			s.asked[slot][node] = live * share
		}
		s.asked[slot][s.remembered] += backlogs
		s.wasQueued, s.queued, s.leaders[slot] = s.queued, s.queued+live+backlogs, s.leader
		wanted[s.leader] += s.dearness * (1 - simGateway) * s.queued
		for _, member := range f.Groups[group].Members {
			node := index(member.Address)
			chores[node] += s.dearness * (simGateway*s.asked[slot][node] + simReplica*(live+backlogs))
			if node != s.leader {
				chores[node] += simForwarding * s.asked[slot][node]
				chores[s.leader] += simForwarding * s.asked[slot][node]
			}
		}
	}
	room := make([]float64, nodes)
	for i, m := range f.machines {
		if f.dice.IntN(45) == 0 {
			m.stolen = min(m.sway*f.dice.ExpFloat64(), 0.5)
		}
		speed := m.speed * (1 - m.stolen)
		room[i] = max(speed*(simUsable-simFixed)-chores[i], speed/10)
		m.busy[slot] = min(simFixed+(chores[i]+min(wanted[i], room[i]))/speed, simUsable) + 0.02*f.dice.NormFloat64()
	}
	for group := 1; group < len(f.shards); group++ {
		s, asked := f.shards[group], 1e-9
		done := s.queued * min(room[s.leader]/max(wanted[s.leader], 1), 1)
		s.queued -= done
		for _, work := range s.asked[slot] {
			asked += work
		}
		for node, work := range s.asked[slot] {
			s.done[slot][node] = done * work / asked
			s.connected[node] *= 0.9
		}
		s.connected[s.leader] += 0.1
		for range returned[group] {
			f.waits = append(f.waits, max(wanted[s.leader]/room[s.leader]-1, 0))
		}
	}
}

func (f *fleet) usages() map[string]Usage {
	usages := map[string]Usage{}
	for i, m := range f.machines {
		usages[name(i)] = Usage{Busy: (m.busy[0] + m.busy[1] + m.busy[2]) / 3}
	}
	for group := 1; group < len(f.shards); group++ {
		for _, member := range f.Groups[group].Members {
			s, node, usage, told := f.shards[group], index(member.Address), usages[member.Address], ShardUsage{Group: group}
			led := 0
			for slot := range s.asked {
				told.Asked, told.Done = told.Asked+int(s.asked[slot][node]/3), told.Done+int(s.done[slot][node]/3)
				if s.leaders[slot] == node {
					led++
				}
			}
			if told.Led = float64(led) / 3; node == s.remembered {
				told.Queued = int(min(s.queued, s.wasQueued)) + told.Done/5 // a fifth of a second's work is always in hand
			}
			usage.Shards = append(usage.Shards, told)
			usages[member.Address] = usage
		}
	}
	return usages
}

// plan runs the planner. A deputy takes over a second later, and a replica that must warm up first after five.
func (f *fleet) plan() {
	for group := 1; group < len(f.shards); group++ {
		if s := f.shards[group]; f.now >= s.warmAt {
			s.leader = index(f.Groups[group].Leader)
		}
	}
	var load View
	if f.meter.Observe(f.Map, f.usages(), &load); load.Recent == nil && !load.Measured {
		return
	}
	view := f.view()
	view.Recent, view.Measured, view.Pinned = load.Recent, load.Measured, load.Pinned
	if view.Traffic, view.Costs = f.meter.Usual(); f.tamper != nil {
		f.tamper(&view)
	}
	next := Step(f.Map, view)
	if next == nil {
		return
	}
	for group := 1; group < len(f.shards); group++ {
		if to := next.Groups[group].Leader; to != f.Groups[group].Leader {
			f.handed, f.shards[group].warmAt = append(f.handed, handover{f.now, group}), f.now+5
			if to == f.Deputies().Of(group) {
				f.shards[group].warmAt = f.now + 1
			}
		}
	}
	f.Map = next
}

// tail returns how long the returns have queued at p99, and the longest.
func (f *fleet) tail() (p99, longest float64) {
	slices.Sort(f.waits)
	return f.waits[len(f.waits)*99/100], f.waits[len(f.waits)-1]
}

// unevenness returns the load of the busiest node against the mean, without the hosts' passing theft.
func (f *fleet) unevenness() float64 {
	loads, sum := make([]float64, len(f.machines)), 0.0
	for group, s := range f.shards[1:] {
		for _, member := range f.Groups[group+1].Members {
			node, share := index(member.Address), simReplica
			if node == s.leader {
				share++
			}
			load := share * s.depots * s.dearness / f.machines[node].speed
			loads[node], sum = loads[node]+load, sum+load
		}
	}
	return slices.Max(loads) * float64(len(loads)) / sum
}

func TestAStormOnUnevenMachinesHasNoLongTail(t *testing.T) {
	for seed := range uint64(3) {
		for _, before := range []int{5, 180} { // seconds for which the planner has seen the day's traffic
			f := newFleet(t, seed, 54, 256, 0.15, 0.08)
			f.day(before)
			moves := f.storm(120, 1)
			if p99, _ := f.tail(); p99 > 2 || moves > 80 {
				t.Errorf("seed %d, after %d s: returns queue for %.1f s at p99, and %d leaders move", seed, before, p99, moves)
			}
			last := map[int]int{}
			for _, h := range f.handed {
				if at, has := last[h.group]; has && h.at-at < pinnedSamples {
					t.Errorf("seed %d: group %d moves at %d s and again at %d s", seed, h.group, at, h.at)
				}
				last[h.group] = h.at
			}
		}
	}
}

func TestASlowMachineShedsWithinSecondsOfAStormsStartAndThenRests(t *testing.T) {
	f := newFleet(t, 1, 54, 256, 0, 0)
	f.evenOut()
	f.day(5)
	f.machines[7].speed /= 2
	f.tamper = func(v *View) { v.Measured = false }
	led := byCount(f.Next()).weight(name(7))
	if f.storm(4, 0.8); byCount(f.Next()).weight(name(7)) == led {
		t.Error("after 4 s it leads all that it did")
	}
	f.storm(26, 0.8)
	f.waits = nil
	if moves := f.storm(90, 0.8); moves > 0 {
		t.Errorf("%d leaders move after the first 30 s", moves)
	}
	if _, longest := f.tail(); longest > 1 {
		t.Errorf("a return then queues for %.1f s", longest)
	}
}

// evenOut makes all shards alike.
func (f *fleet) evenOut() {
	for _, s := range f.shards[1:] {
		s.depots, s.dearness = float64(simDepots)/float64(len(f.shards)-1), 1
	}
}

func TestNoLeaderMovesWhileAllNodesAreFullOrAllHaveRoom(t *testing.T) {
	overloaded := newFleet(t, 1, 54, 256, 0.15, 0.08)
	if moves := overloaded.day(5) + overloaded.storm(120, 5); moves > 0 {
		t.Errorf("%d move in an overload", moves)
	}
	roomy := newFleet(t, 1, 54, 256, 0.15, 0.08)
	roomy.liveWork /= 5
	if moves := roomy.day(120) + roomy.storm(60, 0.1); moves > 0 {
		t.Errorf("%d move while all have room", moves)
	}
}

func TestTheDaysTrafficIsSpreadByWhatNodesCanDoAndThenStays(t *testing.T) {
	for seed := range uint64(3) {
		f := newFleet(t, seed, 54, 256, 0.15, 0)
		before := f.unevenness()
		f.day(420)
		if moves := f.day(300); moves > 5 || f.unevenness() > 1.25 {
			t.Errorf("seed %d: the busiest node goes from %.2f times the mean to %.2f, and %d leaders still move", seed, before, f.unevenness(), moves)
		}
	}
}

// BenchmarkStorm prints the tables of journal/full-nodes.md.
func BenchmarkStorm(b *testing.B) {
	for _, c := range []struct {
		name               string
		nodes, shards, day int
		tamper             func(*View)
	}{
		{"by count", 54, 256, 900, func(v *View) { v.Recent, v.Measured = nil, false }},
		{"equal nodes", 54, 256, 900, func(v *View) { v.Recent, v.Costs = nil, nil }},
		{"usual costs", 54, 256, 900, func(v *View) { v.Recent = nil }},
		{"full nodes", 54, 256, 900, func(v *View) { v.Measured = false }},
		{"both", 54, 256, 900, nil},
		{"both, after 30 s", 54, 256, 30, nil},
		{"full nodes, after 30 s", 54, 256, 30, func(v *View) { v.Measured = false }},
		{"both, 48 nodes", 48, 256, 900, nil},
		{"both, 128 shards", 54, 128, 900, nil},
		{"both, 512 shards", 54, 512, 900, nil},
	} {
		b.Run(c.name, func(b *testing.B) {
			figures := map[string][]float64{}
			for seed := range uint64(9) {
				f := newFleet(b, seed, c.nodes, c.shards, 0.15, 0.08)
				f.tamper = c.tamper
				note := func(unit string, figure float64) { figures[unit] = append(figures[unit], figure) }
				note("moves-at-first", float64(f.day(min(c.day, 300))))
				note("moves-in-10-min", float64(f.day(max(c.day-300, 0))))
				note("busiest/mean", f.unevenness())
				note("moves-in-storm", float64(f.storm(120, 1)))
				note("moves-after", float64(f.day(300)))
				p99, longest := f.tail()
				note("s-p99", p99)
				note("s-longest", longest)
			}
			for unit, all := range figures {
				b.ReportMetric(median(all), unit)
			}
			b.ReportMetric(slices.Max(figures["s-p99"]), "s-p99-worst")
			b.ReportMetric(0, "ns/op")
		})
	}
}
