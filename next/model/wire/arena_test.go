package wire_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

func TestWhatAnArenaGivesOutStaysApartUntilItIsReleased(t *testing.T) {
	for range 3 { // it grows when it is released
		arena := wire.NewArena()
		var copies []string
		for size := range 200 {
			_ = append(arena.Room(size), strings.Repeat("x", size+1)...)
			copies = append(copies, arena.Copy([]byte(strings.Repeat("a", size))))
		}
		for size, copied := range copies {
			if copied != strings.Repeat("a", size) {
				t.Fatalf("a copy of %d bytes is now %q", size, copied)
			}
		}
		arena.Release()
	}
}
