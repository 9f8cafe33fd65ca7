package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// depots returns the traffic of shards over which equal depots are hashed.
func depots(dice *rand.Rand, shards, count, each int) []int {
	traffic := make([]int, shards+1)
	for range count {
		traffic[1+dice.IntN(shards)] += each
	}
	return traffic
}

// measure takes one step with traffic that is newly measured, and returns how many leaders moved.
func (w *world) measure(traffic []int) (moved int) {
	view := w.view()
	view.Traffic, view.Measured = traffic, true
	next := Step(w.Map, view)
	if next == nil {
		return 0
	}
	for i, g := range next.Groups {
		if !slices.Contains(candidates(&g), g.Leader) {
			w.Fatalf("group %d is to be led by a stranger: %+v", i, g)
		}
		if g.Leader != w.Groups[i].Leader {
			moved++
		}
	}
	w.Map = next
	return moved
}

// rest measures the same traffic until no leader moves.
func (w *world) rest(traffic []int) {
	for steps := 0; w.measure(traffic) > 0; steps++ {
		if steps > 100 {
			w.Fatal("the leaders never rest")
		}
	}
}

// peak returns the traffic that the busiest node leads.
func (w *world) peak(traffic []int) (most int) {
	loads := map[string]int{}
	for i := Directory + 1; i < len(w.Groups); i++ {
		addr := w.leader(w.Groups[i]).Address
		loads[addr] += traffic[i]
		most = max(most, loads[addr])
	}
	return most
}

func TestLeadersAreSpreadByTraffic(t *testing.T) {
	const perNode, each = 20, 67
	for _, c := range [][2]int{{3, 16}, {3, 128}, {30, 128}} {
		founded := found(t, c[0], c[1], 3)
		for seed := range uint64(10) {
			w, traffic := *founded, depots(rand.New(rand.NewPCG(seed, 0)), c[1], perNode*c[0], each)
			if w.rest(traffic); w.peak(traffic) > perNode*each*12/10 {
				t.Errorf("%v, seed %d: a node leads %d, where the mean is %d", c, seed, w.peak(traffic), perNode*each)
			}
		}
	}
}

func TestAHotShardGetsANodeToItself(t *testing.T) {
	w, traffic := found(t, 6, 32, 3), slices.Repeat([]int{400}, 33)
	traffic[7] = 4000
	if w.rest(traffic); w.peak(traffic) != traffic[7] {
		t.Errorf("its node leads %d", w.peak(traffic))
	}
}

func TestNoiseMovesFewLeaders(t *testing.T) {
	w, dice := found(t, 30, 128, 3), rand.New(rand.NewPCG(1, 0))
	traffic, moved := depots(dice, 128, 600, 67), 0
	w.rest(traffic)
	for range 60 {
		noisy := slices.Clone(traffic)
		for i := range noisy {
			noisy[i] += int(0.04 * dice.NormFloat64() * float64(noisy[i]))
		}
		moved += w.measure(noisy)
	}
	if moved > 10 {
		t.Errorf("%d leaders moved", moved)
	}
}

func TestLeadersStayWhereTrafficPutThem(t *testing.T) {
	w, traffic := found(t, 6, 32, 3), slices.Repeat([]int{200}, 33)
	traffic[7] = 2000
	w.rest(traffic)
	if w.step() || w.measure(make([]int, 33)) > 0 {
		t.Error("they moved when the traffic was unknown, or had stopped")
	}
	traffic[7], traffic[8] = traffic[8], traffic[7]
	view := w.view()
	if view.Traffic = traffic; Step(w.Map, view) != nil {
		t.Error("they moved twice for one measurement")
	}
	if w.measure(traffic) == 0 {
		t.Error("they did not follow the traffic")
	}
}

func TestABusyClusterReplacesADeadLeaderAndUsesANewNode(t *testing.T) {
	w, traffic := found(t, 6, 32, 3), slices.Repeat([]int{200}, 33)
	w.set(0, Dead)
	w.join(1)
	for range 200 {
		w.measure(traffic)
	}
	if led := byTraffic(w.Next(), traffic, nil).led; len(led[name(0)]) > 0 || len(led[name(6)]) < 4 {
		t.Errorf("the leaders are %v", led)
	}
}

func TestTheDeputiesOfANodesShardsAreSpreadOverOtherNodes(t *testing.T) {
	w := found(t, 12, 64, 3)
	for _, lost := range w.Nodes {
		taken := map[string]int{}
		for i := Directory + 1; i < len(w.Groups); i++ {
			if g, deputy := &w.Groups[i], w.Deputies().Of(i); g.Leader == lost.Address {
				if taken[deputy]++; deputy == g.Leader || !slices.Contains(candidates(g), deputy) || taken[deputy] > 1 {
					t.Errorf("the deputy of %+v is %q, which has %d of that node's shards", g, deputy, taken[deputy])
				}
			}
		}
	}
	slow := w.Deputies().Of(1)
	if w.Node(slow).Slow = true; w.Deputies().Of(1) == slow {
		t.Error("a slow node is a deputy, though there is a quick one")
	}
	if deputy := found(t, 1, 2, 1).Deputies().Of(1); deputy != "" {
		t.Errorf("a shard with one replica has the deputy %q", deputy)
	}
}

// A node asks for the deputy of each orphaned shard at every tick.
func TestDeputiesAreWorkedOutOnceForEachMap(t *testing.T) {
	w := found(t, 3, 64, 3)
	deputies := w.Deputies()
	askAll := func() {
		for group := range w.Groups {
			deputies.Of(group)
		}
	}
	if allocations := testing.AllocsPerRun(1, askAll); allocations != 0 {
		t.Errorf("asking again made %v allocations", allocations)
	}
}
