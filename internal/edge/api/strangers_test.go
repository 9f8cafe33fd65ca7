package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// In these tests the job "moved" has left Ana's space, the only one that her token has, for Cleo's, which has the job "theirs".
func startWithStrangers(t *testing.T) (s *server, ana, cleo *desk, spaces [3]string) {
	t.Parallel()
	const held = `title: string, tags: {type: list, of: string}, steps: {type: list, of: {note: string}}`
	s, spaces = startTwoVersions(t, `{create: inspections, fields: {customer: string, `+held+`}},
		{create: visits, fields: {job: {type: ref, to: inspections, on_delete: cascade}, photos: {type: array, of: {url: string, caption: string}}, `+held+`}}`,
		`{extract: visits.photos, into: photos, parent: visit, key: url},
		{extract: inspections, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}`), crews(t)
	ana, cleo = s.desk("ana", spaces[0]), s.desk("cleo", spaces[1])
	ana.send(2, create("moved", `{}`), visit("mine", "moved", ""), op("create", "photos", "hers", `{"visit": "mine", "url": "hers"}`)).verdicts("applied", "applied", "applied")
	s.tour("moved", spaces[0], spaces[1])
	cleo.send(2, op("create", "customers", "c", `{"note": "secret"}`), create("theirs", `{"title": "secret", "tags": ["secret"], "customer_id": "c"}`)).verdicts("applied", "applied")
	s.publishRules(2, `{name: titles, collection: visits, valid: title != "refused"}`).has(`{}`)
	return s, ana, cleo, spaces
}

func visit(id, job, title string) string {
	return op("create", "visits", id, fmt.Sprintf(`{"job": %q, "title": %q}`, job, title))
}

func TestARejectedCreateGivesNoRightToALaterRecordWithItsID(t *testing.T) {
	for name, stops := range map[string][]int{"stays": nil, "goes on": {2}, "goes back": {0}, "goes on and returns": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			s, ana, cleo, spaces := startWithStrangers(t)
			refused := visit("v", "moved", "refused") + "," + visit("loose", "moved", "")
			ana.send(2, refused).verdicts("rule_refused")
			at := 1
			for _, next := range stops {
				s.tour("moved", spaces[at], spaces[next])
				ana.send(2, refused).verdicts("rule_refused")
				at = next
			}
			cleo.send(2, visit("v", "theirs", "secret")).verdicts("applied")
			ana.send(2, op("update", "visits", "v", `{"title": "Ana's"}`), op("update", "visits", "v", `{"job": "moved"}`)).verdicts("record_missing", "record_missing")
			s.get("/v1/spaces/" + spaces[1] + "/records/visits/v?version=2").has(`{"job": "theirs", "title": "secret"}`)

			cleo.send(2, op("create", "visits", "loose", `{"title": "secret"}`)).verdicts("applied")
			ana.get("/v1/spaces/" + spaces[0] + "/records/visits?version=2").omits("secret")
			ana.send(2, op("update", "visits", "loose", `{"job": "moved"}`)).verdicts("record_missing")
			s.get("/v1/spaces/" + spaces[1] + "/records/visits/loose?version=2").has(`{"job": null, "title": "secret"}`)
		})
	}
}

func TestARejectedChildThatIsCreatedWithNoParentStaysInItsOwnSpace(t *testing.T) {
	s, ana, _, spaces := startWithStrangers(t)
	ana.send(2, visit("v", "moved", "refused"), op("create", "visits", "v", `{"title": "Loose"}`)).verdicts("rule_refused", "applied")
	s.get("/v1/spaces/" + spaces[1] + "/records/visits?version=2").omits("Loose")
	ana.get("/v1/spaces/" + spaces[0] + "/records/visits/v?version=2").has(`{"title": "Loose"}`)
}

func TestALateEditNeitherChangesNorReadsTheNewSpacesOwnRecords(t *testing.T) {
	step := func(kind, collection, id, parent string) string {
		return fmt.Sprintf(`{"op": %q, "collection": "%s.steps", "id": %q, "parent": %q, "set": {"note": "Ana's"}}`, kind, collection, id, parent)
	}
	s, ana, cleo, spaces := startWithStrangers(t)
	// This takes the seats of Ana's "v" and "s" to Cleo's space, so that edits which name them are decided there.
	ana.send(2, visit("v", "moved", "refused")+","+step("create", "visits", "s", "mine")).verdicts("rule_refused")
	cleo.send(2, op("create", "visits", "v", `{"job": "theirs", "title": "secret", "tags": ["secret"], "steps": [{"id": "s", "note": "secret"}, {"id": "t", "note": "secret"}]}`),
		op("create", "photos", "p", `{"visit": "v", "url": "p", "caption": "secret"}`)).verdicts("applied", "applied")
	s.desk("bo", spaces[1]).send(2, op("update", "visits", "v", `{"title": "secret too"}`), update("theirs", `{"title": "secret too"}`)).verdicts("applied", "applied")
	theirs := "/v1/spaces/" + spaces[1]
	conflicts := decode[model.Conflicts](s.get(theirs + "/conflicts?version=2").says("secret too").body).Conflicts
	read := func() (all string) {
		for _, path := range []string{"inspections/theirs?version=1", "visits/v?version=1", "customers/c?version=2"} {
			all += string(s.get(theirs + "/records/" + path).body)
		}
		return all
	}
	before := read()
	check := func(edit string, a answer) {
		if after := read(); after != before {
			t.Errorf("%s got %s, and has changed\n%s to\n%s", edit, a.body, before, after)
			before = after
		}
		a.has(`{}`).omits("secret").omits(`"invalid"`)
	}
	for _, c := range conflicts {
		for _, side := range []string{model.Lost, model.Won} {
			check("keeping a side", ana.keep(2, c.Key, side))
		}
		s.get(theirs + "/conflicts?version=2").says(c.Key)
	}
	for version, edits := range [][]string{1: {
		op("update", "visits", "v", `{"photos": []}`),
		op("update", "visits", "mine", `{"photos": [{"url": "hers"}, {"url": "p"}]}`),
		update("moved", `{"customer": "c"}`),
	}, 2: {
		update("theirs", `{"title": "Ana's"}`),
		visit("v", "moved", "Ana's"),
		op("update", "visits", "v", `{"job": "moved"}`),
		step("create", "visits", "s", "mine"),
		step("create", "visits", "t", "mine"),
		step("create", "visits", "new", "v"),
		op("update", "visits.steps", "s", `{"note": "Ana's"}`),
		op("delete", "visits.steps", "t", ""),
		step("update", "visits", "t", "v"),
		step("update", "visits", "t", "mine"),
		`{"op": "delete", "collection": "visits.steps", "id": "t", "parent": "v"}`,
		`{"op": "create", "collection": "visits.tags", "id": "new", "parent": "v", "set": {"value": "Ana's"}}`,
		op("create", "visits", "w", `{"job": "moved", "steps": [{"id": "t"}]}`),
		op("update", "photos", "p", `{"caption": "Ana's"}`),
		op("update", "photos", "p", `{"visit": "mine"}`),
		`{"op": "update", "collection": "photos", "id": "p", "base": {"visit": "v"}, "set": {"visit": "mine"}}`,
		`{"op": "update", "collection": "photos", "id": "p", "base": {"visit": "mine"}, "set": {"caption": "Ana's"}}`,
		op("create", "photos", "p", `{"visit": "mine", "url": "p"}`),
		op("create", "photos", "new", `{"visit": "v", "url": "new"}`),
		op("update", "photos", "hers", `{"visit": "v"}`),
		op("delete", "photos", "p", ""),
		update("moved", `{"customer_id": "c"}`),
		op("update", "customers", "c", `{"note": "Ana's"}`),
		op("create", "customers", "c", `{"note": "Ana's"}`),
		op("delete", "customers", "c", ""),
		op("delete", "visits", "v", ""),
		create("theirs", `{"tags": []}`),
	}} {
		for _, edit := range edits {
			for _, edit := range []string{update("moved", fmt.Sprintf(`{"title": "%d"}`, ana.seq)) + "," + edit, edit} {
				check(edit, ana.send(version, edit))
			}
		}
	}
	s.tour("moved", spaces[1], spaces[0])
	for _, path := range []string{"records/inspections?version=1", "records/visits?version=1", "records/customers?version=2", "log", "rejections", "conflicts?version=2&writer=ana", "changes?version=2&follow=false"} {
		s.get("/v1/spaces/" + spaces[0] + "/" + path).omits(`"error"`).omits("secret")
	}
}
