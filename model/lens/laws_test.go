package lens_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
)

var firstSeed, seedCount = flag.Uint64("first", 0, "the first seed"), flag.Uint64("seeds", 0, "how many seeds each law plays")

func seeds(usual uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := uint64(0); i < max(usual, *seedCount) && yield(*firstSeed+i); i++ {
		}
	}
}

// A world plays a history in several ways, which the laws of spec/device.md say must read alike.
type world struct {
	*testing.T
	seed     uint64
	t        *lens.Translator
	pruned   *lens.State
	unpruned *lens.State
	// widened has now and then had a field's cells replaced by one wide cell. That holds until the catalog changes.
	widened *lens.State
}

func TestLaws(t *testing.T) {
	for seed := range seeds(21) {
		w := world{T: t, seed: seed}
		dice := rand.New(rand.NewPCG(seed, 0)).IntN
		steps := storytest.History(dice, 40)
		if seed%3 == 1 {
			steps = storytest.WideHistory(dice, 40, storytest.WideStepKinds[dice(len(storytest.WideStepKinds))])
		} else if seed%3 == 2 {
			steps = storytest.ItemsHistory(dice, 20)
		}
		catalog := schema.NewCatalog()
		for i := 0; i < len(steps) && !t.Failed(); i++ {
			if step := steps[i]; step.Do == story.Migrate {
				catalog = must.Get(catalog.Apply(*step.Entry))
				w.migrate(catalog)
			} else if step.Do == story.Edit {
				w.save(step.Version, uint64(i), step.Named)
			}
			w.expect("pruning changes no view", w.views(w.pruned, true), w.views(w.unpruned, true))
			w.expect("a wide cell stands for its field", w.views(w.widened, false), w.views(w.pruned, false))
		}
	}
}

func (w *world) expect(law string, got, want any) {
	if a, b := strings.Split(fmt.Sprint(got), "\n"), strings.Split(fmt.Sprint(want), "\n"); !slices.Equal(a, b) {
		i := 0
		for i < min(len(a), len(b))-1 && a[i] == b[i] {
			i++
		}
		w.Errorf("seed %d breaks the law that %s:\n got %s\nwant %s", w.seed, law, a[i], b[i])
	}
}

// views returns a line for each record that each version shows.
func (w *world) views(s *lens.State, offers bool) string {
	var all strings.Builder
	for _, v := range s.Translator().Catalog().Versions() {
		for _, collection := range v.Collections() {
			for _, doc := range s.List(v.Number, collection) {
				_, untranslated := s.Get(v.Number, collection, doc["id"].(string))
				for i := 0; i < len(untranslated) && !offers; i++ {
					untranslated[i].Written = nil
				}
				fmt.Fprintln(&all, v.Number, collection, show(doc, untranslated))
			}
		}
	}
	return all.String()
}

func (w *world) migrate(c *schema.Catalog) {
	w.t = must.Get(lens.New(c))
	if w.pruned == nil {
		w.pruned, w.unpruned = lens.NewState(w.t), lens.NewState(w.t)
	}
	entry := c.Entries()[c.Revision()-1]
	before := w.views(w.pruned, true)
	w.pruned.SetTranslator(w.t)
	w.unpruned.SetTranslator(w.t)
	if entry.Kind == schema.Publish && len(entry.Version.Narrows) == 0 {
		after := w.views(w.pruned, true)
		w.expect("a migration changes no older view", after[:min(len(before), len(after))], before)
	}
	w.widened = lens.NewState(w.t)
	for key, r := range w.pruned.All {
		w.widened.Put(key, r.Clone())
	}
}

// save lowers an edit as a device would that has seen everything, and installs it as it was written.
func (w *world) save(version uint32, position uint64, named []lens.NamedOp) {
	for i := range named {
		named[i].Base = nil
	}
	ops, _, err := lower.Edit(w.t, &lower.Author{Version: version, Space: w.pruned, Seed: position}, named)
	if err != nil || w.t.Validate(version, ops) != nil {
		return
	}
	for step := range lens.Steps(ops, nil, lens.Stamp{Position: position, Version: version}) {
		if step.Op.Move == nil && (step.Op.Create || w.pruned.Record(step.Key.Table, step.Key.ID).Exists()) {
			w.edit(step)
		}
	}
	if doc, _ := w.pruned.Get(version, named[0].Collection, named[0].ID); doc != nil && len(named) == 1 && named[0].Op == "update" && ops[len(ops)-1].Move == nil {
		again, _, _ := lower.Edit(w.t, &lower.Author{Version: version, Space: w.pruned}, named)
		for _, op := range again {
			w.expect("to save the same values again writes nothing", show(op.Writes), show([]lens.Write(nil)))
		}
	}
}

func (w *world) edit(step *lens.Step) {
	key, version := step.Key, step.Stamp.Version
	install(w.pruned, step)
	all := w.unpruned.Record(key.Table, key.ID).Clone()
	lens.Install(all, step)
	w.unpruned.Put(key, all)

	r := w.widened.Install(step)
	for _, write := range step.Op.Writes {
		s := w.t.Slot(write.Slot)
		if s == nil || write.Fill {
			continue
		}
		values := w.t.Fold(key.Table, r.Cells)
		w.expect("a writer reads what it wrote", show(s.Bare(values[s.Index].Value), values[s.Index].Untranslated), show(s.Bare(items.Derive(s.Def.Type, write.Value.Decode())), false))
		// A cell never sets a slot that follows a formula or that a condition watches, unless its write does.
		if !slices.ContainsFunc(s.Field(), func(other *lens.Slot) bool { return !s.Sets(other) }) && step.Stamp.Position%2 == 0 {
			wide := values.Cell(s.Field()...)
			wide.Stamp = step.Stamp
			w.widened.Install(&lens.Step{Key: key, Stamp: step.Stamp, Effect: &lens.Effect{Cells: []lens.Cell{wide}}})
		}
	}
	for _, v := range w.t.Catalog().Versions() {
		for _, table := range v.Tables {
			for i := 0; table.Slot == key.Table && i < len(table.Fields); i++ {
				s := w.t.Slot(table.Fields[i].Slot)
				got := w.t.FoldField(s, r.Cells)[s.Index].Value
				w.expect(fmt.Sprint("every view is valid, after a write at version ", version), got == nil || s.Holds(got), true)
			}
		}
	}
}

// install does what a leader would with an op that meets nothing.
func install(s *lens.State, step *lens.Step) {
	if r := s.Record(step.Key.Table, step.Key.ID); step.Op.Create && r.Exists() {
		step.Op.Writes = s.Translator().CreateAgain(r.Cells, step.Op.Writes)
	}
	s.Install(step)
}

func show(v ...any) string { return string(must.Get(json.Marshal(v))) }
