package fleet

import (
	"math"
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
