package lens_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests show bugs that are still open. See the known issues in the README.

// An old app and a new one take turns on an address, and each write misses the one before. None ends the chain, so the server
// comes to reject them, and keeps them to be retried.
func TestAChainThatNobodyEndsStaysWithinItsQuota(t *testing.T) {
	const turns, quota = 4000, 16 << 20
	c := newCrew(map[string]any{"s": "0,b,0"}, splits[:2]...)
	for n := range uint64(turns) {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"p2": fmt.Sprint(n + 1)}, Base: map[string]any{"p2": fmt.Sprint(max(n, 1) - 1)}}
		if n%2 == 1 {
			op.Set, op.Base = map[string]any{"s": fmt.Sprint(n+1, ",b,", max(n, 2)-2)}, map[string]any{"s": fmt.Sprint(n-1, ",b,", max(n, 2)-2)}
		}
		from := &lens.Origin{Seen: n, Revision: 2, Stamp: lens.Stamp{Position: n + 2, Version: uint32(2 - n%2), Author: fmt.Sprint(n % 2), Launch: 1}}
		c.Translator().Update(c.record(), &must.Get(c.Translator().Resolve(from.Version, []lens.NamedOp{op}))[0], 0, from)
	}
	if size := c.Translator().SizeOf(c.record()); size.Reaches(quota) {
		must.KnownBug(t, "%d turns leave %d merged cells, which fill the record's quota", turns, size.Cells)
	}
}
