package backup_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests send an edit again, whose records have left its space.

// twoJobs returns a game whose first tablet has two jobs in the first of some spaces.
func twoJobs(t *testing.T) (*game, []string) {
	g, spaces := newGame(t, 0), oneOnEachShard(4, "crew")
	must.Do(t, g.tablets[0].Follow(spaces[0]))
	for _, id := range []string{"x", "y"} {
		must.Get(g.tablets[0].Space(spaces[0]).Create("jobs", id, nil))
	}
	g.sync(g.tablets[0])
	return g, spaces
}

// The edits' own space has one receipt for both. It must not take the new verdict on the second for one on the first.
func TestARejectionAfterATornRestoreIsRepeatedIfItsAnswerIsLost(t *testing.T) {
	t.Parallel()
	g, spaces := twoJobs(t)
	g.launch(0)
	for risk, id := range []string{"y", "x"} {
		must.Get(g.tablets[0].Space(spaces[0]).Update("jobs", id, fields{"risk": 1 - risk, "total": 5}))
		must.Get(g.Move(g.ctx, spaces[0], "jobs", id, 1, spaces[1]))
	}
	before := g.backUpTo()
	g.sync(g.tablets[0])
	after := g.backUpTo()

	g.site = start(t, local.Config{Shards: 1})
	g.restoreTorn(after, before, after, after)
	must.Do(t, g.setRules("strict"))
	unanswered := g.storages[0].(*client.Memory).Clone()
	for try := range 2 {
		g.launch(0)
		if g.sync(g.tablets[0]); len(g.tablets[0].Rejected()) != 1 {
			t.Errorf("at try %d the device lists %d edits, and the jobs are %v", try+1, len(g.tablets[0].Rejected()), must.Get(g.AllRecords(g.ctx, spaces[1], "jobs", 1)))
		}
		g.storages[0] = unanswered
	}
}

func TestTheRetryOfAHeldEditThatHasBeenReleasedIsAppliedWhereverItsRecordsAre(t *testing.T) {
	t.Parallel()
	for book, isReleased := range map[string]bool{"open": true, "strict": false} {
		g, spaces := twoJobs(t)
		must.Do(t, g.setRules("broken"))
		g.launch(0)
		ana := g.tablets[0]
		must.Get(ana.Space(spaces[0]).Edit(
			lens.NamedOp{Op: "update", Collection: "jobs", ID: "x", Set: fields{"risk": 1, "total": 5}},
			lens.NamedOp{Op: "update", Collection: "jobs", ID: "y", Set: fields{"total": 5}}))
		g.sync(ana)
		ana.Disconnect()
		must.Get(ana.Retry(ana.Rejected()[0]))
		must.Do(t, g.setRules(book))
		localtest.Quiesce(t, g.Client)
		must.Get(g.Move(g.ctx, spaces[0], "jobs", "y", 1, spaces[1]))

		g.sync(ana)
		for _, name := range spaces[:2] {
			job := must.Get(g.AllRecords(g.ctx, name, "jobs", 1))[0]
			if (job["total"] == 5.0) != isReleased || (len(ana.Rejected()) == 0) != isReleased {
				t.Errorf("under the %s rules, %s has %v, and the device lists %d edits", book, name, job, len(ana.Rejected()))
			}
		}
	}
}
