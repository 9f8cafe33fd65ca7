package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAForbiddenEditMakesNoSpaceAndLearnsNoNames(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "office", 1, create("x", `{"title": "Pump"}`))
	for _, space := range []string{"north:crew", "north:invented"} {
		run := routing.Run{Run: wire.Run{Space: space, Writer: 1, Seq: 1, Version: 1}, Forbidden: true, Drafts: []decide.Draft{{}}}
		outcomes := must.Get(s.node.Shards.Submit(t.Context(), routing.Submission{Subject: "mallory", Author: "office", Caller: 1, Runs: []routing.Run{run}}))
		if code := outcomes[0].Verdicts[0].Code; code != "forbidden" {
			t.Errorf("in %s it gets %q", space, code)
		}
	}
	s.get("/v1/admin/spaces").says("north:crew").omits("invented")
}

func TestOnlyTheVersionsInUseBindARecordToItsParent(t *testing.T) {
	t.Parallel()
	const cascade = "{alter: visits.job, on_delete: cascade}"
	for name, c := range map[string]struct {
		onDelete, step, then string
		isBound              bool
	}{
		"the new version cascades":          {"keep", cascade, "", true},
		"that version was rolled back":      {"keep", cascade, "rollback 2", false},
		"only a retired version cascades":   {"cascade", "{alter: visits.job, on_delete: keep}", "retire 1", false},
		"only a retired version has either": {"cascade", "{drop: visits}", "retire 1", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, spaces := startTwoVersions(t, `{create: jobs}, {create: visits, fields: {note: string, job: {type: ref, to: jobs, on_delete: `+c.onDelete+`}}}`, c.step), crews(t)
			ana, version := s.desk("ana", spaces[0]), "2"
			for _, id := range []string{"erased", "moved"} {
				ana.send(1, op("create", "jobs", id, `{}`), op("create", "visits", id, fmt.Sprintf(`{"job": %q, "note": "of %[1]s"}`, id))).verdicts("applied", "applied")
			}
			if verb, number, ok := strings.Cut(c.then, " "); ok {
				if s.do("POST", "/v1/admin/catalog/"+verb, `{"version": `+number+`}`).has(`{}`); number == version {
					version = "1"
				}
			}
			s.do("POST", "/v1/spaces/"+spaces[0]+"/records/jobs/erased/erase?version="+version, "").has(`{}`)
			s.do("POST", "/v1/spaces/"+spaces[0]+"/records/jobs/moved/move?version="+version, fmt.Sprintf(`{"to": %q}`, spaces[1])).has(`{}`)
			isErased := !strings.Contains(string(s.get("/v1/spaces/"+spaces[0]+"/log").body), "of erased")
			if hasMoved := strings.Contains(string(s.get("/v1/spaces/"+spaces[1]+"/log").body), "visits"); isErased != c.isBound || hasMoved != c.isBound {
				t.Errorf("one visit is erased: %t, and the other has moved: %t", isErased, hasMoved)
			}
		})
	}
}

func TestAReferenceToAnErasedIDIsNoParent(t *testing.T) {
	t.Parallel()
	s, spaces := startWith(t, version(1, `{create: customers}, {create: inspections, fields: {title: string, customer: {type: ref, to: customers, on_delete: cascade}}}`)), crews(t)
	s.desk("ana", spaces[0]).send(1, op("create", "customers", "c", `{}`))
	s.do("POST", "/v1/spaces/"+spaces[0]+"/records/customers/c/erase?version=1", "").has(`{}`)
	s.desk("bo", spaces[1]).send(1, create("x", `{"customer": "c"}`)).verdicts("applied")
	s.tour("x", spaces[1], spaces[0])
	s.desk("cy", spaces[0]).send(1, update("x", `{"title": "Pump", "customer": "c"}`)).verdicts("applied")
	s.tour("x", spaces[0], spaces[2])
	s.job(spaces[2], "x", 1).has(`{"title": "Pump"}`)
}

func TestACreateBelowAnErasedParentErasesNoRecordThatHasMovedAway(t *testing.T) {
	t.Parallel()
	s, spaces := start(t, quickErasure), crews(t)
	ana := s.desk("ana", spaces[0])
	ana.send(1, create("gone", `{"title": "a"}`), create("x", `{"title": "b"}`), photo("p", "x", ""))
	s.erase(spaces[0], "gone").has(`{}`)
	s.tour("x", spaces[:2]...)
	ana.send(1, photo("p", "gone", "")+","+update("gone", `{"notes": "n"}`)).verdicts("record_erased")
	s.erase(spaces[0], "gone").has(`{}`)
	s.tour("x", spaces[1], spaces[0])
	s.erase(spaces[0], "gone").has(`{}`)
	s.job(spaces[0], "x", 1).has(`{"photos": [{"url": "p"}]}`)
}

func TestADeleterIsToldOfAHeldEditThatItsDeleteHides(t *testing.T) {
	t.Parallel()
	s := start(t)
	ana, bo := s.desk("ana", "north:crew"), s.desk("bo", "north:crew")
	ana.send(1, create("x", `{"title": "Pump"}`))
	s.publishRules(5, `{name: broken, collection: inspections, on: [update], allow: int(after.title) > 0}`).has(`{}`)
	ana.send(1, update("x", `{"notes": "Rust"}`)).verdicts("rule_undecided")
	bo.look().send(1, op("delete", "inspections", "x", "")).verdicts("applied")
	s.publishRules(5).has(`{}`)
	s.awaitHeld(0)
	bo.keep(1, s.conflictKeys(bo.space)[0], model.Lost).verdicts("applied")
	s.job(bo.space, "x", 1).has(`{"notes": "Rust"}`)
}

// A device that has been away keeps the files from being collected, long after all that named them has expired.
func TestAnErasureFindsARecordsFilesHoweverLongAgoTheyWereNamed(t *testing.T) {
	t.Parallel()
	s := start(t, briefRetention, func(c *node.Config) { c.Files.Store, c.LogBytes = filestore.Dir{Path: t.TempDir()}, 1 })
	ana, refs := s.desk("ana", "north:crew"), map[string]string{}
	for _, name := range []string{"replaced", "rejected", "another's"} {
		refs[name] = ana.upload(ana.space, name)
	}
	titled := func(name string) string { return fmt.Sprintf(`{"title": %q}`, refs[name]) }
	ana.send(1, create("x", titled("replaced")), update("x", titled("rejected"))+","+update("missing", `{}`), update("x", `{"title": ""}`),
		create("y", titled("another's")), update("y", `{"title": ""}`))
	away := census.Sighting{Author: "tablet", Time: time.Now(), Spaces: []uint32{census.Tag(ana.space)}}
	must.Do(t, census.Record(t.Context(), s.node.Leader, away.Home(2), []census.Sighting{away}))
	for i := 0; strings.Contains(string(s.get(crew+"/log").body), "sha256"); i++ {
		ana.send(1, update("y", fmt.Sprintf(`{"notes": "%20000d"}`, i)))
	}
	s.awaitRetention(ana.space)
	s.erase(ana.space, "x").has(`{}`)
	for name, ref := range refs {
		if got := s.get(crew + "/files/" + strings.Split(ref, ":")[1]); name == "another's" {
			got.says(name)
		} else {
			got.fails(model.Erased)
		}
	}
}

func TestTheGoClientCanCutOffTheWritersOfAJobThatItMoves(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	s.desk("office", spaces[0]).send(1, create("x", `{"title": "Pump"}`))
	office := s.tablet(1, client.NewMemory(), spaces[0])
	contractor := s.as(auth.Grant{Subject: "ana", Write: spaces[:1]}).tablet(1, client.NewMemory(), spaces[0])
	late := must.Get(contractor.Space(spaces[0]).Update("inspections", "x", map[string]any{"title": "Late"}))
	office.Connect()
	must.Do(t, office.Space(spaces[0]).Move(t.Context(), "inspections", "x", spaces[1], client.CutOff))
	if contractor.Connect(); must.Get(late.Wait(t.Context())).Code != "forbidden" {
		t.Error("the late edit is not forbidden")
	}
	s.job(spaces[1], "x", 1).has(`{"title": "Pump"}`)
	s.get("/v1/spaces/" + spaces[1] + "/rejections").says("Late")
}
