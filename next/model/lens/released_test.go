package lens_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	released "github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/next/model/items"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
)

// An event is one step of a random history: a new catalog, or an op that release 0.1 has applied without meeting another.
type event struct {
	catalog *schema.Catalog
	step    *lens.Step
	// old is the same space in release 0.1, and changes what each version saw there of the op.
	old     *released.State
	changes func(version uint32) []released.Change
}

// history plays a random tree of migrations, with forks, amendments and edits from every version.
func history(seed uint64, yield func(event)) {
	dice := rand.New(rand.NewPCG(seed, 0)).IntN
	steps := lenstest.History(dice, 40)
	if seed%3 > 0 {
		steps = lenstest.WideHistory(dice, 40, lenstest.WideStepKinds[dice(len(lenstest.WideStepKinds))])
	}
	var player story.Player
	for _, step := range steps {
		if step.Do == story.Migrate {
			must.Get(player.Do(step))
			yield(event{catalog: player.State.Translator().Catalog(), old: player.State})
			continue
		}
		old, from := player.State, step.Origin()
		from.Seen = from.Position
		if old.Translator().Validate(step.Version, step.Ops) != nil {
			continue
		}
		ops, _, _ := released.Decide(old.Translator().Catalog().Version(step.Version), step.Ops, old)
		for i, op := range ops {
			before := old.Record(op.Table, op.ID).Clone()
			next := uncontested(&op)
			old.ApplyOp(&op, i, from, nil)
			stamp := lens.Stamp{Position: from.Position, Version: from.Version, Author: from.Author, Op: lens.OpKey{Writer: 1, Seq: from.Position, Index: uint32(i)}}
			yield(event{old: old, step: &lens.Step{Key: next.Key, Op: &next, Index: i, Stamp: stamp}, changes: func(version uint32) []released.Change {
				return old.Translator().Translate(before, old.Record(op.Table, op.ID), &op, version, old)
			}})
		}
	}
}

// uncontested takes the bases out of an op, and returns it as the new core spells it.
func uncontested(op *released.Op) lens.Op {
	next := lens.Op{Address: lens.Address{Key: lens.Key{Table: op.Table, ID: op.ID}}, Create: op.Kind == released.Create}
	op.Follows, op.Sets = "", slices.Clone(op.Sets)
	for i, set := range op.Sets {
		fill := next.Create && set.IsFill()
		if next.Writes = append(next.Writes, lens.Write{Set: lens.Set{Slot: set.Slot, Value: set.Value}, Fill: fill}); !fill {
			op.Sets[i].Base = ""
		}
	}
	if op.Kind >= released.Delete {
		next.Writes = []lens.Write{{Set: lens.Set{Slot: lens.DeletedSlot, Value: must.Get(value.Encode(op.Kind == released.Delete))}}}
	}
	return next
}

// hasKeyedItems reports whether the ids of items show anywhere. Those are what the two releases derive differently.
func hasKeyedItems(c *schema.Catalog) bool {
	return slices.ContainsFunc(c.Versions(), func(v *schema.Version) bool {
		return slices.ContainsFunc(v.Lenses, func(l schema.Lens) bool { return l.Kind == schema.Itemwise }) ||
			slices.ContainsFunc(v.Slots, func(def schema.SlotDef) bool { return def.Type.Keyed && items.HasIDs(def.Type) })
	})
}

func TestReadsWhatTheLastReleaseRead(t *testing.T) {
	compared := 0
	for seed := range seeds(45) {
		var s *lens.State
		merged := false
		history(seed, func(e event) {
			if e.catalog != nil && s == nil {
				s = lens.NewState(must.Get(lens.New(e.catalog)))
			} else if e.catalog != nil {
				s.SetTranslator(must.Get(lens.New(e.catalog)))
			}
			c := s.Translator().Catalog()
			var before *lens.Record
			if e.step != nil {
				before = s.Record(e.step.Key.Table, e.step.Key.ID).Clone()
				install(s, e.step)
			}
			if e.step != nil { // release 0.1 also merges some writes that met nothing, which only a leader does now
				merged = merged || slices.ContainsFunc(e.old.Record(e.step.Key.Table, e.step.Key.ID).Cells, func(c released.Cell) bool { return c.Merge != nil })
			}
			for _, v := range c.Versions() {
				if t.Failed() || merged || hasKeyedItems(c) {
					return
				}
				expect := func(what any, got, want string) {
					if compared++; got != want {
						t.Errorf("seed %d, version %d, %v:\n got %s\nwant %s", seed, v.Number, what, got, want)
					}
				}
				for _, collection := range v.Collections() {
					want := e.old.List(v.Number, collection)
					expect(collection, show(s.List(v.Number, collection)), show(want))
					for _, doc := range want {
						id := doc["id"].(string)
						expect(id, show(s.Get(v.Number, collection, id)), show(e.old.Get(v.Number, collection, id)))
					}
				}
				if k := e.step; k != nil {
					got := s.Translator().Translate(before, s.Record(k.Key.Table, k.Key.ID), k, v.Number, s)
					expect(fmt.Sprint("the change at ", k.Stamp.Position), show(got), show(e.changes(v.Number)))
				}
			}
		})
	}
	t.Logf("compared %d reads", compared)
}
