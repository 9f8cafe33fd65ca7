package api_test

import (
	"cmp"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestPagesHoldEveryRecordOnce(t *testing.T) {
	t.Parallel()
	s := start(t)
	ids := []string{".", "..", "a b", "a&b=c", "a/b", "a/history", "b", "c", "é%"}
	var ops []string
	for _, id := range append(ids, "bb", "ü") {
		ops = append(ops, create(id, `{"title": "x"}`))
	}
	s.write(1, "w", 1, strings.Join(ops, ","),
		op("delete", "inspections", "bb", "")+","+op("delete", "inspections", "ü", "")).
		verdicts("applied", "applied")

	for _, parameter := range []string{"after", "cursor"} {
		var got []string
		pages := 0
		for after := new(string); after != nil; pages++ {
			path := crew + "/records/inspections?version=2&limit=3&" + parameter + "=" + url.QueryEscape(*after)
			page := decode[model.Records](s.get(path).has(`{}`).body)
			for _, record := range page.Records {
				got = append(got, record["id"].(string))
			}
			after = page.Next
		}
		if !slices.Equal(got, ids) || pages != 3 {
			t.Errorf("got %q in %d pages, want %q in 3", got, pages, ids)
		}
	}
	for _, id := range ids {
		if record, at, err := s.client().Record(t.Context(), "north:crew", "inspections", id, 1); record["id"] != id ||
			at.Cursor.Position != 2 {
			t.Errorf("%q: got %v at %v, %v", id, record, at, err)
		}
	}
}

func TestWhatIsNotThere(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i1", `{"title": "x", "photos": [{"id": "p1"}]}`), op("delete", "inspections", "i1", "")).
		verdicts("applied", "applied")

	for _, record := range []string{"inspections/i1", "inspections/i2", "photos/p1"} {
		a := s.get(crew + "/records/" + record + "?version=4").fails(model.NoRecord)
		if cursor := must.Get(model.ParseCursor(a.header.Get(model.CursorHeader))); cursor.Position != 2 {
			t.Errorf("%s: the cursor is %v, want position 2", record, cursor)
		}
	}
	s.get(crew + "/records/photos?version=4").has(`{"records": []}`)
	s.get("/v1/spaces/south:nobody/records/photos?version=4").has(`{"records": [], "next": null}`)
	s.get(crew + "/records/photos?version=1").fails(model.NoCollection)
	s.get(crew + "/records/photos?version=9").fails(model.Unpublished)
	s.get(crew + "/records/photos").fails(model.BadRequest)
	s.get(crew + "/records/photos?version=4&limit=0").fails(model.BadRequest)
	s.get(crew + "/records/inspections/i2/history?version=4").fails(model.NoRecord)

	s.write(4, "w", 3, op("restore", "inspections", "i1", "")).verdicts("applied")
	s.get(crew + "/records/photos/p1?version=4").has(`{"inspection_id": "i1"}`)
}

func TestAnAmendmentRepairsEveryRead(t *testing.T) {
	t.Parallel()
	s := start(t)
	client, files := s.client(), must.Get(admin.LoadFiles(fernhollow+"incident/006-bad.yaml",
		fernhollow+"incident/006-amended.yaml"))
	must.Get(client.Publish(t.Context(), files[0]))
	s.write(1, "old", 1, create("i1", `{"title": "x", "location": "53.5,-1.25"}`),
		create("i2", `{"title": "y", "location": "unknown"}`))
	s.write(6, "new", 1, update("i1", `{"lat": 54.25}`)).verdicts("applied")
	s.get(crew + "/records/inspections/i1?version=1").has(`{"location": "53.5,54.25"}`)

	t.Log("a field on which a lens fails is named, with what was written")
	got := s.get(crew + "/records/inspections/i2?version=6").has(`{"lat": null}`).header.Get(model.UntranslatedHeader)
	if got != "lat, lon" {
		t.Errorf("untranslated: got %q", got)
	}
	s.get(crew + "/records/inspections?version=6").has(`{"untranslated": {"i2": [{"written": [{"value": "unknown"}]}, {}]}}`)

	must.Get(client.Rollback(t.Context(), 6, &files[1]))
	s.get(crew + "/records/inspections/i1?version=1").has(`{"location": "54.25,-1.25"}`)
	s.get(crew + "/changes?version=1&after=2&follow=false&limit=1").has(`{"ops": [{"set": {"location": "54.25,-1.25"}}]}`)
	s.get("/v1/catalog").has(`{"head": 5, "versions": [{}, {}, {}, {}, {"withdrawn": false}, {"withdrawn": true, "amended": true}]}`)
	s.write(6, "new", 2, update("i1", `{"depth_m": 2}`)).verdicts("applied")
	s.get(crew + "/records/inspections/i1?version=5").has(`{"depth_cm": 200}`)
}

func TestHistoryShowsWhatWasOverwritten(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(2, "ana", 1, create("i1", `{"title": "x", "city": "Leeds", "photos": [{"id": "p1", "url": "a.jpg"}]}`))
	seen := s.get(crew + "/records/inspections/i1?version=1").header.Get(model.CursorHeader)
	s.write(5, "bo", 1, create("i2", `{"title": "another"}`), update("i1", `{"site": {"city": "York"}, "priority": 1}`))
	s.do("POST", crew+"/edits", fmt.Sprintf(`{"version": 1, "writer": "cy", "edits": [{"seq": 1, "seen": %q, "ops": [%s]}]}`,
		seen, update("i1", `{"title": "y", "address": "1 Low St, Hull, HU1"}`))).verdicts("applied")
	s.write(5, "bo", 3, op("delete", "inspections", "i1", ""))

	whole := s.get(crew + "/records/inspections/i1/history?version=2").has(`{"complete": true, "next": null,
		"history": [
			{"position": 1, "author": "ana", "version": 2, "written": {"op": "create", "id": "i1"}},
			{"position": 1, "translated": {"collection": "inspections.photos", "parent": "i1"}},
			{"position": 3, "version": 5, "written": {"set": {"site": {"city": "York"}}},
				"translated": {"set": {"city": "York"}}, "previous": {"city": "Leeds", "priority": 3}},
			{"position": 4, "version": 1, "translated": {"set": {"street": "1 Low St", "city": "Hull"}},
				"previous": {"title": "x", "city": "York"},
				"overwritten": [{"author": "ana", "written": {"set": {"title": "x"}}},
					{"author": "bo", "version": 5, "written": {"set": {"site": {"city": "York"}}}}]},
			{"position": 5, "written": {"op": "delete"}}],
		"conflicts": [
			{"lost": {"author": "ana", "value": "Leeds"}, "won": {"author": "bo"}},
			{"fields": ["city"], "lost": {"author": "bo", "set": {"city": "York"}}, "won": {"author": "cy", "set": {"city": "Hull"}}},
			{"kind": "delete", "lost": {"author": "cy"}, "won": {"author": "bo"}, "work": [{"set": {"title": "y", "address": "1 Low St, Hull, HU1"}}]},
			{"kind": "delete", "fields": [], "lost": {"author": "ana", "position": 1}, "won": {"author": "bo"}, "work": [{"collection": "inspections", "id": "i1"}]},
			{"kind": "delete", "lost": {"author": "ana"}, "work": [{"collection": "inspections.photos", "id": "p1"}]}]}`)
	s.get(crew + "/conflicts?version=1&after=3&limit=1").has(`{"conflicts": [{"won": {"author": "cy"}}]}`)
	s.get(crew + "/conflicts?version=1&limit=1").has(`{"conflicts": [{"won": {"author": "bo"}}]}`)

	var events []model.Event
	var conflicts []model.Conflict
	for after := (&model.Cursor{}); after != nil; {
		page := decode[model.History](s.get(crew +
			"/records/inspections/i1/history?version=2&limit=1&after=" + after.String()).body)
		events, conflicts, after = append(events, page.History...), append(conflicts, page.Conflicts...), page.Next
	}
	want := decode[model.History](whole.body)
	if !reflect.DeepEqual(events, want.History) || !reflect.DeepEqual(conflicts, want.Conflicts) {
		t.Errorf("in pages: got %+v and %+v\nwant %+v", events, conflicts, want)
	}
}

func TestAHistoryInPagesListsEachRejectedEditOnce(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "ana", 1, create("i1", `{"title": "x"}`))
	bo := s.desk("bo", "north:crew").look()
	s.write(1, "ana", 2, op("delete", "inspections", "i1", ""))
	bo.send(1, update("i1", `{"title": "a"}`), update("i1", `{"title": "b"}`), update("i1", `{"title": "c"}`))
	var listed []uint64
	for after := (&model.Cursor{}); after != nil; {
		page := decode[model.History](s.get(crew + "/records/inspections/i1/history?version=1&limit=1&after=" + after.String()).has(`{"conflicts": []}`).body)
		for _, j := range page.Rejected {
			listed = append(listed, j.Position)
		}
		after = page.Next
	}
	if !slices.Equal(listed, []uint64{3, 4, 5}) {
		t.Errorf("the pages list the edits at %v", listed)
	}
}

// Two writers correct their own parts of an address by turns, and every tenth time Bo corrects Ana's too.
func TestTheConflictsOfALongChainAreListedInPages(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "office", 1, create("i1", `{"title": "x", "address": "a0, c, b0"}`))
	desks := []*desk{s.desk("ana", "north:crew").look(), s.desk("bo", "north:crew").look()}
	saw := []string{"a0, c, b0", "a0, c, b0"}
	for turn := 1; turn <= 50; turn++ {
		for who, address := range []string{fmt.Sprintf("a%d, c, b0", turn), fmt.Sprintf("a%d, c, b%d", 100*(turn/10), turn)} {
			desks[who].send(1, fmt.Sprintf(`{"op": "update", "collection": "inspections", "id": "i1", "set": {"address": %q}, "base": {"address": %q}}`,
				address, saw[who])).verdicts("applied")
			saw[who] = address
		}
	}
	whole := decode[model.Conflicts](s.get(crew + "/conflicts?version=2&limit=1000").has(`{"next": null}`).body).Conflicts
	var paged []model.Conflict
	for after := (&model.Cursor{}); after != nil; {
		page := decode[model.Conflicts](s.get(crew + "/conflicts?version=2&limit=1&after=" + after.String()).has(`{}`).body)
		paged, after = append(paged, page.Conflicts...), page.Next
	}
	if !reflect.DeepEqual(paged, whole) || len(whole) == 0 || whole[len(whole)-1].Lost.Set["street"] != "a50" {
		t.Errorf("there are %d conflicts, and %d in pages", len(whole), len(paged))
	}
}

func TestATrimmedLogSaysSo(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *node.Config) { c.LogBytes = 1 })
	s.write(2, "ana", 1, create("i1", `{"title": "first", "street": "5 High St", "notes": "kept"}`))
	s.write(2, "bo", 1, update("i1", `{"title": "second"}`))
	// Enough to make a fold due, and then enough behind it for all that to be trimmed.
	filler := slices.Repeat([]string{create("filler", `{"title": "x"}`)}, 8192)
	s.write(1, "filler", 1, filler...)
	var log model.Log
	eventually(t, "the log to be trimmed", func() bool {
		log = decode[model.Log](s.get(crew + "/log?limit=1").body)
		return log.Floor >= 2
	})
	if log.Edits[0].Position != log.Floor+1 {
		t.Errorf("the log starts at %d, and is trimmed through %d", log.Edits[0].Position, log.Floor)
	}
	s.write(2, "ana", 2, update("i1", `{"city": "Leeds"}`), update("i1", `{"street": "1 Low St"}`))

	problem := decode[model.Problem](s.get(crew + "/changes?version=1&after=1").fails(model.Trimmed).body)
	if problem.Oldest.Position < log.Floor {
		t.Errorf("the oldest cursor is %v, and the floor was %d", problem.Oldest, log.Floor)
	}
	s.get(crew + "/records/inspections/i1/history?version=1").has(`{"complete": false,
		"earlier": [{"author": "ana", "written": {"set": {"notes": "kept"}}}, {"author": "bo", "written": {"set": {"title": "second"}}}],
		"history": [{"translated": {"inexact": null, "set": {"address": "5 High St, Leeds"}}}, {"translated": {"inexact": null, "set": {"address": "1 Low St, Leeds"}}}],
		"conflicts": [{"lost": {"value": "first"}, "won": {"value": "second"}}]}`)
}

func TestSpacesAndExportCoverEveryShard(t *testing.T) {
	t.Parallel()
	s := start(t)
	var want []string
	for i := range 9 {
		space := fmt.Sprintf("g%d:crew", i)
		want = append(want, space)
		s.submit(space,
			model.Edits{Version: 1, Writer: "w", Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{
				{Op: "create", Collection: "inspections", ID: "i1",
					Set: map[string]any{"title": space, "photos": []any{map[string]any{}}}},
			}}}})
	}
	var listed []string
	shards := map[uint32]bool{}
	for after := new(string); after != nil; {
		page := decode[model.Spaces](s.get("/v1/admin/spaces?limit=2&after=" + *after).body)
		for _, space := range page.Spaces {
			listed, shards[space.Shard] = append(listed, space.Name), true
		}
		after = page.Next
	}
	if slices.Sort(listed); !slices.Equal(listed, want) || len(shards) != 2 {
		t.Errorf("got %v in shards %v, want %v in both", listed, shards, want)
	}

	// Version 1 has the photo inside its inspection, and version 4 beside it.
	for query, lines := range map[string]int{"version=1": 9, "version=4": 18,
		"version=4&space=g3:crew": 2, "version=4&space=no:body": 0} {
		if a := s.get("/v1/admin/export?" + query); a.status != 200 || strings.Count(string(a.body), "\n") != lines {
			t.Errorf("%s: got %d %s, want %d lines", query, a.status, a.body, lines)
		}
	}
}

func TestDeletedRecordsOfACollectionThatIsMadeFromOthers(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: calls, fields: {note: string}}, {create: visits, fields: {note: string}},
		{create: jobs, fields: {who: string, guests: {type: array, of: {id: string}}}}`,
		`{union: [calls, visits], into: meetings, by: kind}, {extract: jobs.guests, into: guests, parent: job},
		{extract: jobs, key: who, into: people, reference: person}`)
	s.write(1, "w", 1, op("create", "calls", "a", `{}`), op("create", "visits", "a", `{}`), op("create", "calls", "b", `{}`),
		op("create", "calls", "c", `{}`), op("delete", "visits", "a", ""), op("delete", "calls", "c", ""),
		op("create", "jobs", "live", `{"who": "Cy", "guests": [{"id": "1"}, {"id": "2"}]}`),
		op("create", "jobs", "gone", `{"guests": [{"id": "1"}, {"id": "3"}]}`), op("delete", "jobs", "gone", ""),
		op("create", "jobs", "other", `{"who": "Di"}`)).omits("rejected")
	s.write(2, "x", 1, op("delete", "people", "Cy", ""), op("delete", "people", "Di", "")).verdicts("applied", "applied")
	s.write(1, "y", 1, op("create", "jobs", "later", `{"who": "Di"}`)).verdicts("applied")

	for collection, want := range map[string][]string{"meetings": {"a@visits", "c"}, "guests": {"1@gone", "3"}, "people": {"Cy"}} {
		path := crew + "/records/" + collection
		var got []string
		for after := new(string); after != nil; {
			page := decode[model.Records](s.get(path + "?version=2&deleted=true&limit=1&after=" + *after).body)
			for _, record := range page.Records {
				got = append(got, record["id"].(string))
			}
			after = page.Next
		}
		if !slices.Equal(got, want) {
			t.Errorf("the deleted %s are %v, and not %v", collection, got, want)
		}
		for _, id := range want {
			if answer := s.get(path + "/" + id + "?version=2&deleted=true"); answer.status != 200 {
				t.Errorf("%s/%s: %s", collection, id, answer.body)
			}
		}
		for _, live := range decode[model.Records](s.get(path + "?version=2").body).Records {
			s.get(fmt.Sprint(path, "/", live["id"], "?version=2&deleted=true")).says("not among those that are deleted")
		}
	}
	s.write(2, "z", 1, op("restore", "meetings", "a@visits", "")).verdicts("applied")
	s.get(crew + "/records/meetings?version=2&deleted=true").omits("a@visits")
}

func TestRejectionsAreListedInTheOrderOfTheLog(t *testing.T) {
	t.Parallel()
	s := start(t)
	want := []string{"e", "b", "d", "a", "c", "b", "a"}
	sent := map[string]int{}
	for _, writer := range want {
		sent[writer]++
		s.write(1, writer, sent[writer], op("update", "inspections", "missing", `{"notes": "x"}`)).verdicts("record_missing")
	}
	var got []string
	for after := new(string); after != nil; {
		page := decode[model.Rejections](s.get(crew + "/rejections?limit=2&after=" + *after).body)
		for _, j := range page.Rejections {
			got = append(got, j.Author)
		}
		after = page.Next
	}
	if !slices.Equal(got, want) {
		t.Errorf("the writers are %v, and not %v", got, want)
	}
}

func TestTheHistoryOfARecordOfAUnionSaysWhatItsFieldsHeld(t *testing.T) {
	t.Parallel()
	s := startWithSteps(t, `{create: calls, fields: {who: string}}, {create: emails, fields: {who: string}}`, `{union: [calls, emails], into: contacts, by: kind}`)
	s.write(2, "office", 1, op("create", "contacts", "a", `{"kind": "calls", "who": "Ada"}`), op("update", "contacts", "a", `{"who": "Al"}`))
	s.get(crew + "/records/contacts/a/history?version=2").says(`"previous":{"who":"Ada"}`)
}

// An old app changes two photos in one write, and then only the second. Another job's photo has the first one's id.
func TestTheHistoryOfAnItemHasItsOwnChange(t *testing.T) {
	t.Parallel()
	s, space := startWithChosenIDs(t), crews(t)[0]
	s.createJob(space, "j", "p", "q")
	ana := s.syncedDesk("ana", space)
	for _, caption := range []string{"Quay", "Wharf"} {
		ana.send(1, op("update", "jobs", "j", `{"photos": [{"id": "p", "caption": "Pump"}, {"id": "q", "caption": "`+caption+`"}]}`)).verdicts("applied")
	}
	history := func(id string) answer {
		return s.get("/v1/spaces/" + space + "/records/photos/" + id + "/history?version=2")
	}
	history("p").says(`"set":{"caption":"Pump"}`).omits(`"set":{"caption":"Wharf"}`)
	history("q").says(`"previous":{"caption":"Quay"}`)
	ana.send(1, op("create", "jobs", "k", `{"photos": [{"id": "p"}]}`)).verdicts("applied")
	history("p@j").says(`"set":{"caption":"Pump"}`)
}

func TestForbiddenEditsAreListedFirstAndInPages(t *testing.T) {
	t.Parallel()
	s := start(t)
	missing := update("missing", `{"notes": "x"}`)
	s.write(1, "w", 1, missing).verdicts("record_missing")
	for _, name := range []string{"ana", "bob", "eve"} {
		if name != "eve" { // who is a stranger, and is not listed
			s.as(auth.Grant{Subject: name, Write: []string{"*"}}).write(1, "earlier-"+name, 1, create(name, `{"title": "Pump"}`)).verdicts("applied")
		}
		s.as(auth.Grant{Subject: name, Read: []string{"*"}}).write(2, name, 1, missing, missing).verdicts("forbidden", "forbidden")
	}
	after := ""
	for _, want := range []string{`{"author": "ana", "version": 2, "count": 2, "position": null, "ops": null}`, `{"author": "bob"}`, `{"author": "w", "position": 1}`} {
		page := decode[model.Rejections](s.get(crew + "/rejections?limit=1&after=" + after).has(`{"rejections": [` + want + `]}`).body)
		after = *cmp.Or(page.Next, new("the end"))
	}
	if after != "the end" {
		t.Errorf("the last page goes on at %s", after)
	}
	s.get(crew + "/rejections?after=soon").fails(model.BadRequest)
}

func TestALaterPageOfAnExpiredHistoryMakesUpNoPreviousValue(t *testing.T) {
	t.Parallel()
	start(t, briefRetention).scene("a title", func(s scene) {
		s.ana.send(1, create("j", `{"title": "Pump"}`))
		after := s.office.look().seen
		s.ana.send(1, update("j", `{"title": "Valve"}`))
		s.awaitRetention(s.space)
		path := "/v1/spaces/" + s.space + "/records/inspections/j/history?version=1"
		s.get(path).has(`{"history": [{}, {"previous": {"title": "Pump"}}]}`)
		s.get(path + "&after=" + after).has(`{"history": [{"translated": {"inexact": true}}]}`).omits("previous")
	})
}

func TestAnAnswerNamesItsCluster(t *testing.T) {
	t.Parallel()
	s := start(t)
	got, want := s.get(crew+"/log").header.Get("Shapeshift-Cluster"), s.node.Shards.Translator().Catalog().Cluster()
	if got != fmt.Sprint(want) || want == 0 {
		t.Errorf("it names %q, and the cluster is %d", got, want)
	}
}
