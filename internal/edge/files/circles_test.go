package files_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestFilesThatRelease02SparedInACircleOfLoansAreErased(t *testing.T) {
	s := start(t, 1, files.Options{})
	gone, shared, former, unused := newFile(100), newFile(100), newFile(100), s.put(crew, newFile(100))
	lend := func(space string) []any {
		return []any{s.put(space, gone).String(), s.put(space, shared).String(), s.put(space, former).String()}
	}
	s.write(1, 0, "create", "x", fields{})
	s.move("x", crew, other)
	s.write(1, 0, "update", "x", fields{"extra": lend(crew)})
	s.move("x", other, crew)
	s.write(1, 0, "create", "y", fields{"photo": shared.String()})

	s.store.down.Store(true)                                          // so that no doom is carried out
	for _, record := range [][2]string{{crew, "x"}, {other, "any"}} { // the second only has that space finish its part of the first
		s.operator().call(0, "POST", "/v1/spaces/"+record[0]+"/records/jobs/"+record[1]+"/erase?version=2", []byte(`{"reserve": true}`))
		must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, record[0], func(tx *lead.Tx) error {
			for _, d := range slices.Collect(rows.Dooms(tx.View)) { // as that release does
				rows.ForgetDoom(tx, d)
			}
			y := lens.Key{Table: tx.Translator().Catalog().Version(1).Table("jobs").Slot, ID: "y"}
			(&erase.FormerFile{Address: lens.Address{Key: y}, Hash: former.Hash}).Put(tx) // as expiry does
			return nil
		}))
	}
	s.store.down.Store(false)

	must.Do(t, s.nodes[0].Files.ReviewLoans(s.ctx, 0))
	s.chores()
	s.reads(crew, gone, "erased")
	s.reads(other, gone, "erased")
	for _, f := range []file{shared, former, unused} {
		s.reads(crew, f, "")
	}
}
