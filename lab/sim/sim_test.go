package sim

import (
	"fmt"
	"testing"
)

// A failure prints its seed, and `go run ./lab/sim/simulate -seed N -trace` shows all that led to it.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	// Each of these once found a bug. The journal says which.
	seeds := []uint64{784, 1038, 1194, 2324, 4183, 101033, 101225, 119736, 131107, 134343, 139397, 150070, 151295, 170269, 185829, 2500574}
	for seed := uint64(1); seed <= 200; seed++ {
		seeds = append(seeds, seed)
	}
	for seed := range uint64(50) {
		seeds = append(seeds, firstBusySeed+seed, firstOrdealSeed+seed, firstPoisonSeed+seed)
	}
	for seed := range uint64(10) {
		seeds = append(seeds, firstWideSeed+seed)
	}
	for _, seed := range seeds {
		if result := Run(seed, false, nil); result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for _, real := range []bool{false, true} {
		for seed := uint64(1); seed <= 3; seed++ {
			t.Run(fmt.Sprint("seed ", seed, " real shards ", real), func(t *testing.T) {
				first, second := Run(seed, real, nil), Run(seed, real, nil)
				if first.Err != nil || first != second || first.Writes == 0 {
					t.Errorf("one run gave %+v, and the next %+v", first, second)
				}
			})
		}
	}
}

// `make simulate` does this with a thousand.
func TestAHundredNodesFormGrowAndRepair(t *testing.T) {
	t.Parallel()
	if err := RunLarge(1, 100, 128, t.Output()); err != nil {
		t.Error(err)
	}
}
