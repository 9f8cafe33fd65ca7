package placement

import (
	"slices"
	"sync"
	"testing"
)

func p99(sorted []float64) float64 { return sorted[len(sorted)*99/100] }

func TestAStormOnUnevenMachinesHasNoLongTail(t *testing.T) {
	for _, c := range []struct{ steal, wait, moves, mostMoves float64 }{{0.08, 2, 80, 80}, {0.18, 4, 240, 240}} {
		var moves []float64
		for seed := range uint64(3) {
			for _, before := range []int{5, 120} { // seconds for which the planner has seen the day's traffic
				f := newFleet(t, seed, 54, 256, 0.15, c.steal)
				f.day(before)
				moves = append(moves, float64(f.storm(120, 1)))
				if wait := p99(f.tail()); wait > c.wait {
					t.Errorf("with steal of %v, seed %d, after %d s: returns queue for %.1f s at p99", c.steal, seed, before, wait)
				}
				if f.repeats > 0 {
					t.Errorf("with steal of %v, seed %d, after %d s: %d times, a shard moves twice in a minute", c.steal, seed, before, f.repeats)
				}
			}
		}
		if median(moves) > c.moves || slices.Max(moves) > c.mostMoves {
			t.Errorf("with steal of %v, %v leaders move", c.steal, moves)
		}
	}
}

func TestASlowMachineShedsWithinSecondsOfAStormsStartAndThenRests(t *testing.T) {
	f := newFleet(t, 1, 54, 256, 0, 0)
	f.evenOut()
	f.day(5)
	f.machines[7].speed /= 2
	led := byCount(f.Next()).load(name(7))
	if f.storm(4, 1); byCount(f.Next()).load(name(7)) == led {
		t.Error("after 4 s it leads all that it did")
	}
	f.storm(26, 1)
	f.waits = nil
	if moves := f.storm(90, 1); moves > 0 || slices.Max(f.tail()) > 1 {
		t.Errorf("after the first 30 s, %d leaders move and a return queues for %.1f s", moves, slices.Max(f.tail()))
	}
}

func TestNoLeaderMovesWhileAllNodesAreFullOrAllHaveRoom(t *testing.T) {
	equal, uneven := newFleet(t, 1, 54, 256, 0, 0), newFleet(t, 1, 54, 256, 0.15, 0.08)
	equal.evenOut()
	for _, overloaded := range []*fleet{equal, uneven} {
		if moves := overloaded.day(5) + overloaded.storm(120, 5); moves > 0 {
			t.Errorf("%d move in an overload", moves)
		}
	}
	roomy := newFleet(t, 1, 54, 256, 0.15, 0.08)
	roomy.liveWork /= 5
	if moves := roomy.day(120) + roomy.storm(60, 0.1); moves > 0 {
		t.Errorf("%d move while all have room", moves)
	}
}

// A new leader of old records must read them afresh, so each handover makes the cluster fuller.
func TestNodesThatAreAllNearlyFullDoNotPassShardsAround(t *testing.T) {
	for seed := range uint64(3) {
		f := newFleet(t, seed, 54, 256, 0.15, 0.04)
		f.coldness = 0.5
		f.day(120)
		if moves, wait := f.storm(120, 1.5), p99(f.tail()); moves > 150 || f.repeats > 0 || wait > 10 {
			t.Errorf("seed %d: %d leaders move, %d of them twice in a minute, and returns queue for %.1f s at p99", seed, moves, f.repeats, wait)
		}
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

func TestQueuesForHotSpacesMoveFewMoreLeaders(t *testing.T) {
	var moves []int
	for _, hot := range []int{0, 60} {
		f := newFleet(t, 1, 54, 256, 0.15, 0.1)
		f.heat(hot)
		moves = append(moves, f.day(60)+f.storm(120, 1))
	}
	if moves[1] > moves[0]*3/2 {
		t.Errorf("%d leaders move without them, and %d with them", moves[0], moves[1])
	}
}

func TestFoldsThatFillIdleCoresMoveFewLeaders(t *testing.T) {
	f := newFleet(t, 1, 54, 256, 0.15, 0)
	f.day(420)
	for _, m := range f.machines[:27] {
		m.chores = 0.6
	}
	if moves := f.day(20); moves > 5 {
		t.Errorf("%d move", moves)
	}
}

func TestAStandInThatIsFullPassesShardsOn(t *testing.T) {
	f := newFleet(t, 1, 54, 256, 0.15, 0.1)
	f.day(60)
	before := f.Map
	f.setZone(Silent)
	f.storm(20, 0.8)
	passed := 0
	for group, g := range before.Groups {
		if f.machines[index(g.Leader)].isDown && f.Groups[group].Leader != g.Leader {
			passed++
		}
	}
	if passed == 0 || passed > 60 {
		t.Errorf("%d of the lost zone's 85 shards are passed on", passed)
	}
}

func TestAZoneThatReturnsKeepsItsShardsWhileItCatchesUp(t *testing.T) {
	f := newFleet(t, 1, 54, 256, 0, 0)
	f.evenOut()
	f.day(60)
	f.setZone(Silent)
	f.day(20)
	f.setZone(Live)
	before := f.Map
	for _, chores := range []float64{0.6, 0} {
		for i := 0; i < len(f.machines); i += 3 {
			f.machines[i].chores = chores
		}
		f.day(30)
	}
	for group, g := range before.Groups {
		if index(g.Leader)%3 == 0 && f.Groups[group].Leader != g.Leader {
			t.Errorf("%s has lost group %d", g.Leader, group)
		}
	}
}

// BenchmarkStorm prints the tables of journal/one-rule-for-leaders.md.
func BenchmarkStorm(b *testing.B) {
	for _, c := range []struct {
		name               string
		nodes, shards, day int
		steal, rate        float64
		losesZone          bool
		hot                int
		coldness           float64
	}{
		{"calm", 54, 256, 300, 0.04, 1.3, false, 0, 0},
		{"harsh", 54, 256, 120, 0.18, 1, false, 0, 0},
		{"harsh after 30 s", 54, 256, 30, 0.18, 1, false, 0, 0},
		{"harsher", 54, 256, 120, 0.3, 0.8, false, 0, 0},
		{"overloaded", 54, 256, 120, 0.18, 1.8, false, 0, 0},
		{"nearly full, on old records", 54, 256, 120, 0.04, 1.5, false, 0, 0.5},
		{"full, on old records", 54, 256, 120, 0.04, 1.8, false, 0, 0.5},
		{"zone lost", 54, 256, 120, 0.1, 0.8, true, 0, 0},
		{"hot crews", 54, 256, 120, 0.1, 1, false, 60, 0},
		{"30 nodes", 30, 128, 120, 0.18, 1, false, 0, 0},
		{"3 nodes", 3, 12, 120, 0.18, 1, false, 0, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			figures := map[string][]float64{}
			var mu sync.Mutex
			note := func(unit string, figure float64) {
				mu.Lock()
				defer mu.Unlock()
				figures[unit] = append(figures[unit], figure)
			}
			var runs sync.WaitGroup
			for seed := range uint64(16) {
				runs.Go(func() {
					f := newFleet(b, 100+seed, c.nodes, c.shards, 0.15, c.steal)
					f.heat(c.hot)
					f.coldness = c.coldness
					note("moves-before", float64(f.day(c.day)))
					note("busiest/mean", f.unevenness())
					moves := f.storm(40, c.rate)
					if c.losesZone {
						f.setZone(Silent)
					}
					moves += f.storm(20, c.rate)
					if c.losesZone {
						f.setZone(Live)
					}
					note("moves-in-storm", float64(moves+f.storm(60, c.rate)))
					note("repeats", float64(f.repeats))
					waits := f.tail()
					prompt, _ := slices.BinarySearch(waits, 0.5)
					note("%-over-0.5s", 100-100*float64(prompt)/float64(len(waits)))
					note("s-p99", p99(waits))
				})
			}
			runs.Wait()
			for unit, all := range figures {
				b.ReportMetric(median(all), unit)
			}
			b.ReportMetric(slices.Max(figures["s-p99"]), "s-p99-worst")
			b.ReportMetric(0, "ns/op")
		})
	}
}
