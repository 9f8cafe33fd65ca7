package api_test

import "testing"

// These tests are about which record a request means, where collections share their ids.

const repairsApart = `{partition: jobs, into: repairs, where: 'kind == "repair"'}`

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
