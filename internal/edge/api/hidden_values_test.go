package api_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// The office is on version 1, and Ana writes a photo that only version 2 shows.
func TestAHiddenValueNeverGoesInSilence(t *testing.T) {
	t.Parallel()
	const check = "{text: string}"
	node := startWithSteps(t, `{create: inspections, fields: {todo: {type: list, of: `+check+`}, done: {type: list, of: `+check+`}, valves: {type: map, of: `+check+`},
			sections: {type: array, of: {name: string, checks: {type: array, of: `+check+`}}}, parts: {type: array, of: `+check+`}}},
			{extract: inspections.parts, into: parts, parent: job}`,
		`{add: inspections.todo.photo, type: string}, {add: inspections.valves.photo, type: string},
			{add: inspections.sections.checks.photo, type: string}, {add: parts.photo, type: string}`)
	const seal, shot = `{"text": "Seal"}`, `{"text": "Seal", "photo": "seal.jpg"}`
	for name, c := range map[string][2]string{
		"to another list": {`{"todo": [` + shot + `]}`, `{"todo": [], "done": [` + seal + `]}`},
		"to another key":  {`{"valves": {"inlt": ` + shot + `}}`, `{"valves": {"inlet": ` + seal + `}}`},
		"to another section": {
			`{"sections": [{"name": "A", "checks": [` + shot + `]}, {"name": "B"}]}`, `{"sections": [{"name": "A", "checks": []}, {"name": "B", "checks": [` + seal + `]}]}`,
		},
	} {
		node.scene("a drag "+name, func(s scene) {
			s.ana.send(2, create("j", c[0]))
			s.office.look().send(1, create("j", c[1])).verdicts("applied")
			s.hasLost(2, "ana")
		})
	}
	node.scene("a row that is deleted and created again", func(s scene) {
		const row = `{"job": "j", "text": "Seal"}`
		s.ana.send(2, create("j", `{}`), op("create", "parts", "p", row), op("update", "parts", "p", shot))
		s.office.look().send(1, op("delete", "parts", "p", ""), op("create", "parts", "p", row))
		s.get("/v1/spaces/" + s.space + "/records/parts/p?version=2").has(shot)
		s.conflictsIn(s.space).has(noConflicts)
	})
}

func TestClearingOneFieldOfAnUnwrappedItemKeepsTheOthers(t *testing.T) {
	t.Parallel()
	startWithSteps(t, `{create: inspections, fields: {visits: {type: list, of: {who: string, mins: int}}}}`,
		`{unwrap: inspections.visits, field: who, into: who}`).scene("over HTTP", func(s scene) {
		s.ana.send(1, create("j", `{"visits": [{"who": "Al", "mins": 5}, {"who": "Bo"}]}`))
		s.office.look().send(2, update("j", `{"who": null}`))
		s.endsAs(1, `{"visits": [{"who": null, "mins": 5}, {"who": "Bo"}]}`)
	})
}

func TestAPartIsNotWrittenOnTheOtherSideOfItsPartition(t *testing.T) {
	t.Parallel()
	startWithSteps(t, `{create: inspections, fields: {kind: string, cost: int}}`,
		`{partition: inspections, into: repairs, where: 'kind == "repair"'}, {extract: repairs, fields: [cost], into: bills, parent: job}`).scene("over HTTP", func(s scene) {
		s.office.send(2, create("j", `{"kind": "survey", "cost": 80}`), op("delete", "bills", "j", ""), op("create", "bills", "j", `{"cost": 1}`)).
			verdicts("applied", "record_missing", "record_missing")
		s.endsAs(2, `{"cost": 80}`)
	})
}

func TestAnEmbeddedRecordWithNoParentIsListedAsUntranslated(t *testing.T) {
	t.Parallel()
	startWithSteps(t, `{create: inspections}, {create: visits, fields: {job: string}}`, `{embed: visits, into: inspections.visits, parent: job}`).scene("late", func(s scene) {
		s.ana.send(1, create("j", `{}`), op("create", "visits", "a", `{"job": "j"}`), op("create", "visits", "b", `{}`), op("create", "visits", "c", `{"job": "x"}`))
		s.get("/v1/spaces/" + s.space + "/untranslated?version=2").has(`{"records": [{"id": "b"}, {"id": "c", "fields": [{"field": "parent", "written": [{"value": "x"}]}]}]}`)
	})
}

func TestAKeepFindsAnItemThatHasLeftAWholeArray(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {parts: {type: array, of: {sku: string, note: string}}}}`, `{extract: inspections.parts, into: parts, parent: job}`)
	const read = `{"parts": [{"sku": "seal", "note": null}]}`
	for _, c := range []struct {
		name, base string
		hasCursor  bool
	}{{"seen", `{}`, true}, {"base and seen", read, true}, {"base", read, false}} {
		node.scene(c.name, func(s scene) {
			s.ana.send(2, create("j", `{}`), create("k", `{}`), op("create", "parts", "p", `{"job": "j", "sku": "seal"}`))
			if c.hasCursor {
				s.office.look()
			}
			s.ana.send(2, op("update", "parts", "p", `{"job": "k"}`))
			s.office.send(1, save(`{"parts": [{"sku": "seal", "note": "Worn"}]}`, c.base))
			s.office.keep(1, s.conflictKeys(s.space)[0], model.Lost).verdicts("applied")
			s.get("/v1/spaces/" + s.space + "/records/parts?version=2").has(`{"records": [{"id": "p", "job": "k", "note": "Worn"}]}`)
		})
	}
}
