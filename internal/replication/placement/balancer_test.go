package placement

import (
	"cmp"
	"slices"
	"testing"
)

// A scene is three nodes with six shards, in which the first node is full.
type scene struct {
	*world
	balancer Balancer
	usages   map[string]Usage
	view     View
}

func newScene(t *testing.T) *scene {
	s := &scene{world: found(t, 3, 6, 3), usages: map[string]Usage{}}
	s.view = s.world.view()
	for node, busy := range []float64{1, 0.4, 0.4} {
		usage := Usage{Busy: busy}
		for group := 1; group < len(s.Groups); group++ {
			shard := ShardUsage{Group: group}
			if s.Groups[group].Leader == name(node) {
				shard = ShardUsage{Group: group, Asked: 1000, Done: 1000, Queued: int(busy * 1000), Led: 1}
			}
			usage.Shards = append(usage.Shards, shard)
		}
		s.usages[name(node)] = usage
	}
	return s
}

func (s *scene) setBusy(busy float64, nodes ...int) {
	for _, node := range nodes {
		s.usages[name(node)] = Usage{Busy: busy, Shards: s.usages[name(node)].Shards}
	}
}

func (s *scene) change(node int, change func(*ShardUsage)) {
	for i := range s.usages[name(node)].Shards {
		change(&s.usages[name(node)].Shards[i])
	}
}

// play shows the balancer the same scene for up to so many seconds, and returns its first handovers and when they came.
func (s *scene) play(seconds int) (handovers []Handover, second int) {
	for ; handovers == nil && second < seconds; second++ {
		handovers, _ = s.balancer.Plan(s.Map, s.usages, s.view)
	}
	return handovers, second
}

func TestAFullNodeGivesAShardToItsDeputyAtOnce(t *testing.T) {
	for _, idler := range []int{1, 2} {
		s := newScene(t)
		s.setBusy(0.38, idler)
		if s.view.Handovers, _ = s.play(1); len(s.view.Handovers) != 1 {
			t.Fatalf("the handovers are %+v", s.view.Handovers)
		}
		h := s.view.Handovers[0]
		if s.Groups[h.Group].Leader != name(0) || Step(s.Map, s.view).Groups[h.Group].Leader != s.Deputies().Of(h.Group) {
			t.Errorf("the handover is %+v", h)
		}
	}
}

func TestANodeThatIsFarBehindSharesItsLoadThoughTheTakerWillBeNearlyFull(t *testing.T) {
	s := newScene(t)
	s.setBusy(0.7, 1, 2)
	s.change(0, func(u *ShardUsage) { u.Done /= 2 })
	if handovers, _ := s.play(3); len(handovers) != 1 {
		t.Errorf("the handovers are %+v", handovers)
	}
}

func TestTheLongerDevicesWaitTheSoonerAShardMoves(t *testing.T) {
	var seconds []int
	for _, queued := range []int{1000, 200, 0} {
		s := newScene(t)
		s.setBusy(0.85, 0)
		s.setBusy(0.3, 1, 2)
		s.change(0, func(u *ShardUsage) { u.Queued = int(u.Led) * queued })
		_, second := s.play(100)
		seconds = append(seconds, second)
	}
	if seconds[0] != 1 || seconds[1] <= seconds[0] || seconds[2] <= seconds[1] || seconds[2] == 100 {
		t.Errorf("it moves after %v s", seconds)
	}
}

// With a return or two a second, each shard's queue is often empty, although its node is full.
func TestANodeThatLosesItsCPUShedsThoughOnlyOneShardHasAQueue(t *testing.T) {
	s := newScene(t)
	s.setBusy(0.4, 0)
	s.play(100)
	s.setBusy(1, 0)
	calm := byCount(s.Next()).led[name(0)][0]
	s.change(0, func(u *ShardUsage) {
		if u.Group == calm {
			u.Queued = 0
		}
	})
	if handovers, _ := s.play(6); handovers == nil {
		t.Error("it keeps its shards")
	}
}

// Work is dearer as soon as there is less of it, while the averages still have the storm's.
func TestNoNodeSeemsBusyOnceAStormHasEnded(t *testing.T) {
	s := newScene(t)
	s.setBusy(0.6, 0, 1, 2)
	s.play(30)
	s.setBusy(0.2, 0, 1, 2)
	for node := range 3 {
		s.change(node, func(u *ShardUsage) { u.Asked, u.Done, u.Queued = u.Asked/10, u.Done/10, 0 })
	}
	if handovers, isBusy := s.balancer.Plan(s.Map, s.usages, s.view); isBusy {
		t.Errorf("one does, and the handovers are %+v", handovers)
	}
}

func TestAShardStaysThroughABurstAndMovesIfThatLasts(t *testing.T) {
	s := newScene(t)
	s.setBusy(0.7, 0, 1, 2)
	for node := range 3 {
		s.change(node, func(u *ShardUsage) { u.Queued = 0 })
	}
	s.play(20)
	s.setBusy(1, 0)
	s.change(0, func(u *ShardUsage) { u.Asked *= 2 })
	seconds := 0
	for handovers := []Handover(nil); handovers == nil && seconds < 60; seconds++ {
		handovers, _ = s.play(1)
		s.change(0, func(u *ShardUsage) { u.Queued += u.Asked - u.Done })
	}
	if seconds < 2 || seconds > 6 {
		t.Errorf("a shard moves after %d s", seconds)
	}
}

func TestAShardStaysUnlessItsNodeIsBusierAndAnotherIsFit(t *testing.T) {
	for why, change := range map[string]func(*scene){
		"they do not wait for CPU":  func(s *scene) { s.setBusy(0.25, 0); s.setBusy(0.05, 1, 2) },
		"the others would fill":     func(s *scene) { s.setBusy(0.75, 1, 2) },
		"the others are as busy":    func(s *scene) { s.setBusy(0.6, 0); s.setBusy(0.55, 1, 2) },
		"the taker would have more": func(s *scene) { s.setBusy(0.7, 0); s.setBusy(0.58, 1, 2) },
		"the others are slow":       func(s *scene) { s.Node(name(1)).Slow, s.Node(name(2)).Slow = true, true },
		"the others are of 0.3":     func(s *scene) { delete(s.usages, name(1)); delete(s.usages, name(2)) },
		"there is next to no work": func(s *scene) {
			for node := range 3 {
				s.change(node, func(u *ShardUsage) { u.Asked, u.Done, u.Queued = u.Asked/50, u.Done/50, u.Queued/50 })
			}
		},
		"the others are overloaded too": func(s *scene) {
			s.setBusy(1, 1, 2)
			s.change(0, func(u *ShardUsage) { u.Asked *= 8 })
			for node := range 3 {
				s.change(node, func(u *ShardUsage) { u.Queued = 2 * u.Done })
			}
		},
		"the others would be nearly as overloaded": func(s *scene) {
			s.setBusy(0.9, 1, 2)
			s.change(0, func(u *ShardUsage) { u.Queued *= 20 })
		},
		"one is closed and one silent": func(s *scene) {
			s.nodes[name(1)] = NodeView{Zone: "1", Process: 1, Health: Live, Closed: true}
			s.set(2, Silent)
		},
		"the others lag": func(s *scene) {
			for group, seen := range s.view.Groups {
				s.view.Groups[group] = GroupView{Leader: seen.Leader, Current: []uint64{seen.Leader}}
			}
		},
	} {
		s := newScene(t)
		change(s)
		if handovers, _ := s.play(300); handovers != nil {
			t.Errorf("%s, and the handovers are %+v", why, handovers)
		}
	}
}

// Three nodes have been sent far more than they can do, and two have just worked off their queues.
func TestNoShardMovesAsAnOverloadEndsButOneDoesIfANodeStaysBehind(t *testing.T) {
	s := newScene(t)
	s.setBusy(1, 0, 1, 2)
	for node := range 3 {
		s.change(node, func(u *ShardUsage) { u.Queued = 10 * u.Done })
	}
	s.play(20)
	s.setBusy(0.3, 1, 2)
	for _, node := range []int{1, 2} {
		s.change(node, func(u *ShardUsage) { u.Queued = 0 })
	}
	if handovers, second := s.play(60); handovers == nil || second < 20 {
		t.Errorf("after %d s the handovers are %+v", second, handovers)
	}
}

func TestAnIdleNodeRelievesTheRestOfASmallCluster(t *testing.T) {
	for why, change := range map[string]func(*scene){
		"the third is down":       func(s *scene) { s.set(2, Silent); delete(s.usages, name(2)); s.view = s.world.view() },
		"the third is overloaded": func(s *scene) { s.setBusy(1, 2) },
	} {
		s := newScene(t)
		for _, node := range []int{0, 2} {
			s.change(node, func(u *ShardUsage) { u.Queued = 2 * u.Done })
		}
		s.setBusy(0.2, 1)
		change(s)
		if handovers, _ := s.play(5); handovers == nil || handovers[0].To != name(1) {
			t.Errorf("%s, and the handovers are %+v", why, handovers)
		}
	}
}

// playDear plays a shard that fills whichever node leads it, among others that take little. It returns how often that one moves.
func playDear(t *testing.T, othersWork int, stolen float64, seconds int) (moves int) {
	const dear = 1
	w := found(t, 3, 6, 3)
	first := w.Groups[dear].Leader
	var balancer Balancer
	for range seconds {
		usages := map[string]Usage{}
		for address := range w.nodes {
			usage := Usage{Busy: 0.1}
			if address == first {
				usage.Stolen = stolen
			}
			for group := 1; group < len(w.Groups); group++ {
				shard := ShardUsage{Group: group}
				if isLed := w.Groups[group].Leader == address; isLed && group == dear {
					usage.Busy, shard = 0.9, ShardUsage{Group: group, Asked: 1000, Done: 1000, Queued: 1000, Led: 1}
				} else if isLed {
					shard = ShardUsage{Group: group, Asked: othersWork, Done: othersWork, Led: 1}
				}
				usage.Shards = append(usage.Shards, shard)
			}
			usages[address] = usage
		}
		view, was := w.view(), w.Groups[dear].Leader
		view.Handovers, view.IsBusy = balancer.Plan(w.Map, usages, view)
		if w.Map = cmp.Or(Step(w.Map, view), w.Map); w.Groups[dear].Leader != was {
			moves++
		}
	}
	return moves
}

func TestAShardThatWouldFillAnyNodeIsNotPassedAround(t *testing.T) {
	got := []int{playDear(t, 0, 0, 600), playDear(t, 1000, 0, 600)}
	if got[0] > 0 || got[1] > 6 {
		t.Errorf("in ten minutes it moves %d times if it is the only busy one, and %d beside others", got[0], got[1])
	}
	if playDear(t, 0, 0.6, 10) == 0 {
		t.Error("it stays at a node whose host takes most of its time")
	}
}

func TestANodeThatLeadsNothingInABusyClusterIsGivenItsShare(t *testing.T) {
	f := newFleet(t, 1, 12, 96, 0, 0)
	f.evenOut()
	f.liveWork *= 2
	next := f.Next()
	for group, g := range next.Groups {
		if g.Leader == name(0) {
			next.Groups[group].Leader = slices.DeleteFunc(candidates(&g), func(address string) bool { return address == name(0) })[0]
		}
	}
	f.adopt(next)
	if f.day(120); byCount(f.Next()).load(name(0)) < 6 {
		t.Errorf("its share is 8 shards, and it leads %d", byCount(f.Next()).load(name(0)))
	}
}
