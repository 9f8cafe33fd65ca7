package gateway

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

func TestFilesWaitWhileBacklogsDoButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(func() upkeep.Load { return upkeep.Load{} })
		for _, test := range []struct {
			backlogs int
			want     time.Duration
		}{{0, 0}, {3, 3 * windowLease}, {30, maxYield}} {
			for range test.backlogs {
				go w.enter(t.Context(), int(w.size), 0) // each fills the window for a whole lease
			}
			time.Sleep(time.Millisecond)
			began := time.Now()
			if w.yield(t.Context()); time.Since(began) != test.want {
				t.Errorf("behind %d backlogs, a file waited %v", test.backlogs, time.Since(began))
			}
		}
	})
}

func TestEachCoreHasSeveralLongBacklogsInFlightEvenUnderPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWindow(func() upkeep.Load { return upkeep.Load{Pressure: 1} }), time.Now()
		for i := range 3 * runtime.GOMAXPROCS(0) {
			if _, err := w.enter(t.Context(), 2000, 0); err != nil || time.Since(began) > 0 {
				t.Fatalf("backlog %d waited for %v: %v", i, time.Since(began), err)
			}
		}
	})
}
