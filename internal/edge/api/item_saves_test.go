package api_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/node"
)

// Version 1 cannot see the finding of a check.
func TestAListItemKeepsItsHiddenValues(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {checks: {type: list, of: {text: string, done: {type: bool, default: false}}}}}`,
		`{add: inspections.checks.finding, type: string}`)
	const cracked, seal = `{"checks": [{"id": "c", "text": "Seal", "finding": "Cracked"}]}`, `{"checks": [{"id": "c", "text": "Seal"}]}`
	out, in, gone := create("k", `{"checks": []}`), create("j", seal), op("delete", "inspections", "k", "")
	for name, edits := range map[string][]string{
		"out and in": {out + "," + in}, "in and out": {in + "," + out}, "in two edits": {out, in}, "out of a record that is deleted": {gone + "," + in},
	} {
		for _, to := range []string{"j", "another"} {
			node.scene("a move "+name+", beside "+to, func(s scene) {
				s.ana.send(2, create("k", cracked), create(to, `{}`))
				s.office.look().send(1, edits...)
				s.endsAs(2, cracked)
			})
		}
	}
	for _, to := range []string{"j", "another"} {
		node.scene("an item that moves to the end shows there, beside "+to, func(s scene) {
			const both = `{"checks": [{"text": "Vent"}, {"id": "c", "text": "Seal"}]}`
			s.ana.send(2, create("k", cracked), create(to, `{"checks": [{"text": "Vent"}]}`))
			s.office.look().send(1, out+","+create("j", both))
			s.endsAs(1, both)
		})
	}
	node.scene("a move with a base meets a removal", func(s scene) {
		s.ana.send(2, create("k", cracked), create("j", `{}`), out)
		s.office.send(1, based("create", "inspections", "k", `{"checks": []}`, seal)+","+in)
		s.job(s.space, "j", 1).has(`{"checks": []}`)
		s.hasLost(1, "office")
	})
	node.scene("a new item does not take those of a dropped one", func(s scene) {
		s.ana.send(2, create("j", `{"checks": [{"text": "Seal", "finding": "Good"}, {"text": "Paint"}]}`))
		s.office.look().send(1, create("j", `{"checks": [{"text": "Paint", "done": false}, {"text": "Earthing", "done": false}]}`))
		s.job(s.space, "j", 2).has(`{"checks": [{"text": "Paint"}, {"text": "Earthing", "finding": null}]}`)
		s.hasLost(2, "ana")
	})
	node.scene("a guess that carries them is a conflict", func(s scene) {
		s.ana.send(2, create("j", `{"checks": [{"text": "Seal", "finding": "Good"}, {"text": "Paint"}]}`))
		s.office.look().send(1, create("j", `{"checks": [{"text": "Earthing"}, {"text": "Paint"}]}`))
		s.hasLost(2, "ana")
	})
	node.scene("one that carries none is not", func(s scene) {
		s.ana.send(2, create("j", `{"checks": [{"text": "Seal"}, {"text": "Paint"}]}`))
		s.office.look().send(1, create("j", `{"checks": [{"text": "Earthing"}, {"text": "Paint"}]}`))
		s.endsAs(2, `{"checks": [{"text": "Earthing"}, {"text": "Paint"}]}`)
	})
	node.scene("a repeated create does not take back an item that has moved", func(s scene) {
		upsert := create("k", `{"checks": [{"text": "Seal"}]}`)
		s.office.send(1, upsert)
		id := decode[struct{ Checks []struct{ ID string } }](s.job(s.space, "k", 1).body).Checks[0].ID
		s.ana.look().send(1, create("j", `{}`), `{"op": "update", "collection": "inspections.checks", "id": "`+id+`", "parent": "j"}`, gone)
		s.office.look().send(1, upsert).verdicts("record_deleted")
		s.endsAs(1, `{"checks": [{"text": "Seal"}]}`)
	})
	node.scene("two items with one id are refused", func(s scene) {
		s.office.send(1, create("j", `{"checks": [{"id": "c", "text": "Seal"}, {"id": "c", "text": "Vent"}]}`)).verdicts("invalid").says("the same id")
	})
}

func TestARowOfAnArrayIsWrittenAsARecordIs(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {meters: {type: array, of: {name: string, read: bool, place: {type: object, fields: {room: string, floor: int}}}}}}`,
		`{extract: inspections.meters, into: meters, parent: job, position: rank}, {add: meters.phases, type: int, default: 1}`)
	meter := func(s scene) answer { return s.get("/v1/spaces/" + s.space + "/records/meters/m?version=2") }
	begin := func(s scene) {
		s.ana.send(2, create("j", `{}`), op("create", "meters", "m", `{"job": "j", "name": "M1", "place": {"room": "Cellar", "floor": -1}}`))
	}
	for _, set := range []string{`{"place": {"room": "Attic"}}`, `{"place.room": "Attic"}`} {
		for _, base := range []string{`{}`, `{"place.room": "Cellar"}`, `{"place": {"room": "Cellar", "floor": -1}}`} {
			node.scene("a set names only what it changes "+set+base, func(s scene) {
				begin(s)
				s.office.look().send(2, based("update", "meters", "m", set, base)).verdicts("applied")
				s.endsAs(1, `{"meters": [{"place": {"room": "Attic", "floor": -1}}]}`)
			})
		}
	}
	node.scene("a row that is created anew has none of its old values", func(s scene) {
		begin(s)
		s.ana.send(2, op("delete", "meters", "m", ""), op("create", "meters", "m", `{"job": "j", "name": "M1"}`))
		meter(s).has(`{"name": "M1", "place": null}`)
	})
	node.scene("a new row has its defaults", func(s scene) {
		begin(s)
		meter(s).has(`{"phases": 1}`)
	})
	for kind, set := range map[string]string{"update": `{"name": "M2", "read": true}`, "delete": `{}`} {
		node.scene("a base for one field says nothing of another in "+kind, func(s scene) {
			begin(s)
			s.office.send(2, based(kind, "meters", "m", set, `{"read": null}`))
			s.hasLost(2, "ana")
		})
	}
	node.scene("a parent or a position of the wrong type is refused", func(s scene) {
		begin(s)
		for _, set := range []string{`{"job": 5}`, `{"job": null}`, `{"rank": "zz"}`, `{"place.roof": 1}`} {
			s.office.send(2, op("update", "meters", "m", set)).verdicts("invalid")
		}
	})
}

func TestAFullRecordLetsItsRowsBeDeleted(t *testing.T) {
	t.Parallel()
	start(t, withSteps(`{create: inspections, fields: {cost: {type: int, default: 1}, photos: {type: array, of: {url: string}}}},
		{extract: inspections.photos, into: photos, parent: job}, {extract: inspections, fields: [cost], into: bills, parent: job}`),
		func(config *node.Config) { config.Quotas.Record = 4 << 10 }).scene("of an array and of a part", func(s scene) {
		add := func(id string, bytes int) string {
			return op("create", "photos", id, `{"job": "j", "url": "`+strings.Repeat("x", bytes)+`"}`)
		}
		s.office.send(1, create("j", `{}`), op("update", "bills", "j", `{"cost": 5}`), add("a", 1), add("b", 5000))
		s.office.send(1, add("c", 1), op("delete", "bills", "j", ""), op("delete", "photos", "b", "")).verdicts("quota_exceeded", "applied", "applied")
	})
}
