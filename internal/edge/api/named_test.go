package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests are about which record a request means, where collections share their ids.

const (
	elsewhere     = "/v1/spaces/south:crew"
	toElsewhere   = `{"to": "south:crew"}`
	repairsApart  = `{partition: jobs, into: repairs, where: 'kind == "repair"'}`
	orders        = `{create: orders, fields: {customer: string}}`
	theirCustomer = `{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}`
)

func TestNoEditOfARequestReachesTheRecordThatItsCreateDidNotTake(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {kind: string, title: string, tags: {type: list, of: string}}}`, repairsApart)
	s.write(2, "ana", 1, op("create", "jobs", "7", `{"title": "Survey"}`), op("create", "repairs", "8", `{}`)).verdicts("applied", "applied")
	s.write(2, "bo", 1,
		op("create", "repairs", "8", `{}`)+","+op("create", "repairs", "7", `{}`),
		op("update", "repairs", "7", `{"title": "Valve"}`),
		`{"op": "create", "collection": "repairs.tags", "id": "t", "parent": "7", "set": {"value": "urgent"}}`,
		op("update", "repairs", "8", `{"title": "Pump"}`),
		op("update", "jobs", "7", `{"kind": "survey"}`),
	).verdicts("id_taken", "record_missing", "record_missing", "applied", "applied")
	s.get(crew + "/records/jobs/7?version=2").has(`{"title": "Survey", "tags": []}`)
}

func TestAnErasureSparesTheOtherSideOfAPartition(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, jobs, repairsApart+`, {filter: repairs, where: 'title != "Hidden"'}`)
	s.write(1, "ana", 1, op("create", "jobs", "here", `{}`), op("create", "jobs", "moved", `{}`), op("create", "jobs", "deleted", `{}`),
		op("delete", "jobs", "deleted", ""), op("create", "jobs", "hidden", `{"kind": "repair", "title": "Hidden"}`))
	s.do("POST", crew+"/records/jobs/moved/move?version=2", toElsewhere).has(`{"to": "south:crew"}`)
	for _, id := range []string{"here", "moved", "deleted"} {
		for _, body := range []string{"", `{"reserve": true}`} {
			s.do("POST", crew+"/records/repairs/"+id+"/erase?version=2", body).says("no_record")
		}
	}
	s.get(elsewhere + "/records/jobs/moved?version=2").has(`{"id": "moved"}`)
	s.do("POST", crew+"/records/jobs/moved/erase?version=2", "").says("south:crew")
	s.do("POST", crew+"/records/repairs/hidden/erase?version=2", "").has(`{"spaces": ["north:crew"]}`)
}

func TestAPartDoesNotMove(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {cost: int}}`, `{extract: jobs, fields: [cost], into: bills, parent: job_id}`)
	s.write(1, "ana", 1, op("create", "jobs", "7", `{"cost": 90}`)).verdicts("applied")
	s.do("POST", crew+"/records/bills/7/move?version=2", toElsewhere).says("parts of other records")
}

func TestAnEntityMovesOnlyIfItTakesAllThatReferToIt(t *testing.T) {
	t.Parallel()
	for cascade, want := range map[string]string{"": "would go on showing", `, {alter: orders.customer_id, type: ref, to: customers, on_delete: cascade}`: "arrived"} {
		s := startTwoVersions(t, orders, theirCustomer+cascade)
		s.write(2, "ana", 1, op("create", "customers", "c7", `{}`), op("create", "orders", "a", `{"customer_id": "c7"}`)).verdicts("applied", "applied")
		s.do("POST", crew+"/records/customers/c7/move?version=2", toElsewhere).says(want)
	}
}

func TestADeletedRecordKeepsItsEntityFromBeingErased(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, orders, theirCustomer)
	s.write(2, "ana", 1, op("create", "customers", "c7", `{}`), op("create", "orders", "a", `{"customer_id": "c7"}`), op("delete", "orders", "a", ""))
	s.do("POST", crew+"/records/customers/c7/erase?version=2", "").says("made from the orders")
}

func TestARequestForAGoneRecordOfAUnionSparesItsNamesake(t *testing.T) {
	t.Parallel()
	for verb, body := range map[string]string{"erase": "", "move": toElsewhere} {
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
		update(1, before).verdicts(map[string]string{"erase": "record_erased", "move": "applied"}[verb])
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
		s.do("POST", path+"/move?version=2", toElsewhere).says("is deleted")
		s.do("POST", path+"/erase?version=2", "").says("spaces")
		s.get(crew + "/records/" + newer + "/a?version=1").has(`{"who": "Bo"}`)
		s.get(crew + "/records/contacts?version=2&deleted=true").omits("Ada")
	}
}

func TestAnEntityIsNotErasedOrMovedFromUnderRecordsThatTheAskersVersionHides(t *testing.T) {
	t.Parallel()
	for _, hiding := range []string{`{filter: orders, where: 'customer_id != "c7"'}`, `{drop: orders}`} {
		s := startTwoVersions(t, orders, theirCustomer)
		operator := s.client()
		operator.AllowLoss = true
		must.Get(operator.Publish(t.Context(), model.File{Name: "m.yaml", Source: "version: 3\nsteps: [" + hiding + "]"}))
		s.write(2, "ana", 1, op("create", "customers", "c7", `{}`), op("create", "orders", "a", `{"customer_id": "c7"}`)).verdicts("applied", "applied")
		s.do("POST", crew+"/records/customers/c7/erase?version=3", "").says("made from the orders")
		s.do("POST", crew+"/records/customers/c7/move?version=3", toElsewhere).says("would go on showing")
	}
}

func TestNoEditOfARequestReachesAPartOrAChildOfTheRecordThatItsCreateDidNotTake(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {kind: string, cost: int}}, {create: notes, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
		repairsApart+`, {extract: repairs, fields: [cost], into: bills}`)
	s.write(2, "ana", 1, op("create", "jobs", "7", `{"cost": 1}`), op("create", "repairs", "8", `{}`)).verdicts("applied", "applied")
	s.write(2, "bo", 1,
		op("create", "repairs", "7", `{}`),
		op("update", "bills", "7", `{"cost": 9}`),
		op("create", "bills", "7", `{"cost": 9}`),
		op("create", "notes", "n", `{"job": "7"}`),
		op("update", "bills", "8", `{"cost": 9}`)+","+op("create", "notes", "m", `{"job": "8"}`),
	).verdicts("id_taken", "record_missing", "record_missing", "record_missing", "applied")
	s.get(crew + "/records/jobs/7?version=2").has(`{"cost": 1}`)
}
