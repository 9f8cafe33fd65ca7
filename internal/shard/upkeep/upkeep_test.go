package upkeep_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	crew = "north:crew-12"
	// interval is how much log a small space has between two folds.
	interval = 64 << 10
)

// grow appends about so many bytes that do not pack, in entries that touch no record.
func grow(s *shardtest.Shard, name string, bytes int) {
	const entryBytes = 8 << 10
	s.Do(name, func(tx *lead.Tx) {
		for range bytes / entryBytes {
			noise := make([]byte, entryBytes)
			must.Get(rand.NewChaCha8([32]byte{byte(tx.Head())}).Read(noise))
			tx.Append(new(wire.OwnChange()), space.Note{Text: string(noise)})
		}
	})
}

func layoutOf(s *shardtest.Shard, name string) (l space.Layout) {
	s.View(name, func(v *space.View) { l = v.Layout() })
	return l
}

func TestAStormPutsFoldsOffButNotForEver(t *testing.T) {
	const stormTail = 1 << 20
	s := shardtest.New(t, nil, shardtest.Config{})
	store := s.Leading().Store
	expect := func(when string, folded uint64, hasDebt bool) {
		t.Helper()
		if s.Settle(); layoutOf(s, crew).Folded != folded || (store.FoldDebt() > 0) != hasDebt {
			t.Errorf("%s it is folded through %d, and %d edits wait", when, layoutOf(s, crew).Folded, store.FoldDebt())
		}
	}
	grow(s, crew, interval/2)
	expect("with a short tail", 0, false)
	grow(s, crew, interval)
	store.Measure(time.Nanosecond)
	expect("in a storm", 0, true)
	grow(s, crew, stormTail-2*interval)
	expect("with nearly a storm's tail", 0, true)
	grow(s, crew, interval)
	expect("with a storm's tail", 132, false)
	grow(s, crew, interval*3/2)
	expect("in the storm again", 132, true)
	for store.Load().Storm {
		store.Measure(time.Second)
	}
	expect("after the storm", 144, false)
}

// A memo takes so many bytes.
type memo int

func (m *memo) Bytes() int { return int(*m) }

func remember(s *shardtest.Shard, bytes int) {
	s.Do(crew, func(tx *lead.Tx) { *lead.Memo(tx, func() *memo { return new(memo) }) = memo(bytes) })
	s.Do(crew, func(*lead.Tx) {}) // the leader counts a memo after it has answered
}

func TestAStormPutsNoFoldOffWhileTheLeaderIsShortOfMemory(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{MemoBytes: 6 * interval})
	store := s.Leading().Store
	s.Settle()
	for _, isFolded := range []bool{false, true} {
		remember(s, map[bool]int{false: 4 * interval, true: 5 * interval}[isFolded])
		grow(s, crew, 3*interval)
		store.Measure(time.Nanosecond)
		if s.Settle(); layoutOf(s, crew).Folded > 0 != isFolded || !store.Load().Storm {
			t.Errorf("it has %+v, under the load %+v", layoutOf(s, crew), store.Load())
		}
	}
}

func TestALeaderThatIsShortOfMemorySlowsBacklogsOnlyIfFoldsCanHelp(t *testing.T) {
	for bytes, lags := range map[int]bool{interval / 4: false, 2 * interval: true} {
		s := shardtest.New(t, nil, shardtest.Config{MemoBytes: 6 * interval})
		s.Settle()
		remember(s, 11*interval/2+interval/4)
		for i := range 40 {
			grow(s, fmt.Sprint("south:", i), bytes)
		}
		store := s.Leading().Store
		if store.Measure(time.Hour); store.Load().FoldLag > 0 != lags {
			t.Errorf("tails of %d bytes give a lag of %v", bytes, store.Load().FoldLag)
		}
	}
}

func TestALeaderThatIsShortOfMemoryFoldsSooner(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{MemoBytes: 6 * interval})
	grow(s, crew, interval*5/8)
	for _, bytes := range []int{4 * interval, 6 * interval} {
		s.Settle()
		remember(s, bytes)
		s.Leading().Store.Measure(time.Hour)
		if s.Settle(); layoutOf(s, crew).Folded > 0 != (bytes == 6*interval) {
			t.Errorf("with %d bytes in use it has %+v", bytes, layoutOf(s, crew))
		}
	}
}

func TestAFoldDropsItsSpacesMemosOnlyWhileMemoryIsShort(t *testing.T) {
	for bytes, isKept := range map[int]bool{4 * interval: true, 5 * interval: false} {
		s := shardtest.New(t, nil, shardtest.Config{MemoBytes: 6 * interval})
		s.Settle()
		remember(s, bytes)
		grow(s, crew, 2*interval)
		s.Leading().Store.Measure(time.Hour)
		s.Fold(crew)
		var found bool
		if s.Do(crew, func(tx *lead.Tx) { _, found = lead.FindMemo[*memo](tx) }); found != isKept {
			t.Errorf("with %d bytes in use, that the memo is kept is %v", bytes, found)
		}
	}
}

func TestAStormEndsAtHalfTheRateThatBeganIt(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	store := s.Leading().Store
	grow(s, crew, interval)
	// These 8 edits make an average of 12,000 a second for each core, which halves at each later measurement.
	store.Measure(8 * time.Second / time.Duration(24_000*runtime.GOMAXPROCS(0)))
	for _, rate := range []int{12_000, 6000, 3000} {
		if got := store.Load().Storm; got != (rate > 4000) {
			t.Errorf("at %d edits a second for each core, Storm is %v", rate, got)
		}
		store.Measure(time.Second)
	}
}

func TestSmallSpacesLagOnlyBeyondTheTailsThatAStormAllows(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	store := s.Leading().Store
	s.Settle()
	for _, c := range []struct {
		bytes int
		lags  bool
	}{{1 << 20, false}, {2 << 20, true}} {
		for i := range 30 {
			grow(s, fmt.Sprint("south:", i), c.bytes)
		}
		if store.Measure(time.Hour); store.Load().FoldLag > 0 != c.lags {
			t.Errorf("%d more bytes in each space give a lag of %v", c.bytes, store.Load().FoldLag)
		}
	}
}

func TestFoldsLagOnlyIfManyTailsAreLong(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{Store: machine.Config{LogBytes: 2 * interval}}) // which bounds a storm's interval too
	store := s.Leading().Store
	lag := func() float64 {
		store.Measure(time.Hour)
		return store.Load().FoldLag
	}
	s.Settle()
	if grow(s, crew, 100*interval); lag() != 0 {
		t.Errorf("one space gives a lag of %v", lag())
	}
	for i := range 30 {
		grow(s, fmt.Sprint("south:", i), 6*interval)
	}
	if lag() < 1 {
		t.Errorf("many spaces give a lag of %v", lag())
	}
	if s.Settle(); lag() != 0 {
		t.Errorf("after their folds the lag is %v", lag())
	}
}

func TestTheLongestLogsAreTrimmedToKeepTheNodesBudget(t *testing.T) {
	const budget = 16 * interval
	s := shardtest.New(t, nil, shardtest.Config{Replicas: 2, Store: machine.Config{HistoryBytes: budget}})
	grow(s, "quiet:space", 2*interval)
	for range 20 {
		grow(s, crew, 2*interval)
		grow(s, crew+"0", 2*interval)
		s.Settle()
	}
	if used := s.Node(1).Store.HistoryBytes(); used > budget || used < budget/2 || layoutOf(s, "quiet:space").Floor != 0 {
		t.Errorf("a follower's logs take %d bytes, and the quiet space has %+v", used, layoutOf(s, "quiet:space"))
	}
}

func TestAFoldThatFailsIsTriedAgain(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	grow(s, crew, 2*interval)
	s.Intercept = func([]byte) ([]byte, error) { return nil, cluster.ErrNotLeader }
	if worked, err := s.Leading().Store.Step(t.Context(), s.Leader); !worked || err == nil {
		t.Fatalf("the step gives %t, %v", worked, err)
	}
	s.Intercept = nil
	if s.Settle(); layoutOf(s, crew).Folded == 0 {
		t.Error("the space has not been folded")
	}
}

func TestARestartedLeaderFindsItsDebt(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	grow(s, crew, 2*interval)
	must.Do(t, s.Leading().Machine.Sync())
	s.Crash(0)
	if s.Settle(); layoutOf(s, crew).Folded == 0 {
		t.Error("the space has not been folded")
	}
}

func TestALogKeepsWhatItHasLatelyGainedWhenOlderLogsFillTheBudget(t *testing.T) {
	const budget, others = 64 * interval, 30
	s := shardtest.New(t, nil, shardtest.Config{Store: machine.Config{HistoryBytes: budget}})
	store := s.Leading().Store
	wait := func() {
		for range 240 {
			store.Measure(time.Hour)
		}
	}
	growOthers := func(bytes int) {
		for i := range others {
			grow(s, fmt.Sprint("south:", i), bytes)
		}
		s.Settle()
	}
	growOthers(3 * interval)
	wait()
	grow(s, crew, 20*interval)
	if s.Settle(); layoutOf(s, crew).Folded == 0 || layoutOf(s, crew).Floor != 0 || store.HistoryBytes() > budget {
		t.Errorf("the logs take %d bytes, and the busy space has %+v", store.HistoryBytes(), layoutOf(s, crew))
	}
	wait()
	if growOthers(2 * interval); layoutOf(s, crew).LogBytes > 3*interval {
		t.Errorf("some minutes later it has %+v", layoutOf(s, crew))
	}
}

func TestALongTailPassesTheSweepButNotEveryTime(t *testing.T) {
	const others, longTail = 10, 7 << 20
	s := shardtest.New(t, nil, shardtest.Config{})
	store := s.Leading().Store
	for i := range others {
		grow(s, fmt.Sprint("south:", i), 2*interval)
	}
	must.Get(store.Step(t.Context(), s.Leader)) // which begins a sweep
	for _, isRested := range []bool{true, false} {
		grow(s, crew, longTail)
		before := layoutOf(s, crew).Folded
		store.Rested(isRested)
		if must.Get(store.Step(t.Context(), s.Leader)); layoutOf(s, crew).Folded > before != isRested {
			t.Errorf("when that it has rested is %v, it goes from %d to %+v", isRested, before, layoutOf(s, crew))
		}
	}
	if s.Settle(); store.FoldDebt() != 0 {
		t.Errorf("%d edits are left", store.FoldDebt())
	}
}

func TestAFoldGivesWayToARushButNotForEver(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Settle()
	grow(s, crew, 2*interval)
	var got []bool
	for _, isAwaited := range []bool{false, true, true, true, true, true, true, true, false, true} {
		got = append(got, s.Leading().Store.PutsOff(isAwaited))
	}
	if want := []bool{false, true, true, true, true, true, false, false, false, true}; !slices.Equal(got, want) {
		t.Errorf("it is put off as in %v", got)
	}
}
