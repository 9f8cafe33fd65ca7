package decide_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// setMerging publishes the next version, in which the notes and the count merge, or else do not.
func (r *rig) setMerging(merges bool) {
	notes, count := "last", "last"
	if merges {
		notes, count = "text", "sum"
	}
	source := fmt.Appendf(nil, `{version: %d, steps: [{alter: jobs.notes, merge: %s}, {alter: jobs.count, merge: %s}]}`, r.t.Catalog().Latest()+1, notes, count)
	r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("next.yaml", source))))
}

func TestAWordThatWasMergedIsNotOverwrittenInSilenceOnceItsFieldNoLongerMerges(t *testing.T) {
	r := newRig(t, quota.Default)
	office := r.tablet("office")
	office.push(office.edit(create("j", `"notes": "Valve seized"`)))
	ana, cy := r.tablet("ana"), r.tablet("cy")
	ana.push(ana.edit(update("j", `"notes": "Leaking. Valve seized"`)))
	r.setMerging(false)
	bo := r.tablet("bo")
	bo.push(bo.edit(update("j", `"notes": "Leaking. Valve seized badly"`)))
	cy.push(cy.edit(update("j", `"notes": "Valve freed"`)))
	var losers []string
	r.View(crew, func(v *space.View) {
		for _, c := range v.Conflicts(r.key("j")) {
			losers = append(losers, c.Lost.Subject)
		}
	})
	slices.Sort(losers)
	r.expect(losers, []string{"ana", "bo"})
}

func TestAMarkThatOutlastsAMergeSettingDoesNotTakeItsLastWriteForTheOnlyOne(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"notes": "Valve seized"`)))
	cy := r.tablet("cy")
	ana.push(ana.edit(update("j", `"notes": "Leaking. Valve seized"`)), ana.edit(update("j", `"notes": "Leaking. Valve seized badly"`)))
	r.setMerging(false)
	cy.push(cy.edit(update("j", `"notes": "Valve freed"`)))
	r.expect(r.conflicts("j"), 2)
}

func TestMarksGiveTheResultsOfTheFullStepsWhileMergeSettingsChange(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { raceThroughMergeSettings(t, seed) })
	}
}

func raceThroughMergeSettings(t *testing.T, seed uint64) {
	r, dice := newRig(t, quota.Quotas{}), rand.New(rand.NewPCG(seed, 1)).IntN
	full := fullSteps{records: map[lens.Key]*resolve.Record{}, rejected: map[string]uint64{}, kept: r.kept}
	push := func(d *tablet, edits ...*pending.Edit) {
		d.push(edits...)
		r.View(crew, func(v *space.View) { full.check(t, v) })
	}
	anyWrite := func(d *tablet) string {
		job, _ := r.t.Get(1, "jobs", "j", d.device.Space(crew))
		if seed%2 == 0 {
			return fmt.Sprintf(`"count": %v`, job["count"].(float64)+float64(dice(5)-2))
		}
		words := strings.Fields(job["notes"].(string))
		words[dice(len(words))] = fmt.Sprint("word", dice(1000))
		return fmt.Sprintf(`"notes": %q`, strings.Join(words, " "))
	}
	office := r.tablet("office")
	push(office, office.edit(create("j", `"notes": "a b c d e f", "count": 10`)))
	crowd := []*tablet{r.tablet("a"), r.tablet("b"), r.tablet("c")}
	for turn := 1; turn < 48; turn++ {
		switch i := dice(len(crowd)); {
		case turn%12 == 0:
			r.setMerging(turn%24 == 0)
		case dice(20) == 0:
			r.Fold(crew)
		case dice(12) == 0:
			r.Do(crew, (*lead.Tx).DropMemos)
		case dice(4) == 0:
			crowd[i] = r.tablet(fmt.Sprint("tablet ", turn))
		default:
			var backlog []*pending.Edit
			for range 1 + dice(3) {
				backlog = append(backlog, crowd[i].edit(update("j", anyWrite(crowd[i]))))
			}
			push(crowd[i], backlog...)
		}
	}
}
