package lens_test

import (
	"flag"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/next/model/items"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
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
	for seed := range seeds(20) {
		w := world{T: t, seed: seed}
		history(seed, func(e event) {
			if t.Failed() {
				return
			} else if e.catalog != nil {
				w.migrate(e.catalog)
			} else {
				w.edit(e.step)
			}
			w.expect("pruning changes no view", w.views(w.pruned, true), w.views(w.unpruned, true))
			w.expect("a wide cell stands for its field", w.views(w.widened, false), w.views(w.pruned, false))
		})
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

func (w *world) edit(step *lens.Step) {
	key, version := step.Key, step.Stamp.Version
	w.checkLowering(step)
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

// checkLowering spells an update by its names, and lowers that as a device would which shows the space.
func (w *world) checkLowering(step *lens.Step) {
	version := step.Stamp.Version
	n := w.t.Describe(version, step.Op)
	if doc, _ := w.pruned.Get(version, n.Collection, n.ID); doc == nil || n.Op != "update" || n.Parent != "" {
		return
	}
	ops, _, err := w.t.Lower(&lens.Author{Version: version, Space: w.pruned, Seed: step.Stamp.Position}, []lens.NamedOp{n})
	if err == nil {
		err = w.t.Validate(version, ops)
	}
	if w.expect("a valid op can be spelled and lowered", err, nil); err != nil {
		return
	}
	shown := lens.Overlay{Under: w.pruned, Top: lens.NewState(w.t)}
	shown.Lay(&ops[0], lens.Stamp{Position: lens.PendingPosition, Version: version}, true)
	if doc, _ := w.t.Get(version, n.Collection, n.ID, shown); doc != nil && !hasKeyedItems(w.t.Catalog()) {
		again, _, _ := w.t.Lower(&lens.Author{Version: version, Space: shown}, []lens.NamedOp{n})
		w.expect("to save the same values again writes nothing", show(again[0].Writes), show([]lens.Write(nil)))
	}
}
