package revert_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/revert"
)

var seeds = flag.Uint64("seeds", 5, "how many random scripts to revert")

func (s *site) await(what string, condition func() bool) {
	s.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatal("never happened: ", what)
		}
	}
}

func (s *site) changedBy(job *revert.Job) map[string]bool {
	records := map[string]bool{}
	job.OnChange = func(_ string, record model.Reversal) { records[record.Collection+"/"+record.ID] = true }
	s.run(job)
	return records
}

func TestARandomScriptIsUndoneInEveryVersion(t *testing.T) {
	lines := []string{
		`bot v1 update jobs/j {"address": "# Oak, Town #", "fax": "#"}`, `bot v1 update jobs/j {"address": null, "parts": null}`,
		`bot v2 update jobs/j {"city": "a, #"}`, `bot v2 update jobs/j {"boxes": #}`, `bot v1 update jobs/j {"parts": #} {"parts": 3}`,
		`bot v1 update jobs/j {"notes": "The # leaks"} {"notes": "The valve leaks"}`, `bot v3 update jobs/j {"crew": ["#"]} {"crew": ["Bo"]}`,
		`bot v1 update jobs/j {"checks": [{"name": "bolt", "result": "#"}]}`, `bot v2 update jobs/j {"checks": [{"name": "#"}, {"name": "seal", "by": "#"}]}`,
		`bot v3 create checks/c# {"job": "j", "remark": "#"}`, `bot v3 delete checks/c`, `bot v3 update checks/c {"remark": "#"}`,
		`bot v1 delete jobs/j`, `bot v2 restore jobs/j`, `bot v1 create jobs/j {"title": "#"}`, `bot v2 create jobs/# {"photos": [{"url": "#"}]}`,
		`bot v1 delete jobs.photos/p`, `bot v1 update jobs.photos/q//a#`, `bot v1 create jobs.photos/#/j`,
	}
	cluster := start(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := cluster.in(t, fmt.Sprint("north:", seed)), rand.New(rand.NewPCG(seed, 0))
			s.do(valve + "\n" + `ana v3 create checks/c {"job": "j", "name": "pipe", "by": "Ana", "remark": "mind"}`)
			good := s.everything()
			for range 20 {
				s.try(parse(strings.ReplaceAll(lines[random.IntN(len(lines))], "#", fmt.Sprint(random.IntN(9)+1))))
			}
			bad, dry := s.everything(), s.job("bot")
			dry.DryRun = true
			planned := s.changedBy(dry)
			s.shows(bad)
			if changed := s.changedBy(s.job("bot")); !maps.Equal(changed, planned) {
				t.Errorf("the dry run listed %v, and the revert changed %v", planned, changed)
			}
			s.shows(good)
			must.Get(s.job("admin").Run(t.Context()))
			s.shows(bad)
			s.run(s.job("bot"))
			s.shows(good)
		})
	}
}

// tick returns a time that is after every edit so far, and no later than any to come.
func (s *site) tick() time.Time {
	next := time.Now().Truncate(time.Millisecond).Add(time.Millisecond)
	s.await("the clock moves on", func() bool { return time.Now().After(next) })
	return next
}

func TestAnAdminRevertsAPeriodOfHerOwnAndThenAWiderOne(t *testing.T) {
	s := start(t)
	s.do(valve + "\n" + `admin v1 update jobs/j {"parts": 100} {"parts": 0}`)
	job := s.job("admin")
	job.Since = s.tick()
	s.do(`admin v1 update jobs/j {"parts": 1000} {"parts": 0}`)
	job.Until = s.tick()
	s.do(`admin v1 update jobs/j {"parts": 10000} {"parts": 0}`)
	undo := s.job("admin")
	undo.Writer = s.run(job).Writer
	s.do(`ana v1 sees jobs/j {"parts": 10129}`)
	s.run(undo)
	s.do(`ana v1 sees jobs/j {"parts": 11129}`)
	s.run(job)
	s.do("revert admin\n" + `ana v1 sees jobs/j {"parts": 29}`)
}

const spoiled = valve + `
	bot v1 update jobs/j {"title": "x", "parts": 129, "crew": ["Robot"], "notes": "XXX valve leaks at night"}
	bot v1 create jobs/new`

func TestEditsThatRaceWithTheRevertStand(t *testing.T) {
	s := start(t)
	s.do(spoiled)
	s.run(s.racing("bot", func() {
		s.do(`bo v2 update jobs/j {"title": "Valve 4", "boxes": 11, "crew": ["Robot", "Cy"]} {"title": "x", "boxes": 10, "crew": ["Robot"]}
			bo v2 update jobs/new {"notes": "done"}`)
	}), "j.title:changed", "j.parts:changed", "j.crew:changed", "new:in_use")
	s.do(`ana v1 sees jobs/j {"title": "Valve 4", "parts": 141, "crew": ["Robot", "Cy"]}
		ana v1 sees jobs/new {"notes": "done"}`)
	// Had the revert been interrupted before it put those back, Bo would still have been told.
	conflicts := must.Get(s.as("bo").Conflicts(t.Context(), s.space, 1, 0)).Conflicts
	if !slices.ContainsFunc(conflicts, func(c model.Conflict) bool { return c.Lost.Subject == "bo" && slices.Contains(c.Fields, "title") }) {
		t.Errorf("Bo's title is in no conflict: %+v", conflicts)
	}
}

func TestTwoRevertsAtOnceCountOnce(t *testing.T) {
	s := start(t)
	s.do(spoiled)
	s.run(s.racing("bot", func() { s.do("revert bot") }))
	s.do(`ana v1 sees jobs/j {"title": "Valve", "parts": 29, "notes": "The valve leaks at night"}`)
}

func TestADevicesEditsAreRevertedOnItToo(t *testing.T) {
	s := start(t)
	s.do(valve)
	good, tablet := s.everything(), s.tablet("bo", 2)
	must.Get(tablet.Space(s.space).Increment("jobs", "j", "boxes", 2))
	must.Get(tablet.Space(s.space).Delete("jobs", "j"))
	must.Do(t, tablet.Sync(t.Context()))
	s.do("revert bo")
	s.shows(good)
	must.Do(t, tablet.Sync(t.Context()))
	if job, _ := tablet.Space(s.space).Get("jobs", "j"); job["boxes"] != 2.0 {
		t.Errorf("the tablet shows %v", job)
	}
}

func TestEditsFromOfflineMergeOrConflict(t *testing.T) {
	s := start(t)
	s.do(spoiled)
	tablet := s.tablet("bo", 1)
	tablet.Disconnect()
	_, _, form := parse(`bo v1 update jobs/j {"title": "Valve 4", "notes": "XXX valve leaks at night and day",
		"checks": [{"name": "seal", "result": "torn"}, {"name": "bolt", "result": "worn"}]}`)
	must.Get(tablet.Space(s.space).Edit(form))
	must.Get(tablet.Space(s.space).Increment("jobs", "j", "parts", 2))
	must.Get(tablet.Space(s.space).Update("jobs", "new", map[string]any{"notes": "done"}))
	s.do(`bot v1 update jobs/j {"checks": []}` + "\nrevert bot")
	tablet.Connect()
	must.Do(t, tablet.Sync(t.Context()))
	if got := tablet.Conflicts(); len(got) != 3 {
		t.Errorf("want conflicts over the title, the notes and the delete, got %+v", got)
	}
	const merged = `
		ana v1 sees jobs/j {"title": "Valve 4", "parts": 31, "notes": "The valve leaks at night and day"}
		ana v1 sees jobs/j {"checks": [{"name": "seal", "result": "torn"}, {"name": "bolt", "result": "worn"}]}`
	s.do(merged + "\nrevert bot new:in_use" + merged + "\n" + `ana v1 sees jobs/new {"notes": "done"}`)
}

func TestRecordsAreRevertedWhereTheyHaveMoved(t *testing.T) {
	s := start(t)
	move := func(from, to string) { must.Get(s.as("bo").Move(t.Context(), from, "jobs", "j", 1, to)) }
	s.do(`ana v1 create jobs/j {"parts": 29}
		bot v1 update jobs/j {"parts": 129}`)
	move(s.space, "south:b")
	s.do("revert bot j:elsewhere")
	job := s.racing("bot", func() { move("south:b", "west:c") })
	job.Spaces = nil
	s.run(job, "j:moved", "j:moved")
	s.in(t, "west:c").do("revert bot\n" + `ana v1 sees jobs/j {"parts": 29}`)
}

func TestErasedValuesDoNotReturn(t *testing.T) {
	s, ctx := start(t), t.Context()
	s.do(valve + `
		ana v1 create jobs/early {"title": "secret"}
		ana v1 create jobs/late {"title": "secret"}
		ana v1 create orders/o {"customer": "c1", "address": "5 High St"}
		ana v2 update customers/c1 {"address": "secret"}
		bot v1 update orders/o {"customer": "c2"}
		bot v1 update jobs/j {"title": "x", "fax": null}
		bot v2 update jobs/j {"boxes": 0}
		bot v1 delete jobs/early
		bot v1 update jobs/late {"title": "x"}`)
	operator := s.as("admin")
	must.Get(operator.EraseRecord(ctx, s.space, "jobs", "early", 2, model.Erase{}))
	must.Get(operator.EraseRecord(ctx, s.space, "customers", "c1", 2, model.Erase{}))
	must.Get(operator.Retire(ctx, 1))
	must.Get(operator.EraseField(ctx, model.EraseField{Version: 1, Field: "jobs.fax"}))
	head := must.Get(operator.Log(ctx, s.space, 0)).Head
	s.run(s.racing("bot", func() { must.Get(operator.EraseRecord(ctx, s.space, "jobs", "late", 2, model.Erase{})) }), "o.customer_id:erased")
	s.do(`ana v2 sees jobs/j {"title": "Valve", "boxes": 2}
		ana v2 sees jobs/early
		ana v2 sees jobs/late
		ana v2 sees customers/c1`)
	for _, edit := range must.Get(operator.Log(ctx, s.space, head)).Edits {
		for _, op := range edit.Ops {
			if op.Set["fax"] != nil || op.Set["title"] == "secret" {
				t.Errorf("the log has %+v", op)
			}
		}
		if kept := edit.Rejection; kept != nil && strings.Contains(string(kept.Ops)+string(kept.Raw), "secret") {
			t.Errorf("a rejected edit has %s", kept.Ops)
		}
	}
}

func TestAnItemThatWasErasedWithAnotherRecordDoesNotReturn(t *testing.T) {
	s := start(t)
	s.do(`ana v3 create jobs/j
		ana v3 create jobs/k
		ana v3 create checks/c {"job": "j", "name": "secret"}
		bot v3 update checks/c {"name": "x"}
		bot v3 update checks/c {"job": "k"}`)
	// The answer says that k has been erased, and that the history of j keeps the item.
	if _, err := s.as("admin").EraseRecord(t.Context(), s.space, "jobs", "k", 3, model.Erase{Reserve: true}); !admin.Is(err, model.Refused) {
		t.Fatal(err)
	}
	s.do("ana v3 sees jobs/k\nrevert bot j.items:item_moved\nana v3 sees checks/c")
}

func TestExpiredHistoryIsListed(t *testing.T) {
	s := start(t, func(c *node.Config) { c.Retention = 100 * time.Millisecond })
	s.do(valve + "\n" + `bot v1 update jobs/j {"title": "x"}`)
	dry := s.job("bot")
	dry.DryRun = true
	s.await("the history expires", func() bool { return must.Get(dry.Run(t.Context())).Edits == 0 })
	s.do("revert bot j:no_history\n" + `ana v1 sees jobs/j {"title": "x"}`)
}

func TestARefusedEditIsListedAndSentOnce(t *testing.T) {
	s := start(t)
	s.do(spoiled)
	s.publishRules(`{name: short, collection: jobs, valid: 'title != "Valve"'}`)
	s.run(s.job("bot"), "j:rejected")
	if kept := must.Get(s.as("admin").Rejections(t.Context(), s.space, "")).Rejections; len(kept) != 1 {
		t.Errorf("want one rejected edit, got %+v", kept)
	}
	s.publishRules("")
	s.do("revert bot\n" + `ana v1 sees jobs/j {"title": "Valve", "parts": 29}`)
}

func TestAQuarantinedSpaceIsListedAndTheOthersAreReverted(t *testing.T) {
	s := start(t)
	s.do(spoiled)
	s.in(t, "north:b").do(spoiled)
	must.Get(s.as("admin").Quarantine(t.Context(), "north:b", true))
	job := s.job("bot")
	job.Spaces = []string{"north:*"}
	s.run(job, ":quarantined")
	s.do(`ana v1 sees jobs/j {"title": "Valve"}`)
}

// spoilPages spoils more jobs than one page holds, and returns what a revert must leave.
func (s *site) spoilPages() map[string][]model.Document {
	s.each(0, 1200, `ana v1 create jobs/ {"parts": 29}`)
	good := s.everything()
	s.each(0, 1200, `bot v1 update jobs/ {"parts": 129} {"parts": 29}`)
	return good
}

func TestAnInterruptedRevertIsCompletedByAnother(t *testing.T) {
	s := start(t, func(c *node.Config) { c.LogBytes = 1 })
	good, job := s.spoilPages(), s.job("bot")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	job.OnProgress = func(int, uint64, uint64) { interrupt() }
	first, err := job.Run(ctx)
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if second := s.run(s.job("bot")); first.Edits == 0 || second.Edits == 0 || first.Edits+second.Edits != 1200 {
		t.Errorf("the runs made %d and %d edits", first.Edits, second.Edits)
	}
	s.shows(good)
}

func startProcesses(t testing.TB) (*site, *local.Cluster) {
	s, keyFile := newSite(t)
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 2, Migrations: migrations, AuthKey: keyFile})
	s.urls = cluster.URLs()
	return s, cluster
}

func TestANodeDiesBeforeItsAnswerArrives(t *testing.T) {
	s, cluster := startProcesses(t)
	good, job, isDead := s.spoilPages(), s.job("bot"), false
	job.Client.HTTP = &http.Client{Transport: aroundEdits(func(send func() (*http.Response, error)) (*http.Response, error) {
		answer, err := send()
		if isDead || err != nil {
			return answer, err
		}
		isDead = true
		victim := slices.Index(s.urls, "http://"+answer.Request.URL.Host)
		return nil, errors.Join(errors.New("the node has died"), answer.Body.Close(), cluster.Nodes[victim].Kill())
	})}
	if made := s.run(job).Edits; made != 1200 || !isDead {
		t.Errorf("it made %d edits; a node died: %v", made, isDead)
	}
	s.shows(good)
}

// BenchmarkMillionEdits reverts one edit to each of a million records, in ten spaces on three nodes.
func BenchmarkMillionEdits(b *testing.B) {
	const spaces, records, batch = 10, 100_000, 2000
	s, _ := startProcesses(b)
	all := func(line string) {
		for i := 0; i < spaces*records; i += batch {
			s.in(b, fmt.Sprint("north:", i/records)).each(i, i+batch, line)
		}
	}
	all(`ana v1 create jobs/ {"title": "Valve", "address": "12 Elm, Dover", "parts": 29}`)
	for b.Loop() {
		b.StopTimer()
		all(`bot v2 update jobs/ {"city": "x", "boxes": 0}`)
		job := s.job("bot")
		job.Spaces = nil
		b.StartTimer()
		b.ReportMetric(float64(s.run(job).Edits), "edits")
	}
	for i := range spaces {
		jobs := must.Get(s.as("admin").AllRecords(b.Context(), fmt.Sprint("north:", i), "jobs", 1))
		if len(jobs) != records || slices.ContainsFunc(jobs, func(j model.Document) bool { return j["address"] != "12 Elm, Dover" || j["parts"] != 29.0 }) {
			b.Fatalf("space %d is not as it was", i)
		}
	}
}
