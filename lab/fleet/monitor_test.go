package fleet

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestAFoldThatStandsStillHasStalledThoughOtherWorkersMayEdit(t *testing.T) {
	for growth, want := range map[float64]bool{0: true, 1: false, -1: false} {
		start := time.Now()
		watch, now := foldWatch{quiet: start.Add(time.Hour), least: math.Inf(1)}, start
		for debt := 1000.0; now.Sub(start) < 2*patience; debt, now = debt+growth, now.Add(time.Second) {
			watch.note(now, debt)
		}
		if watch.hasStalled(now) != want {
			t.Errorf("a debt that grows by %v a second has stalled: %t", growth, !want)
		}
	}
}

func TestARunWaitsForTheRepairsAfterAnAmendment(t *testing.T) {
	var unswept atomic.Int64
	unswept.Store(5)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "process_cpu_seconds_total 1\nprocess_resident_memory_bytes 1\nshapeshift_fold_debt_edits 0\nshapeshift_shards_unrepaired %d\n",
			max(unswept.Add(-1), 0))
	}))
	defer server.Close()
	if _, err := newMonitor([]string{server.URL}, "", server.Client()).awaitFold(t.Context(), 1, time.Now()); err != nil || unswept.Load() > 0 {
		t.Errorf("the wait ended with %d shards to go: %v", unswept.Load(), err)
	}
}
