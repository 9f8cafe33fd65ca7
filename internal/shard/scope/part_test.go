package scope_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// twoJobs gives Ana and Bo a job each, with a reading and a remark, and syncs their tablets.
func twoJobs(t *testing.T) (r *rig, ana, bo *device) {
	r = newRig(t, machine.Config{})
	for _, name := range []string{"ana", "bo"} {
		r.dispatch(fmt.Sprintf(`create jobs j-%s {"assignee": %[1]q, "title": "Pump", "price": 90}`, name),
			fmt.Sprintf(`create readings r-%s {"job_id": "j-%[1]s"}`, name), fmt.Sprintf(`create remarks m-%s {"reading_id": "r-%[1]s"}`, name))
	}
	ana, bo = r.device("ana", nil), r.device("bo", nil)
	ana.sync()
	bo.sync()
	return r, ana, bo
}

func TestAReassignmentTakesTheChildrenAlongWithoutADownload(t *testing.T) {
	r, ana, bo := twoJobs(t)
	r.dispatch(`update jobs j-ana {"assignee": "bo"}`)
	ana.sync()
	bo.sync()
	expect(t, "Ana's", ana.ids("jobs")+ana.ids("readings")+ana.ids("remarks"), "")
	expect(t, "Bo's", bo.ids("remarks"), "m-ana m-bo")
	expect(t, "downloads", ana.newCopies+bo.newCopies, 2)
}

func TestEditsOutsideAScopeAddNoBytes(t *testing.T) {
	r, ana, _ := twoJobs(t)
	returnAfter := func(foreign int) int {
		for i := range foreign {
			r.dispatch(fmt.Sprintf(`update jobs j-bo {"title": "%d"}`, i), fmt.Sprintf(`create readings x%d-%d {"job_id": "j-bo"}`, foreign, i))
		}
		r.dispatch(`update readings r-ana {"text": "` + fmt.Sprint(1000+foreign) + `"}`)
		return ana.sync()
	}
	returnAfter(200) // positions take two bytes from here on
	expect(t, "bytes after ten times the edits", returnAfter(1500), returnAfter(150))
}

func TestManyEditsAndALostIndexNeedNoDownload(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.pool().Tuning.Events = 8
	other := r.device("cleo", nil)
	for i := range 100 {
		r.dispatch(fmt.Sprintf(`update jobs j-ana {"title": "%d"}`, i))
		other.sync()
	}
	ana.sync()
	r.dispatch(`update jobs j-bo {"assignee": "ana"}`)
	r.pool().Forget(depot)
	ana.sync()
	expect(t, "her jobs", ana.ids("jobs"), "j-ana j-bo")
	expect(t, "downloads", ana.newCopies, 1)
}

func TestAJobLeavesWithTheFirstEditAfterItsTime(t *testing.T) {
	r, ana, _ := twoJobs(t)
	end := r.now().Add(300 * time.Millisecond)
	r.dispatch(fmt.Sprintf(`update jobs j-ana {"closed_at": %q}`, end.Add(-720*time.Hour).Format(time.RFC3339Nano)))
	for ana.sync(); ana.ids("jobs") != ""; ana.sync() {
		if isOverdue := r.now().Sub(end) > time.Minute; isOverdue {
			t.Fatal("the job has not left")
		}
		r.dispatch(fmt.Sprintf(`update jobs j-bo {"title": %q}`, time.Now()))
		runtime.Gosched()
	}
	expect(t, "it stayed until its time", r.now().After(end.Add(-time.Millisecond)), true)
	r.dispatch(`update jobs j-ana {"closed_at": null}`)
	ana.sync()
	expect(t, "her remarks, once it is reopened", ana.ids("remarks"), "m-ana")
	expect(t, "downloads", ana.newCopies, 1)
}

func TestTheGuards(t *testing.T) {
	const noWayIn, hidden = "rule scope refuses", "rule hide refuses"
	for name, c := range map[string]struct {
		before     []string // by Bo
		edit, want string
	}{
		"a create under the id of another's job": {nil, `create jobs j-ana {"assignee": "bo"}`, noWayIn},
		"taking another's job":                   {nil, `update jobs j-ana {"crew": "red"}`, noWayIn},
		"taking another's reading":               {nil, `update readings r-ana {"job_id": "j-bo"}`, noWayIn},
		"taking a remark below that":             {nil, `update remarks m-ana {"reading_id": "r-bo"}`, noWayIn},
		"a write that gives no label":            {nil, `update jobs j-ana {"crew": ""}`, noWayIn},
		"taking a job after adding to it":        {[]string{`update jobs j-ana {"title": "Mine"}`, `create readings x {"job_id": "j-ana"}`}, `update jobs j-ana {"assignee": "bo"}`, noWayIn},
		"taking a job that nobody has":           {[]string{`update jobs free {"notes": "Mine"}`}, `update jobs free {"assignee": "bo"}`, noWayIn},
		"a hidden field":                         {nil, `update jobs j-bo {"price": 1}`, hidden},
		"a hidden field, to its own value":       {nil, `update jobs j-bo {"price": 90}`, hidden},
		"a hidden field in a second create":      {nil, `create jobs j-bo {"price": 1}`, hidden},
		"late work on another's job":             {nil, `update jobs j-ana {"title": "Done", "closed_at": "2027-01-01T00:00:00Z"}`, ""},
		"a new job with a price":                 {nil, `create jobs new {"assignee": "ana", "price": 5}`, ""},
		"giving a job away":                      {nil, `update jobs j-bo {"assignee": "ana"}`, ""},
		"taking back what he gave away":          {[]string{`update jobs j-bo {"assignee": "ana"}`}, `update jobs j-bo {"assignee": "cleo"}`, ""},
		"assigning his own new job":              {[]string{`create jobs new {"title": "a"}`, `update jobs new {"title": "b"}`}, `update jobs new {"assignee": "bo"}`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r, _, bo := twoJobs(t)
			r.dispatch(`create jobs free {"title": "Unassigned"}`)
			bo.hasHadAll()
			for _, edit := range c.before {
				bo.sync()
				expect(t, edit, bo.edit(1, edit), "")
				r.Fold(depot)
			}
			bo.sync()
			if got := bo.edit(1, c.edit); !strings.HasPrefix(got, c.want) || c.want == "" && got != "" {
				t.Fatalf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestAHiddenFieldIsGuardedInEveryVersionAndNotFromThoseWhoSeeIt(t *testing.T) {
	_, ana, _ := twoJobs(t)
	expect(t, "refused", strings.HasPrefix(ana.edit(2, `update jobs j-ana {"pence": 1}`), "rule hide refuses"), true)
	ana.signIn(map[string]any{"role": "supervisor"})
	expect(t, "a supervisor's", ana.edit(2, `update jobs j-ana {"pence": 1}`), "")
}

func TestAConflictOnAJobThatHasLeftComesAsANoticeWithNoValuesOrNames(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.dispatch(`update jobs j-ana {"assignee": "bo", "title": "Secret"}`)
	expect(t, "her late edit", ana.edit(1, `update jobs j-ana {"title": "Valve"}`), "")
	impostor := r.device("eve", nil)
	impostor.Author = ana.Author
	for _, isIndexLost := range []bool{false, true} {
		if tablet := r.device("ana", nil); isIndexLost {
			r.Fold(depot)
			r.pool().Forget(depot)
			ana = tablet
		}
		ana.sync()
		expect(t, "notices", len(ana.notices), 1)
		lost := ana.notices[0].Lost
		expect(t, "the other side", fmt.Sprint(lost.Subject, lost.Author, lost.Sets[0].Value == value.Null), "true")
	}
	impostor.sync()
	expect(t, "notices for a device that borrows her tablet's name", len(impostor.notices), 0)
}

func TestASlicedPullGetsTheSameBytesUntilSomethingIsErased(t *testing.T) {
	r, ana, _ := twoJobs(t)
	ana.isSliced = true
	r.dispatch(`update jobs j-ana {"title": "First"}`)
	first := ana.pull().Frames
	r.dispatch(`update jobs j-ana {"title": "Second"}`)
	expect(t, "the same answer", ana.pull().Frames == first, true)
	ana.signIn(map[string]any{"role": "supervisor"})
	expect(t, "the same for another token", ana.pull().Frames == first, false)
	ana.signIn(nil)
	r.Do(depot, func(tx *lead.Tx) {
		erase.Announce(tx, "admin", []erase.Erasure{{Address: lens.Address{Key: r.key("jobs", "j-ana")}}})
	})
	expect(t, "an erased value is sent", strings.Contains(ana.pull().Frames, "First"), false)
}

func TestNewsNamesOnlyTheLabelsAndAuthorsConcerned(t *testing.T) {
	r, ana, bo := twoJobs(t)
	cleo, after := r.device("cleo", nil), r.head()
	cleo.hasHadAll()
	expect(t, "her edit", cleo.edit(1, `update readings r-bo {"text": "Wet"}`), "")
	news := must.Get(query.DecodeNews(must.Get(r.Leading().Machine.Query(query.NewsQuery(depot, after)))))
	concerns := func(d *device) (is bool) {
		for own := range d.pull().Interests.All {
			for hash := range news.Interests.All {
				is = is || hash == own
			}
		}
		return is || news.ForAll
	}
	expect(t, "Ana, Bo and Cleo", fmt.Sprint(concerns(ana), concerns(bo), concerns(cleo)), "false true true")
}

func TestAPoolGivesUpBodiesAndThenIndexesToKeepItsBound(t *testing.T) {
	const bound = 60_000
	r := newRig(t, machine.Config{ScopeBytes: bound})
	ana := r.device("ana", nil)
	for i := range 40 {
		r.dispatch(fmt.Sprintf(`create jobs j%d {"assignee": "ana", "notes": %q}`, i, strings.Repeat("x", 3000)))
		ana.sync()
		_, bytes := r.pool().Size()
		expect(t, "within the bound", bytes <= bound, true)
	}
	expect(t, "her jobs", len(strings.Fields(ana.ids("jobs"))), 40)
	for i := range 40 {
		_, _ = r.Leading().Pull(query.Pull{Space: fmt.Sprint("north:", i), Part: &query.Part{Claims: ana.claims}}) // a slow build only delays it
	}
	indexes, bytes := r.pool().Size()
	expect(t, "within the bound", bytes <= bound && indexes < 40, true)
}

func TestAnEditUnderAPartIsHeldWhileThereAreNoScopes(t *testing.T) {
	r, _, bo := twoJobs(t)
	r.publish("{version: 1, rules: []}")
	expect(t, "held", strings.HasPrefix(bo.edit(1, `update jobs j-ana {"assignee": "bo"}`), "rule scope cannot judge"), true)
}

func TestAnHeirBuildsItsIndexBeforehandAndKeepsItsHistory(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.pool().Forget(depot)
	r.pool().SetMayLead(func(uint32) bool { return true })
	builds := r.pool().Builds.Load()
	must.Get(r.Leading().Machine.Query(query.PrepareQuery(depot)))
	for _, bytes := r.pool().Size(); bytes == 0; _, bytes = r.pool().Size() {
		time.Sleep(10 * time.Millisecond)
	}
	r.dispatch(`update jobs j-bo {"assignee": "ana"}`)
	r.Fold(depot)
	ana.sync()
	expect(t, "her jobs", ana.ids("jobs"), "j-ana j-bo")
	expect(t, "her downloads", ana.newCopies, 1)
	expect(t, "builds", r.pool().Builds.Load(), builds+1)
}

func TestAnIndexOutlastsAMigrationButNotAnAmendment(t *testing.T) {
	r, ana, bo := twoJobs(t)
	const third = `{version: 3, steps: [{convert: jobs, from: [assignee], to: {owner: string}, up: {owner: '"@" + assignee'}, down: {assignee: %q}}]}`
	r.migrate(fmt.Sprintf(third, "owner"))
	ana.sync()
	builds := r.pool().Builds.Load()
	r.migrate(`{version: 4, steps: [{create: tools, fields: {job_id: {type: ref, to: jobs, on_delete: cascade}}}]}`)
	expect(t, "her edit", ana.edit(4, `create tools t {"job_id": "j-ana"}`, `update jobs j-ana {"owner": "@bo"}`), "")
	ana.sync()
	bo.sync()
	expect(t, "who has the job under the wrong lens", ana.ids("jobs")+"/"+bo.ids("jobs"), "/j-bo")
	expect(t, "builds and downloads", fmt.Sprint(r.pool().Builds.Load()-builds, ana.newCopies), "0 1")
	r.migrate(fmt.Sprintf(third, "owner.substring(1)"))
	bo.sync()
	expect(t, "his jobs", bo.ids("jobs"), "j-ana j-bo")
	expect(t, "he has the tool", bo.Record(r.trans.Catalog().Version(4).Table("tools").Slot, "t").Exists(), true)
}

func TestTheLeaderCopiesNoValueOfAnotherRecordThroughAFormula(t *testing.T) {
	r, _, bo := twoJobs(t)
	bo.hasHadAll()
	r.migrate(`{version: 3, steps: [{add: jobs.kit, type: array, of: {name: string}}, {add: jobs.budget, type: int}, {add: readings.about, type: ref, to: jobs}]}`)
	r.migrate(`{version: 4, steps: [{add: readings.kit, type: array, of: {name: string}, from: about.kit},
	  {add: readings.far, type: int, from: about.budget}, {add: readings.near, type: int, from: job_id.budget}]}`)
	r.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, 4, r.ops(4, r.head(), `create jobs hers {"assignee": "ana", "budget": 7, "kit": [{"name": "Secret"}]}`))
	bo.sync()
	expect(t, "his readings", bo.edit(4, `create readings spy {"job_id": "j-bo", "about": "hers"}`, `create readings mole {"job_id": "hers"}`,
		`create readings bait {"job_id": "j-bo", "kit": [{"name": "Bait"}]}`), "")
	bo.sync()
	readings := r.trans.Catalog().Version(4).Table("readings")
	write := func(id, field string, v any) lens.Op {
		op := r.ops(4, bo.Cursor, `update readings `+id+` {"text": ""}`)[0]
		op.Writes = []lens.Write{{Set: lens.Set{Slot: readings.Field(field).Slot, Value: must.Get(value.Encode(v))}}}
		return op
	}
	addOne := func(id, field string) lens.Op {
		op := write(id, field, 1.0)
		op.Writes[0].Increment, op.Writes[0].Base = true, value.MakeDiff(must.Get(value.Encode(0.0)), op.Writes[0].Value)
		return op
	}
	isRefused := func(ops ...lens.Op) bool {
		reason := r.send(decide.Caller{Subject: "bo", Author: bo.Author, Claims: bo.claims}, 4, ops)[0].Reason
		expect(t, reason, reason == "" || strings.HasPrefix(reason, "rule scope refuses"), true)
		return reason != ""
	}
	kit, move := readings.Field("kit").Slot, write("bait", "text", "")
	item := bo.Record(readings.Slot, "bait").Last(kit).Value.Decode().([]any)[0]
	move.Writes, move.Move = nil, &lens.ItemMove{
		Slot: kit, Item: items.ID(item), Value: must.Get(value.Encode(item)),
		To: lens.Address{Key: r.key("readings", "spy")}, Order: []string{items.Rehome(items.ID(item), "bait", "spy")},
	}
	expect(t, "a move into an array from her job", isRefused(move), true)
	expect(t, "an addition to a figure from her job", isRefused(addOne("spy", "far")), true)
	expect(t, "a visit to her job within one edit", isRefused(write("bait", "job_id", "hers"), addOne("bait", "near"), write("bait", "job_id", "j-bo")), true)
	expect(t, "late work below her job", isRefused(addOne("mole", "near")), false)
	expect(t, "taking that back", isRefused(write("mole", "job_id", "j-bo")), true)
	expect(t, "an addition to a figure from his own job", isRefused(addOne("r-bo", "near")), false)
	expect(t, "setting the figure, and adding to that", isRefused(write("spy", "far", 3.0)) || isRefused(addOne("spy", "far")), false)
}

func TestNobodyAdoptsTheChildrenOfAMissingRecordByCreatingIt(t *testing.T) {
	r, _, bo := twoJobs(t)
	r.Do(depot, func(tx *lead.Tx) {
		tx.Append(new(wire.OwnChange(lens.Effect{Kind: lens.Drop, Record: lens.Address{Key: r.key("jobs", "j-ana")}})))
	})
	bo.sync()
	reason := bo.edit(1, `create jobs j-ana {"assignee": "bo"}`)
	expect(t, reason, strings.HasSuffix(reason, "other users' records belong to that id"), true)
	r.dispatch(`create jobs j-ana {"assignee": "bo"}`)
	bo.sync()
	expect(t, "his remarks, once the office has given him the job", bo.ids("remarks"), "m-ana m-bo")
}

func TestADownloadIsNotResumedForAnotherUser(t *testing.T) {
	r := newRig(t, machine.Config{})
	r.pool().Tuning = scope.Stress
	r.dispatch(`create invoices i {"text": "Nobody holds this"}`)
	tablet := r.device("ana", nil)
	tablet.sync()
	var his []string
	for i := range 40 {
		r.dispatch(fmt.Sprintf(`create jobs %02d-ana {"assignee": "ana", "notes": %q}`, i, strings.Repeat("x", 500)), fmt.Sprintf(`create jobs %02d-bo {"assignee": "bo"}`, i))
		his = append(his, fmt.Sprintf("%02d-bo", i))
	}
	tablet.take(tablet.pull().Frames, 2)
	expect(t, "her download is unfinished", tablet.Download.Resume != "", true)
	tablet.subject = "bo"
	tablet.signIn(nil)
	tablet.sync()
	expect(t, "his jobs", tablet.ids("jobs"), strings.Join(his, " "))
}

func TestAReturnGainsOnConnectionsThatCarryOnlyAPartOfIt(t *testing.T) {
	const jobs, jobBytes = 300, 2000
	for isSliced, connectionBytes := range map[bool]int{false: 200 << 10, true: 20 << 10} {
		r := newRig(t, machine.Config{})
		ana := r.device("ana", nil)
		r.dispatch(`create jobs first {"assignee": "ana"}`)
		ana.sync()
		ana.isSliced = isSliced
		for i := range jobs {
			notes := make([]byte, jobBytes*3/4)
			must.Get(rand.Read(notes))
			r.dispatch(fmt.Sprintf(`create jobs j%d {"assignee": "ana", "notes": %q}`, i, base64.StdEncoding.EncodeToString(notes)))
		}
		for connections := 0; ana.Cursor < r.head() && connections < jobs; connections++ {
			frames := ana.pull().Frames
			whole := 0
			for rest := frames[:min(len(frames), connectionBytes)]; ; whole++ {
				var err error
				if _, rest, err = wire.NextFrame(rest); err != nil {
					break
				}
			}
			ana.take(frames, whole)
		}
		expect(t, "jobs", len(strings.Fields(ana.ids("jobs"))), jobs+1)
	}
}

func TestANewCopyComesWithAllOfItsUsersNotices(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, tablet *device){
		"a colleague has synced her tablet": func(r *rig, tablet *device) {
			r.dispatch(`update jobs j {"crew": null}`)
			tablet.subject = "bo"
			tablet.signIn(nil)
			tablet.sync()
			tablet.subject = "ana"
		},
		"she has changed crew": func(_ *rig, tablet *device) { tablet.sync() },
	} {
		t.Run(name, func(t *testing.T) {
			r, ana, _ := twoJobs(t)
			ana.signIn(map[string]any{"crews": []any{"red"}})
			r.dispatch(`create jobs j {"crew": "red"}`)
			ana.sync()
			r.dispatch(`update jobs j {"title": "The office's"}`)
			expect(t, "her edit", ana.edit(1, `update jobs j {"title": "Hers"}`), "")
			meanwhile(r, ana)
			ana.signIn(nil)
			ana.sync()
			expect(t, "her jobs, and her notices", fmt.Sprint(ana.ids("jobs"), " ", len(ana.notices)), "j-ana 1")
		})
	}
}

func TestPagesGoOnUnderANewIndexUnlessRecordsHaveEnteredOrLeftThem(t *testing.T) {
	for change, copies := range map[string]int{
		`update jobs other {"title": "Changed"}`: 1,
		`update jobs j19 {"title": "Changed"}`:   1,
		`update jobs j00 {"title": "Changed"}`:   1,
		`update jobs j00 {"assignee": "bo"}`:     2,
		`update jobs a {"assignee": "ana"}`:      2,
	} {
		t.Run(change, func(t *testing.T) {
			r := newRig(t, machine.Config{})
			r.dispatch(`create jobs a {"assignee": "bo"}`, `create jobs other {"assignee": "bo"}`)
			for i := range 20 {
				r.dispatch(fmt.Sprintf(`create jobs j%02d {"assignee": "ana", "notes": %q}`, i, strings.Repeat("x", 3000)))
			}
			ana, fresh := r.device("ana", nil), r.device("ana", nil)
			ana.isSliced = true
			ana.take(ana.pull().Frames, 3)
			r.dispatch(change)
			r.Fold(depot)
			r.pool().Forget(depot)
			ana.sync()
			fresh.sync()
			expect(t, "copies", ana.newCopies, copies)
			expect(t, "her jobs", ana.ids("jobs"), fresh.ids("jobs"))
			expect(t, "the first", fmt.Sprint(ana.Record(r.key("jobs", "").Table, "j00")), fmt.Sprint(fresh.Record(r.key("jobs", "").Table, "j00")))
		})
	}
}

// A new index takes all below a changed record to have changed. An older one, as a deputy has, knows better.
func TestADownloadThatGoesBackToAnOlderIndexLacksNoChildren(t *testing.T) {
	r := newRigOf(t, shardtest.Config{Replicas: 2})
	r.publish(allRules)
	for i := range 20 {
		r.dispatch(fmt.Sprintf(`create jobs j%02d {"assignee": "ana", "notes": %q}`, i, strings.Repeat("x", 3000)),
			fmt.Sprintf(`create readings r%02d {"job_id": "j%02[1]d"}`, i))
	}
	ana, fresh := r.device("ana", nil), r.device("ana", nil)
	ana.isSliced = true
	ana.take(ana.pull().Frames, 3)
	for i := range 20 {
		r.dispatch(fmt.Sprintf(`update jobs j%02d {"title": "Changed"}`, i))
	}
	r.Fold(depot)
	r.Lead(1)
	ana.take(ana.pull().Frames, 1)
	r.Lead(0)
	ana.sync()
	fresh.sync()
	expect(t, "copies", ana.newCopies, 1)
	expect(t, "her readings", ana.ids("readings"), fresh.ids("readings"))
}
