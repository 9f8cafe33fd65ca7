package cli

import "testing"

func TestTheHeapGrowsOnlyIntoSpareMemory(t *testing.T) {
	const gb = 1 << 30
	for _, c := range []struct {
		live, total, available uint64
		percent                int
	}{
		{0, 16 * gb, 15 * gb, 100},
		{gb, 16 * gb, 15 * gb, 400},
		{2 * gb, 16 * gb, 13 * gb, 300},
		{2 * gb, 16 * gb, 6 * gb, 150},
		{2 * gb, 4 * gb, 60 * gb, 100},
		{9 * gb, 16 * gb, 5 * gb, 100},
	} {
		if percent := gcPercent(c.live, c.total, c.available); percent != c.percent {
			t.Errorf("%+v: got %d", c, percent)
		}
	}
}
