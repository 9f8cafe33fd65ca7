package lens_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// checkParts reads each composite of a state in parts of several sizes, and by id.
func checkParts(t *testing.T, name string, s *lens.State) {
	t.Helper()
	tr := s.Translator()
	for _, v := range tr.Catalog().Versions() {
		for _, collection := range v.Collections() {
			whole := tr.Rows(v.Number, collection, s)
			for _, bytes := range []int{1, 1500} {
				var joined []lens.Row
				for after := new(string); after != nil; {
					var rows []lens.Row
					rows, after = tr.RowsAfter(v.Number, collection, *after, bytes, s)
					joined = append(joined, rows...)
				}
				if !reflect.DeepEqual(joined, whole) {
					t.Fatalf("%s: in parts, %s is %v, and not %v", name, collection, joined, whole)
				}
			}
			for i, row := range whole {
				alone, _ := tr.Row(v.Number, collection, row.ID, s)
				among, _ := tr.RowsAmong(v.Number, collection, []string{row.ID, "none"}, s)
				if !reflect.DeepEqual(alone.Document, row.Document) || !reflect.DeepEqual(among, whole[i:i+1]) {
					t.Fatalf("%s: by id, %s has %v and %v, and not %v", name, collection, alone, among, row)
				}
			}
		}
	}
}

func TestACompositeIsTheSameInPartsAsWhole(t *testing.T) {
	t.Parallel()
	scripts := must.Get(lenstest.Vectors("../.."))
	for seed := range 4 * len(lenstest.WideStepKinds) {
		most := lenstest.WideStepKinds[seed%len(lenstest.WideStepKinds)]
		steps := lenstest.WideHistory(rand.New(rand.NewPCG(uint64(seed), 0)).IntN, 40, most)
		scripts = append(scripts, story.Script{Name: fmt.Sprint("seed ", seed), Steps: steps})
	}
	for _, script := range scripts {
		var player story.Player
		for _, step := range script.Steps {
			if step.Do == story.Migrate || step.Do == story.Edit {
				must.Get(player.Do(step))
				checkParts(t, script.Name, player.State)
			}
		}
	}
}

// Ids here look like those that rows are given when they share one.
func TestEveryItemHasARowWhateverItsID(t *testing.T) {
	t.Parallel()
	var entries []schema.Entry
	for i, steps := range []string{
		"{create: jobs, fields: {lines: {type: array, of: {id: string, n: int}}}}, {create: a}, {create: b}",
		"{extract: jobs.lines, into: lines, parent: job}, {union: [a, b], into: both, by: source}",
	} {
		file := must.Get(migration.Parse("m.yaml", fmt.Appendf(nil, "version: %d\nsteps: [%s]", i+1, steps)))
		entry, _, err := migration.Publish(must.Get(schema.Replay(entries)), file)
		must.Do(t, err)
		entries = append(entries, entry)
	}
	tr := must.Get(lens.New(must.Get(schema.Replay(entries))))
	for seed := range uint64(300) {
		dice, s := rand.New(rand.NewPCG(seed, 1)).IntN, lens.NewState(tr)
		id := func() string {
			ends := []string{"", "", "", "", "@a", "@b", "@1", "@", "!", "~", "A"}
			return []string{"1", "a", "b"}[dice(3)] + ends[dice(len(ends))] + ends[dice(len(ends))]
		}
		for position := range uint64(14) {
			op := lens.NamedOp{Op: "create", Collection: []string{"jobs", "a", "b"}[dice(3)], ID: id()}
			if op.Collection == "jobs" {
				op.Set = map[string]any{"lines": []any{map[string]any{"id": id()}, map[string]any{"id": id()}}}
			}
			s.Apply(must.Get(tr.Resolve(1, []lens.NamedOp{op})), &lens.Origin{Stamp: lens.Stamp{Position: position + 1}, Seen: position, Revision: 2})
		}
		checkParts(t, fmt.Sprint("seed ", seed), s)
		if len(s.List(2, "lines")) != 2*len(s.List(1, "jobs")) || len(s.List(2, "both")) != len(s.List(1, "a"))+len(s.List(1, "b")) {
			t.Fatalf("with seed %d, a row is missing from %v or %v", seed, s.List(2, "lines"), s.List(2, "both"))
		}
	}
}
