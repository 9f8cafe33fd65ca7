package pause

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause/pausetest"
)

func TestACrowdOfComputationsThatYieldLeavesRoom(t *testing.T) {
	pausetest.LeavesRoom(t, func(work func()) {
		var all sync.WaitGroup
		defer all.Wait()
		for range pausetest.Crowd {
			all.Go(func() {
				y := Yielder{woke: origin.Add(-time.Second)}
				y.Yield()
				work()
			})
		}
	})
}

func TestAShutTurnstileLetsWaitersLeaveAndCallsTheRestByRank(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	gate := Turnstile{inRound: true}
	var all sync.WaitGroup
	leaving, leave := context.WithCancel(t.Context())
	for _, rank := range []int64{3, 1, 4, 2} {
		ctx := t.Context()
		if rank == 1 {
			ctx = leaving
		}
		all.Go(func() {
			if err := gate.Pass(ctx, rank); (err != nil) != (rank == 1) {
				t.Errorf("rank %d got %v", rank, err)
			}
		})
	}
	awaitLine := func(length int, first int64) {
		for ; ; runtime.Gosched() {
			gate.mu.Lock()
			line := slices.Clone(gate.line)
			if gate.mu.Unlock(); len(line) == length {
				if line[0].rank != first {
					t.Errorf("of %d waiters, rank %d is next", length, line[0].rank)
				}
				return
			}
		}
	}
	awaitLine(4, 1)
	leave()
	awaitLine(3, 2)
	gate.awaitRound()
	all.Wait()
}

func TestMorePassAfterALongRoundButNotWithoutLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for round, want := range map[time.Duration]int{time.Millisecond: 2, 100 * time.Millisecond: 20, time.Minute: 30} {
		gate, passed := Turnstile{Slice: -1, PerCore: 2, PerSecond: 200, round: round}, 0
		for gate.mu.Lock(); gate.admit(); {
			passed++
		}
		if gate.mu.Unlock(); passed != want {
			t.Errorf("after a round of %v, %d have passed", round, passed)
		}
	}
}
