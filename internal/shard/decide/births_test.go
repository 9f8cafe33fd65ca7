package decide_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A birth is raised only if a formula needs that, and every node keeps it.
func TestARecordMakesWayForOneThatReturns(t *testing.T) {
	for _, c := range []struct {
		formula            string
		isGateOpen, raises bool
	}{
		{"photos.url.last()", true, true},
		{"photos.url.last()", false, false},
		{"string(size(photos.url))", true, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r := &rig{T: t, Shard: shardtest.New(t, nil, shardtest.Config{Replicas: 2}), t: must.Get(lens.New(schema.NewCatalog()))}
			r.decider = decide.New(decide.Config{Leader: r.Leader, Quotas: quota.Default, MayOrderBirths: func() bool { return c.isGateOpen }})
			for _, file := range []string{firstVersion, `{version: 2, steps: [{add: jobs.cover, type: string, from: "` + c.formula + `"}]}`} {
				r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("m.yaml", []byte(file)))))
			}
			ana := r.tablet("ana")
			job, early, lost := ana.edit(create("j", `"title": "Pump"`)), ana.edit(photo("fresh", "j", "fresh")), ana.edit(photo("lost", "j", "lost"))
			ana.push(job, early)
			created := r.head()
			first := lens.Cursor{Epoch: 1, Position: 2}
			lost.Ops[0].Again = &lens.Again{Key: lens.OpKey{Writer: 77, Seq: 1}, First: first, Former: []lens.Cursor{first}}
			ana.push(lost)
			r.Fold(crew)
			r.View(crew, func(v *space.View) {
				table := lost.Ops[0].Table
				fresh := v.Record(table, "fresh")
				r.expect(fresh.Born > v.Record(table, "lost").Born, c.raises)
				r.expect(fresh.CreatedAt(), created)
			})
		})
	}
}
