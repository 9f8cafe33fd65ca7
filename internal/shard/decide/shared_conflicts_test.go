package decide_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Two ops have one conflict for all their fields, so a repair also replays those that share one with an amended field.
func TestMarksGiveTheResultsOfTheFullStepsAfterRepairsOfSeveralFields(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { raceOverSeveralFields(t, seed) })
	}
}

func raceOverSeveralFields(t *testing.T, seed uint64) {
	r, dice := newRig(t, quota.Quotas{}), rand.New(rand.NewPCG(seed, 1)).IntN
	full := fullSteps{records: map[lens.Key]*resolve.Record{}, rejected: map[string]uint64{}, kept: r.kept}
	if seed%2 == 1 {
		r.decider.AlwaysForecast()
	}
	push := func(d *tablet, edits ...*pending.Edit) {
		d.push(edits...)
		r.View(crew, func(v *space.View) { full.check(t, v) })
	}
	anyWrites := func(d *tablet) string {
		job, _ := r.t.Get(1, "jobs", "j", d.device.Space(crew))
		words := strings.Fields(job["notes"].(string))
		words[dice(len(words))] = fmt.Sprint("word", dice(1000))
		writes := []string{
			fmt.Sprintf(`"address": "%d Elm, %c; %c"`, dice(2), 'A'+dice(2), 'X'+dice(2)), fmt.Sprintf(`"title": "%d"`, dice(3)),
			fmt.Sprintf(`"notes": %q`, strings.Join(words, " ")), fmt.Sprintf(`"count": %d`, dice(9)),
		}
		first := dice(len(writes))
		return strings.Join(writes[first:min(first+1+dice(3), len(writes))], ", ")
	}
	office := r.tablet("office")
	push(office, office.edit(create("j", `"address": "1 Elm, Hull; UK", "notes": "a b c d e f", "title": "0"`)))
	crowd := []*tablet{r.tablet("a"), r.tablet("b"), r.tablet("c")}
	for turn := range 80 {
		switch i := dice(len(crowd)); {
		case turn == 5:
			r.evolve(migration.Publish(r.t.Catalog(), splitAt("; ")))
		case turn%12 == 11:
			r.evolve(migration.Amend(r.t.Catalog(), splitAt([]string{", ", "; "}[turn/12%2])))
		case dice(20) == 0:
			r.Fold(crew)
		case dice(3) == 0:
			crowd[i] = r.tablet(fmt.Sprint("tablet ", turn))
		default:
			var backlog []*pending.Edit
			for range 1 + dice(3) {
				backlog = append(backlog, crowd[i].edit(update("j", anyWrites(crowd[i]))))
			}
			push(crowd[i], backlog...)
		}
	}
}
