package decide_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestARepairDoesNotCutABacklogInTwo(t *testing.T) {
	r := racedUnderAWrongLens(t)
	cy, before := r.tablet("cy"), r.head()
	var backlog []*pending.Edit
	for i := range 100 {
		backlog = append(backlog, cy.edit(update("j", fmt.Sprintf(`"risk": %d`, i))))
	}
	cy.push(append(backlog, cy.edit(update("j", `"address": "15 Elm, Dover"`)))...)
	var changes []int
	r.View(crew, func(v *space.View) {
		for change := range v.Log(before) {
			changes = append(changes, change.Edits.Count)
		}
	})
	r.expect(changes, []int{1, 101})
	r.expect([]any{r.field("j", "address"), r.field("j", "risk"), r.conflicts("j")}, []any{"15 Elm, Hull", "99", 0})
}

// A crowdOnAJob is devices that all last read a job when it was new. Several have since written its notes.
type crowdOnAJob struct {
	*rig
	waiting []*tablet
}

func newCrowdOnAJob(t *testing.T) *crowdOnAJob {
	c := &crowdOnAJob{rig: newRig(t, quota.Default)}
	ana := c.tablet("ana")
	ana.push(ana.edit(create("j", `"address": "12 Elm, Dover", "notes": "Seized"`)))
	for i := range 12 {
		c.waiting = append(c.waiting, c.tablet(fmt.Sprint("tablet ", i)))
	}
	for range 6 {
		c.mergeNotes()
	}
	return c
}

func (c *crowdOnAJob) write(field, text string) {
	d := c.waiting[0]
	c.waiting = c.waiting[1:]
	d.push(d.edit(update("j", fmt.Sprintf(`%q: %q`, field, text))))
}

// mergeNotes has the next device write the notes, and returns how many heads the leader has derived for that.
func (c *crowdOnAJob) mergeNotes() int {
	count := func() (derived int) {
		c.Do(crew, func(tx *lead.Tx) {
			s, _ := lead.FindMemo[*marks.Space](tx)
			derived = s.Derived()
		})
		return derived
	}
	before := count()
	c.write("notes", fmt.Sprint("Seized ", len(c.waiting)))
	return count() - before
}

func TestABusyTextIsNotDerivedAgainAfterAnotherFieldIsMigratedOrRepaired(t *testing.T) {
	c := newCrowdOnAJob(t)
	c.evolve(migration.Publish(c.t.Catalog(), splitAt("; ")))
	c.expect(c.mergeNotes(), 0)
	c.write("address", "12 Elm, Hull")
	c.write("address", "14 Elm, Dover")
	c.evolve(migration.Amend(c.t.Catalog(), splitAt(", ")))
	c.expect(c.mergeNotes(), 0)
	c.write("address", "12 Elm, Hull")
	c.expect(c.field("j", "address"), "14 Elm, Hull") // so it has been repaired
	c.expect(c.mergeNotes(), 0)
}

func TestABusyTextIsNotDerivedAgainAfterItsHistoryIsTrimmed(t *testing.T) {
	c := newCrowdOnAJob(t)
	c.Fold(crew)
	must.Do(t, c.Leading().Store.TrimHistories(t.Context(), c.Leader, shardtest.ID, crew, 4))
	c.expect(c.mergeNotes(), 0)
}

// The usual random histories delete and settle so much that nearly all their repairs replay whole records. These only race.
func TestMarksThatOutlastAmendmentsAndRepairsGiveTheResultsOfTheFullSteps(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { raceThroughAmendments(t, seed) })
	}
}

func raceThroughAmendments(t *testing.T, seed uint64) {
	r, dice := newRig(t, quota.Quotas{}), rand.New(rand.NewPCG(seed, 1)).IntN
	full := fullSteps{records: map[lens.Key]*resolve.Record{}, rejected: map[string]uint64{}, kept: r.kept}
	if seed%2 == 1 {
		r.decider.AlwaysForecast()
	}
	push := func(d *tablet, edits ...*pending.Edit) {
		d.push(edits...)
		r.View(crew, func(v *space.View) { full.check(t, v) })
	}
	office, ids := r.tablet("office"), []string{"j", "k", "l"}
	for _, id := range ids {
		push(office, office.edit(create(id, `"address": "1 Elm, Hull; UK", "notes": "Seized", "title": "0"`)))
	}
	anyWrite := func() string {
		return []string{
			fmt.Sprintf(`"address": "%d Elm, %c; %c"`, dice(2), 'A'+dice(2), 'X'+dice(2)), fmt.Sprintf(`"title": "%d"`, dice(3)),
			fmt.Sprintf(`"notes": "%sSeized %d"`, strings.Repeat("Very ", dice(2)), dice(9)), fmt.Sprintf(`"count": %d`, dice(9)),
		}[dice(4)]
	}
	crowd := []*tablet{r.tablet("a"), r.tablet("b"), r.tablet("c"), r.tablet("d")}
	for turn := range 100 {
		switch i := dice(len(crowd)); {
		case turn == 15:
			r.evolve(migration.Publish(r.t.Catalog(), splitAt("; ")))
		case turn%30 == 10 && turn > 15:
			r.evolve(migration.Amend(r.t.Catalog(), splitAt([]string{"; ", ", "}[turn/30%2])))
		case turn < 40 && seed%3 == 0 && dice(6) == 0:
			r.Fold(crew)
			trimBoth(r, &full, r.head()-uint64(dice(4)))
		case dice(15) == 0:
			r.Fold(crew)
		case dice(4) == 0:
			crowd[i] = r.tablet(fmt.Sprint("tablet ", turn))
		default:
			var backlog []*pending.Edit
			for range []int{1, 1, 1, 2, 2, 3, 5, 70}[dice(8)] {
				backlog = append(backlog, crowd[i].edit(update(ids[dice(len(ids))], anyWrite())))
			}
			push(crowd[i], backlog...)
		}
	}
}

// trimBoth trims the histories of a folded space, and those of its model.
func trimBoth(r *rig, full *fullSteps, through uint64) {
	must.Do(r.T, r.Leading().Store.TrimHistories(r.T.Context(), r.Leader, shardtest.ID, crew, through))
	r.View(crew, func(v *space.View) {
		for key, record := range full.records {
			v.Facts().Resolver.Trim(key.Table, record, through)
		}
	})
}

func TestMarksThatOutlastATrimGiveTheResultsOfTheFullSteps(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			h.afterRun = func() {
				if h.oneIn(8) {
					h.Fold(crew)
					trimBoth(h.rig, &h.full, h.head()/uint64(1+h.dice(2)))
				}
			}
			h.play()
		})
	}
}
