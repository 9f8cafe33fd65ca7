package upkeep

import (
	"testing"
	"time"
)

func TestPressureFollowsLatenessThatLasts(t *testing.T) {
	var g gauge
	for i, step := range []struct {
		late time.Duration
		want float64
	}{
		{0, 0}, {time.Second, 0}, {0, 0}, {0, 0}, // one stall
		{fullLateness / 2, 0}, {fullLateness / 2, 0.5},
		{time.Second, 0.5}, {time.Second, 1},
		{0, 1}, {0, 0},
	} {
		if g.note(step.late); g.pressure() != step.want {
			t.Errorf("after second %d, pressure is %v, want %v", i, g.pressure(), step.want)
		}
	}
}
