package sim

import "testing"

// `go run ./lab/sim/simulate -spans -seed N -trace` shows all that led to a failure.
func TestPushesAcrossShardsKeepTheirOrderThroughStorms(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 2; seed++ {
		if result := RunSpans(seed, nil); result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
}
