package placement

import (
	"slices"
	"testing"
)

// A scene is three nodes with six shards, in which the first node is full.
type scene struct {
	*world
	usages map[string]Usage
	view   View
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

// moved returns the groups that are given other leaders, and those leaders.
func (s *scene) moved() (groups []int, takers []string) {
	s.view.Recent = newLoad(len(s.Groups), s.usages)
	if next := Step(s.Map, s.view); next != nil {
		for group, g := range next.Groups {
			if g.Leader != s.Groups[group].Leader {
				groups, takers = append(groups, group), append(takers, g.Leader)
			}
		}
	}
	return groups, takers
}

func TestAFullNodeGivesOneShardToItsDeputy(t *testing.T) {
	for _, idler := range []int{1, 2} {
		s := newScene(t)
		s.setBusy(0.38, idler)
		s.view.Pinned = map[int]bool{byCount(s.Next()).led[name(0)][0]: true}
		groups, takers := s.moved()
		if len(groups) != 1 || s.Groups[groups[0]].Leader != name(0) || s.view.Pinned[groups[0]] || takers[0] != s.Deputies().Of(groups[0]) {
			t.Errorf("groups %v go to %v", groups, takers)
		}
		if full := Full(s.Map, s.view); !slices.Equal(full, []string{name(0)}) {
			t.Errorf("the full nodes are %v", full)
		}
	}
}

func TestANodeThatIsFarBehindSharesItsLoadThoughTheTakerWillBeNearlyFull(t *testing.T) {
	s := newScene(t)
	s.setBusy(0.7, 1, 2)
	for i := range s.usages[name(0)].Shards {
		s.usages[name(0)].Shards[i].Done /= 2
	}
	if groups, _ := s.moved(); len(groups) != 1 {
		t.Errorf("groups %v move", groups)
	}
}

func TestALargeShardStaysThroughABurstAndMovesIfThatLasts(t *testing.T) {
	s := newScene(t)
	var meter Meter
	moves := func() bool {
		view := s.world.view()
		meter.Observe(s.Map, s.usages, &view)
		return Step(s.Map, view) != nil
	}
	s.setBusy(0.7, 0, 1, 2)
	for range 20 {
		moves()
	}
	s.setBusy(1, 0)
	for i := range s.usages[name(0)].Shards {
		s.usages[name(0)].Shards[i].Asked *= 2
	}
	seconds := 1
	for !moves() && seconds < 60 {
		seconds++
	}
	if seconds < 2 || seconds > 6 {
		t.Errorf("a shard moves after %d s", seconds)
	}
}

func TestAShardStaysUnlessItsNodeIsFullAndAnotherIsFit(t *testing.T) {
	each := func(s *scene, node int, change func(*ShardUsage)) {
		for i := range s.usages[name(node)].Shards {
			change(&s.usages[name(node)].Shards[i])
		}
	}
	for why, change := range map[string]func(*scene){
		"nobody waits":                func(s *scene) { each(s, 0, func(u *ShardUsage) { u.Queued /= 4 }) },
		"they do not wait for CPU":    func(s *scene) { s.setBusy(0.55, 0); s.setBusy(0.1, 1, 2) },
		"it is catching up by itself": func(s *scene) { each(s, 0, func(u *ShardUsage) { u.Asked /= 2 }) },
		"the others would fill":       func(s *scene) { s.setBusy(0.75, 1, 2) },
		"the others are as busy":      func(s *scene) { s.setBusy(0.6, 0); s.setBusy(0.55, 1, 2) },
		"the taker would have more":   func(s *scene) { s.setBusy(0.7, 0); s.setBusy(0.58, 1, 2) },
		"the others are slow":         func(s *scene) { s.Node(name(1)).Slow, s.Node(name(2)).Slow = true, true },
		"the others are of 0.3":       func(s *scene) { delete(s.usages, name(1)); delete(s.usages, name(2)) },
		"the others' devices wait": func(s *scene) {
			each(s, 1, func(u *ShardUsage) { u.Queued *= 3 })
			each(s, 2, func(u *ShardUsage) { u.Queued *= 3 })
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
		if groups, takers := s.moved(); len(groups) > 0 {
			t.Errorf("%s, and groups %v go to %v", why, groups, takers)
		}
	}
}

func TestUsualTrafficIsWhatLastsAndIsForgottenInASilence(t *testing.T) {
	s := newScene(t)
	var meter Meter
	run := func(when string, seconds, asked, wantMeasured, want int) {
		t.Helper()
		measured := 0
		for range seconds {
			view := View{Nodes: s.nodes}
			meter.Observe(s.Map, map[string]Usage{name(0): {Busy: float64(asked) / 2000, Shards: []ShardUsage{{Group: 1, Asked: asked, Done: asked, Led: 1}}}}, &view)
			if view.Measured {
				measured++
			}
		}
		traffic, _ := meter.Usual()
		if got := append(traffic, 0, 0)[1]; measured != wantMeasured || got != want {
			t.Errorf("%s: measured %d times, as %d; want %d times, as %d", when, measured, got, wantMeasured, want)
		}
	}
	run("at first", 59, 900, 0, 0)
	run("after a minute", 1, 900, 1, 900)
	run("in a storm", 40, 9000, 0, 900)
	run("after it", 20, 900, 2, 900)
	run("after a lasting change", 300, 1200, 30, 1200)
	s.set(1, Silent)
	run("after a node has fallen silent", 60, 1200, 0, 1200)
	run("once that has lasted", 10, 1200, 1, 1200)
	run("after a silence", 10, 0, 0, 0)
}

// Nothing would give it that later, since the others lead too little above the mean to be relieved.
func TestANodeThatIsWellAgainGetsItsShareWhileAnotherIsFull(t *testing.T) {
	s := &scene{world: found(t, 12, 96, 3), usages: map[string]Usage{}}
	if led := s.review(20, sickDisk, well); led != 0 {
		t.Fatalf("with a sick disk it leads %d shards", led)
	}
	s.view = s.world.view()
	s.view.Strains = map[string]Strain{name(0): well}
	full := Usage{Busy: 1}
	for _, group := range byCount(s.Next()).led[name(5)] {
		full.Shards = append(full.Shards, ShardUsage{Group: group, Asked: 1000, Done: 1000, Queued: 1000, Led: 1})
	}
	s.usages[name(5)] = full
	// An earlier relief has left the others uneven, and must not be undone.
	relieved := &s.Groups[slices.IndexFunc(s.Groups[1:], func(g Group) bool {
		return !slices.Contains(candidates(&g), name(0)) && !slices.Contains(candidates(&g), name(5))
	})+1]
	relieved.Leader = slices.DeleteFunc(candidates(relieved), func(address string) bool { return address == relieved.Leader })[0]

	_, takers := s.moved()
	if got := Full(s.Map, s.view); len(got) != 1 {
		t.Fatalf("the full nodes are %v", got)
	}
	if len(takers) < 7 || slices.ContainsFunc(takers, func(address string) bool { return address != name(0) }) {
		t.Errorf("its share is 8 shards, and shards go to %v", takers)
	}
}
