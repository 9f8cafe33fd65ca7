package pulse

import (
	"math"
	"testing"
)

func TestQuantilesAreThoseOfAllNodesTogether(t *testing.T) {
	total := reading{Within: map[int64]float64{}}
	if p := total.pulse(); p.AckP50Ms != 0 || p.AckP99Ms != 0 {
		t.Errorf("with no acks, got %+v", p)
	}
	total.add(reading{Acks: 80, Within: map[int64]float64{1000: 40, 2000: 80, 10_000: 80}})
	total.add(reading{Acks: 20, Within: map[int64]float64{1000: 0, 2000: 0, 10_000: 16}})
	// The slowest four are past the last bound, which is all that can be said of them.
	for q, want := range map[float64]float64{0.2: 0.5, 0.5: 1.25, 0.88: 6, 0.99: 10} {
		if got := total.quantile(q); math.Abs(got-want) > 1e-9 {
			t.Errorf("quantile %v is %v ms, want %v", q, got, want)
		}
	}
}
