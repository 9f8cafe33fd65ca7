package scope_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

func (d *device) isTrespassing(edit string) bool {
	d.rig.t.Helper()
	reason := d.edit(1, edit)
	expect(d.rig.t, edit+": "+reason, reason == "" || strings.HasSuffix(reason, "is not known to have held"), true)
	return reason != ""
}

func TestNobodyChangesARecordThatSheHasNeverHeld(t *testing.T) {
	r, _, bo := twoJobs(t)
	r.dispatch(`create invoices theirs {"text": "Unpaid"}`)
	bo.sync()
	for _, edit := range []string{
		`update jobs j-ana {"notes": "All fine"}`, `create jobs j-ana {"notes": "All fine"}`, `delete jobs j-ana`, `delete readings r-ana`,
		`update remarks m-ana {"text": "No"}`, `create readings x {"job_id": "j-ana"}`, `update readings r-bo {"job_id": "j-ana"}`,
		`update invoices theirs {"text": "Paid"}`,
	} {
		expect(t, edit, bo.isTrespassing(edit), true)
	}
	for _, edit := range []string{
		`create invoices his {"text": "New"}`, `update invoices his {"text": "Newer"}`, `create jobs draft {"title": "For the office"}`,
		`create readings below {"job_id": "draft"}`, `update jobs draft {"title": "Urgent"}`, `delete remarks m-bo`,
	} {
		expect(t, edit, bo.isTrespassing(edit), false)
		bo.sync()
	}
}

func TestLateWorkOnWhatSheHasHeldIsApplied(t *testing.T) {
	red := map[string]any{"crews": []any{"red"}}
	for name, leaves := range map[string]func(*rig, *device){
		"the job is reassigned twice": func(r *rig, _ *device) {
			r.dispatch(`update jobs j {"crew": "blue"}`)
			r.dispatch(`update jobs j {"crew": "green", "assignee": "bo"}`)
		},
		"she changes crew": func(_ *rig, cleo *device) { cleo.signIn(nil) },
		"both change": func(r *rig, cleo *device) {
			r.dispatch(`update jobs j {"crew": "blue"}`)
			cleo.signIn(nil)
		},
		"she changes crew, and the matches their order": func(r *rig, cleo *device) {
			cleo.signIn(nil)
			r.publish("{version: 2, scopes: [{collection: jobs, match: [{record: crew, token: auth.crews}, {record: assignee, token: auth.sub}]}]}")
		},
		"the scopes are narrowed": func(r *rig, _ *device) { r.publish(byAssignee) },
		"the reading goes to another job": func(r *rig, _ *device) {
			r.dispatch(`update jobs j {"crew": "blue"}`)
			r.dispatch(`update readings r {"job_id": "j-bo"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _, _ := twoJobs(t)
			r.dispatch(`create jobs j {"crew": "red"}`, `create readings r {"job_id": "j"}`)
			cleo := r.device("cleo", red)
			cleo.sync()
			leaves(r, cleo)
			r.Fold(depot)
			for _, edit := range []string{`update jobs j {"notes": "Done"}`, `update readings r {"text": "7"}`, `create readings new {"job_id": "j"}`} {
				expect(t, edit, cleo.isTrespassing(edit), false)
			}
			expect(t, "another job", cleo.isTrespassing(`update jobs j-bo {"notes": "Done"}`), true)
		})
	}
}

func TestWorkOnWhatAWrongLensGaveHerOutlastsItsAmendment(t *testing.T) {
	r, _, _ := twoJobs(t)
	teams := func(team string) string {
		return `{version: 3, steps: [{convert: jobs, from: [crew], to: {team: string}, up: {team: 'crew == "B" ? "` + team + `" : crew'}, down: {crew: team}}]}`
	}
	r.migrate(teams("red"))
	r.publish("{version: 3, scopes: [{collection: jobs, match: [{record: team, token: auth.crews}]}]}")
	r.dispatch(`create jobs j {"crew": "B"}`)
	red := map[string]any{"crews": []any{"red"}}
	cleo, newcomer := r.device("cleo", red), r.device("dee", red)
	cleo.sync()
	r.migrate(teams("blue"))
	r.dispatch(`create jobs later {"crew": "B"}`)
	newcomer.sync()
	cleo.sync()
	expect(t, "the job that she had", cleo.isTrespassing(`update jobs j {"notes": "Done"}`), false)
	expect(t, "a later one", cleo.isTrespassing(`update jobs later {"notes": "Done"}`), true)
	expect(t, "a newcomer's", newcomer.isTrespassing(`update jobs j {"notes": "Done"}`), true)
}

func TestANewcomerHasNotHeldWhatHerCrewOnceHad(t *testing.T) {
	for _, wasInTheDepot := range []bool{false, true} {
		r, _, _ := twoJobs(t)
		cleo := r.device("cleo", nil)
		if wasInTheDepot {
			cleo.sync()
		}
		r.dispatch(`create jobs j {"crew": "red"}`)
		r.dispatch(`update jobs j {"crew": "blue"}`)
		cleo.signIn(map[string]any{"crews": []any{"red"}})
		cleo.sync()
		expect(t, "refused", cleo.isTrespassing(`update jobs j {"notes": "Done"}`), true)
	}
}

func TestANewcomerHasNotHeldWhatOnlyFormerScopesGave(t *testing.T) {
	r, _, _ := twoJobs(t)
	r.publish("{version: 1, scopes: [{collection: jobs, match: all}]}")
	r.publish(allRules)
	cleo := r.device("cleo", nil)
	cleo.sync()
	r.publish(byAssignee)
	expect(t, "refused", cleo.isTrespassing(`update jobs j-ana {"notes": "Done"}`), true)
}

func TestWorkFromBeforeLeasesNeedsSomeTraceOfHer(t *testing.T) {
	r, _, _ := twoJobs(t)
	r.Do(depot, func(tx *lead.Tx) { decide.Meet(tx, "cleo", tx.Head()) }) // as release 0.4 did
	r.dispatch(`create jobs begun {"crew": "red"}`, `create jobs red {"crew": "red"}`, `create jobs blue {"crew": "blue"}`)
	r.send(decide.Caller{Subject: "cleo", Author: "old"}, 1, r.ops(1, r.head(), `update jobs begun {"notes": "Begun"}`))
	r.publish(byAssignee)
	cleo := r.device("cleo", map[string]any{"crews": []any{"blue"}})
	cleo.Cursor = r.head()
	expect(t, "a job on which she has worked", cleo.isTrespassing(`update jobs begun {"notes": "Done"}`), false)
	expect(t, "another of that crew's", cleo.isTrespassing(`update jobs red {"notes": "Done"}`), true)
	r.dispatch(`create jobs later {"crew": "red"}`)
	cleo.sync()
	expect(t, "one from after her return", cleo.isTrespassing(`update jobs later {"notes": "Done"}`), true)
	expect(t, "one that her token had under the former scopes", cleo.isTrespassing(`update jobs blue {"notes": "Done"}`), false)
}

func TestANewcomerWhoSendsBeforeSheDownloadsGetsNoTrust(t *testing.T) {
	r, _, _ := twoJobs(t)
	cleo := r.device("cleo", nil)
	cleo.Cursor = r.head()
	expect(t, "her own job", cleo.isTrespassing(`create jobs hers {"assignee": "cleo"}`), false)
	expect(t, "another's", cleo.isTrespassing(`update jobs j-bo {"notes": "Done"}`), true)
}

func TestAFormerWriterToTheWholeSpaceGetsNoTrust(t *testing.T) {
	r, _, _ := twoJobs(t) // which the dispatcher has written, with no download
	tablet := r.device("dispatcher", nil)
	r.send(decide.Caller{Subject: "erp", Author: "erp"}, 1, r.ops(1, r.head(), `create jobs later {"assignee": "bo"}`))
	tablet.sync()
	expect(t, "a job that she has made", tablet.isTrespassing(`update jobs j-bo {"notes": "Done"}`), false)
	expect(t, "another's", tablet.isTrespassing(`update jobs later {"notes": "Done"}`), true)
}

// The backup was taken before she came. The handover has returned ahead of her edit, and the edit that gave her Bo's job is lost.
func TestARestoreThatHasForgottenHerStillTakesHerWork(t *testing.T) {
	r, _, _ := twoJobs(t)
	r.dispatch(`create jobs j {"assignee": "cleo"}`)
	cleo, seen := r.device("cleo", nil), r.head()
	r.dispatch(`update jobs j {"assignee": "bo"}`)
	r.ahead.Store(int64(time.Until(time.UnixMilli(int64(r.NewEpoch())))))
	isRefused := func(id string) bool {
		ops := r.ops(1, seen, `update jobs `+id+` {"notes": "Done"}`)
		return r.send(decide.Caller{Subject: "cleo", Author: cleo.Author, Claims: cleo.claims}, 1, ops)[0].Code != ""
	}
	expect(t, "her own", isRefused("j"), false)
	expect(t, "one that nothing shows her to have had", isRefused("j-bo"), true)
}

func TestAnEditToAChildIsHeldWhileItsParentIsUnclear(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.migrate(`{version: 3, steps: [{create: photos, fields: {url: string, job: {type: ref, to: jobs, on_delete: cascade}, invoice: {type: ref, to: invoices, on_delete: cascade}}}]}`)
	r.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, 3, r.ops(3, r.head(), `create photos p {"job": "j-ana"}`))
	ana.sync()
	expect(t, "held", strings.HasPrefix(ana.edit(3, `update photos p {"url": "a.jpg"}`), "rule scope cannot judge"), true)
}

func TestWorkOnTheWholeSpaceOutlastsTheFirstScopes(t *testing.T) {
	r := newRigWithNoRules(t, machine.Config{})
	r.dispatch(`create jobs before {"assignee": "bo"}`)
	ana := r.device("ana", nil)
	ana.hasHadAll()
	r.publish(allRules)
	r.dispatch(`create jobs after {"assignee": "bo"}`)
	ana.sync()
	expect(t, "a job that she had", ana.isTrespassing(`update jobs before {"notes": "Done"}`), false)
	expect(t, "a later one", ana.isTrespassing(`update jobs after {"notes": "Done"}`), true)
}

func TestALeaseDoesNotCoverWhatHerFormerCrewIsGivenAfterIt(t *testing.T) {
	r, _, _ := twoJobs(t)
	r.dispatch(`create jobs before {"crew": "red"}`)
	cleo := r.device("cleo", map[string]any{"crews": []any{"red"}})
	cleo.sync()
	cleo.signIn(nil)
	r.ahead.Add(int64(48 * time.Hour))
	r.dispatch(`create jobs after {"crew": "red"}`)
	cleo.sync()
	expect(t, "the job that she had", cleo.isTrespassing(`update jobs before {"notes": "Done"}`), false)
	expect(t, "the later one", cleo.isTrespassing(`update jobs after {"notes": "Done"}`), true)
}

func TestFormerScopesDoNotCoverWhatCameAfterThem(t *testing.T) {
	r, _, bo := twoJobs(t)
	r.publish("{version: 1, scopes: [{collection: jobs, match: [{record: notes, token: auth.sub}]}]}")
	r.ahead.Add(int64(48 * time.Hour))
	r.dispatch(`create jobs after {"assignee": "bo"}`)
	bo.sync()
	expect(t, "the job that he had", bo.isTrespassing(`update jobs j-bo {"title": "Done"}`), false)
	expect(t, "the later one", bo.isTrespassing(`update jobs after {"title": "Done"}`), true)
}

func TestSheMayPutBackAChildOfAJobThatHasLeftHer(t *testing.T) {
	r, ana, bo := twoJobs(t)
	r.dispatch(`update jobs j-ana {"assignee": "cleo"}`)
	expect(t, "the removal", ana.edit(1, `delete readings r-ana`), "")
	expect(t, "putting it back", ana.edit(1, `create readings r-ana {"job_id": "j-ana", "text": "7"}`), "")
	expect(t, "taking it", strings.Contains(ana.edit(1, `create readings r-ana {"job_id": "j-bo"}`), "changes who reads"), true)
	expect(t, "a stranger's right guess, and his wrong one", bo.edit(1, `update readings r-ana {"job_id": "j-ana"}`), bo.edit(1, `update readings r-ana {"job_id": "j-x"}`))
}

func TestTheZeroThatShowsForAHiddenFieldIsNotWrittenBack(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.migrate(`{version: 3, steps: [{create: quotes, fields: {job_id: {type: ref, to: jobs, on_delete: cascade}, text: string, sum: {type: int, required: true}}}]}`)
	r.publish(strings.Replace(byAssignee, "version: 1", "version: 3", 1) + "hide: [{collection: quotes, fields: [sum]}]")
	r.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, 3, r.ops(3, r.head(), `create quotes q {"job_id": "j-ana", "sum": 917}`))
	ana.sync()
	save := func(base any, sum string) lens.Code {
		ops := r.ops(3, ana.Cursor, `update quotes q {"sum": `+sum+`, "text": "Sent"}`)
		ops[0].Writes[0].Base = value.MakeDiff(must.Get(value.Encode(base)), ops[0].Writes[0].Value)
		return r.send(decide.Caller{Subject: "ana", Author: ana.Author, Claims: ana.claims}, 3, ops)[0].Code
	}
	expect(t, "a figure that she typed", save(nil, "5"), lens.RuleRefused)
	expect(t, "a zero that she typed over a figure", save(917.0, "0"), lens.RuleRefused)
	expect(t, "the zero on show", save(nil, "0"), "")
	whole, quotes := r.wholeDevice(), r.trans.Catalog().Version(3).Table("quotes")
	whole.sync()
	expect(t, "the sum", whole.Record(quotes.Slot, "q").Last(quotes.Field("sum").Slot).Value.Decode(), any(917.0))
	expect(t, "the text", whole.Record(quotes.Slot, "q").Text(quotes.Field("text").Slot), "Sent")
}

func TestNoRuleLetsHerSearchForAHiddenValue(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.migrate(`{version: 3, steps: [{add: jobs.discount, type: number}]}`)
	r.publish(strings.Replace(byAssignee, "version: 1", "version: 3", 1) + `hide: [{collection: jobs, fields: [pence], unless: auth.role == 'supervisor'}]
rules:
  - {name: cap, collection: jobs, on: [create, update], fields: [discount], allow: "auth.sub == 'owner' || after.discount <= after.pence"}
  - {name: priced, collection: jobs, on: update, fields: [notes], allow: "before.pence != null && after.notes != ''"}`)
	for _, discount := range []string{"1", "99999"} {
		expect(t, "held", strings.HasSuffix(ana.edit(3, `update jobs j-ana {"discount": `+discount+`}`), "a field that is hidden from this user"), true)
	}
	expect(t, "a rule that only asks whether there is a price", ana.edit(3, `update jobs j-ana {"notes": "Done"}`), "")
	expect(t, "her own new job", ana.edit(3, `create jobs new {"pence": 5, "discount": 1}`), "")
	ana.signIn(map[string]any{"role": "supervisor"})
	expect(t, "a supervisor's", ana.edit(3, `update jobs j-ana {"discount": 2}`), "")
}

func TestAWriteToWhatOnlyAMisfitHidesIsHeld(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.migrate(`{version: 3, steps: [{remove: jobs.pence}, {add: jobs.cost, type: int}]}`)
	expect(t, "held", strings.HasPrefix(ana.edit(3, `update jobs j-ana {"cost": 1}`), "rule hide cannot judge"), true)
	expect(t, "refused", strings.HasPrefix(ana.edit(1, `update jobs j-ana {"price": 1}`), "rule hide refuses"), true)
}

func TestHerDeletesConflictNamesNoRecordThatSheCannotRead(t *testing.T) {
	r := newRig(t, machine.Config{})
	r.publish("{version: 1, scopes: [{collection: jobs, match: all}, {collection: readings, match: [{record: text, token: auth.sub}]}]}")
	r.dispatch(`create jobs site {"title": "Mill"}`)
	ana := r.device("ana", nil)
	ana.sync()
	r.dispatch(`create readings Secret {"job_id": "site", "text": "bo"}`)
	expect(t, "her delete", ana.edit(1, `delete jobs site`), "")
	ana.sync()
	conflicts := ana.Record(r.key("jobs", "").Table, "site").Conflicts
	expect(t, "conflicts", len(conflicts), 1)
	expect(t, "what it names", conflicts[0].Below.ID+conflicts[0].Lost.Subject+conflicts[0].Lost.Author, "")
}

func TestScopesThatFollowTheUpgradeTakeWorkFromAQuietSpace(t *testing.T) {
	for _, areScopesLater := range []bool{true, false} {
		r := newRigWithNoRules(t, machine.Config{})
		r.dispatch(`create jobs j {"crew": "red"}`)
		if !areScopesLater {
			r.publish(allRules)
		}
		r.Do(depot, func(tx *lead.Tx) { decide.Meet(tx, "cleo", tx.Head()) }) // as release 0.4 did
		r.upgraded.Store(uint64(r.now().UnixMilli()))
		if areScopesLater {
			r.publish(allRules)
		}
		cleo := r.device("cleo", nil)
		cleo.Cursor = r.head()
		expect(t, "refused", cleo.isTrespassing(`update jobs j {"notes": "Done"}`), !areScopesLater)
	}
}

// A colleague's fetch is answered from the doubt, so that must not pair a token with a time at which she no longer had it.
func TestADoubtHasNoCursorFromAfterItsToken(t *testing.T) {
	r, _, _ := twoJobs(t)
	hash := strings.Repeat("ab", 32)
	r.Do(depot, func(tx *lead.Tx) { files.Put(tx, files.File{Hash: hash, Generation: 1}) })
	cleo := r.device("cleo", map[string]any{"crews": []any{"red"}})
	for i, crew := range []string{"red", "blue"} {
		cleo.signIn(map[string]any{"crews": []any{crew}})
		cleo.sync()
		ops := r.ops(1, r.head()+1000, `create jobs `+crew+` {"assignee": "bo", "notes": "`+hash+`"}`)
		expect(t, "the verdict", r.send(decide.Caller{Subject: "cleo", Author: cleo.Author, Claims: cleo.claims}, 1, ops)[0].Reason, "")
		var doubts files.Doubts
		var claims string
		r.Do(depot, func(tx *lead.Tx) {
			doubts, claims = files.ReadDoubts(tx.View, hash), string((&files.Doubt{Subject: "cleo"}).Claims(tx.View, hash))
		})
		expect(t, "doubts", len(doubts), i+1)
		expect(t, "her claims", claims, string(cleo.claims))
		expect(t, "a cursor from the past", doubts[0].Seen.Position < r.head(), true)
	}
}

func TestAnEditThatWasHeldBeforeTheUpgradeNeedsNoProofOfItsFiles(t *testing.T) {
	for _, isUpgradeLater := range []bool{true, false} {
		r, ana, _ := twoJobs(t)
		hash := strings.Repeat("ab", 32)
		r.Do(depot, func(tx *lead.Tx) { files.Put(tx, files.File{Hash: hash, Generation: 1}) })
		r.upgraded.Store(uint64(r.now().UnixMilli()))
		r.publish(allRules + "rules: [{name: broken, collection: jobs, on: update, allow: 'int(after.assignee) > 0'}]")
		expect(t, "held", strings.HasPrefix(ana.edit(1, `update jobs j-ana {"notes": "`+hash+`"}`), "rule broken cannot judge"), true)
		position := r.head()
		if r.publish(allRules); isUpgradeLater {
			r.upgraded.Store(uint64(r.now().UnixMilli()))
		}
		var release decide.Request
		r.View(depot, func(v *space.View) {
			kept := decide.KeptAt(v, position)
			release = decide.Request{Caller: kept.Caller, AppVersion: 1, Runs: []decide.Run{kept.Again(depot, r.trans, true)}}
		})
		reply := must.Get(decide.DecodeReply(must.Get(r.Leader.Call(t.Context(), shardtest.ID, decide.Method, release.Encode()))))
		expect(t, "the verdict", reply.Outcomes[0].Verdicts[0].Reason, "")
		r.View(depot, func(v *space.View) { expect(t, "believed", len(files.ReadDoubts(v, hash)) == 0, isUpgradeLater) })
	}
}
