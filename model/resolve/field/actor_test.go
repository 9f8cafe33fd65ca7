package field

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestACursorReachesOnlyItsOwnEpochAndThoseBefore(t *testing.T) {
	const first, second, third, lost = 70, 20, 50, 90
	lineage := Lineage{first, second, third}
	for _, c := range []struct {
		cursor, op uint64
		want       bool
	}{{second, second, true}, {second, first, true}, {second, third, false}, {lost, first, false}, {lost, third, false}} {
		if got := lineage.Reaches(lens.Cursor{Epoch: c.cursor, Position: 9}, &lens.Stamp{Epoch: c.op, Position: 9}); got != c.want {
			t.Errorf("a cursor in epoch %d reaches an op of epoch %d: %v", c.cursor, c.op, got)
		}
	}
}
