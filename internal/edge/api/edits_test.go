package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestEditsAreReadAtEveryVersion(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "office", 1, create("i1", `{"title": "Valve 4", "address": "5 High St, Leeds, LS1", "status": "wip"}`)+
		`,{"op": "create", "collection": "inspections.photos", "id": "p1", "parent": "i1", "set": {"url": "a.jpg"}}`,
	).has(`{"verdicts": [{"seq": 1, "status": "applied"}]}`)
	s.write(5, "tablet", 1, update("i1", `{"site": {"city": "York"}}`)).verdicts("applied")

	s.get(crew + "/records/inspections/i1?version=1").has(
		`{"id": "i1", "address": "5 High St, York, LS1", "status": "wip", "photos": [{"id": "p1", "url": "a.jpg"}]}`)
	s.get(crew + "/records/inspections/i1?version=3").has(`{"city": "York", "status": "in_progress", "priority": 3}`)
	s.get(crew + "/records/photos?version=5").has(`{"records": [{"id": "p1", "inspection_id": "i1"}], "next": null}`)
}

func TestABadEditIsAVerdictAndHoldsUpNothing(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i1", `{"title": "first"}`), create("gone", `{"title": "x"}`),
		op("delete", "inspections", "gone", "")).
		verdicts("applied", "applied", "applied")
	notes := func(json string) string { return update("i1", `{"title": "spoilt", "notes": `+json+`}`) }

	seq := 4
	for name, c := range map[string]struct{ ops, code string }{
		"a lone high surrogate": {notes(`"a\ud83db"`), "invalid"},
		"a long integer":        {update("i1", `{"pressure_psi": 1234567890123456789}`), "invalid"},
		"a lone low surrogate":  {notes(`"\udc00"`), "invalid"},
		"two high surrogates":   {notes(`"\ud83d\ud83d"`), "invalid"},
		"a surrogate in an id": {
			`{"op": "create", "collection": "inspections", "id": "\ud800", "set": {"title": "x"}}`, "invalid",
		},
		"bytes that are not UTF-8": {notes("\"\xff\""), "invalid"},
		"the wrong type":           {notes(`4`), "invalid"},
		"a number out of range":    {update("i1", `{"depth_cm": 1e999}`), "invalid"},
		"deep nesting":             {notes(strings.Repeat("[", 500) + strings.Repeat("]", 500)), "invalid"},
		"a later version's field":  {update("i1", `{"city": "York"}`), "invalid"},
		"an unknown collection":    {op("create", "valves", "v", `{}`), "invalid"},
		"an unknown op":            {op("upsert", "inspections", "i1", `{}`), "invalid"},
		"a misspelt key":           {`{"op": "update", "collection": "inspections", "id": "i1", "sett": {}}`, "invalid"},
		"an increment":             {`{"op": "update", "collection": "inspections", "id": "i1", "increment": {"depth_cm": 1}}`, "invalid"},
		"an op that is no object":  {`7`, "invalid"},
		"no ops":                   {``, "invalid"},
		"null for a required one":  {update("i1", `{"title": null}`), "invalid"},
		"a missing record":         {notes(`"x"`) + "," + update("nobody", `{"notes": "x"}`), "record_missing"},
		"a deleted record":         {update("gone", `{"notes": "x"}`), "record_deleted"},
		"too many bytes":           {notes(`"` + strings.Repeat("x", wire.MaxEditBytes) + `"`), "too_large"},
		"far too many bytes":       {notes(`"` + strings.Repeat("x", 9*wire.MaxEditBytes) + `"`), "too_large"},
		"too many ops":             {strings.Repeat(notes(`"x"`)+",", lens.MaxOps) + notes(`"x"`), "too_large"},
	} {
		t.Log(name)
		behind := update("i1", fmt.Sprintf(`{"fax": %q}`, name))
		first := s.write(1, "w", seq, c.ops, behind).verdicts(c.code, "applied")
		s.write(1, "w", seq, c.ops, behind).has(string(first.body))
		s.get(crew + "/records/inspections/i1?version=1").has(fmt.Sprintf(`{"title": "first", "notes": null, "fax": %q}`,
			name))
		seq += 2
	}

	s.write(1, "w", seq, update("i1", `{"notes": "\ud83d\ude00 \\ud800 \u0000 \ufffd"}`)).verdicts("applied")
	s.get(crew + "/records/inspections/i1?version=1").has(`{"notes": "😀 \\ud800 \u0000 \ufffd"}`)
}

func TestNumbers(t *testing.T) {
	t.Parallel()
	s := start(t)
	first := create("i1", `{"title": "a", "depth_cm": 10}`)
	s.write(1, "w", 2, first).fails(model.Gap).holds(`{"next": 1}`)
	s.write(1, "w", 1, first, update("i2", `{"title": "b"}`)).verdicts("applied", "record_missing")

	t.Log("a repeat gets its first verdict, however it is spelt and whatever has happened since")
	s.write(1, "other", 1, create("i2", `{"title": "now it exists"}`),
		update("i1", `{"title": "later"}`)).verdicts("applied", "applied")
	respelt := `{"set":{"depth_cm":1.0e1,"title":"\u0061"},"id":"i1","collection":"inspections","op":"create"}`
	s.write(1, "w", 1, respelt, update("i2", `{"title": "b"}`), update("i2", `{"notes": "c"}`)).
		verdicts("applied", "record_missing", "applied")
	s.get(crew + "/records/inspections?version=1").has(`{"records": [{"title": "later"}, {"title": "now it exists", "notes": "c"}]}`)

	t.Log("a used number with other content or another version decides nothing")
	s.write(1, "w", 3, update("i2", `{"notes": "other"}`),
		update("i2", `{"notes": "d"}`)).fails(model.NumberUsed).holds(`{"next": 4}`)
	s.write(2, "w", 3, update("i2", `{"notes": "c"}`)).fails(model.NumberUsed).holds(`{"next": 4}`)

	t.Log("a gap inside a request stops it there")
	s.do("POST", crew+"/edits",
		fmt.Sprintf(`{"version": 1, "writer": "w", "edits": [{"seq": 4, "ops": [%s]}, {"seq": 6, "ops": [%s]}]}`,
			update("i2", `{"notes": "e"}`), update("i2", `{"notes": "f"}`)),
	).fails(model.Gap).holds(`{"next": 5, "verdicts": [{"seq": 4, "status": "applied"}]}`)
	s.get(crew + "/records/inspections/i2?version=1").has(`{"notes": "e"}`)
}

func TestARetiredCallerDeliversItsEditsOnceUpgraded(t *testing.T) {
	t.Parallel()
	s := start(t)
	early, late := create("i1", `{"title": "a"}`), update("i1", `{"address": "1 Low St, Hull, HU1"}`)
	s.write(1, "w", 1, early).verdicts("applied")
	s.do("POST", "/v1/admin/catalog/retire", `{"version": 1}`).has(`{"results": [{"changed": true}]}`)

	s.write(1, "w", 2, late).fails(model.UpgradeRequired)
	s.write(1, "w", 2).fails(model.UpgradeRequired)
	s.get(crew + "/records/inspections/i1?version=1").fails(model.UpgradeRequired)
	s.do("POST", crew+"/edits", fmt.Sprintf(`{"version": 5, "writer": "w", "edits": [
		{"seq": 1, "version": 1, "ops": [%s]}, {"seq": 2, "version": 1, "ops": [%s]}, {"seq": 3, "ops": [%s]}]}`,
		early, late, update("i1", `{"site.postcode": "HU2"}`)),
	).verdicts("applied", "applied", "applied")

	s.get(crew + "/records/inspections/i1?version=2").has(`{"city": "Hull", "postcode": "HU2"}`)
	s.get(crew + "/log").has(`{"edits": [{"version": 1, "revision": 5}, {"version": 1, "revision": 6}, {"version": 5}]}`)
	s.get("/v1/admin/export?version=1").has(`{"record": {"address": "1 Low St, Hull, HU2"}}`)
}

func TestARequestThatCannotBeReadDecidesNothing(t *testing.T) {
	t.Parallel()
	s := start(t)
	good := `{"seq": 1, "ops": [` + create("i1", `{"title": "a"}`) + `]}`
	for body, kind := range map[string]model.Kind{
		``:   model.BadRequest,
		`[]`: model.BadRequest,
		`{"version": 1, "writer": "w", "edits": [` + good:                                                model.BadRequest,
		`{"version": "1", "writer": "w", "edits": [` + good + `]}`:                                       model.BadRequest,
		`{"writer": "w", "edits": [` + good + `]}`:                                                       model.BadRequest,
		`{"version": 1, "edits": [` + good + `]}`:                                                        model.BadRequest,
		`{"version": 1, "writer": "w"}`:                                                                  model.BadRequest,
		`{"version": 1, "writer": "w", "edits": [` + good + `, {"ops": []}]}`:                            model.BadRequest,
		`{"version": 1, "writer": "w", "edits": [` + good + `, {"seq": -2}]}`:                            model.BadRequest,
		`{"version": 1, "writer": "w", "edits": [` + good + `, {"seq": 2, "seen": "x"}]}`:                model.BadRequest,
		`{"version": 9, "writer": "w", "edits": [` + good + `]}`:                                         model.Unpublished,
		`{"version": 1, "writer": "w", "edits": [` + good + `, {"seq": 2, "version": 9}]}`:               model.Unpublished,
		`{"version": 1, "writer": "w", "edits": [` + strings.Repeat(`{},`, api.MaxRequestEdits) + `{}]}`: model.TooLarge,
		strings.Repeat(" ", api.MaxRequestBytes+1):                                                       model.TooLarge,
	} {
		t.Logf("%.100s", body)
		s.do("POST", crew+"/edits", body).fails(kind)
	}
	s.do("POST", "/v1/spaces/nogroup/edits", `{"version": 1, "writer": "w", "edits": []}`).fails(model.BadRequest)
	s.do("PUT", crew+"/edits", "").fails(model.WrongMethod)
	s.get("/v2").fails(model.NoRoute)
	s.get(crew + "/log").has(`{"edits": [], "head": 0}`)
}

func TestALongBacklogKeepsItsOrder(t *testing.T) {
	t.Parallel()
	s := start(t)
	ops := []string{create("i1", `{"title": "a"}`)}
	for i := range 5000 {
		ops = append(ops, update("i1", fmt.Sprintf(`{"depth_cm": %d}`, i)))
	}
	for range 12 {
		ops = append(ops, update("i1", `{"notes": "`+strings.Repeat("x", wire.MaxEditBytes-100)+`"}`))
	}
	s.write(1, "w", 1, ops...).verdicts(slices.Repeat([]string{"applied"}, len(ops))...)
	s.get(crew + "/records/inspections/i1?version=5").has(`{"depth_cm": 4999}`)
}

func TestWritersBelongToSubjects(t *testing.T) {
	t.Parallel()
	s := start(t)
	ana := s.as(auth.Grant{Subject: "ana", Write: []string{"north:*"}})
	first := create("i1", `{"title": "a"}`)
	ana.write(1, "office", 1, first).verdicts("applied")
	s.as(auth.Grant{Subject: "bo", Write: []string{"north:*"}}).write(1, "office", 2, first).fails(model.WriterTaken)

	t.Log("lost access rejects new edits, and changes no verdict")
	demoted, second := s.as(auth.Grant{Subject: "ana", Read: []string{"north:*"}}), update("i1", `{"title": "b"}`)
	demoted.write(1, "office", 1, first, second).verdicts("applied", "forbidden")
	ana.write(1, "office", 2, second, update("i1", `{"notes": "c"}`)).verdicts("forbidden", "applied")
	ana.get(crew + "/records/inspections/i1?version=1").has(`{"title": "a", "notes": "c"}`)
	ana.get(crew + "/rejections").has(`{"rejections": [{"subject": "ana", "author": "office", "seq": 2, "code": "forbidden"}]}`)
}

// FuzzEdits checks that no body gets anything but verdicts or a 4xx problem, or spoils a read. Run
// it with -fuzzminimizetime 0: the node's own work changes the coverage, so minimizing never ends.
func FuzzEdits(f *testing.F) {
	for _, ops := range []string{
		create("i1", `{"title": "a", "address": "a, b", "photos": [{"url": "u"}]}`),
		update("i1", `{"notes": "\ud83d\ude00", "depth_cm": -1.5e3}`) + "," + op("delete", "inspections", "i1", ""),
		`{"op": "create", "collection": "inspections.photos", "id": "p", "parent": "i1", "position": "a0"}`,
	} {
		f.Add(`{"version": 1, "writer": "w", "edits": [{"seq": 1, "version": 2, "seen": "1.e2", "ops": [` + ops + `]}]}`)
	}
	s, spaces := start(f), 0
	f.Fuzz(func(t *testing.T, body string) {
		caller := *s
		caller.t = t
		spaces++
		space := fmt.Sprintf("/v1/spaces/fuzz:%d", spaces)
		if a := caller.do("POST", space+"/edits", body); a.status >= http.StatusInternalServerError {
			t.Fatalf("got %d %s", a.status, a.body)
		}
		caller.get(space + "/records/inspections?version=5").has(`{}`)
		caller.get(space + "/changes?version=1&follow=false")
	})
}

func TestAnEditThatOnlyPlacesAMissingItemIsApplied(t *testing.T) {
	t.Parallel()
	s := start(t)
	const placing = `{"op": "update", "collection": "inspections.photos", "id": "p", "position": "a0"}`
	s.write(1, "w", 1, placing, placing+","+create("i1", `{"title": "x", "photos": [{"id": "p"}]}`)).
		verdicts("applied", "applied")
	s.get(crew + "/log").has(`{"edits": [{"status": "applied", "ops": [{"id": "p"}]},
		{"status": "applied", "ops": [{"id": "p"}, {"op": "create", "id": "i1"}, {"op": "create", "id": "p"}]}]}`)
	s.get(crew + "/changes?version=5&follow=false&limit=1").has(`{"position": 1, "ops": []}`)

	t.Log("a repeat is known by what was sent, and is not decided again now that the item exists")
	s.write(1, "w", 1, placing).verdicts("applied")
	s.write(1, "w", 1, strings.Replace(placing, "a0", "a1", 1)).fails(model.NumberUsed)
	s.get(crew + "/log").has(`{"head": 2}`)
}

func TestAnEditThatMayOnlyCreateLeavesATakenIDAlone(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "tablet", 1, create("i1", `{"title": "mine"}`)).verdicts("applied")
	body := fmt.Sprintf(`{"version": 1, "writer": "import", "onlyNew": true, "edits": [{"seq": 1, "ops": [%s]}, {"seq": 2, "ops": [%s]}]}`,
		create("i1", `{"title": "imported"}`), create("i2", `{"title": "imported"}`))
	s.do("POST", crew+"/edits", body).verdicts("id_taken", "applied")
	s.get(crew + "/records/inspections/i1?version=1").has(`{"title": "mine"}`)
}

func TestAnImportLeavesAloneAnItemOfAnArrayThatSharesItsID(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {lines: {type: array, of: {id: string, text: string}}}}`, `{extract: jobs.lines, into: lines, parent: job}`)
	const lines = `{"lines": [{"id": "1", "text": "mine"}]}`
	s.write(1, "tablet", 1, op("create", "jobs", "a", lines), op("create", "jobs", "b", lines)).verdicts("applied", "applied")
	if known := must.Get(s.client().Known(t.Context(), "north:crew", "lines", 2, []string{"1", "2"})); !slices.Equal(known, []string{"1"}) {
		t.Errorf("the ids that are taken are %v", known)
	}
	const imported = `{"job": "a", "text": "imported"}`
	body := fmt.Sprintf(`{"version": 2, "writer": "import", "onlyNew": true, "edits": [{"seq": 1, "ops": [%s]}, {"seq": 2, "ops": [%s]}]}`,
		op("create", "lines", "1", imported), op("create", "lines", "2", imported))
	for range 2 { // the second is a retry
		s.do("POST", crew+"/edits", body).verdicts("id_taken", "applied")
	}
	s.get(crew + "/records/jobs/a?version=1").has(`{"lines": [{"text": "mine"}, {"text": "imported"}]}`)
}

// A technician moves an imported line to another job, and changes it. To create it in the first job would take it back.
func TestAnImportLeavesAloneAnItemThatHasMovedToAnotherRecord(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {lines: {type: array, of: {id: string, text: string}}}}`, `{extract: jobs.lines, into: lines, parent: job}`)
	s.write(1, "office", 1, op("create", "jobs", "a", `{"lines": [{"id": "1"}, {"id": "2"}]}`), op("create", "jobs", "b", `{}`)).verdicts("applied", "applied")
	s.write(2, "tablet", 1, op("update", "lines", "1", `{"job": "b", "text": "mine"}`), op("update", "lines", "2", `{"job": "b"}`)).verdicts("applied", "applied")
	s.write(1, "office", 3, op("update", "jobs", "b", `{"lines": [{"id": "1", "text": "mine"}]}`)).verdicts("applied")
	if known := must.Get(s.client().Known(t.Context(), "north:crew", "lines", 2, []string{"1", "2"})); !slices.Equal(known, []string{"1"}) {
		t.Errorf("the ids that an import is told to leave out are %v", known)
	}
	const imported = `{"job": "a", "text": "imported"}`
	body := fmt.Sprintf(`{"version": 2, "writer": "import", "onlyNew": true, "edits": [{"seq": 1, "ops": [%s]}, {"seq": 2, "ops": [%s]}]}`,
		op("create", "lines", "1", imported), op("create", "lines", "2", imported))
	s.do("POST", crew+"/edits", body).verdicts("applied", "applied")
	s.get(crew + "/records/jobs/b?version=1").has(`{"lines": [{"id": "1", "text": "mine"}]}`)
}
