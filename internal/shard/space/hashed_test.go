package space

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestAHashTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keys := range []uint64{1, 3, 40, 500} {
		// Keys crowd at both ends of the table, so that searches are long and wrap around.
		hash := func(n uint64) keyHash { return joinHash((n%7-3)<<24&(1<<32-1), n) }
		var table textTable
		want := map[uint64]string{}
		for step := range 5000 {
			if n := random.Uint64N(keys); random.IntN(3) == 0 {
				table.delete(hash(n))
				delete(want, n)
			} else {
				want[n] = strconv.Itoa(step)
				table.set(hash(n), want[n])
			}
			n := random.Uint64N(keys)
			value, found := want[n]
			if got, ok := table.get(hash(n)); got != value || ok != found || table.places.count != len(want) {
				t.Fatalf("step %d: key %d has %q (%v) among %d, want %q (%v) among %d", step, n, got, ok, table.places.count, value, found, len(want))
			}
		}
		if len(table.texts) > 30*int(keys) {
			t.Fatalf("%d keys take %d bytes", keys, len(table.texts))
		}
	}
}
