package decide_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

const chainLength = 500

// A chain is a field that every version changes, with three of its values.
type chain struct {
	spec   string
	step   func(version int) string
	values [3]string
}

var chains = map[string]chain{
	"enum": {"{type: enum, values: [a, b, c, v1]}", func(v int) string {
		return fmt.Sprintf("{enum: jobs.f, values: {a: [a], b: [b], c: [c], v%d: [v%d]}}", v, v-1)
	}, [...]string{`"a"`, `"b"`, `"c"`}},
	"parts": {"string", func(v int) string {
		return [...]string{"{split: jobs.f, into: [x, y], separator: ' '}", "{merge: jobs, from: [x, y], into: f, separator: ' '}"}[v%2]
	}, [...]string{`"a b"`, `"c b"`, `"d e"`}},
	"items": {"{type: array, of: {k: string, n: int}}", func(v int) string {
		return fmt.Sprintf("{add: jobs.f.v%d, type: string}", v)
	}, [...]string{`[{"k": "a", "n": 1}]`, `[{"k": "a", "n": 2}]`, `[{"k": "a", "n": 3}]`}},
}

func TestNoWorkGrowsWithTheCubeOfAChainOfVersions(t *testing.T) {
	must.TakeFewSteps(t, chainLength*chainLength*chainLength/4, func() {
		for name, c := range chains {
			t.Run(name, c.raceBothEnds)
		}
	})
}

func (c chain) raceBothEnds(t *testing.T) {
	catalog := schema.NewCatalog()
	for v, step := 1, "{create: jobs, fields: {f: "+c.spec+"}}"; v <= chainLength+1; v, step = v+1, c.step(v+1) {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("next.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", v, step))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	server := story.NewSpace(must.Get(lens.New(catalog)))
	marks.NewLayout(server.Resolver())
	save := func(d *story.Device, version uint32, kind, spelled string) {
		var v any
		must.Do(t, json.Unmarshal([]byte(spelled), &v))
		edit := must.Get(d.Edit(version, []lens.NamedOp{{Op: kind, Collection: "jobs", ID: "j", Set: map[string]any{"f": v}}}, false))
		if verdict := d.Send(edit, ""); verdict.Code != "" {
			t.Fatal(verdict.Reason)
		}
	}
	ana := server.NewDevice("ana")
	save(ana, 1, "create", c.values[0])
	save(server.NewDevice("bo"), chainLength+1, "update", c.values[1])
	save(ana, 1, "update", c.values[2])
	if len(server.Record(server.Keys()[0].Table, "j").Conflicts) == 0 {
		t.Error("the race has no conflict")
	}
}
