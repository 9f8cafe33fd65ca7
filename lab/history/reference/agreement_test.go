package reference_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestTheReferenceAgreesOnArrays(t *testing.T) {
	for seed := range uint64(30) {
		if newWorld(t).play(lenstest.ItemsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 14)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestTheReferenceAgreesOnBacklogsThatAddAndRemoveItems(t *testing.T) {
	for seed := range uint64(60) {
		if newWorld(t).play(lenstest.BacklogsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 10)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestTheReferenceAgreesOnAlikeItemsAfterAnAmendment(t *testing.T) {
	for seed := range uint64(60) {
		if compareAtTheEnd(t, lenstest.PipesHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 8)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestTheReferenceAgreesOnDisputedWrites(t *testing.T) {
	for seed := range *histories {
		for _, history := range []func(lenstest.Dice, int) []story.Step{lenstest.ItemsHistory, lenstest.WordsHistory} {
			w := newWorld(t)
			w.applied = func(step story.Step, possible []reference.Conflict) {
				w.compareStored(seed, step, w.player.Conflicts, possible)
			}
			if w.play(lenstest.WithDisputes(history(rand.New(rand.NewPCG(seed, 0)).IntN, 14))); t.Failed() {
				t.Fatalf("with seed %d", seed)
			}
		}
	}
}

func TestTheReferenceAgreesOnSums(t *testing.T) {
	for seed := range uint64(150) {
		if newWorld(t).play(lenstest.SumsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 30)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestTheReferenceAgreesOnAnAdditionOfZeroToAnEmptySum(t *testing.T) {
	newWorld(t).play(lenstest.SumsHistory(rand.New(rand.NewPCG(9400355, 0)).IntN, 30))
}

func TestTheReferenceAgreesOnSumsInFractions(t *testing.T) {
	for seed := range uint64(60) {
		if newWorld(t).play(lenstest.FractionsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 20)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestTheReferenceAgreesOnSumsInCents(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(t)
		w.applied = func(step story.Step, possible []reference.Conflict) {
			w.compareStored(seed, step, w.player.Conflicts, possible)
		}
		if w.play(lenstest.CentsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 20)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestTheReferenceAgreesOnLongChainsOfAdditions(t *testing.T) {
	for seed := range uint64(12) {
		if newWorld(t).play(lenstest.TurnsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 70)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestTheReferenceAgreesOnSumsThatLensesClamp(t *testing.T) {
	for seed := range *histories {
		if newWorld(t).play(lenstest.ClampedHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 50)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

// The reference never prunes, so agreeing with it also shows that pruning changes no view.
func TestTheReferenceAgreesOnEveryRecipeAndRandomHistory(t *testing.T) {
	for _, script := range must.Get(lenstest.Vectors("../../..")) {
		t.Run(script.Name, func(t *testing.T) { newWorld(t).play(script.Steps) })
	}
	seen := map[string]bool{}
	for seed := range *histories {
		w, most := newWorld(t), lenstest.WideStepKinds[int(seed)%len(lenstest.WideStepKinds)]
		if w.play(lenstest.WideHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 40, most)); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
		for _, v := range w.catalog().Versions() {
			for _, f := range v.Formulas {
				for _, in := range f.Inputs {
					seen[string(in.From)] = true
				}
			}
			for _, table := range v.Tables {
				seen["part"] = seen["part"] || table.Part != nil
				seen["partition"] = seen["partition"] || table.Shape != 0 && table.Part == nil
				seen["cascade"] = seen["cascade"] || slices.ContainsFunc(table.Refs, func(r schema.Ref) bool { return r.Cascade })
				seen["first"] = seen["first"] || table.List != nil && table.List.Form == schema.AsFirst
				if table.Source != nil {
					seen[string(table.Source.Kind)] = true
				}
			}
		}
	}
	for _, want := range strings.Fields("id record referenced children part partition cascade first items union entity") {
		if !seen[want] {
			t.Errorf("no history has %s", want)
		}
	}
}

var histories = flag.Uint64("histories", 24, "how many random histories to play")

type collection struct {
	version uint32
	name    string
}

type documents = map[string]map[string]any

// A world plays a history on both implementations.
type world struct {
	*testing.T
	player     story.Player
	space      *reference.Space
	translator *reference.Translator
	last       *reference.Translator // of the whole history, as the checker has when it applies edits
	// applied, if set, is told the conflicts that the reference allows an edit.
	applied func(story.Step, []reference.Conflict)
}

func newWorld(t *testing.T) *world { return &world{T: t, space: reference.NewSpace()} }

func (w *world) catalog() *schema.Catalog { return w.player.State.Translator().Catalog() }

func (w *world) play(steps []story.Step) {
	var entries []schema.Entry
	for _, step := range steps {
		if step.Do == story.Migrate {
			entries = append(entries, *step.Entry)
		}
	}
	w.last = must.Get(reference.OfCatalog(entries))
	for i := 0; i < len(steps) && !w.Failed(); i++ {
		if steps[i].Do == story.Migrate {
			w.migrate(steps[i])
		} else if steps[i].Do == story.Edit {
			w.edit(steps[i])
		}
		if i%10 == 9 || i == len(steps)-1 {
			w.compare()
		}
	}
}

func (w *world) migrate(step story.Step) {
	var before map[collection]documents
	if w.translator != nil && step.Entry.Kind != schema.Amend {
		before = w.compare()
	}
	must.Get(w.player.Do(step))
	w.translator = must.Get(reference.OfCatalog(w.catalog().Entries()))
	after := w.compare()
	for c := range before {
		if !reflect.DeepEqual(before[c], after[c]) {
			w.Errorf("a migration changed %v from %v to %v", c, before[c], after[c])
		}
	}
}

func (w *world) edit(step story.Step) {
	valid := w.player.State.Translator().Validate(step.Version, step.Ops) == nil
	var ops []reference.Op
	for _, op := range step.Ops {
		plain := reference.Op{Kind: op.Kind.String(), Key: reference.Key{Table: op.Table, ID: op.ID}}
		plain.OnTop = slices.ContainsFunc(slices.Collect(op.Follows.All), func(e lens.Followed) bool { return e.Shown || e.Seq == 0 })
		plain.Repeats = op.Repeats() != 0
		for _, set := range op.Sets {
			if op.Disputes(set.Slot) {
				plain.Disputed = append(plain.Disputed, set.Slot)
			}
			plain.Sets = append(plain.Sets, reference.Set{Slot: set.Slot, Value: set.Value.Decode()})
			if valid && set.Base != "" {
				plain.Sets[len(plain.Sets)-1].Base = new(set.Base.Apply(set.Value).Decode())
			}
		}
		ops = append(ops, plain)
	}
	var changes map[collection]map[string]lens.Change
	if valid && len(step.Ops) == 1 {
		changes = w.translate(step)
	}
	views := w.views(changes)
	if verdict := must.Get(w.player.Do(step)); !valid {
		return
	} else if ops = w.space.Kept(w.translator, step.Version, ops); verdict != story.Applied {
		if code := w.space.Decide(w.translator, step.Version, ops); code != verdict {
			w.Errorf("the verdict at %d is %v, and the reference's is %q", step.Position, verdict, code)
		}
		return
	} else if code := w.space.Decide(w.translator, step.Version, ops); code != "" {
		w.Errorf("the edit at %d is applied, and the reference's verdict is %q", step.Position, code)
	}
	possible := w.space.Apply(w.last, ops, &reference.Origin{
		Stamp: reference.Stamp{Position: step.Position, Version: step.Version, Author: step.Author, Launch: step.Launch},
		Seen:  step.Seen, Head: w.catalog().Head(), Latest: w.catalog().Latest(), Then: w.translator,
		Saw: func(s reference.Stamp) bool {
			own := s.Launch == step.Launch
			for e := range step.Ops[0].Follows.All {
				own = own || e.Launch == s.Launch && e.Seq >= s.Position
			}
			return s.Position <= step.Seen || s.Author == step.Author && own
		},
	})
	if w.applied != nil {
		w.applied(step, possible)
	}
	if len(ops) == len(step.Ops) { // or else the op was dropped
		w.checkChanges(step.Ops, changes, views)
	}
}

// compare returns what every version shows, which must be the same in both implementations.
func (w *world) compare() map[collection]documents {
	all := map[collection]documents{}
	for _, v := range w.catalog().Versions() {
		names := v.Collections()
		for _, table := range v.Tables {
			if !slices.Contains(names, table.Name) {
				names = append(names, table.Name)
			}
		}
		for _, name := range names {
			got := documents{}
			for _, doc := range w.player.State.List(v.Number, name) {
				got[doc["id"].(string)] = doc
			}
			if want := w.space.Read(w.translator, v.Number, name, ""); !reflect.DeepEqual(got, want) {
				w.Errorf("version %d shows %s as\n%v, and the reference as\n%v", v.Number, name, got, want)
			}
			all[collection{v.Number, name}] = got
		}
	}
	return all
}

// translate returns what each collection sees of an edit's one op, by id.
func (w *world) translate(step story.Step) map[collection]map[string]lens.Change {
	changes, op, state := map[collection]map[string]lens.Change{}, &step.Ops[0], w.player.State
	before, after := state.Record(op.Table, op.ID), state.Record(op.Table, op.ID).Clone()
	state.Translator().Apply(after, op, 0, step.Origin(), nil)
	for _, v := range w.catalog().Versions() {
		for _, table := range v.Tables {
			if table.Slot == op.Table && table.List == nil && len(v.TableBySlot(table.Slot).Parents())+len(table.Refs) == 0 {
				changes[collection{v.Number, table.Collection()}] = map[string]lens.Change{}
			}
		}
		for _, change := range state.Translator().Translate(before, after, op, v.Number, state) {
			if byID := changes[collection{v.Number, change.Collection}]; byID != nil {
				byID[change.ID] = change
			}
		}
	}
	return changes
}

// views returns the documents of some collections, without their lists, and with their objects flattened.
func (w *world) views(of map[collection]map[string]lens.Change) map[collection]documents {
	all := map[collection]documents{}
	for c := range of {
		all[c] = documents{}
		for _, doc := range w.player.State.List(c.version, c.name) {
			all[c][doc["id"].(string)] = w.flatten(c, doc)
		}
	}
	return all
}

// table returns the table of a collection, or the first source of a composite.
func (w *world) table(c collection) *schema.Table {
	v := w.catalog().Version(c.version)
	return append(v.Sources(c.name), v.Table(c.name))[0]
}

func (w *world) flatten(c collection, doc map[string]any) map[string]any {
	flat, table := map[string]any{}, w.table(c)
	var walk func(prefix string, object map[string]any)
	walk = func(prefix string, object map[string]any) {
		for key, v := range object {
			if table.Source != nil && table.Source.Kind == schema.Items && key != "id" {
				flat[key] = v
			} else if inner, ok := v.(map[string]any); table.Field(prefix+key) == nil && ok {
				walk(prefix+key+".", inner)
			} else if table.Field(prefix+key) != nil {
				flat[prefix+key] = v
			}
		}
	}
	walk("", doc)
	return flat
}

// checkChanges applies translated changes to the views from before an edit, which must give those after it.
func (w *world) checkChanges(ops []lens.Op, changes map[collection]map[string]lens.Change, views map[collection]documents) {
	if len(ops) != 1 || ops[0].Kind == lens.Restore { // a follower keeps what was deleted, and these views do not
		return
	}
	for c, after := range w.views(changes) {
		// The feed does not follow an id from one record of a composite to another, or drop an implied entity.
		if source := w.table(c).Source; source != nil && (source.Kind == schema.Entity || shareIDs(views[c]) || shareIDs(after)) {
			continue
		}
		for id, change := range changes[c] {
			if change.Op == "delete" {
				delete(views[c], id)
			} else if views[c][id] == nil {
				views[c][id] = w.flatten(c, change.Set)
			} else {
				maps.Copy(views[c][id], w.flatten(c, change.Set))
			}
		}
		for _, docs := range []documents{after, views[c]} {
			for _, doc := range docs {
				maps.DeleteFunc(doc, func(_ string, v any) bool { return v == nil })
			}
		}
		if !reflect.DeepEqual(views[c], after) && !w.readsOthers(c) {
			w.Errorf("the changes %v leave %v as\n%v, but it is\n%v", changes[c], c, views[c], after)
		}
	}
}

func shareIDs(docs documents) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(docs)), func(id string) bool { return strings.Contains(id, "@") })
}

// readsOthers reports whether a collection's table has a formula over other records, whose changes are not in the feed.
func (w *world) readsOthers(c collection) bool {
	stored := func(table schema.Slot) bool {
		return slices.ContainsFunc(w.catalog().Version(c.version).Tables, func(t schema.Table) bool {
			return t.Slot == table && t.Collection() == c.name
		})
	}
	return slices.ContainsFunc(w.catalog().Versions(), func(v *schema.Version) bool {
		return slices.ContainsFunc(v.Formulas, func(f schema.Formula) bool {
			return stored(w.catalog().Slot(f.Slot).Table) &&
				slices.ContainsFunc(f.Inputs, func(in schema.Operand) bool { return in.Via != 0 })
		})
	})
}
