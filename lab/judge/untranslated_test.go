package judge_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// besidePoint has Bo write a point as text, and Ana, who has seen that, write one of its two figures.
func besidePoint(point string) *trial {
	r := newTrial()
	r.Space = story.NewSpace(must.Get(lens.New(must.Get(migration.Catalog("testdata/points")))))
	bo := r.device("bo")
	edit(bo, 1, "create", "tap", set{"point": point})
	bo.Sync()
	ana := r.device("ana")
	edit(ana, 2, "update", "tap", set{"north": 5})
	ana.Sync()
	return r
}

func TestAWriteBesideAValueThatItsAuthorHadReadIsAConflictOnlyIfThatWasUntranslated(t *testing.T) {
	blind := besidePoint("by the gate")
	if found, tally := blind.judge(); len(found) > 0 || tally.Conflicts != 1 {
		t.Fatalf("found %q, in %v", found, tally)
	}
	findEach(t, func() *trial { return besidePoint("1,2") }, map[string]func(*trial){"is said to have replaced": func(r *trial) {
		needless := blind.record("tap").Conflicts[0]
		needless.Lost.Sets = []lens.Set{{Slot: needless.Lost.Sets[0].Slot, Value: lens.Encoded("1,2")}}
		r.record("tap").Conflicts = []lens.Conflict{needless}
	}})
}
