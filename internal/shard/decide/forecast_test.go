package decide_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Long backlogs race on three jobs. Among their edits are all the kinds that make a forecast wrong.
func TestResolvingAheadGivesTheResultsOfTheFullSteps(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			quotas := quota.Quotas{Record: seed % 2 * (200 + 10*(seed%40))} // which rejects edits after they have been resolved
			ahead, batched, full := newRig(t, quotas), newRig(t, quotas), newRig(t, quotas)
			ahead.decider.AlwaysForecast()
			batched.decider.AlwaysBatch()
			full.decider.TakeFullSteps()
			got, gotBatched, want := ahead.raceBacklogs(seed), batched.raceBacklogs(seed), full.raceBacklogs(seed)
			for i := range want {
				ahead.expect(got[i], want[i])
				batched.expect(gotBatched[i], want[i])
			}
		})
	}
}

// Otherwise a run that stops at each moved record would resolve all of its rest again each time.
func TestABatchEndsAtAnOpOnARecordThatMoves(t *testing.T) {
	r := newRig(t, quota.Default)
	still, left, guest := lens.Address{Key: r.key("still")}, lens.Address{Key: r.key("left")}, lens.Address{Key: r.key("still"), Home: "south:crew"}
	r.Do(crew, func(tx *lead.Tx) { seat.Put(tx, left.Key, seat.Seat{Bound: true}) })
	var got []bool
	r.Do(crew, func(tx *lead.Tx) {
		got = nil
		for _, op := range []lens.Op{
			{Address: still, Parents: []lens.Parent{{Address: still}}},
			{Address: left}, {Address: guest}, {Address: still, Parents: []lens.Parent{{Address: left}}}, {Address: still, Transfer: new(lens.Transfer)},
		} {
			got = append(got, decide.EndsBatch(tx, &op))
		}
	})
	r.expect(got, []bool{false, true, true, true, true})
}

// raceBacklogs returns the result of each edit in the log.
func (r *rig) raceBacklogs(seed uint64) []string {
	dice := rand.New(rand.NewPCG(seed, 3)).IntN
	r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("2.yaml", fmt.Appendf(nil, secondVersion, ", ")))))
	r.evolve(migration.Rules(r.t.Catalog(), "rules.yaml", []byte(`{version: 1, rules: [{name: luck, collection: jobs, valid: "count == null || count % 7 != 0"}]}`)))
	push := func(d *tablet, edits ...*pending.Edit) {
		for _, e := range edits {
			e.Time = e.Seq
		}
		var runs []decide.Run // a forecast goes on through them
		for some := range slices.Chunk(edits, 10+dice(80)) {
			runs = append(runs, d.run(some...))
		}
		for len(runs) > 0 { // a slow call answers only the first few
			runs = runs[len(d.sendRuns(runs...).Outcomes):]
		}
	}
	office := r.tablet("office")
	for id := range 3 {
		push(office, office.edit(create(fmt.Sprint(id), `"address": "Elm, Ely", "notes": "the pump leaks", "count": 1`)))
	}
	for _, d := range []*tablet{r.tablet("ana"), r.tablet("bo"), r.tablet("cleo"), r.tablet("dev")} {
		var edits []*pending.Edit
		for n := range 80 {
			id, unique := fmt.Sprint(dice(3)), 1000*int(d.writer)+n
			sets := []string{
				fmt.Sprintf(`"notes": "%sw%d"`, strings.Repeat("pump ", dice(3)), unique), fmt.Sprintf(`"count": %d`, unique),
				fmt.Sprintf(`"address": "%d, c%d"`, unique, dice(2)), fmt.Sprintf(`"title": "t%d"`, unique),
			}
			i := dice(4)
			ops := []string{update(id, sets[i])}
			switch dice(30) {
			case 0, 1:
				ops[0] = update(id, sets[i]+","+sets[(i+1)%4])
			case 2:
				ops = append(ops, update(fmt.Sprint(dice(3)), sets[(i+1)%4]))
			case 3:
				ops[0] = create(id, sets[i])
			}
			e := d.edit(ops...)
			if edits = append(edits, e); dice(30) == 0 {
				e.Ops[0].Needs = lens.OpKey{Writer: 99, Seq: 1} // so it is rejected without being resolved
			}
		}
		if push(d, edits...); dice(4) == 0 {
			r.Fold(crew)
		}
	}
	return r.results()
}

// results returns that of each edit in the log.
func (r *rig) results() (results []string) {
	for _, change := range r.changes() {
		must.Do(r, change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
			results = append(results, fmt.Sprintf("%d %s %q", e.Stamp.Position, e.Code, wire.AppendList(nil, e.Effects, wire.AppendEffect)))
			return nil
		}))
	}
	return results
}
