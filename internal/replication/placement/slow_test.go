package placement

import (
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
	}{
		{sickDisk, Strain{LeastSync: 3 * time.Millisecond, MostSync: 4 * time.Millisecond, Idle: 0.5}},
		{starved, Strain{Stolen: 0.5, Idle: 0.5}},
	} {
		w := found(t, 3, 12, 3)
		got := []int{
			w.review(5, c.better, well), w.review(1, c.slow, well), w.review(5, c.slow, well),
			w.review(5, c.better, well), w.review(1, well, well),
		}
		if want := []int{4, 3, 0, 0, 4}; !slices.Equal(got, want) {
			t.Errorf("with %+v it leads %v shards, want %v", c.slow, got, want)
		}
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

func TestStealMarksNobodyIfItIsCommonOrTheClusterIsBusy(t *testing.T) {
	if led := found(t, 3, 12, 3).review(5, starved, Strain{Stolen: calmSteal, Idle: 0.6}); led != 4 {
		t.Errorf("among others with steal, it leads %d shards of 12", led)
	}
	for strain, want := range map[Strain]bool{starved: false, sickDisk: true} {
		w := found(t, 3, 12, 3)
		w.review(1, strain, well)
		view := w.view()
		view.IsBusy, view.Strains = true, map[string]Strain{name(0): strain.Recall([]Strain{strain}), name(1): well, name(2): well}
		if next := Step(w.Map, view); next.Node(name(0)).Slow != want {
			t.Errorf("in a busy cluster, with %+v, it is slow: %v", strain, !want)
		}
	}
}

// On real machines, the syncs of a node with no idle time took 6 to 14 ms, and 1 ms again once it had some.
func TestSyncsThatWaitForACoreAreNotTakenForASickDisk(t *testing.T) {
	crowded, both := sickDisk, Strain{LeastSync: 30 * time.Millisecond, MostSync: 40 * time.Millisecond, Idle: 0.1}
	crowded.Idle = 0.1
	if got := []int{found(t, 3, 12, 3).review(5, crowded, well), found(t, 3, 12, 3).review(5, both, well)}; !slices.Equal(got, []int{4, 0}) {
		t.Errorf("it leads %v shards of 12", got)
	}
}
