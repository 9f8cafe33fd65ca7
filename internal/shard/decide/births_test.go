package decide_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/births"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func rigWithFormula(t *testing.T, formula string, isGateOpen bool) *rig {
	r := &rig{T: t, Shard: shardtest.New(t, nil, shardtest.Config{Replicas: 2}), t: must.Get(lens.New(schema.NewCatalog()))}
	r.decider = decide.New(decide.Config{Leader: r.Leader, Quotas: quota.Default, MayOrderBirths: func() bool { return isGateOpen }})
	for _, file := range []string{firstVersion, `{version: 2, steps: [{add: jobs.cover, type: string, from: "` + formula + `"}]}`} {
		r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("m.yaml", []byte(file)))))
	}
	return r
}

// The SDK of release 0.2 orders a formula's children by birth alone, so at a tie it can disagree with the server.
func TestATieOfBirthsIsEnded(t *testing.T) {
	for _, isFromEarlierRelease := range []bool{false, true} {
		r := rigWithFormula(t, "photos.url.last()", true)
		ana := r.tablet("ana")
		job, resident := ana.edit(create("j", `"title": "Pump"`)), ana.edit(photo("b", "j", "b"))
		ana.push(job, resident)
		arrival := lens.Key{Table: resident.Ops[0].Table, ID: "a"}
		r.Do(crew, func(tx *lead.Tx) {
			twin := lens.Effect{Kind: lens.Put, Record: lens.Address{Key: arrival}, Whole: tx.Record(arrival.Table, "b"), Space: "south:crew"}
			tx.Append(new(wire.OwnChange(twin)))
			if isFromEarlierRelease {
				births.Adopt(tx)
				decide.OrderBirths(tx)
				r.expect(births.NeedsAdopting(tx.View), false)
			} else {
				r.decider.Welcome(tx, []lens.Key{arrival})
			}
		})
		r.View(crew, func(v *space.View) { r.expect(v.Record(arrival.Table, "b").Born, v.Record(arrival.Table, "a").Born+1) })
	}
}

// A birth is changed only if a formula needs that, and every node keeps it.
func TestARecordThatReturnsTakesItsTurn(t *testing.T) {
	for _, c := range []struct {
		formula            string
		isGateOpen, passes bool
	}{
		{"photos.url.last()", true, true},
		{"photos.url.last()", false, false},
		{"string(size(photos.url))", true, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r := rigWithFormula(t, c.formula, c.isGateOpen)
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
				r.expect(fresh.Born > v.Record(table, "lost").Born, c.passes)
				r.expect(fresh.Born/lens.MaxOps, created) // by which the SDKs of 0.2 and 0.3 date it
				r.expect(v.Record(table, "lost").CreatedAt(), created+1)
			})
		})
	}
}
