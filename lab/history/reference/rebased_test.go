package reference_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Ana writes a first name. Bo sees it, and writes the whole name on top of a pending edit. Cy, who has seen neither, then writes
// the whole name too. Ana has lost something to Cy only if Bo had left her part alone.
func TestAPartThatARebasedWriteHasReplacedIsNotLostAgain(t *testing.T) {
	for whole, want := range map[string][]uint64{"Bea Moss": {3}, "Ana Moss": {2, 3}} {
		t.Run(whole, func(t *testing.T) {
			catalog, steps := schema.NewCatalog(), []story.Step(nil)
			for _, source := range []string{
				"{version: 1, steps: [{create: c, fields: {first: string, last: string}}]}",
				`{version: 2, steps: [{merge: c, from: [first, last], into: name, separator: " "}]}`,
			} {
				entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
				catalog, steps = must.Get(catalog.Apply(must.Get(entry, err))), append(steps, story.Step{Do: story.Migrate, Entry: &entry})
			}
			write := func(author string, version uint32, seen uint64, op lens.NamedOp) *lens.Op {
				op.Collection, op.ID = "c", "r"
				ops := must.Get(must.Get(lens.New(catalog)).Resolve(version, []lens.NamedOp{op}))
				steps = append(steps, story.Step{Do: story.Edit, Version: version, Ops: ops, Position: uint64(len(steps) - 1), Author: author, Launch: 1, Seen: seen, Revision: 2})
				return &ops[0]
			}
			type fields = map[string]any
			write("office", 2, 0, lens.NamedOp{Op: "create", Set: fields{"name": "Di van Lee"}})
			write("ana", 1, 0, lens.NamedOp{Op: "update", Set: fields{"first": "Ana"}, Base: fields{"first": "Old"}})
			write("bo", 2, 2, lens.NamedOp{Op: "update", Set: fields{"name": whole}, Base: fields{"name": "Ana van Lee"}}).Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
			write("cy", 2, 1, lens.NamedOp{Op: "update", Set: fields{"name": "Cy Cole"}})

			w, required := newWorld(t), []uint64(nil)
			w.applied = func(step story.Step, possible []reference.Conflict) {
				w.compareConflicts(0, step, possible)
				required = nil
				for _, c := range slices.DeleteFunc(possible, func(c reference.Conflict) bool { return !c.Required }) {
					required = append(required, c.Lost.Position)
				}
			}
			if w.play(steps); !slices.Equal(slices.Sorted(slices.Values(required)), want) {
				t.Errorf("after %q, the authors of the writes at %v must be told of the last, want %v", whole, required, want)
			}
		})
	}
}
