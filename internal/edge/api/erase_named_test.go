package api_test

import (
	"fmt"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"testing"
)

const (
	southCrew       = "/v1/spaces/south:crew"
	toSouth         = `{"to": "south:crew"}`
	plainOrders     = `{create: orders, fields: {customer: string}}`
	ordersCustomers = `{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}`
)

func TestAnErasureSparesTheOtherSideOfAPartition(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, jobs, repairsApart+`, {filter: repairs, where: 'title != "Hidden"'}`)
	s.write(1, "ana", 1, op("create", "jobs", "here", `{}`), op("create", "jobs", "moved", `{}`), op("create", "jobs", "deleted", `{}`),
		op("delete", "jobs", "deleted", ""), op("create", "jobs", "hidden", `{"kind": "repair", "title": "Hidden"}`))
	s.do("POST", crew+"/records/jobs/moved/move?version=2", toSouth).has(`{"to": "south:crew"}`)
	for _, id := range []string{"here", "moved", "deleted"} {
		for _, body := range []string{"", `{"reserve": true}`} {
			s.do("POST", crew+"/records/repairs/"+id+"/erase?version=2", body).says("no_record")
		}
	}
	s.get(southCrew + "/records/jobs/moved?version=2").has(`{"id": "moved"}`)
	s.do("POST", crew+"/records/jobs/moved/erase?version=2", "").says("south:crew")
	s.do("POST", crew+"/records/repairs/hidden/erase?version=2", "").has(`{"spaces": ["north:crew"]}`)
}

func TestADeletedRecordKeepsItsEntityFromBeingErased(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, plainOrders, ordersCustomers)
	s.write(2, "ana", 1, op("create", "customers", "c7", `{}`), op("create", "orders", "a", `{"customer_id": "c7"}`), op("delete", "orders", "a", ""))
	s.do("POST", crew+"/records/customers/c7/erase?version=2", "").says("made from the orders")
}

func TestARequestForAGoneRecordOfAUnionSparesItsNamesake(t *testing.T) {
	t.Parallel()
	for verb, body := range map[string]string{"erase": "", "move": toSouth} {
		s := startTwoVersions(t, `{create: calls, fields: {who: string}}, {create: emails, fields: {who: string}}`, `{union: [calls, emails], into: contacts, by: kind}`)
		s.write(1, "ana", 1, op("create", "emails", "a", `{"who": "Ada"}`), op("create", "calls", "a", `{"who": "Bo"}`)).verdicts("applied", "applied")
		ask := func(id string) answer { return s.do("POST", crew+"/records/contacts/"+id+"/"+verb+"?version=2", body) }
		update := func(seq int, seen string) answer {
			return s.do("POST", crew+"/edits", fmt.Sprintf(`{"version": 2, "writer": "office", "edits": [{"seq": %d, "seen": %q, "ops": [%s]}]}`,
				seq, seen, op("update", "contacts", "a", fmt.Sprintf(`{"who": "Edit %d"}`, seq))))
		}
		look := func() string { return s.get(crew + "/records/contacts/a?version=2").header.Get(model.CursorHeader) }
		before := look()
		done := map[string]string{"erase": "spaces", "move": "arrived"}[verb]
		ask("a").says(done)
		ask("a").says("a@emails")
		ask("a@emails").says(done)
		update(1, before).verdicts("record_missing")
		s.get(crew + "/records/calls/a?version=1").has(`{"who": "Bo"}`)
		if verb == "erase" {
			update(2, look()).verdicts("applied")
		}
		ask("a@calls").says(done)
		s.get(crew + "/records/calls/a?version=1").says("no_record")
	}
}

func TestARequestForADeletedRecordOfAUnionSparesItsNamesake(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]string{{"calls", "emails"}, {"emails", "calls"}} {
		older, newer := c[0], c[1]
		s := startTwoVersions(t, `{create: calls, fields: {who: string}}, {create: emails, fields: {who: string}}`, `{union: [calls, emails], into: contacts, by: kind}`)
		s.write(1, "ana", 1, op("create", older, "a", `{"who": "Ada"}`), op("create", newer, "a", `{"who": "Bo"}`), op("delete", older, "a", "")).
			verdicts("applied", "applied", "applied")
		path := crew + "/records/contacts/a"
		s.get(path + "?version=2&deleted=true").has(`{"who": "Ada"}`)
		s.get(path + "/history?version=2").says("Ada")
		s.do("POST", path+"/move?version=2", toSouth).says("is deleted")
		s.do("POST", path+"/erase?version=2", "").says("spaces")
		s.get(crew + "/records/" + newer + "/a?version=1").has(`{"who": "Bo"}`)
		s.get(crew + "/records/contacts?version=2&deleted=true").omits("Ada")
	}
}

func TestAnEntityIsNotErasedOrMovedFromUnderRecordsThatTheAskersVersionHides(t *testing.T) {
	t.Parallel()
	for _, hiding := range []string{`{filter: orders, where: 'customer_id != "c7"'}`, `{drop: orders}`} {
		s := startTwoVersions(t, plainOrders, ordersCustomers)
		operator := s.client()
		operator.AllowLoss = true
		must.Get(operator.Publish(t.Context(), model.File{Name: "m.yaml", Source: "version: 3\nsteps: [" + hiding + "]"}))
		s.write(2, "ana", 1, op("create", "customers", "c7", `{}`), op("create", "orders", "a", `{"customer_id": "c7"}`)).verdicts("applied", "applied")
		s.do("POST", crew+"/records/customers/c7/erase?version=3", "").says("made from the orders")
		s.do("POST", crew+"/records/customers/c7/move?version=3", toSouth).says("would go on showing")
	}
}

func TestAnErasureIsADeleteInEveryCollectionThatShowedTheRecord(t *testing.T) {
	t.Parallel()
	for _, step := range []string{
		`{partition: people, into: patients, where: 'kind == "patient"'}`,
		`{extract: people, fields: [card], into: bills, parent: person}`,
		`{union: [staff, people], into: everyone, by: source}`,
	} {
		s := startTwoVersions(t, `{create: people, fields: {kind: string, card: string}}, {create: staff, fields: {kind: string, card: string}}`, step)
		s.write(1, "w", 1, op("create", "people", "p", `{"kind": "patient", "card": "4929"}`)).verdicts("applied")
		f := s.follower("north:crew", 2).begin()
		must.Get(s.client().EraseRecord(t.Context(), "north:crew", "people", "p", 1, model.Erase{}))
		f.trusting = true
		f.agrees(nil, step)
	}
}

// The older record keeps the id, whichever source has it, and the other shows as "p@staff" or "p@people".
func TestAFollowerKeepsUpWithTheNamesakesInAUnion(t *testing.T) {
	t.Parallel()
	for _, c := range [][3]string{{"staff", "people", "staff"}, {"staff", "people", "people"}, {"people", "staff", "staff"}, {"people", "staff", "people"}} {
		older, newer, erased := c[0], c[1], c[2]
		s := startTwoVersions(t, `{create: people, fields: {card: string}}, {create: staff, fields: {card: string}}`, `{union: [staff, people], into: everyone, by: source}`)
		s.write(1, "w", 1, op("create", older, "p", `{"card": "4929"}`), op("create", newer, "p", `{"card": "5100"}`))
		f := s.follower("north:crew", 2).begin()
		must.Get(s.client().EraseRecord(t.Context(), "north:crew", erased, "p", 1, model.Erase{}))
		f.agrees(f.view(), "a follower of the erasure in "+erased)
	}
}

// A follower reads what is stale by its id, and so does an erasure.
func TestARecordWhoseIDIsASlashCanBeReadAndErased(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("/", `{"title": "Root"}`)).verdicts("applied")
	s.get(crew + "/records/inspections/%2f?version=1").has(`{"id": "/", "title": "Root"}`)
	must.Get(s.client().EraseRecord(t.Context(), "north:crew", "inspections", "/", 1, model.Erase{}))
	s.get(crew + "/records/inspections/%2F?version=1").fails(model.NoRecord)
}
