package array_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

type object = map[string]any

func file(version int, steps string) migration.File {
	return must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", version, steps)))
}

func migrate(s *story.Space, e schema.Entry, _ bool, err error) {
	must.Get(0, s.Migrate(must.Get(e, err)))
}

// publish adds a version with these steps.
func publish(s *story.Space, steps string) {
	catalog := s.Translator().Catalog()
	e, changed, err := migration.Publish(catalog, file(int(catalog.Latest())+1, steps))
	migrate(s, e, changed, err)
}

func amend(s *story.Space, version int, steps string) {
	e, changed, err := migration.Amend(s.Translator().Catalog(), file(version, steps))
	migrate(s, e, changed, err)
}

func newSpace(versions ...string) *story.Space {
	s := story.NewSpace(must.Get(lens.New(schema.NewCatalog())))
	for _, steps := range versions {
		publish(s, steps)
	}
	return s
}

// deepCopy passes a value through JSON, as a form library may.
func deepCopy[T any](v T) (copied T) {
	return *must.Get(&copied, json.Unmarshal(must.Get(json.Marshal(v)), &copied))
}

func itemsOf(job object) []any {
	array, _ := job["items"].([]any)
	return array
}

// The versions of the stories. The first cannot see photos, and the third has rows.
var checklist = []string{
	`{create: jobs, fields: {address: string, status: string, notes: {type: string, merge: text},
	  items: {type: array, of: {text: string, done: bool, remark: string}}}}`,
	`{split: jobs.address, into: [street, city, postcode], separator: ", "}, {add: jobs.items.photo, type: string}`,
	`{extract: jobs.items, into: checks, parent: job}`,
}

const rows = 3

// A world is a server with the jobs j, k and l, of which j has a checklist.
type world struct {
	testing.TB
	*story.Space
	// byForm says that tablets save deep copies, and not drafts.
	byForm bool
	// isStrict says that a rule refuses the edits which are marked as risky.
	isStrict bool
	office   *tablet
	tablets  int
}

type setting struct {
	versions []string
	items    []any
}

func task(text string) any { return object{"text": text, "done": false, "remark": ""} }

func tasks(texts ...string) (all []any) {
	for _, text := range texts {
		all = append(all, task(text))
	}
	return all
}

var (
	three = setting{checklist, tasks("Valve", "Seal", "Meter")}
	four  = setting{checklist, tasks("Valve", "Seal", "Meter", "Vent")}
	plain = setting{checklist[:2], three.items}
)

func newWorld(t testing.TB, with setting, byForm bool) *world {
	w := &world{TB: t, Space: newSpace(with.versions...), byForm: byForm, isStrict: true}
	w.office = w.tablet(1)
	job := object{"items": with.items}
	if strings.Contains(with.versions[0], "address") {
		job["address"], job["status"] = "5 High St, Leeds, LS1", "open"
	}
	w.office.create("j", job)
	w.office.create("k", object{"items": []any{}})
	w.office.create("l", object{"items": []any{}})
	w.office.sync()
	return w
}

// tell plays a story twice: with drafts, and with forms that are copied through JSON.
func tell(t *testing.T, name string, with setting, play func(*world)) {
	t.Run(name+"/draft", func(t *testing.T) { play(newWorld(t, with, false)) })
	t.Run(name+"/form", func(t *testing.T) { play(newWorld(t, with, true)) })
}

func (w *world) expect(got ...any) func(want ...any) {
	return func(want ...any) {
		if w.Helper(); !reflect.DeepEqual(got, want) {
			w.Errorf("\n got %#v\nwant %#v", got, want)
		}
	}
}

func (w *world) sync(tablets ...*tablet) {
	for _, t := range tablets {
		t.sync()
	}
}

func (w *world) job() object { return w.office.sync().get("j") }

// list spells a job's items as a new tablet has them.
func (w *world) list(id string) string {
	return w.tablet(min(w.Translator().Catalog().Latest(), 2)).list(id)
}

var kindNames = map[lens.ConflictKind]string{lens.Overwrite: "overwrite", lens.Hidden: "hidden", lens.Guess: "guess", lens.Stray: "stray", lens.Relisted: "list"}

// told spells the kinds of the open conflicts.
func (w *world) told() string {
	var kinds []string
	for _, c := range w.office.sync().conflicts() {
		kinds = append(kinds, kindNames[c.Kind])
	}
	return strings.Join(kinds, " ")
}

type tablet struct {
	*story.Device
	w       *world
	version uint32
	risky   map[*pending.Edit]bool
}

func (w *world) tablet(version uint32) *tablet {
	w.tablets++
	return &tablet{w.NewDevice(fmt.Sprint("tablet ", w.tablets)), w, version, map[*pending.Edit]bool{}}
}

func (t *tablet) sync() *tablet {
	for e := t.Unsent(); e != nil; e = t.Unsent() {
		if t.risky[e] && t.w.isStrict {
			t.Send(e, lens.RuleRefused)
		} else {
			t.Send(e, "")
		}
	}
	t.Pull()
	return t
}

// risk marks the last edit as one that the rule refuses.
func (t *tablet) risk() *pending.Edit {
	e := t.Edits[len(t.Edits)-1]
	t.risky[e] = true
	return e
}

func (t *tablet) rejected() (n int) {
	for _, e := range t.Edits {
		if e.Verdict != nil && e.Verdict.Code != "" {
			n++
		}
	}
	return n
}

func (t *tablet) get(id string) object {
	doc, _, _ := t.Get(t.version, "jobs", id)
	return doc
}

func (t *tablet) list(id string) string { return spell(itemsOf(t.get(id))) }

func spell(array []any) string {
	var all []string
	for _, each := range array {
		item := each.(object)
		text := fmt.Sprint(item["text"])
		if item["x"] != nil {
			text = fmt.Sprint(item["x"], item["y"])
		}
		if item["done"] == true {
			text += "+"
		}
		if remark, _ := item["remark"].(string); remark != "" {
			text += fmt.Sprintf(" %q", remark)
		}
		if item["photo"] != nil {
			text += fmt.Sprintf(" [%s]", item["photo"])
		}
		if steps, _ := item["steps"].([]any); len(steps) > 0 {
			text += " (" + spell(steps) + ")"
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}

func (t *tablet) apply(version uint32, op lens.NamedOp, from ...*pending.View) {
	t.w.Helper()
	if _, err := t.Edit(version, []lens.NamedOp{op}, false, from...); err != nil {
		t.w.Fatal(err)
	}
}

func (t *tablet) create(id string, values object) {
	t.apply(t.version, lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: values})
}

// save is update(shown, values). It returns the values, which the next save of the form may give as shown.
func (t *tablet) save(shown object, change func(object)) object {
	values := deepCopy(shown)
	change(values)
	t.apply(t.version, lens.NamedOp{Op: "update", Collection: "jobs", ID: shown["id"].(string), Set: values, Base: shown})
	return values
}

// copy is update(id, values), with a whole copy of any age.
func (t *tablet) copy(values object) {
	must.Get(t.Edit(t.version, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: "j", Set: values}}, true))
}

func (t *tablet) draftOf(id string) (object, *pending.View) {
	_, _, view := t.Get(t.version, "jobs", id)
	return deepCopy(view.Draft()), view
}

// draft is update(id, function).
func (t *tablet) draft(id string, change func(object)) {
	values, view := t.draftOf(id)
	change(values)
	t.apply(t.version, lens.NamedOp{Op: "update", Collection: "jobs", ID: id, Set: values, Exact: true}, view)
}

// edit saves each change to the job j by itself.
func (t *tablet) edit(changes ...func(object)) *tablet {
	for _, change := range changes {
		if t.w.byForm {
			t.save(t.get("j"), change)
		} else {
			t.draft("j", change)
		}
	}
	return t
}

func indexOf(job object, text string) int {
	return slices.IndexFunc(itemsOf(job), func(item any) bool { return item.(object)["text"] == text })
}

// row changes one field of an item, as an app does that has the item as a row.
func (t *tablet) row(id, text, name string, v any) *tablet {
	t.draft(id, func(job object) { set(indexOf(job, text), name, v)(job) })
	return t
}

func (t *tablet) drop(text string) {
	t.draft("j", func(job object) { remove(indexOf(job, text))(job) })
}

func (t *tablet) send(text, from, to string) *tablet {
	for _, row := range t.List(rows, "checks") {
		if row["text"] == text && row["job"] == from {
			t.apply(rows, lens.NamedOp{Op: "update", Collection: "checks", ID: row["id"].(string), Set: object{"job": to}})
			return t
		}
	}
	t.w.Fatalf("%s has no %s", from, text)
	return t
}

type conflict struct {
	lens.Conflict
	record lens.Key
}

func conflictsOn(d *story.Device) (all []conflict) {
	for key, c := range d.Conflicts {
		all = append(all, conflict{*c, key})
	}
	slices.SortStableFunc(all, func(a, b conflict) int { return a.record.Compare(b.record) })
	return all
}

func (t *tablet) conflicts() []conflict { return conflictsOn(t.Device) }

// lost counts the open conflicts that the tablet has lost.
func (t *tablet) lost() int {
	return len(slices.DeleteFunc(t.sync().conflicts(), func(c conflict) bool { return c.Lost.Author != t.Name }))
}

func (t *tablet) keep(c conflict, lost bool) { must.Get(t.Settle(t.version, c.record, c.ID(), lost)) }

// keepAll keeps the lost side of each open conflict.
func (t *tablet) keepAll() {
	for _, c := range t.sync().conflicts() {
		t.keep(c, true)
	}
	t.sync()
}

// These are changes to a job.

func all(changes ...func(object)) func(object) {
	return func(job object) {
		for _, change := range changes {
			change(job)
		}
	}
}

func field(name string, v any) func(object) { return func(job object) { job[name] = v } }

func set(i int, name string, v any) func(object) {
	return func(job object) { itemsOf(job)[i].(object)[name] = v }
}

func tick(i int) func(object) { return set(i, "done", true) }

func add(item any) func(object) {
	return func(job object) { job["items"] = append(itemsOf(job), item) }
}

func remove(i int) func(object) {
	return func(job object) { job["items"] = slices.Delete(itemsOf(job), i, i+1) }
}

func shift(from, to int) func(object) {
	return func(job object) {
		item := itemsOf(job)[from]
		remove(from)(job)
		job["items"] = slices.Insert(itemsOf(job), to, item)
	}
}

// inside makes a change to the steps of an item.
func inside(i int, change func(object)) func(object) {
	return func(job object) {
		item := itemsOf(job)[i].(object)
		inner := object{"items": item["steps"]}
		change(inner)
		item["steps"] = inner["items"]
	}
}
