package quota_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestASmallOpNeedsRoomOnlyIfItOpensAConflictInACrowdedSpace(t *testing.T) {
	q, ops := quota.Default, make([]lens.Op, 2)
	effects := []lens.Effect{{Op: 0}, {Op: 1, Overwrote: []schema.Slot{7}}}
	for _, c := range []struct {
		ofSpace uint64
		op      int
		want    bool
	}{{q.Conflicts(), 1, false}, {8 * q.Conflicts(), 0, false}, {8 * q.Conflicts(), 1, true}} {
		if got := q.CountsAgainstConflicts(c.ofSpace, ops, c.op, effects); got != c.want {
			t.Errorf("op %d beside %d bytes of conflicts counts: %v", c.op, c.ofSpace, got)
		}
	}
}

func TestConflictsWithNoValuesFillARecordToo(t *testing.T) {
	q := quota.Default
	most := q.Conflicts() / quota.ConflictBytes
	conflicts := make([]lens.Conflict, most)
	if q.ConflictsFull("j", conflicts[1:]) != nil || q.ConflictsFull("j", conflicts) == nil {
		t.Errorf("the bound is not at %d conflicts", most)
	}
}
