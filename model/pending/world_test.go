package pending_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const epoch = 7

var versions = []string{
	`{create: jobs, fields: {
	    status: string, note: string, address: string, count: {type: int, merge: sum}, tags: {type: array, of: string, merge: set},
	    checks: {type: array, of: {label: string, done: bool}}, visits: {type: list, of: {who: string}}}}`,
	`{split: jobs.address, into: [street, city], separator: ", "}, {add: jobs.checks.photo, type: string}`,
	`{remove: jobs.checks.photo}, {extract: jobs.checks, into: checks, parent: job}`,
}

func translator(steps ...string) *lens.Translator {
	c := schema.NewCatalog()
	for i, steps := range steps {
		f := must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps)))
		entry, _, err := migration.Publish(c, f)
		c = must.Get(c.Apply(must.Get(entry, err)))
	}
	return must.Get(lens.New(c))
}

// A world is one device that follows the space "a", whose log installs each edit as it was written.
type world struct {
	*testing.T
	*pending.Device
	t           *lens.Translator
	a           *pending.Space
	version     uint32
	writer, seq uint64
	position    uint64
}

// emptyWorld has no records, and its app has the last version.
func emptyWorld(t *testing.T, steps ...string) *world {
	w := &world{T: t, t: translator(steps...), version: uint32(len(steps)), writer: 1}
	w.Device = pending.New(w.t)
	w.Author = "tablet"
	w.SetEpoch(epoch)
	w.a = w.Space("a")
	w.a.SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: at(0)})
	return w
}

func newWorld(t *testing.T) *world {
	w := emptyWorld(t, versions...)
	w.version = 1
	w.colleague(1, `{"op": "create", "collection": "jobs", "id": "j", "set": {"status": "open", "address": "12 Elm, Dover", "count": 0,
		"tags": ["a"], "checks": [{"label": "Valve"}, {"label": "Seal"}], "visits": [{"id": "v", "who": "Bo"}]}}`)
	return w
}

func at(position uint64) lens.Cursor { return lens.Cursor{Epoch: epoch, Position: position} }

func parse[T any](text string) (v T) { return *must.Get(&v, json.Unmarshal([]byte(text), &v)) }

func update(set string) string {
	return `{"op": "update", "collection": "jobs", "id": "j", "set": ` + set + `}`
}

func (w *world) key(id string) lens.Key {
	return lens.Key{Table: w.t.Catalog().Version(1).Table("jobs").Slot, ID: id}
}

func (w *world) slot(version uint32, path string) schema.Slot {
	return w.t.Catalog().Version(version).Table("jobs").Field(path).Slot
}

// colleague logs an edit by somebody who has seen everything.
func (w *world) colleague(version uint32, op string) {
	author := lower.Author{Version: version, Space: w.a.Copy().Records, Seed: w.position}
	ops, _, err := lower.Edit(w.t, &author, []lens.NamedOp{parse[lens.NamedOp](op)})
	w.log(&pending.Edit{Writer: 99, Seq: w.position + 1, Version: version, Ops: must.Get(ops, err)})
}

func (w *world) log(e *pending.Edit, effects ...lens.Effect) {
	w.position++
	var touched []lens.Key
	for step := range lens.Steps(e.Ops, effects, lens.Stamp{Epoch: epoch, Position: w.position, Version: e.Version, Op: e.Key(0)}) {
		w.a.Copy().Records.(*lens.State).Install(step)
		touched = append(touched, step.Key)
	}
	w.Decide(e, wire.Verdict{At: at(w.position)})
	w.a.Advance(at(w.position), touched...)
}

func (w *world) newEdit() *pending.Edit {
	w.seq++
	return &pending.Edit{Writer: w.writer, Seq: w.seq, Version: w.version}
}

func (w *world) saveIn(s *pending.Space, named ...lens.NamedOp) *pending.Edit {
	w.Helper()
	e := w.newEdit()
	if _, err := s.Save(e, named); err != nil {
		w.Fatal(err)
	}
	w.Add(e)
	return e
}

func (w *world) save(op string) *pending.Edit { return w.saveIn(w.a, parse[lens.NamedOp](op)) }

// saveForm saves a deep copy of what a form showed, with some changes.
func (w *world) saveForm(shown map[string]any, changes string) (*pending.Edit, map[string]any) {
	values := parse[map[string]any](string(must.Get(json.Marshal(shown))))
	delete(values, "visits")
	for key, v := range parse[map[string]any](changes) {
		values[key] = v
	}
	return w.saveIn(w.a, lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: values, Base: shown}), values
}

func (w *world) job() map[string]any {
	doc, _, _ := w.a.Get(w.version, "jobs", "j")
	return doc
}

func (w *world) expect(got, want any) {
	w.Helper()
	if !reflect.DeepEqual(got, want) {
		w.Errorf("\n got %+v\nwant %+v", got, want)
	}
}

func (w *world) shows(got any, want string) {
	w.Helper()
	w.expect(parse[any](string(must.Get(json.Marshal(got)))), parse[any](want))
}

// wrote checks the values and the bases of an edit's first op.
func (w *world) wrote(e *pending.Edit, set, base string) {
	w.Helper()
	w.shows([]any{w.t.Describe(e.Version, &e.Ops[0]).Set, w.t.Bases(e.Version, &e.Ops[0])}, "["+set+","+base+"]")
}
