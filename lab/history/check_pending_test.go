package history

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Ana types 5 over 30, while the sum is 10. If she read the 30 through a lens that has since been amended, her 5 stands.
// Otherwise it is a difference, even one that takes the sum below zero.
func TestAPendingFigureIsJudgedByTheRevisionAtWhichItWasTyped(t *testing.T) {
	file := func(source string) migration.File { return must.Get(migration.Parse("m.yaml", []byte(source))) }
	const convert = "{version: 2, steps: [{convert: jobs.n, to: {tenths: number}, up: n * %s, down: tenths / %[1]s}]}"
	_, catalog, err := migration.Plan(schema.NewCatalog(), []migration.File{
		file("{version: 1, steps: [{create: jobs, fields: {n: {type: number, merge: sum}}}]}"), file(fmt.Sprintf(convert, "100.0"))})
	must.Do(t, err)
	amend, _, err := migration.Amend(catalog, file(fmt.Sprintf(convert, "10.0")))
	must.Do(t, err)
	resolve := func(op Op) []lens.Op { return must.Get(lower.Resolve(must.Get(lens.New(catalog)), 1, []Op{op})) }

	for _, c := range []struct {
		typedAt uint64
		shown   float64
		isRight bool
	}{{2, 5, true}, {2, -15, false}, {3, -15, true}, {3, 5, false}} {
		s := &story{events: map[string]*Event{}, log: map[string]*entry{}}
		for i, entry := range append(catalog.Entries(), amend) {
			s.add(fmt.Sprint("revision ", i), Event{Catalog: &Catalog{Entry: entry, Start: 1, End: 2}})
		}
		s.add("ana launch", Event{Launch: &Launch{Author: "ana", Version: 1, Time: 5}})
		s.add("bo launch", Event{Launch: &Launch{Author: "bo", Version: 1, Time: 5}})

		create, id := Op{Op: "create", Collection: "jobs", ID: "j", Set: fields{"n": 10}}, EditID{north, "bo", 8, 1}
		s.add("create", Event{Edit: &Edit{EditID: id, Version: 1, Ops: []Op{create}, Start: 10, Body: (&wire.Edit{Ops: resolve(create)}).Append(nil)}})
		s.logged("create", wire.Change{Space: north, Position: 1, Author: id.Author, Writer: id.Launch, Seq: id.Seq, Version: 1})
		s.log["create"].ops, s.log["create"].Revision = resolve(create), 3

		update := Op{Op: "update", Collection: "jobs", ID: "j", Set: fields{"n": 5}}
		typed := pending.Edit{Ops: resolve(update)}
		w := &typed.Ops[0].Writes[0]
		w.Base, w.Revision = value.MakeDiff(must.Get(value.Encode(30.0)), w.Value), c.typedAt
		s.add("update", Event{Edit: &Edit{EditID: EditID{north, "ana", 9, 1}, Version: 1, Ops: []Op{update}, Start: 20, Body: typed.Body(), Starts: typed.Starts()}})
		s.add("read", Event{Read: &Read{Space: north, Author: "ana", Version: 1, Collection: "jobs", Local: true,
			Records: []fields{{"id": "j", "n": c.shown}}, Cursor: 1, Start: 30, End: 35}})
		s.add("audit", Event{Audit: &Audit{Space: north, Head: 1, Revision: 3}})

		if report := s.check(t, 1); report.OK() != c.isRight {
			t.Errorf("typed at revision %d and shown as %v: %s", c.typedAt, c.shown, report)
		}
	}
}
