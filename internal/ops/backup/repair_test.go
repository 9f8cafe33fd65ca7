package backup_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func (s *site) backUpTo() string {
	dir := s.t.TempDir()
	must.Get(backup.Take(s.ctx, s.Client, dir, quiet))
	return dir
}

// restoreTorn takes each shard from a backup of its own, which is what an unsafe recovery can leave. The last has the catalog.
func (s *site) restoreTorn(dirs ...string) {
	must.Do(s.t, s.FinishRestore(s.ctx, s.importTorn(dirs...)))
}

// importTorn returns what ends such a restore.
func (s *site) importTorn(dirs ...string) model.RestoreEnd {
	must.Get(s.BeginRestore(s.ctx, "torn", model.BackupFormat, len(dirs)))
	for part, dir := range dirs {
		must.Do(s.t, s.RestorePart(s.ctx, "torn", part, filepath.Join(dir, fmt.Sprintf("shard-%04d.zst", part))))
	}
	return model.RestoreEnd{Backup: "torn", Catalog: must.Get(backup.Open(dirs[len(dirs)-1])).Catalog}
}

// oneOnEachShard returns a space of a name for each shard.
func oneOnEachShard(shards int, name string) []string {
	spaces := make([]string, shards)
	for i := 0; slices.Contains(spaces, ""); i++ {
		spaces[routing.Of(fmt.Sprint(i, ":", name), shards)] = fmt.Sprint(i, ":", name)
	}
	return spaces
}

// A job with a photo tours three spaces, and gains a word in each. Every shard is then put back to a moment of its own.
func TestAJobIsInOneSpaceWhicheverHalvesOfItsMovesAreLost(t *testing.T) {
	t.Parallel()
	spaces, tour := oneOnEachShard(3, "crew"), []int{0, 1, 2, 0, 2}
	old := start(t, local.Config{Shards: 3, Migrations: migrations})
	old.write(spaces[0], "office", edit(1, "create", "x", fields{"title": "0", "photos": []any{fields{"url": "u"}}}))
	moments := []string{old.backUpTo()}
	for i, to := range tour[1:] {
		must.Get(old.Move(old.ctx, spaces[tour[i]], "inspections", "x", 1, spaces[to]))
		old.write(spaces[to], fmt.Sprint("office-", i), edit(1, "update", "x", fields{"title": fmt.Sprint(i + 1)}))
		moments = append(moments, old.backUpTo())
	}
	// Each story has the moment of each shard, the space where the job last went, and its title as it was last saved there or left for there.
	for _, story := range []string{"010 1 1", "100 1 0", "002 2 2", "102 2 2", "020 2 1", "120 2 1", "311 0 3", "223 0 2", "004 2 4", "402 2 3", "440 2 3"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			s, want := start(t, local.Config{Shards: 2}), strings.Fields(story)
			s.restoreTorn(moments[story[0]-'0'], moments[story[1]-'0'], moments[story[2]-'0'])
			s.write(spaces[0], "ana", edit(1, "update", "x", fields{"notes": "late"}))
			at := spaces[want[1][0]-'0']
			s.hasJobOnlyIn(at, spaces, want[2])
			for _, next := range append(slices.Clone(spaces), at) { // no route is stuck
				if next != at {
					must.Get(s.Move(s.ctx, at, "inspections", "x", 1, next))
				}
				at = next
			}
			s.hasJobOnlyIn(at, spaces, want[2])
			s.backUp()
		})
	}
}

func (s *site) hasJobOnlyIn(at string, spaces []string, title string) {
	s.t.Helper()
	for _, name := range spaces {
		jobs := must.Get(s.AllRecords(s.ctx, name, "inspections", 1))
		if name != at && len(jobs) > 0 || name == at && (len(jobs) != 1 || jobs[0]["title"] != title || jobs[0]["notes"] != "late" || len(jobs[0]["photos"].([]any)) != 1) {
			s.t.Fatalf("the job should be in %s with the title %s, and %s has %v", at, title, name, jobs)
		}
	}
}

func TestMovesGoOnAfterAnUnsafeRecovery(t *testing.T) {
	t.Parallel()
	spaces := oneOnEachShard(2, "crew")
	s := start(t, local.Config{Nodes: 3, Shards: 2, Migrations: migrations})
	s.write(spaces[0], "office", edit(1, "create", "x", fields{"title": "Pump", "photos": []any{fields{"url": "u"}}}))
	must.Get(s.Move(s.ctx, spaces[0], "inspections", "x", 1, spaces[1]))
	must.Do(t, s.AbandonNodes(s.ctx))
	s.write(spaces[0], "ana", edit(1, "update", "x", fields{"notes": "late"}))
	must.Get(s.Move(s.ctx, spaces[1], "inspections", "x", 1, spaces[0]))
	s.hasJobOnlyIn(spaces[0], spaces, "Pump")
}

// The old space loses its receipt for Ana's edit, which the job has taken along. She had not heard the verdict.
func TestAnEditThatItsRecordHasTakenAlongCountsOnce(t *testing.T) {
	t.Parallel()
	g := newGame(t, 0)
	spaces := oneOnEachShard(4, "crew")
	ana := g.tablets[0]
	must.Do(t, ana.Follow(spaces[0]))
	must.Get(ana.Space(spaces[0]).Create("jobs", "x", nil))
	g.sync(ana)
	before := g.backUpTo()
	must.Get(ana.Space(spaces[0]).Increment("jobs", "x", "total", 5))
	unheard := g.storages[0].(*client.Memory).Clone()
	g.sync(ana)
	must.Get(g.Move(g.ctx, spaces[0], "jobs", "x", 1, spaces[1]))
	after := g.backUpTo()

	g.site, g.storages[0] = start(t, local.Config{Shards: 1}), unheard
	g.restoreTorn(before, after, after, after)
	g.launch(0)
	g.sync(g.tablets[0])
	if jobs := must.Get(g.AllRecords(g.ctx, spaces[1], "jobs", 1)); jobs[0]["total"] != 5.0 {
		t.Errorf("the new space has %v", jobs)
	}
}

// The job's new space is copied before it applies a held edit, and the old space after it has heard of that. No move is torn,
// so an ordinary backup can be like this.
func TestAnEditReturnsThoughItsOldSpaceHasHeardThatItWasApplied(t *testing.T) {
	t.Parallel()
	g := newGame(t, 0)
	spaces := oneOnEachShard(4, "crew")
	ana := g.tablets[0]
	must.Do(t, ana.Follow(spaces[0]))
	must.Get(ana.Space(spaces[0]).Create("jobs", "x", nil))
	g.sync(ana)
	must.Do(t, g.setRules("broken"))
	must.Get(ana.Space(spaces[0]).Update("jobs", "x", fields{"tag": "held", "risk": 1, "total": 5}))
	must.Get(g.Move(g.ctx, spaces[0], "jobs", "x", 1, spaces[1]))
	g.sync(ana)
	if len(ana.Rejected()) != 1 {
		t.Fatalf("the late edit is not held: %v", ana.Rejected())
	}
	before := g.backUpTo()
	must.Do(t, g.setRules("open"))
	for len(ana.Rejected()) > 0 {
		g.sync(ana)
	}
	after := g.backUpTo()

	g.site = start(t, local.Config{Shards: 1})
	g.restoreTorn(after, before, after, after)
	g.launch(0)
	for g.sync(g.tablets[0]); len(g.tablets[0].Rejected()) > 0; { // the new space holds it until it looks at the rules again
		g.sync(g.tablets[0])
	}
	if jobs := must.Get(g.AllRecords(g.ctx, spaces[1], "jobs", 1)); jobs[0]["total"] != 5.0 {
		t.Errorf("the new space has %v", jobs)
	}
}

// One edit adds to two jobs. One of them then moves on, and only the shard that had applied the edit loses all that.
func TestAnEditToTwoRecordsIsWholeAfterATornRecovery(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"guest x heard", "guest y heard", "guest x unheard", "home x heard", "home y unheard", "guest x reunited", "guest x intact"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			g, spaces, words := newGame(t, 0), oneOnEachShard(4, "crew"), strings.Fields(story)
			ana, both, decider := g.tablets[0], []lens.NamedOp(nil), slices.Index([]string{"home", "guest"}, words[0])
			must.Do(t, ana.Follow(spaces[0]))
			for _, id := range []string{"x", "y"} {
				must.Get(ana.Space(spaces[0]).Create("jobs", id, nil))
				both = append(both, lens.NamedOp{Op: "update", Collection: "jobs", ID: id, Set: fields{"tag": id, "total": 5}})
			}
			g.sync(ana)
			must.Get(ana.Space(spaces[0]).Edit(both...))
			unheard := g.storages[0].(*client.Memory).Clone()
			for _, id := range []string{"x", "y"}[:2*decider] {
				must.Get(g.Move(g.ctx, spaces[0], "jobs", id, 1, spaces[1]))
			}
			before := g.backUpTo()
			g.sync(ana)
			must.Get(g.Move(g.ctx, spaces[decider], "jobs", words[1], 1, spaces[2]))
			moments := slices.Repeat([]string{g.backUpTo()}, 4)
			if words[2] != "intact" {
				moments[decider] = before
			}

			g.site = start(t, local.Config{Shards: 1})
			if g.restoreTorn(moments...); words[2] == "reunited" {
				must.Get(g.Move(g.ctx, spaces[2], "jobs", "x", 1, spaces[0]))
				must.Get(g.Move(g.ctx, spaces[1], "jobs", "y", 1, spaces[0]))
			}
			copies := []client.Storage{g.storages[0], unheard}
			if words[2] == "unheard" {
				slices.Reverse(copies)
			}
			for _, g.storages[0] = range copies {
				g.launch(0)
				g.sync(g.tablets[0])
				var totals []any
				for _, name := range spaces {
					for _, job := range must.Get(g.AllRecords(g.ctx, name, "jobs", 1)) {
						totals = append(totals, job["total"])
					}
				}
				if rejected := g.tablets[0].Rejected(); fmt.Sprint(totals) != "[5 5]" || len(rejected) > 0 {
					t.Fatalf("the totals are %v, and %d edits are rejected", totals, len(rejected))
				}
			}
		})
	}
}

// The surviving half is in the recovered state, where others may have built on it. So it stays, and a retry must not count it again.
func TestATornEditWhoseLostHalfIsRefusedIsListedAndCountsOnce(t *testing.T) {
	t.Parallel()
	g, spaces := newGame(t, 0), oneOnEachShard(4, "crew")
	must.Do(t, g.tablets[0].Follow(spaces[0]))
	var both []lens.NamedOp
	for risk, id := range []string{"kept", "lost"} {
		must.Get(g.tablets[0].Space(spaces[0]).Create("jobs", id, nil))
		both = append(both, lens.NamedOp{Op: "update", Collection: "jobs", ID: id, Set: fields{"risk": risk, "total": 5}})
	}
	g.sync(g.tablets[0])
	before := g.backUpTo()
	must.Get(g.tablets[0].Space(spaces[0]).Edit(both...))
	g.sync(g.tablets[0])
	must.Get(g.Move(g.ctx, spaces[0], "jobs", "kept", 1, spaces[1]))
	after := g.backUpTo()

	g.site = start(t, local.Config{Shards: 1})
	g.restoreTorn(before, after, after, after)
	must.Do(t, g.setRules("strict"))
	g.launch(0)
	ana := g.tablets[0]
	for range 2 {
		g.sync(ana)
		total := must.Get(g.AllRecords(g.ctx, spaces[1], "jobs", 1))[0]["total"]
		if len(ana.Rejected()) == 0 || total != 5.0 {
			t.Fatalf("the total is %v, and %d edits are rejected", total, len(ana.Rejected()))
		}
		must.Get(ana.Retry(ana.Rejected()[0]))
	}
}

// A program's ops are made from the records as they were together, so it is told, and makes the rest again itself.
func TestAProgramThatRepeatsATornEditIsTold(t *testing.T) {
	t.Parallel()
	spaces := oneOnEachShard(3, "crew")
	old := start(t, local.Config{Shards: 3, Migrations: migrations})
	for _, id := range []string{"x", "y"} {
		old.write(spaces[0], id, edit(1, "create", id, fields{"title": "Pump"}))
		must.Get(old.Move(old.ctx, spaces[0], "inspections", id, 1, spaces[1]))
	}
	before, both := old.backUpTo(), edit(1, "update", "x", fields{"notes": "late"})
	both.Ops = append(both.Ops, edit(1, "update", "y", fields{"notes": "late"}).Ops...)
	old.write(spaces[0], "office", both)
	must.Get(old.Move(old.ctx, spaces[1], "inspections", "x", 1, spaces[2]))
	after := old.backUpTo()
	for moment, isTold := range map[string]bool{before: true, after: false} {
		s := start(t, local.Config{Shards: 1})
		s.restoreTorn(after, moment, after)
		if verdicts := fmt.Sprint(s.write(spaces[0], "office", both)); strings.Contains(verdicts, "only some of its records") != isTold {
			t.Errorf("with a torn edit %v, the repeat gets %s", isTold, verdicts)
		}
	}
}

// Ana's edit from before a restore is parted, and a rule refuses one part of her retry. The edit then arrives once more.
func TestAPartedEditIsNotTakenForTornOnceAPartOfItHasBeenRetried(t *testing.T) {
	t.Parallel()
	g, home := newGame(t, 0), lawSpaces[0]
	var both []lens.NamedOp
	for risk, id := range []string{"x", "y"} {
		must.Get(g.tablets[0].Space(home).Create("jobs", id, nil))
		both = append(both, lens.NamedOp{Op: "update", Collection: "jobs", ID: id, Set: fields{"tag": id, "total": 5, "risk": risk}})
	}
	g.sync(g.tablets[0])
	g.tablets[0].Disconnect()
	must.Get(g.tablets[0].Space(home).Edit(both...))
	unheard := g.storages[0].(*client.Memory).Clone()
	must.Get(g.Move(g.ctx, home, "jobs", "x", 1, lawSpaces[1]))
	g.backups = []string{g.backUpTo()}
	g.restore(false)

	must.Do(t, g.setRules("strict"))
	g.sync(g.tablets[0])
	must.Get(g.tablets[0].Retry(g.tablets[0].Rejected()[0]))
	g.sync(g.tablets[0])
	must.Do(t, g.setRules("open"))
	g.storages[0] = unheard
	g.launch(0)
	g.sync(g.tablets[0])
	if jobs := must.Get(g.AllRecords(g.ctx, home, "jobs", 1)); jobs[0]["total"] != 0.0 || len(g.tablets[0].Rejected()) != 1 {
		t.Errorf("the rejected part has been applied: %v%v", jobs, g.verdictsOn("y"))
	}
}
