package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	well     = Strain{LeastSync: time.Millisecond / 2, MostSync: time.Millisecond, Stolen: 0.02, Idle: 0.5}
	sickDisk = Strain{LeastSync: 10 * time.Millisecond, MostSync: 12 * time.Millisecond, Idle: 0.5}
	starved  = Strain{LeastSync: well.LeastSync, MostSync: well.MostSync, Stolen: 0.6, Idle: 0.3}
)

// review shows the planner one node in one state and the others in another, so many times. It returns how many
// shards the one then leads.
func (w *world) review(times int, one, others Strain) int {
	for range times {
		view := w.view()
		view.Strains = map[string]Strain{}
		for address := range w.nodes {
			view.Strains[address] = others
		}
		view.Strains[name(0)] = one
		if next := Step(w.Map, view); next != nil {
			w.Map = next
		}
	}
	return len(byCount(w.Next()).led[name(0)])
}

func TestASlowNodeLosesOneShardAtATimeAndGetsThemBackOnceItIsWell(t *testing.T) {
	for _, c := range []struct {
		slow, better Strain
		keeps        int
	}{
		{sickDisk, Strain{LeastSync: 3 * time.Millisecond, MostSync: 4 * time.Millisecond, Idle: 0.5}, 0},
		{starved, Strain{Stolen: 0.5, Idle: 0.5}, 2},
		{Strain{Stolen: 0.8, Idle: 0.1}, Strain{Stolen: 0.5, Idle: 0.5}, 1},
	} {
		w := found(t, 3, 12, 3)
		got := []int{
			w.review(5, c.better, well), w.review(1, c.slow, well), w.review(5, c.slow, well),
			w.review(5, c.better, well), w.review(1, well, well),
		}
		if want := []int{4, 3, c.keeps, c.keeps, 4}; !slices.Equal(got, want) {
			t.Errorf("with %+v it leads %v shards, want %v", c.slow, got, want)
		}
	}
}

func TestANodeThatIsWellAgainGetsShardsBackThoughNoNewTrafficIsMeasured(t *testing.T) {
	w := found(t, 3, 12, 3)
	w.review(5, starved, well)
	view := w.view()
	view.Traffic, view.Strains = slices.Repeat([]int{busyTraffic}, len(w.Groups)), map[string]Strain{name(0): well}
	if led := len(byCount(Step(w.Map, view)).led[name(0)]); led != 4 {
		t.Errorf("it leads %d shards of 12", led)
	}
}

func TestOneNodeOfManyLeadsNothingWhileItHasStealThoughTheOthersAreCrowded(t *testing.T) {
	w, crowded := found(t, 9, 64, 3), Strain{LeastSync: well.LeastSync, MostSync: well.MostSync, Idle: 0.1}
	if got := []int{w.review(10, starved, well), w.review(10, starved, crowded)}; !slices.Equal(got, []int{0, 0}) {
		t.Errorf("it leads %v shards", got)
	}
}

func TestANodeThatWasSlowLatelyNeitherGivesShardsNorTakesThem(t *testing.T) {
	for _, bad := range []Strain{starved, sickDisk} {
		w := found(t, 9, 63, 3)
		got := []int{w.review(2, bad, well), w.review(5, well.Recall([]Strain{bad, well}), well), w.review(1, well.Recall([]Strain{well}), well)}
		if want := []int{5, 5, 7}; !slices.Equal(got, want) {
			t.Errorf("after %+v it leads %v shards, want %v", bad, got, want)
		}
	}
}

func TestANodeIsNotSlowWhenAllAre(t *testing.T) {
	if led := found(t, 3, 12, 3).review(5, sickDisk, sickDisk); led != 4 {
		t.Errorf("it leads %d shards of 12", led)
	}
}

func TestNodesThatHaveSyncedNothingAreNotTakenForQuickOnes(t *testing.T) {
	if led := found(t, 3, 12, 3).review(5, sickDisk, Strain{Idle: 1}); led != 4 {
		t.Errorf("it leads %d shards of 12", led)
	}
}

func TestOnlyCalmNodesWithTimeToSpareTakeFromOneWithCPUSteal(t *testing.T) {
	for name, others := range map[string]Strain{
		"CPU steal too": {Stolen: calmSteal, Idle: 0.6},
		"busy":          {Idle: 0.22},
		"no idler":      {Idle: starved.Idle},
		"unmeasured":    {},
	} {
		if led := found(t, 3, 12, 3).review(5, starved, others); led < 4 {
			t.Errorf("nodes that are %s took %d shards", name, 4-led)
		}
	}
}

func TestCrowdedNodesHandShardsBackToOneWithCPUStealButNotToASickDisk(t *testing.T) {
	crowded := Strain{LeastSync: well.LeastSync, MostSync: well.MostSync, Idle: 0.1}
	for slow, want := range map[Strain]int{starved: 4, sickDisk: 0} {
		w := found(t, 3, 12, 3)
		if w.review(5, slow, well); w.review(1, slow, crowded) != want {
			t.Errorf("with %+v, it does not lead %d shards", slow, want)
		}
	}
}

func TestAShardThatHasJustMovedStaysWhileManyNodesHaveSteal(t *testing.T) {
	crowded := Strain{LeastSync: well.LeastSync, MostSync: well.MostSync, Idle: 0.1}
	w, pinned := found(t, 3, 12, 3), map[int]bool{}
	for round := range 12 {
		view, others := w.view(), []Strain{well, crowded}[round%2]
		view.Pinned, view.Strains = pinned, map[string]Strain{name(0): starved, name(1): others, name(2): others}
		if round == 11 {
			view.Strains[name(0)] = well
		}
		next := Step(w.Map, view)
		if next == nil {
			continue
		}
		for i, g := range next.Groups {
			if g.Leader == w.Groups[i].Leader {
				continue
			} else if pinned[i] {
				t.Fatalf("in round %d, group %d has moved again", round, i)
			}
			pinned[i] = true
		}
		w.Map = next
	}
	if len(pinned) == 0 {
		t.Error("nothing has moved")
	}
}

func TestTheNodesThatTakeOverAreRelievedInTheirTurn(t *testing.T) {
	t.Run("from sick disks", func(t *testing.T) { checkRelief(t, sickDisk) })
	t.Run("from CPU steal", func(t *testing.T) { checkRelief(t, starved) })
}

func checkRelief(t *testing.T, strain Strain) {
	const nodes, slow, perNode, each = 30, 6, 20, 67
	for seed := range uint64(10) {
		dice := rand.New(rand.NewPCG(seed, 0))
		w, traffic := found(t, nodes, 128, 3), depots(dice, 128, perNode*nodes, each)
		w.rest(traffic)
		strains := map[string]Strain{}
		for place, i := range dice.Perm(nodes) {
			if strains[name(i)] = well; place < slow {
				strains[name(i)] = strain
			}
		}
		for range 10 {
			view := w.view()
			view.Traffic, view.Strains = traffic, strains
			if next := Step(w.Map, view); next != nil {
				w.Map = next
			}
		}
		mean := perNode * each * nodes / (nodes - slow)
		if w.rest(traffic); w.peak(traffic) > mean*12/10 {
			t.Errorf("seed %d: a node leads %d, where the mean is %d", seed, w.peak(traffic), mean)
		}
		for i, g := range w.Groups[Directory+1:] {
			if strain == sickDisk && w.Node(g.Leader).Slow && slices.ContainsFunc(g.Members, func(m Member) bool { return !w.Node(m.Address).Slow }) {
				t.Errorf("seed %d: shard %d is led by a slow node", seed, i)
			}
		}
	}
}

func TestNoNodeIsGivenMoreThanItsShareOfTheTimeThatHostsLeave(t *testing.T) {
	const nodes, shards = 9, 64
	w, strains := found(t, nodes, shards, 3), map[string]Strain{}
	for i := range nodes {
		if strains[name(i)] = well; i < 4 {
			strains[name(i)] = starved
		}
	}
	for range 20 {
		view := w.view()
		view.Strains = strains
		if next := Step(w.Map, view); next != nil {
			w.Map = next
		}
	}
	for address, led := range byCount(w.Next()).led {
		if burden := strains[address].burden(len(led)); burden < 7 || burden > 12.5 {
			t.Errorf("%s leads %d shards with %+v", address, len(led), strains[address])
		}
	}
}
