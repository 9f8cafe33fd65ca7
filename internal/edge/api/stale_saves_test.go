package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

const noConflicts = `{"conflicts": []}`

// A scene has a space of its own, a technician and a back office.
type scene struct {
	*server
	space       string
	ana, office *desk
}

func (s *server) scene(name string, play func(scene)) {
	s.t.(*testing.T).Run(name, func(t *testing.T) {
		s, space := s.in(t), ownSpace(t)
		play(scene{s, space, s.desk("ana", space), s.desk("office", space)})
	})
}

// endsAs checks the job j, and that nobody has been told of anything.
func (s scene) endsAs(version int, job string) {
	s.t.Helper()
	s.job(s.space, "j", version).has(job)
	s.conflictsIn(s.space).has(noConflicts)
}

// hasLost checks that a writer has lost a conflict.
func (s scene) hasLost(version int, writer string) {
	s.t.Helper()
	listed := s.get(fmt.Sprintf("/v1/spaces/%s/conflicts?version=%d", s.space, version))
	for _, c := range decode[model.Conflicts](listed.body).Conflicts {
		if c.Lost.Author == writer {
			return
		}
	}
	s.t.Errorf("%s has lost none of %s", writer, listed.body)
}

func (s scene) applyRejections(body string) {
	path := "/v1/spaces/" + s.space + "/rejections"
	for _, r := range decode[struct{ Rejections []struct{ Position int } }](s.get(path).body).Rejections {
		s.do("POST", fmt.Sprintf("/v1/admin/spaces/%s/rejections/%d/apply", s.space, r.Position), body).has(`{}`)
	}
}

// checkContainers has the steps by which version 2 comes to show a job's checks as an array, or as a list.
var checkContainers = map[string][]string{
	"an array":                {`{create: inspections, fields: {title: string, checks: {type: array, of: {text: string, note: string}}}}`, `{add: inspections.x, type: int}`},
	"a list":                  {`{create: inspections, fields: {title: string, checks: {type: list, of: {text: string, note: string}}}}`, `{add: inspections.x, type: int}`},
	"a list made an array":    {`{create: inspections, fields: {title: string, checks: {type: list, of: {text: string, note: string}}}}`, `{alter: inspections.checks, type: array}`},
	"an array made into list": {`{create: inspections, fields: {title: string, checks: {type: array, of: {text: string, note: string}}}}`, `{alter: inspections.checks, type: list, key: text}`},
}

func TestASaveIsComparedWithWhatItsCursorHadRead(t *testing.T) {
	t.Parallel()
	for name, steps := range checkContainers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startWithSteps(t, steps...)
			checks := func(items string) string { return create("j", `{"checks": [`+items+`]}`) }
			const seal, valve = `{"text": "Seal", "note": null}`, `{"text": "Valve", "note": null}`
			for _, c := range []struct{ name, missed, saved, want string }{
				{"a removal stays", seal, seal + "," + valve, seal},
				{"an addition stays", seal + "," + valve + `, {"text": "Vent"}`, `{"text": "Seal", "note": "Worn"},` + valve, `{"note": "Worn"}, {}, {"text": "Vent"}`},
				{"a note stays", `{"text": "Seal", "note": "Worn"},` + valve, seal, `{"note": "Worn"}`},
				{"a list that was only sent back is not new", seal + "," + valve, seal, seal},
			} {
				node.scene(c.name, func(s scene) {
					s.desk("dispatch", s.space).send(2, checks(seal+","+valve))
					s.office.look()
					s.ana.look().send(2, checks(c.missed))
					s.office.send(2, checks(c.saved)).verdicts("applied")
					s.endsAs(2, `{"checks": [`+c.want+`]}`)
				})
			}
			node.scene("the writer's own saves lie on top of it", func(s scene) {
				s.desk("dispatch", s.space).send(2, checks(seal))
				s.office.look()
				s.ana.look().send(2, checks(`{"text": "Seal", "note": "Worn"}`))
				s.office.send(2, checks(seal+","+valve), checks(seal+`, {"text": "Valve", "note": "New"}`))
				s.endsAs(2, `{"checks": [{"note": "Worn"}, {"note": "New"}]}`)
			})
			node.scene("with no cursor, to bring back an item is a conflict", func(s scene) {
				s.office.send(2, checks(seal+","+valve))
				s.ana.look().send(2, checks(seal))
				s.office.send(2, checks(seal+","+valve))
				s.hasLost(2, "ana")
			})
		})
	}
}

func TestASaveFromBeforeTheRetentionRemovesNothingInSilence(t *testing.T) {
	t.Parallel()
	start(t, briefRetention, withSteps(`{create: inspections, fields: {tags: {type: list, of: string}, permits: {type: array, of: {name: string}}}}`)).scene("a list and an array", func(s scene) {
		s.ana.send(1, create("j", `{"tags": ["gas", "safe"]}`))
		s.office.look()
		s.ana.send(1, create("j", `{"tags": ["gas", "safe", "urgent"], "permits": [{"name": "Entry"}]}`))
		s.awaitRetention(s.space)
		s.office.send(1, create("j", `{"tags": ["gas"], "permits": []}`))
		s.job(s.space, "j", 1).has(`{"tags": ["gas", "urgent"], "permits": []}`)
		s.hasLost(1, "ana")
	})
}

func TestStaleSavesOfListsAndRecords(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, done: {type: bool, required: true, default: false}, inspectors: {type: list, of: string},
			parts: {type: list, of: {name: string, used: {type: int, merge: sum}, tags: {type: list, of: string}}}}}`,
		`{unwrap: inspections.inspectors, into: lead},
			{convert: inspections.done, to: {status: {type: enum, values: [open, blocked, done], required: true}}, up: 'done ? "done" : "open"', down: 'status == "done"'}`)
	node.scene("a whole record with its base leaves the work on its items", func(s scene) {
		const read = `{"title": "Valve", "parts": [{"id": "p", "name": "Bolt", "used": 1, "tags": []}]}`
		s.ana.send(1, create("j", read))
		s.office.look()
		s.ana.send(1, op("update", "inspections.parts", "p", `{"used": 5}`))
		s.office.send(1, based("create", "inspections", "j", `{"title": "Valve 4", "parts": [{"id": "p", "name": "Bolt", "used": 1, "tags": ["M8"]}]}`, read)).verdicts("applied")
		s.endsAs(1, `{"title": "Valve 4", "parts": [{"used": 5, "tags": ["M8"]}]}`)
	})
	for _, hasCursor := range []bool{true, false} {
		node.scene(fmt.Sprint("an insertion leaves a reordering ", hasCursor), func(s scene) {
			const read = `{"inspectors": ["Al", "Bo"]}`
			if s.ana.send(1, create("j", read)); hasCursor {
				s.office.look()
			}
			s.ana.send(1, create("j", `{"inspectors": ["Bo", "Al"]}`))
			s.office.send(1, based("create", "inspections", "j", `{"inspectors": ["Cy", "Al", "Bo"]}`, read))
			s.endsAs(1, `{"inspectors": ["Cy", "Bo", "Al"]}`)
		})
	}
	node.scene("an item is added after one with any position", func(s scene) {
		s.office.send(1, create("j", `{}`), `{"op": "create", "collection": "inspections.inspectors", "id": "a", "parent": "j", "position": "z", "set": {"value": "Al"}}`)
		s.office.send(1, create("j", `{"inspectors": ["Al", "Bo"]}`))
		s.endsAs(1, `{"inspectors": ["Al", "Bo"]}`)
	})
	node.scene("a write to a first item that has gone leaves the second", func(s scene) {
		s.ana.send(1, create("j", `{"inspectors": ["Al", "Bo"]}`))
		s.office.look()
		s.ana.send(1, create("j", `{"inspectors": ["Bo"]}`))
		s.office.send(2, update("j", `{"lead": "Alan"}`))
		s.job(s.space, "j", 1).has(`{"inspectors": ["Bo"]}`)
		s.hasLost(1, "office")
	})
	node.scene("a delete misses another form of its writer", func(s scene) {
		const read = `{"title": null}`
		s.ana.send(1, create("j", read), create("k", read))
		s.office.look().send(1, based("update", "inspections", "k", `{"title": "Leak"}`, read), based("delete", "inspections", "k", `{}`, `{"title": "Leak"}`))
		s.conflictsIn(s.space).has(noConflicts)
		s.office.send(1, save(`{"title": "Leak"}`, read), based("delete", "inspections", "j", `{}`, read))
		s.hasLost(1, "office")
	})
	node.scene("an edit that is applied again has not seen its writer's later one", func(s scene) {
		s.ana.send(1, create("j", `{}`), op("delete", "inspections", "j", ""))
		s.office.look().send(1, update("j", `{"title": "Monday"}`)).verdicts("record_deleted")
		s.ana.send(1, op("restore", "inspections", "j", ""))
		s.office.look().send(1, update("j", `{"title": "Tuesday"}`))
		s.applyRejections(`{}`)
		s.conflictsIn(s.space).says("Tuesday")
	})
	node.scene("a create has not seen a record that was deleted at its cursor", func(s scene) {
		s.ana.send(1, create("j", `{"title": "Leak", "inspectors": ["Al"]}`), op("delete", "inspections", "j", ""))
		s.office.look()
		s.ana.send(1, op("restore", "inspections", "j", ""))
		s.office.send(1, create("j", `{"title": "New", "inspectors": []}`))
		s.job(s.space, "j", 1).has(`{"inspectors": ["Al"]}`)
		s.conflictsIn(s.space).says("Leak")
	})
	node.scene("with onlyNew, an edit's second create of an id does not update it", func(s scene) {
		s.office.onlyNew = true
		s.office.send(1, create("j", `{"title": "A"}`)+","+create("j", `{"title": "B"}`)).verdicts("id_taken")
	})
	node.scene("a new item is not a removed one that had other items", func(s scene) {
		s.ana.send(1, create("j", `{"parts": [{"name": "Bolt", "tags": ["old"]}]}`), create("j", `{"parts": []}`))
		s.office.send(1, create("j", `{"parts": [{"name": "Bolt", "tags": []}]}`))
		s.endsAs(1, `{"parts": [{"tags": []}]}`)
	})
	node.scene("a zero that equals its base is not written", func(s scene) {
		s.ana.send(2, create("j", `{"status": "blocked"}`))
		s.office.look().send(1, save(`{"done": false}`, `{"done": false}`))
		s.endsAs(2, `{"status": "blocked"}`)
	})
}
