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
	balancer Balancer
	deputies *Deputies
	machines []*machine
	shards   []*shard // by group, with nil for the directory

	now      int
	liveWork float64 // a depot's, each second
	returns  float64 // a depot's returning devices a second
	// heard is what the nodes said a second ago, which is all that the planner knows. heardBefore is what it has last acted on.
	heard, heardBefore map[string]Usage
	reviewed           []map[string]Strain

	// coldness is how much dearer a shard is for a leader that has just taken it, and must read its records afresh.
	coldness float64

	handovers int
	// repeats are the handovers of a shard within a minute of its last, but for those from a host that steals over half.
	repeats int
	waits   []float64 // of each return, in seconds
}

type machine struct {
	speed  float64 // in work a second
	stolen float64 // the share of that which its host is taking in this spell
	sway   float64 // the mean of that
	chores float64 // work that nobody waits for, such as folds, as a share of its CPU
	isDown bool
	// history is how it has fared in each of the last seconds.
	history []Strain
}

type shard struct {
	depots, dearness float64
	leader           int
	warmAt           int             // when its preferred leader can take over
	movedAt          int             // when it was last given another, or 0
	cold             float64         // what is left of the fleet's coldness
	warming          map[int]float64 // the work that each heir has yet to do before it is warm
	remembered       int             // the node that its returning devices dial
	connected        map[int]float64 // the share of its other devices that each node has
	line             []arrival
	// stuck is work that waits for a hot space, whatever CPU there is. It grows by hot times the shard's other backlogs.
	stuck, hot float64
	seconds    []second // the last few
}

// An arrival is the work that came for a shard in one second and is not yet done, and how many returns that had.
type arrival struct {
	at      int
	work    float64
	returns int
}

// A second is what happened to a shard in one.
type second struct {
	leader      int
	asked       map[int]float64 // by gateway
	total, done float64
	// counted is the share of that work which the nodes count.
	counted float64
	// left was in its line at the end, and inHand was on its way through besides.
	left, inHand float64
}

const (
	simGateway, simReplica, simFixed = 0.4, 0.14, 0.04
	// Nodes count only simLiveCounted of a live edit's work, so their costs seem to fall in a storm, as those of real nodes do.
	simLiveCounted = 0.4
	// Work that is forwarded costs so much more at each end.
	simForwarding = 0.15
	// Each second, simSteered of a shard's devices follow it. Their moves cost the leader as much as simHandshakes seconds of their live edits.
	simSteered, simHandshakes = 0.06, 10
	// To warm a shard costs as much as simWarming seconds of its live edits, and takes simColdSeconds.
	simWarming, simColdSeconds = 8, 5
	// A node that is used beyond simUsable only queues. From simStrained, it sends returning devices after a shard that it has given up.
	simUsable, simStrained = 0.9, 0.8
	// Without steal, the day's traffic takes simDay of the mean node, and the storm another 33%.
	simDay                                            = 0.27
	simDepots, simLiveWork, simReturns, simReturnWork = 2000, 520, 0.83, 900
	// A host's steal changes every simSpell seconds on average, and is at most simSteal.
	simSpell, simSteal = 45, 0.7
	// Each second, a new leader has simCold as much left to read.
	simCold = 0.98
	// Nodes report on their last simWindow seconds.
	simWindow = 3
)

func index(address string) (i int) {
	i, _ = strconv.Atoi(address[1:])
	return i
}

// newFleet returns one whose processors differ by about spread, and whose hosts steal about so much. Half of them have seven eighths of that.
func newFleet(t testing.TB, seed uint64, nodes, shards int, spread, steal float64) *fleet {
	f := &fleet{world: upgraded(t, nodes, shards), dice: rand.New(rand.NewPCG(seed, 0)), shards: make([]*shard, shards+1), liveWork: simLiveWork}
	f.deputies = f.Deputies()
	speed := simDepots * simLiveWork * (1 + 3*simReplica) / (simDay - simFixed) / float64(nodes)
	for i := range nodes {
		f.machines = append(f.machines, &machine{speed: speed * f.vary(spread), sway: steal * []float64{0.25, 1.75}[i%2]})
	}
	for group := 1; group <= shards; group++ {
		leader := index(f.Groups[group].Leader)
		f.shards[group] = &shard{dearness: f.vary(0.12), leader: leader, connected: map[int]float64{leader: 1}, warming: map[int]float64{}}
	}
	for range simDepots {
		f.shards[1+f.dice.IntN(shards)].depots++
	}
	return f
}

func (f *fleet) vary(spread float64) float64 { return math.Exp(spread * f.dice.NormFloat64()) }

// evenOut makes all shards alike.
func (f *fleet) evenOut() {
	for _, s := range f.shards[1:] {
		s.depots, s.dearness = float64(simDepots)/float64(len(f.shards)-1), 1
	}
}

// heat gives some shards a hot space.
func (f *fleet) heat(count int) {
	for _, s := range f.shards[1 : count+1] {
		s.hot = 0.5
	}
}

// setZone kills the nodes of the first zone, or starts them again.
func (f *fleet) setZone(health Health) {
	for i := 0; i < len(f.machines); i += 3 {
		f.set(i, health)
		f.machines[i].isDown = health != Live
	}
	for group, s := range f.shards[1:] {
		if index(f.Groups[group+1].Leader)%3 == 0 && health == Live {
			s.warmAt = f.now + simColdSeconds + f.dice.IntN(10)
		}
	}
}

// day plays so many seconds of live edits, and storm as many with returns on top, at a multiple of the national fleet's rate.
func (f *fleet) day(seconds int) (handovers int) { return f.storm(seconds, 0) }

func (f *fleet) storm(seconds int, rate float64) (handovers int) {
	before := f.handovers
	for f.returns = rate * simReturns; seconds > 0; seconds-- {
		f.now++
		f.work()
		f.plan()
	}
	return f.handovers - before
}

func (f *fleet) poisson(mean float64) (count int) {
	for at := f.dice.ExpFloat64(); at < mean; at += f.dice.ExpFloat64() {
		count++
	}
	return count
}

// work lets a second's pushes arrive, and each node decide as many as it can.
func (f *fleet) work() {
	chores, wanted := make([]float64, len(f.machines)), make([]float64, len(f.machines))
	for group := 1; group < len(f.shards); group++ {
		s := f.shards[group]
		f.arrive(group, chores)
		s.cold *= simCold
		wanted[s.leader] += s.dearness * (1 - simGateway + s.cold) * s.queued()
	}
	rooms := make([]float64, len(f.machines))
	for i, m := range f.machines {
		if f.now == 1 || f.dice.IntN(simSpell) == 0 {
			m.stolen = min(m.sway*f.dice.ExpFloat64(), simSteal)
		}
		stolen := min(m.stolen*f.vary(0.15), 0.8)
		speed := m.speed * (1 - stolen) * f.vary(0.08) // collections come and go
		rooms[i] = max(speed*(simUsable-simFixed)-chores[i], speed/10)
		busy := min(simFixed+m.chores+(chores[i]+min(wanted[i], rooms[i]))/speed, simUsable) + 0.02*f.dice.NormFloat64()
		m.history = append(m.history[max(len(m.history)-29, 0):], Strain{Stolen: stolen, Idle: 1 - busy})
	}
	for _, s := range f.shards[1:] {
		f.answer(s, wanted[s.leader]/rooms[s.leader])
	}
}

// arrive adds a second's work to a shard's line, and what else it takes to the chores of its replicas.
func (f *fleet) arrive(group int, chores []float64) {
	s := f.shards[group]
	returns := f.poisson(f.returns * s.depots)
	live, backlogs := f.liveWork*s.depots*f.vary(0.1), simReturnWork*float64(returns)
	now := second{leader: s.leader, asked: map[int]float64{}, total: live + backlogs, inHand: live/30 + backlogs/12}
	now.counted = (simLiveCounted*live + backlogs) / max(now.total, 1)
	s.stuck += s.hot * backlogs
	now.inHand += s.stuck
	s.line = append(s.line, arrival{f.now, now.total, returns})
	if f.returns == 0 {
		s.remembered = s.leader
	}
	if first := f.machines[s.remembered]; first.isDown || first.busy() >= simStrained {
		now.asked[s.leader] = backlogs
	} else {
		now.asked[s.remembered] = backlogs
	}
	for _, member := range f.Groups[group].Members {
		if node := index(member.Address); node != s.leader {
			moved := min(s.connected[node], simSteered)
			if f.machines[node].isDown {
				moved = min(s.connected[node], 0.2)
			}
			s.connected[node], s.connected[s.leader] = s.connected[node]-moved, s.connected[s.leader]+moved
			chores[s.leader] += simHandshakes * live * moved
		}
	}
	for _, member := range f.Groups[group].Members {
		node := index(member.Address)
		now.asked[node] += live * s.connected[node]
		warming := min(s.warming[node], simWarming*simLiveWork*s.depots/simColdSeconds)
		s.warming[node] -= warming
		chores[node] += warming + s.dearness*(simGateway*now.asked[node]+simReplica*now.total)
		if node != s.leader {
			chores[node] += simForwarding * now.asked[node]
			chores[s.leader] += simForwarding * now.asked[node]
		}
	}
	s.seconds = append(s.seconds[max(len(s.seconds)+1-simWindow, 0):], now)
}

func (s *shard) queued() (work float64) {
	for _, a := range s.line {
		work += a.work
	}
	return work
}

// answer works through a shard's line for a second. Its leader would need so many seconds for all of its lines.
func (f *fleet) answer(s *shard, needed float64) {
	now, queued := &s.seconds[len(s.seconds)-1], s.queued()
	now.done = queued / max(needed, 1)
	now.left = queued - now.done
	for spare := now.done + 1e-3; len(s.line) > 0; s.line = s.line[1:] {
		first := &s.line[0]
		if spare -= first.work; spare < 0 {
			first.work = -spare
			return
		}
		for range first.returns {
			f.waits = append(f.waits, max(float64(f.now-first.at-1)+min(needed, 1)*(1-spare/now.done), 0))
		}
	}
}

func (m *machine) busy() (mean float64) {
	for _, was := range m.history[max(len(m.history)-simWindow, 0):] {
		mean += (1 - was.Idle) / float64(simWindow)
	}
	return mean
}

func (f *fleet) usages() map[string]Usage {
	usages := make([]Usage, len(f.machines))
	for group := 1; group < len(f.shards) && f.now >= simWindow; group++ {
		s := f.shards[group]
		for _, member := range f.Groups[group].Members {
			node, told, led := index(member.Address), ShardUsage{Group: group}, 0
			for _, was := range s.seconds {
				told.Asked += int((1 + s.hot*f.returns/simReturns/2) * was.counted * was.asked[node] / float64(simWindow))
				told.Done += int(was.counted * was.done * was.asked[node] / max(was.total, 1) / float64(simWindow))
				if was.leader == node {
					led++
				}
			}
			before, last := s.seconds[simWindow-2], s.seconds[simWindow-1]
			told.Queued = int(last.counted * min(before.left+before.inHand, last.left+last.inHand) * last.asked[node] / max(last.total, 1))
			told.Led = float64(led) / float64(simWindow)
			usages[node].Shards = append(usages[node].Shards, told)
		}
	}
	told := map[string]Usage{}
	for i, m := range f.machines {
		if usages[i].Busy, usages[i].Stolen = m.busy(), m.stolen; !m.isDown && f.now >= simWindow {
			told[name(i)] = usages[i]
		}
	}
	return told
}

// strains are as the nodes would report them, with the last three minutes recalled.
func (f *fleet) strains() map[string]Strain {
	strains := map[string]Strain{}
	for i, m := range f.machines {
		var s Strain
		for age, was := range slices.Backward(m.history) {
			if s.Stolen += was.Stolen / 30; age >= len(m.history)-10 {
				s.Idle += was.Idle / 10
			}
		}
		var earlier []Strain
		for _, review := range f.reviewed {
			earlier = append(earlier, review[name(i)])
		}
		if !m.isDown {
			strains[name(i)] = s.Recall(earlier)
		}
	}
	f.reviewed = append(f.reviewed[max(len(f.reviewed)-35, 0):], strains)
	return strains
}

// plan runs the planner. A deputy takes over at once, and another replica once it is warm, unless the leader is strained.
func (f *fleet) plan() {
	view := f.view()
	for group := 1; group < len(f.shards); group++ {
		leader, _ := f.Groups[group].At(name(f.shards[group].leader))
		view.Groups[group] = GroupView{Leader: leader.ID, Current: view.Groups[group].Current}
	}
	if f.now%5 == 0 {
		view.Strains = f.strains()
	}
	view.Handovers, view.IsBusy = f.balancer.Plan(f.Map, f.heard, view)
	f.heardBefore, f.heard = f.heard, f.usages()
	if view.Handovers != nil || view.Strains != nil {
		if next := Step(f.Map, view); next != nil {
			f.adopt(next)
		}
	}
	for group := 1; group < len(f.shards); group++ {
		if s, preferred := f.shards[group], index(f.Groups[group].Leader); f.machines[s.leader].isDown {
			s.leader = index(f.deputies.Of(group))
		} else if f.now >= s.warmAt && !f.machines[preferred].isDown && s.leader != preferred {
			s.leader, s.cold = preferred, f.coldness
		}
	}
}

func (f *fleet) adopt(next *Map) {
	deputies := next.Deputies()
	for group := 1; group < len(f.shards); group++ {
		s, from, to := f.shards[group], f.Groups[group].Leader, next.Groups[group].Leader
		if to == from {
			continue
		}
		if s.movedAt > 0 && f.now-s.movedAt < 60 && f.heardBefore[from].Stolen <= 0.5 {
			f.repeats++
		}
		f.handovers, s.movedAt = f.handovers+1, f.now
		for _, heir := range []string{to, deputies.Of(group)} {
			if heir != from && heir != f.deputies.Of(group) {
				s.warming[index(heir)] = simWarming * simLiveWork * s.depots
			}
		}
		if to != f.deputies.Of(group) && f.machines[s.leader].busy() < simStrained {
			s.warmAt = f.now + simColdSeconds
		}
	}
	f.Map, f.deputies = next, deputies
}

// tail plays on until every return has been answered, and gives their waits in order.
func (f *fleet) tail() []float64 {
	hasReturns := func(a arrival) bool { return a.returns > 0 }
	for slices.ContainsFunc(f.shards[1:], func(s *shard) bool { return slices.ContainsFunc(s.line, hasReturns) }) {
		f.day(1)
	}
	slices.Sort(f.waits)
	return f.waits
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
