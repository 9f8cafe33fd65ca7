package decide_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The full steps read a record whole, and that of a crowd has megabytes of history and conflicts. So a crowd's ordinary edits must not take them.

// pushCountingFullSteps returns how many of some edits have taken the full steps.
func (d *tablet) pushCountingFullSteps(edits ...*pending.Edit) uint64 {
	_, before := d.decider.Applied()
	d.push(edits...)
	_, after := d.decider.Applied()
	return after - before
}

func count(figure int) string { return update("j", fmt.Sprintf(`"count": %d`, figure)) }

func TestAFigureThatIsTypedAgainInARaceNeedsNoFullSteps(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"count": 500`)))
	bo := r.tablet("bo")
	ana.push(ana.edit(count(12)))
	r.expect(bo.pushCountingFullSteps(bo.edit(count(13)), bo.edit(update("j", `"title": "Pump"`)), bo.edit(count(14)), bo.edit(count(15))), uint64(0))
	r.expect(r.conflicts("j"), 1)
}

func TestAChildOfAnOldRecordNeedsNoFullStepsOnceHistoryIsTrimmed(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"title": "Pump"`)))
	bo := r.tablet("bo")
	ana.push(ana.edit(count(1)), ana.edit(count(2)), ana.edit(count(3)))
	r.Fold(crew)
	trimBoth(r, &fullSteps{}, 3)
	r.expect(bo.pushCountingFullSteps(bo.edit(photo("p", "j", "roof/1"))), uint64(0))
}

func TestAChildIsStillRefusedAParentThatIsNewerThanItsTrimmedCopy(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("k", `"title": "Valve"`)))
	bo := r.tablet("bo")
	ana.push(ana.edit(create("j", `"title": "Pump"`)), ana.edit(count(1)), ana.edit(count(2)))
	r.Fold(crew)
	trimBoth(r, &fullSteps{}, 3)
	child := r.tablet("bo").edit(photo("p", "j", "roof/1"))
	child.Ops[0].Seen = bo.edit(update("k", `"risk": 1`)).Ops[0].Seen
	r.expect(bo.push(child), "5:record_missing")
}

// withMarks calls f with the leader's marks.
func (r *rig) withMarks(f func(*marks.Space)) {
	r.Do(crew, func(tx *lead.Tx) {
		s := marks.Of(tx, marks.NewLayout(tx.Facts().Resolver), nil)
		defer s.Done()
		f(s)
	})
}

func TestARecordIsReadOnlyOnceForTheQuotaOfItsConflicts(t *testing.T) {
	c := newCrowdOnAJob(t)
	opened := func() (n int) {
		isFull := true
		c.withMarks(func(s *marks.Space) {
			isFull = s.ConflictsReach(c.key("j"), quota.Default.Conflicts())
			n = s.Opened()
		})
		c.expect(isFull, false)
		return n
	}
	first := opened()
	for _, title := range []string{"Pump", "Valve", "Boiler"} {
		c.write("title", title)
		c.mergeNotes()
		c.Fold(crew)
	}
	c.expect(opened(), first)
}

func TestABusySumIsNotDerivedAgainAfterItsHistoryIsTrimmed(t *testing.T) {
	c := newCrowdOnAJob(t)
	add := func() (derived int) {
		d := c.waiting[0]
		c.waiting = c.waiting[1:]
		d.push(d.edit(count(len(c.waiting) + 1)))
		c.withMarks(func(s *marks.Space) { derived = s.Derived() })
		return derived
	}
	for range 4 {
		add()
	}
	before := add()
	c.Fold(crew)
	trimBoth(c.rig, &fullSteps{}, 4)
	c.expect(add(), before)
}

func TestATrimLeavesTheStoredConflictsAlone(t *testing.T) {
	c := newCrowdOnAJob(t)
	for _, title := range []string{"Pump", "Valve", "Boiler"} {
		c.write("title", title)
		c.Fold(crew)
	}
	stored := func() (parts []wire.Packed, all []lens.Conflict) {
		c.View(crew, func(v *space.View) {
			parts, all = v.Page(c.key("j")).ConflictsFor("tablet 7's tablet"), v.Conflicts(c.key("j"))
		})
		return parts, all
	}
	parts, all := stored()
	c.expect(len(parts), 2) // each fold has added a layer
	trimBoth(c.rig, &fullSteps{}, c.head())
	partsAfter, allAfter := stored()
	c.expect([]any{partsAfter, allAfter}, []any{parts, all})
}

// Folds, trims and writes to other fields come between a device's figures. The bound on the record's conflicts must never be too low.
func TestACrowdsShortcutsGiveTheResultsOfTheFullSteps(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { raceOnFigures(t, seed) })
	}
}

func raceOnFigures(t *testing.T, seed uint64) {
	r, dice := newRig(t, quota.Quotas{}), rand.New(rand.NewPCG(seed, 1)).IntN
	full := fullSteps{records: map[lens.Key]*resolve.Record{}, rejected: map[string]uint64{}, kept: r.kept}
	if seed%3 == 1 {
		r.decider.AlwaysForecast()
	} else if seed%3 == 2 {
		r.decider.AlwaysBatch()
	}
	push := func(d *tablet, edits ...*pending.Edit) {
		d.push(edits...)
		r.View(crew, func(v *space.View) { full.check(t, v) })
	}
	office, photos := r.tablet("office"), 0
	push(office, office.edit(create("j", `"count": 500`)))
	anyOp := func() string {
		photos++
		return []string{
			count(dice(30)), count(dice(30)), count(dice(30)), update("j", fmt.Sprintf(`"title": "%0*d"`, dice(40), dice(3))),
			update("j", fmt.Sprintf(`"count": %d, "notes": "Seized %d"`, dice(30), dice(9))), photo(fmt.Sprint("p", photos), "j", "roof"),
		}[dice(6)]
	}
	crowd := []*tablet{r.tablet("a"), r.tablet("b"), r.tablet("c"), r.tablet("d")}
	for turn := range 80 {
		switch i := dice(len(crowd)); {
		case dice(12) == 0:
			r.Fold(crew)
			trimBoth(r, &full, r.head()/uint64(1+dice(3)))
		case dice(5) == 0:
			bytes := quota.OfConflicts(full.records[r.key("j")].Conflicts)
			var reach []bool
			r.withMarks(func(s *marks.Space) {
				reach = []bool{s.ConflictsReach(r.key("j"), bytes), s.ConflictsReach(r.key("j"), bytes+1)}
			})
			r.expect(reach, []bool{true, false})
		case dice(4) == 0:
			crowd[i] = r.tablet(fmt.Sprint("tablet ", turn))
		default:
			var backlog []*pending.Edit
			for range 1 + dice(5) {
				backlog = append(backlog, crowd[i].edit(anyOp()))
			}
			push(crowd[i], backlog...)
		}
	}
}
