package backup_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// In these stories an edit or a file has followed its job, and only one of the spaces on the way is put back to before that.

// An erp is a program that numbers its edits to one space, and keeps them with their places.
type erp struct {
	space string
	kept  []model.Edit
}

// send returns the next number of a gap, or 0 if the edits are applied.
func (p *erp) send(s *site, edits ...model.Edit) (next uint64) {
	s.t.Helper()
	verdicts, err := s.Submit(s.ctx, p.space, model.Edits{Version: 1, Writer: "erp", Places: true, Edits: edits})
	if problem, ok := errors.AsType[*model.Problem](err); ok && admin.Is(err, model.Gap) {
		return problem.Next
	}
	must.Do(s.t, err)
	for i, v := range verdicts {
		if v.Status != model.Applied {
			s.t.Fatalf("edit %d got %+v", v.Seq, v)
		} else if e := edits[i]; int(v.Seq) > len(p.kept) {
			e.Former = []model.Cursor{*v.At}
			p.kept = append(p.kept, e)
		}
	}
	return 0
}

func TestAProgramGetsAGapAtAnEditThatAnotherSpaceHasLost(t *testing.T) {
	t.Parallel()
	spaces := oneOnEachShard(2, "crew")
	old, first := start(t, local.Config{Shards: 2, Migrations: migrations}), erp{space: spaces[0]}
	first.send(old, edit(1, "create", "moved", fields{"title": "new"}), edit(2, "create", "stayed", fields{"title": "new"}))
	must.Get(old.Move(old.ctx, spaces[0], "inspections", "moved", 1, spaces[1]))
	first.send(old, edit(3, "update", "moved", fields{"title": "planned"}))
	before := old.backUpTo()
	first.send(old, edit(4, "update", "moved", fields{"title": "invoiced"}), edit(5, "update", "stayed", fields{"title": "invoiced"}))
	first.send(old, edit(6, "update", "moved", fields{"notes": "sent"}))
	after := old.backUpTo()

	paid := func(seq int) []model.Edit {
		return []model.Edit{edit(seq, "update", "stayed", fields{"title": "paid"})}
	}
	unplaced := func(seq int) []model.Edit {
		e := first.kept[seq-1]
		e.Former = nil
		return []model.Edit{e}
	}
	type request struct {
		edits []model.Edit
		gap   uint64
	}
	for name, story := range map[string]struct {
		second   string
		requests []request
		job      string
	}{
		"nothing is lost":   {after, []request{{paid(7), 0}}, "invoiced sent"},
		"it has its edits":  {before, []request{{paid(7), 4}, {paid(7), 4}, {first.kept[3:4], 0}, {paid(7), 5}, {first.kept[4:], 0}, {paid(7), 0}}, "invoiced sent"},
		"it has kept none":  {before, []request{{paid(7), 4}, {paid(4), 7}, {paid(4), 7}, {paid(7), 0}}, "planned <nil>"},
		"it retries":        {before, []request{{unplaced(5), 0}, {paid(7), 4}, {first.kept[3:], 0}, {paid(7), 0}}, "invoiced sent"},
		"its new are equal": {before, []request{{paid(7), 4}, {unplaced(4), 7}, {unplaced(4), 7}, {paid(7), 0}}, "planned <nil>"},
		"it starts earlier": {before, []request{{first.kept, 0}, {paid(7), 0}}, "invoiced sent"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, p := start(t, local.Config{Shards: 2}), erp{space: spaces[0], kept: first.kept[:6:6]}
			s.restoreTorn(after, story.second)
			for i, r := range story.requests {
				if gap := p.send(s, r.edits...); gap != r.gap {
					t.Fatalf("request %d was sent back to %d, want %d", i, gap, r.gap)
				}
			}
			moved, stayed := must.Get(s.AllRecords(s.ctx, spaces[1], "inspections", 1))[0], must.Get(s.AllRecords(s.ctx, spaces[0], "inspections", 1))[0]
			if fmt.Sprint(moved["title"], " ", moved["notes"]) != story.job || stayed["title"] != "paid" {
				t.Errorf("the jobs are %v and %v", moved, stayed)
			}
			if _, err := s.Submit(s.ctx, spaces[0], model.Edits{Version: 1, Writer: "erp", Edits: paid(5)}); !admin.Is(err, model.NumberUsed) {
				t.Errorf("a number that is used again later got %v", err)
			}
		})
	}
}

func TestAnAdminCanApplyAnEditAgainThatAnotherSpaceHasLost(t *testing.T) {
	t.Parallel()
	g, spaces := newGame(t, 0), oneOnEachShard(4, "crew")
	ana, rules := g.tablets[0], func(s *site, list string) {
		must.Get(s.PublishRules(s.ctx, model.File{Name: "rules.yaml", Source: "version: 1\nrules: " + list}))
	}
	must.Do(t, ana.Follow(spaces[0]))
	must.Get(ana.Space(spaces[0]).Create("jobs", "x", nil))
	g.sync(ana)
	rules(g.site, "[{name: frozen, collection: jobs, valid: 'total < 1'}]")
	must.Get(ana.Space(spaces[0]).Increment("jobs", "x", "total", 5))
	g.sync(ana)
	must.Get(g.Move(g.ctx, spaces[0], "jobs", "x", 1, spaces[1]))
	rules(g.site, "[]")
	before := g.backUpTo()
	must.Get(g.Reapply(g.ctx, spaces[0], 2, model.Reapply{}))
	after := g.backUpTo()

	for name, second := range map[string]string{"lost": before, "kept": after} {
		s := start(t, local.Config{Shards: 1})
		s.restoreTorn(after, second, after, after)
		for _, move := range [][2]int{{1, 2}, {2, 0}, {0, 1}} {
			must.Get(s.Reapply(s.ctx, spaces[0], 2, model.Reapply{}))
			if jobs := must.Get(s.AllRecords(s.ctx, spaces[move[0]], "jobs", 1)); jobs[0]["total"] != 5.0 {
				t.Fatalf("with the edit %s, %s has %v", name, spaces[move[0]], jobs)
			}
			must.Get(s.Move(s.ctx, spaces[move[0]], "jobs", "x", 1, spaces[move[1]]))
		}
	}
}

// The photo is uploaded last, so that no space has made its own copy.
func TestAPhotoFollowsItsJobThroughASpaceThatHasLostTheMoves(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{false, true} {
		t.Run(fmt.Sprint("added by a late edit: ", isLate), func(t *testing.T) {
			t.Parallel()
			spaces, scan := oneOnEachShard(3, "crew"), fields{"scan": fmt.Sprint("sha256:", photoHash, ":", len(photo), ":image/jpeg")}
			old := start(t, local.Config{Shards: 3, Migrations: migrations})
			must.Get(old.Publish(old.ctx, model.File{Name: "006-scan.yaml", Source: "{version: 6, steps: [{add: inspections.scan, type: file}]}"}))
			addScan := func() {
				if v := must.Get(old.Submit(old.ctx, spaces[0], model.Edits{Version: 6, Writer: "ana", Edits: []model.Edit{edit(1, "update", "x", scan)}})); v[0].Status != model.Applied {
					t.Fatal(v)
				}
			}
			old.write(spaces[0], "office", edit(1, "create", "x", fields{"title": "Pump"}))
			if !isLate {
				addScan()
			}
			before := old.backUpTo()
			must.Get(old.Move(old.ctx, spaces[0], "inspections", "x", 1, spaces[1]))
			if isLate {
				addScan()
			}
			must.Get(old.Move(old.ctx, spaces[1], "inspections", "x", 1, spaces[2]))
			after := old.backUpTo()

			s := start(t, local.Config{Shards: 1})
			s.restoreTorn(after, before, after)
			s.write(spaces[0], "office", edit(2, "update", "x", fields{"title": "Valve"})) // which waits for the repair
			s.uploadPhoto(spaces[0])
			must.Get(admin.Get[string](s.ctx, s.Client, photoPath(spaces[2])))
		})
	}
}

// The program's own space has lost numbers whose receipts are on the jobs' seats.
func TestANewEditIsAppliedUnderANumberThatAnotherSpaceRemembers(t *testing.T) {
	t.Parallel()
	spaces := oneOnEachShard(2, "crew")
	old, first := start(t, local.Config{Shards: 2, Migrations: migrations}), erp{space: spaces[0]}
	both := func(seq int, set fields) model.Edit {
		return model.Edit{Seq: uint64(seq), Ops: append(edit(seq, "update", "x", set).Ops, edit(seq, "update", "y", set).Ops...)}
	}
	for i, id := range []string{"x", "y"} {
		first.send(old, edit(i+1, "create", id, fields{"title": "new"}))
		must.Get(old.Move(old.ctx, spaces[0], "inspections", id, 1, spaces[1]))
	}
	before := old.backUpTo()
	sent := []model.Edit{edit(3, "update", "x", fields{"title": "planned"}), both(4, fields{"notes": "planned"})}
	first.send(old, sent...)
	old.write(spaces[1], "bo", edit(1, "update", "x", fields{"title": "Bo's", "notes": "Bo's"}))
	after := old.backUpTo()

	for want, edits := range map[string][]model.Edit{
		"paid paid": {edit(3, "update", "x", fields{"title": "paid"}), both(4, fields{"notes": "paid"})},
		"Bo's Bo's": sent,
	} {
		s, p := start(t, local.Config{Shards: 1}), erp{space: spaces[0]}
		s.restoreTorn(before, after)
		if gap := p.send(s, edits...); gap != 0 {
			t.Fatalf("there is a gap at %d", gap)
		} else if job := must.Get(s.AllRecords(s.ctx, spaces[1], "inspections", 1))[0]; fmt.Sprint(job["title"], " ", job["notes"]) != want {
			t.Errorf("the job should have %s, and is %v", want, job)
		}
	}
}
