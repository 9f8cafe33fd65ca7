package array_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestNestedArrays(t *testing.T) {
	nested := setting{
		[]string{
			`{create: jobs, fields: {items: {type: array, of: {text: string, steps: {type: array, of: {text: string, done: bool}}}}}}`,
			`{add: jobs.items.steps.photo, type: string}`,
			`{extract: jobs.items, into: checks, parent: job}, {rename: checks.steps, to: stages}`,
		},
		[]any{object{"text": "Valve", "steps": []any{object{"text": "Open"}, object{"text": "Shut"}}}, object{"text": "Seal", "steps": []any{object{"text": "Open"}}}},
	}
	tell(t, "ticks merge, across a rename too", nested, func(w *world) {
		cy := w.tablet(rows)
		valve := cy.List(rows, "checks")[slices.IndexFunc(cy.List(rows, "checks"), func(row object) bool { return row["text"] == "Valve" })]
		changed := deepCopy(valve)
		changed["stages"].([]any)[1].(object)["photo"] = "a"
		cy.apply(rows, lens.NamedOp{Op: "update", Collection: "checks", ID: valve["id"].(string), Set: changed, Base: valve})
		w.sync(w.tablet(1).edit(inside(0, tick(0))), cy, w.tablet(1).edit(inside(0, tick(1)), inside(1, tick(0))))
		w.expect(w.list("j"), w.told())("Valve (Open+, Shut+ [a]), Seal (Open+)", "")
	})
	tell(t, "a removed step comes back with its hidden values", nested, func(w *world) {
		ana := w.tablet(2).edit(inside(0, set(0, "photo", "a")))
		w.sync(w.tablet(1).edit(inside(0, remove(0))), ana)
		w.expect(w.list("j"), w.told())("Valve (Shut), Seal (Open)", "hidden")
		ana.keepAll()
		w.expect(w.list("j"), w.told())("Valve (Open [a], Shut), Seal (Open)", "")
	})
	tell(t, "to remove an item is a conflict with unseen work inside it", nested, func(w *world) {
		ana := w.tablet(1).edit(inside(0, tick(1)))
		w.sync(ana, w.tablet(1).edit(remove(0)))
		ana.keepAll()
		w.expect(w.list("j"))("Valve (Open, Shut+), Seal (Open)")
	})
	tell(t, "a nested list is plain", nested, func(w *world) {
		ana := w.tablet(1).edit(inside(1, add(object{"text": "Dry"})))
		w.sync(ana, w.tablet(1).edit(all(inside(1, add(object{"text": "Oil"})), inside(0, remove(0)))))
		w.expect(w.list("j"), w.told())("Valve (Shut), Seal (Open, Oil)", "list")
		ana.keepAll()
		w.expect(w.list("j"))("Valve (Shut), Seal (Open, Dry)")
	})
	t.Run("arrays in a map merge", func(t *testing.T) {
		w := &world{TB: t, Space: newSpace(`{create: jobs, fields: {floors: {type: map, of: {type: array, of: {text: string, done: bool, remark: string}}}}}`)}
		w.office = w.tablet(1)
		w.office.create("j", object{"floors": object{"first": tasks("Valve"), "second": tasks("Seal")}})
		w.office.sync()
		on := func(floor string, change func(object)) func(object) {
			return func(job object) {
				inner := object{"items": job["floors"].(object)[floor]}
				change(inner)
				job["floors"].(object)[floor] = inner["items"]
			}
		}
		w.sync(w.tablet(1).edit(on("first", tick(0)), on("third", add(task("Vent")))), w.tablet(1).edit(on("second", tick(0))))
		floors := w.job()["floors"].(object)
		w.expect(spell(floors["first"].([]any)), spell(floors["second"].([]any)), spell(floors["third"].([]any)), w.told())("Valve+", "Seal+", "Vent", "")
	})
}

func TestLensesInsideItems(t *testing.T) {
	parts := setting{
		[]string{
			`{create: jobs, fields: {items: {type: array, of: {text: string, remark: string}}}}`,
			`{convert: jobs.items, from: [remark], to: {what: string, where: string},
			  up: {what: 'remark.split(" at ")[0]', where: 'remark.split(" at ")[1]'}, down: 'what + " at " + where'}`,
		},
		[]any{object{"text": "Valve", "remark": "rust at base"}},
	}
	tell(t, "different parts of a field merge, whichever comes first", parts, func(w *world) {
		w.sync(w.tablet(1).edit(set(0, "remark", "leak at base")), w.tablet(2).edit(set(0, "where", "top")))
		w.expect(spell(itemsOf(w.job())), w.told())(`Valve "leak at top"`, "")
		w.sync(w.tablet(2).edit(set(0, "where", "side")), w.tablet(1).edit(set(0, "remark", "dent at top")))
		w.expect(spell(itemsOf(w.job())), w.told())(`Valve "dent at side"`, "")
	})
	tell(t, "the same part is a conflict", parts, func(w *world) {
		bo := w.tablet(2).edit(set(0, "what", "dent"))
		w.sync(bo, w.tablet(1).edit(set(0, "remark", "leak at top")))
		w.expect(spell(itemsOf(w.job())), bo.lost())(`Valve "leak at top"`, 1)
		bo.keepAll()
		w.expect(spell(itemsOf(w.job())))(`Valve "dent at top"`)
	})

	const metres = `{convert: jobs.items, from: [x], to: {m: int}, up: x / %d, down: m * %[1]d}`
	amended := setting{
		[]string{`{create: jobs, fields: {items: {type: array, of: {text: string, x: int, y: int}}}}`, fmt.Sprintf(metres, 10), checklist[2]},
		[]any{object{"text": "Valve", "x": 120, "y": 0}, object{"text": "Seal", "x": 340, "y": 0}, object{"text": "Meter", "x": 560, "y": 0}},
	}
	tell(t, "an amendment repairs merged, moved and removed items", amended, func(w *world) {
		ana, bo := w.tablet(1).edit(set(0, "y", 1), set(2, "y", 3)), w.tablet(2).edit(set(0, "m", 7), set(1, "y", 2), remove(2))
		w.sync(bo.send("Seal", "j", "k"), ana)
		amend(w.Space, 2, fmt.Sprintf(metres, 100))
		ana.keepAll()
		w.expect(ana.list("j"), ana.list("k"), itemsOf(bo.sync().get("k"))[0].(object)["m"])("700 1, 560 3", "340 2", 3.0)
	})
}

// In the first of these versions the checklist is a JSON text.
var converted = []string{
	`{create: jobs, fields: {items: string}}`,
	`{convert: jobs.items, to: {items: {type: array, of: {text: string, done: bool, remark: string}}}, up: parseJson(items), down: toJson(items)},
	 {add: jobs.items.photo, type: string}`,
	checklist[2],
}

func textWorld(t *testing.T, versions []string) *world {
	w := &world{TB: t, Space: newSpace(versions...)}
	w.office = w.tablet(1)
	w.office.create("j", object{"items": string(must.Get(json.Marshal(three.items)))})
	w.office.create("k", nil)
	w.office.sync()
	return w
}

// asText makes a change to a checklist that is a JSON text, and spells that in its own way.
func asText(change func(object)) func(object) {
	return func(job object) {
		var parsed any
		must.Get(0, json.Unmarshal([]byte(job["items"].(string)), &parsed))
		inner := object{"items": parsed}
		change(inner)
		job["items"] = string(must.Get(json.MarshalIndent(inner["items"], "", " ")))
	}
}

func TestItemsThatAConvertComputes(t *testing.T) {
	t.Run("hidden values and rows outlast an old app's writes, and its text stays as it was written", func(t *testing.T) {
		w := textWorld(t, converted)
		bo := w.tablet(2).row("j", "Seal", "photo", "a").sync()
		before := bo.List(rows, "checks")
		ana := w.tablet(1).edit(asText(all(tick(1), shift(1, 0))))
		written := ana.get("j")["items"]
		w.expect(ana.sync().get("j")["items"], w.list("j"), w.told())(written, "Seal+ [a], Valve, Meter", "")
		for i, row := range bo.sync().List(rows, "checks") {
			w.expect(row["id"], row["text"])(before[i]["id"], before[i]["text"])
		}
	})
	t.Run("two creates of plain values share their equal items", func(t *testing.T) {
		w := &world{TB: t, Space: newSpace(`{create: jobs, fields: {items: {type: array, of: int}}}`, `{extract: jobs.items, into: checks, parent: job}`)}
		ana, bo := w.tablet(1), w.tablet(1)
		ana.create("j", object{"items": []any{5, 7}})
		bo.create("j", object{"items": []any{5, 9}})
		w.sync(ana, bo)
		w.expect(bo.get("j")["items"])([]any{5.0, 7.0, 9.0})
	})
	t.Run("a device that upgrades offline names its items by ids that the server has matched", func(t *testing.T) {
		w := textWorld(t, converted)
		ana := w.tablet(1).edit(asText(all(tick(1), add(task("Vent")))))
		ana.version = 2
		ana.row("j", "Seal", "remark", "worn").row("j", "Vent", "done", true)
		w.sync(w.tablet(2).row("j", "Seal", "photo", "a"), ana)
		w.expect(w.list("j"), w.told())(`Valve, Seal+ "worn" [a], Meter, Vent+`, "")
	})
	t.Run("a text that cannot be read conflicts with an unseen tick either way, and loses no hidden value", func(t *testing.T) {
		w := textWorld(t, converted)
		w.tablet(2).row("j", "Seal", "photo", "a").sync()
		ana, bo := w.tablet(1).edit(field("items", "see paper")), w.tablet(2).row("j", "Valve", "done", true)
		w.sync(ana, bo)
		w.expect(w.list("j"), ana.lost())("Valve+, Seal [a], Meter", 1)
		ana.keepAll()
		w.expect(w.job()["items"], bo.lost())("see paper", 0)
		ana.edit(field("items", string(must.Get(json.Marshal(three.items))))).sync()
		w.expect(w.list("j"))("Valve, Seal [a], Meter")
	})
	t.Run("where nothing needs ids, a write of the text is one plain cell, and one value", func(t *testing.T) {
		w := textWorld(t, []string{converted[0], converted[1][:strings.Index(converted[1], ",\n")]})
		ana, bo, cy := w.tablet(1).edit(asText(tick(0))), w.tablet(2).edit(tick(1)), w.tablet(1).edit(asText(tick(2)))
		w.sync(ana)
		w.expect(w.At(w.Head().Position).Read().Effects)([]lens.Effect(nil))
		w.sync(bo)
		w.expect(w.list("j"), ana.lost())("Valve, Seal+, Meter", 1)
		w.sync(cy)
		w.expect(w.list("j"), bo.lost())("Valve, Seal, Meter+", 1)
	})
}

// Each of three people writes one field, in a random item that she has on show, so nothing may be lost and nothing conflicts.
func TestRacingWritesToATextAndToItsItemsMerge(t *testing.T) {
	for seed := range uint64(*seeds / 2) {
		if told := raceTextAndItems(t, seed); told != "" {
			t.Fatalf("seed %d has the conflicts %q", seed, told)
		}
	}
}

// raceTextAndItems plays one history, checks its values, and returns the kinds of its conflicts.
func raceTextAndItems(t *testing.T, seed uint64) string {
	r, w := rand.New(rand.NewPCG(seed, 1)), textWorld(t, converted)
	people, fields := []*tablet{w.tablet(1), w.tablet(1), w.tablet(2)}, []string{"done", "remark", "photo"}
	want := map[string]object{"Valve": task("Valve").(object), "Seal": task("Seal").(object), "Meter": task("Meter").(object)}
	for n := range 30 {
		who := r.IntN(len(people))
		change := func(job object) {
			item := itemsOf(job)[r.IntN(len(itemsOf(job)))].(object)
			if text := fmt.Sprint("Task ", n); r.IntN(5) == 0 {
				want[text] = task(text).(object)
				add(task(text))(job)
				return
			} else if item[fields[who]] = text; who == 0 {
				item["done"] = want[item["text"].(string)]["done"] == false
			}
			want[item["text"].(string)][fields[who]] = item[fields[who]]
		}
		if who < 2 {
			change = asText(change)
		}
		if people[who].edit(change); r.IntN(3) == 0 {
			people[r.IntN(len(people))].sync()
		}
	}
	w.sync(people...)
	got := map[string]object{}
	for _, item := range itemsOf(w.tablet(2).get("j")) {
		got[item.(object)["text"].(string)] = item.(object)
	}
	if w.expect(got, len(itemsOf(w.tablet(2).get("j"))))(want, len(want)); t.Failed() {
		t.Fatalf("seed %d", seed)
	}
	return w.told()
}

// A colleague has ticked an item and unticked it again, so the text is the same as the next write's base.
func TestAWriteToATextMergesWithOneThatHasLeftItAsItWas(t *testing.T) {
	if told := raceTextAndItems(t, 199); told != "" {
		t.Errorf("the conflicts are %q", told)
	}
}
