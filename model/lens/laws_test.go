package lens_test

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const editsPerHistory = 60

// The laws, as they are named in spec/lenses.md.
const (
	readsOwnWrite   = "a writer reads what it wrote"
	movesNoOther    = "a write moves no other field of its version"
	keepsOlderViews = "a migration changes no older view"
	pruningIsSafe   = "pruning changes no view"
	converges       = "a device that is sent only surviving cells converges"
	viewsAreValid   = "every view is valid for its version"
	sameLater       = "applying gives the same result under any later catalog"
	changesReplay   = "translated changes rebuild a version's views"
	aloneIsPlain    = "a write that met nothing unseen is what it would be without its base"
	matchesModel    = "the fold and pruning match their definitions"
)

// Run with -rapid.checks=N for more histories.
func TestLaws(t *testing.T) {
	for name, arbitrary := range map[string]bool{"real lenses": false, "any lens functions": true} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			dice := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "choice") }
			w := world{arbitrary: arbitrary}
			for law, evidence := range w.play(lenstest.History(dice, editsPerHistory)) {
				t.Errorf("broken: %s: %s", law, evidence)
			}
		}))
	}
}

// The write at 50 is tracked, and follows a tracked cell of its slot. A contest in another field has read that one since.
func TestATrackedWriteLeavesACellThatAContestHasRead(t *testing.T) {
	histories := rapid.Custom(func(t *rapid.T) []story.Step {
		return lenstest.History(func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "choice") }, editsPerHistory)
	})
	w := world{arbitrary: true}
	for law, evidence := range w.play(histories.Example(777445097)) {
		t.Errorf("broken: %s: %s", law, evidence)
	}
}

// Rapid favours small choices, and so small trees. Even dice reach the large ones.
func TestLawsOnLargeTrees(t *testing.T) {
	for seed := range uint64(60) {
		w := world{arbitrary: seed%2 == 0}
		for law, evidence := range w.play(history(seed)) {
			t.Errorf("seed %d: broken: %s: %s", seed, law, evidence)
		}
	}
}

func TestLawsOnArrays(t *testing.T) {
	for seed := range uint64(30) {
		var w world
		for law, evidence := range w.play(lenstest.ItemsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 16)) {
			t.Errorf("seed %d: broken: %s: %s", seed, law, evidence)
		}
	}
}

func TestLawsOnSums(t *testing.T) {
	seeds := []uint64{2389, 6634, 7884}              // a float rounds a huge addition away from zero; one starts from an empty sum; a null is no remainder
	seeds = append(seeds, 9401123, 9401323, 9403993) // an informed cell has a huge figure; one is passed by an earlier addition; one follows a clearing
	seeds = append(seeds, 9407265, 978200957)        // the fractions differ by a rounding error after a write on top
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := world{arbitrary: seed%4 == 0}
		for law, evidence := range w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 30)) {
			t.Errorf("seed %d: broken: %s: %s", seed, law, evidence)
		}
	}
}

func history(seed uint64) []story.Step {
	return lenstest.History(rand.New(rand.NewPCG(seed, 0)).IntN, editsPerHistory)
}

type recordKey struct {
	table schema.Slot
	id    string
}

type replicaKey struct {
	recordKey
	version uint32
}

// A world plays a history, and watches the laws.
type world struct {
	player    story.Player
	arbitrary bool // replace every lens function with a hash of its inputs
	amended   int  // how many times; it salts the hash
	model     *model

	log       map[recordKey][]lens.Cell // every cell that no later one has absorbed, never pruned
	device    map[recordKey][]lens.Cell // what a device that is often away holds
	replicas  map[replicaKey]map[string]any
	applied   []story.Step
	conflicts []lens.Conflict
	broken    map[string]string
}

// play returns the first evidence against each law that was broken.
func (w *world) play(steps []story.Step) map[string]string {
	w.log, w.device = map[recordKey][]lens.Cell{}, map[recordKey][]lens.Cell{}
	w.replicas, w.broken = map[replicaKey]map[string]any{}, map[string]string{}
	if w.arbitrary {
		w.player.Tamper = func(t *lens.Translator) { t.ReplaceFunctions(w.hash(t.Catalog())) }
	}
	for _, step := range steps {
		if step.Do == story.Migrate {
			w.migrate(step)
		} else {
			w.edit(step)
		}
	}
	w.replay()
	return w.broken
}

func (w *world) expect(law string, got, want any, context ...any) {
	if _, known := w.broken[law]; !known && !reflect.DeepEqual(got, want) {
		w.broken[law] = fmt.Sprintf("%v: got %#v, want %#v", context, got, want)
	}
}

// hash returns lens functions that obey no law of their own: they do not round-trip, and now and
// then they fail or give null.
func (w *world) hash(c *schema.Catalog) func(in []any, out schema.Slot) any {
	salt := w.amended
	return func(in []any, out schema.Slot) any {
		h := fnv.New64a()
		fmt.Fprint(h, salt, in)
		dice := lenstest.Dice(rand.New(rand.NewPCG(h.Sum64(), uint64(out))).IntN)
		if roll := dice(12); roll < 2 {
			return []any{nil, lens.ErrNoValue}[roll]
		}
		return dice.Value(c.Slot(out).Type)
	}
}

func (w *world) translator() *lens.Translator { return w.player.State.Translator() }

type view struct {
	fields       map[string]any
	untranslated []lens.Untranslated
}

func (w *world) view(version uint32, k recordKey, cells []lens.Cell) (v view) {
	v.fields, v.untranslated = w.translator().View(version, k.table, k.id, &lens.Record{Cells: cells}, nil)
	return v
}

func (w *world) cells(k recordKey) []lens.Cell {
	return w.player.State.Record(k.table, k.id).Clone().Cells
}

func (w *world) migrate(step story.Step) {
	before := map[replicaKey]view{}
	for k := range w.log {
		for _, v := range w.model.catalog.Versions() {
			before[replicaKey{k, v.Number}] = w.view(v.Number, k, w.cells(k))
		}
	}
	if step.Entry.Kind == schema.Amend {
		w.amended++
		clear(before)
		clear(w.replicas)
	}
	if _, err := w.player.Do(step); err != nil {
		panic(err)
	}
	c := w.translator().Catalog()
	if w.model = newModel(c, nil); w.arbitrary {
		w.model = newModel(c, w.hash(c))
	}
	for k, want := range before {
		w.expect(keepsOlderViews, w.view(k.version, k.recordKey, w.cells(k.recordKey)), want, k)
	}
	for k := range w.log {
		w.checkRecord(k)
	}
}

func (w *world) edit(step story.Step) {
	before := map[recordKey]*lens.Record{}
	for _, op := range step.Ops {
		before[recordKey{op.Table, op.ID}] = w.player.State.Record(op.Table, op.ID).Clone()
	}
	if verdict, _ := w.player.Do(step); verdict != story.Applied {
		return
	}
	w.applied, w.conflicts = append(w.applied, step), append(w.conflicts, w.player.Conflicts...)
	for i, op := range step.Ops {
		k := recordKey{op.Table, op.ID}
		if w.onlyPlaces(step.Version, &op) && before[k].Status() != lens.Live {
			continue
		}
		joined := w.translator().Join(before[k].Cells, &op, step.Origin())
		absorbed := lacking(before[k].Cells, joined[:len(joined)-len(op.Sets)])
		w.log[k] = append(lacking(w.log[k], absorbed), joined[len(joined)-len(op.Sets):]...)
		w.device[k] = lacking(w.device[k], absorbed)
		for _, cells := range [][]lens.Cell{w.log[k], w.device[k]} { // a cell that an absorbed one has passed is no longer informed
			for j := range cells {
				if c := &cells[j]; c.Merge != nil && c.Merge.Informed {
					if at := slices.IndexFunc(joined, func(other lens.Cell) bool { return sameWrite(*c, other) }); at >= 0 {
						c.Merge = joined[at].Merge
					}
				}
			}
		}
		w.forgetEmptied(k, before[k].Cells, joined[len(joined)-len(op.Sets):], absorbed)
		after := before[k].Clone()
		w.translator().Apply(after, &op, i, step.Origin(), nil)
		w.checkWrite(step.Version, &op, joined, w.view(step.Version, k, before[k].Cells), w.view(step.Version, k, after.Cells))
		w.checkAlone(before[k], op, step)
		w.checkChanges(before[k], after, &op)
		before[k] = after
	}
	for k := range before {
		w.checkRecord(k)
		if step.Position%7 == 0 {
			w.catchUp(k)
		}
	}
}

// forgetEmptied follows a write that empties a converted array. That absorbs all the cells which it overwrites, and so also those
// that had been pruned. With real lenses, no version may read anything else for that.
func (w *world) forgetEmptied(k recordKey, before, added, absorbed []lens.Cell) {
	for _, c := range added {
		overwrites := func(other lens.Cell) bool { return w.translator().Moves(c.Slot, other.Slot) }
		if c.Merge != nil || !c.Clears() || !slices.ContainsFunc(absorbed, overwrites) {
			continue
		}
		old := len(w.log[k]) - len(added)
		w.log[k] = append(slices.DeleteFunc(slices.Clone(w.log[k][:old]), overwrites), added...)
		w.device[k] = slices.DeleteFunc(w.device[k], overwrites)
		for _, v := range w.model.catalog.Versions() {
			if v.TableBySlot(k.table) != nil && !w.arbitrary {
				with, without := append(slices.Clone(before), c), append(slices.DeleteFunc(slices.Clone(before), overwrites), c)
				w.expect(pruningIsSafe, w.view(v.Number, k, without).fields, w.view(v.Number, k, with).fields, k, v.Number)
			}
		}
	}
}

// onlyPlaces does not ask Decide, which could then excuse any write from the laws by dropping it.
func (w *world) onlyPlaces(version uint32, op *lens.Op) bool {
	list := w.model.catalog.Version(version).TableBySlot(op.Table).List
	return op.Kind == lens.Update && list != nil && len(op.Sets) == 1 && op.Sets[0].Slot == list.Order
}

func (w *world) checkWrite(version uint32, op *lens.Op, joined []lens.Cell, before, after view) {
	for _, f := range w.model.catalog.Version(version).TableBySlot(op.Table).Fields {
		i := slices.IndexFunc(op.Sets, func(set lens.Set) bool { return set.Slot == f.Slot })
		if i < 0 {
			w.expect(movesNoOther, at(after.fields, f.Path), at(before.fields, f.Path), version, f.Path)
			continue
		}
		if c := joined[len(joined)-len(op.Sets)+i]; c.Merge != nil || c.Value != op.Sets[i].Value {
			continue // merging_test.go has the laws for what a merge gives
		}
		w.expect(readsOwnWrite, at(after.fields, f.Path), op.Sets[i].Value.Decode(), version, f.Path)
		w.expect(readsOwnWrite, after.blames(f.Path), []uint64(nil), version, f.Path)
	}
}

// checkAlone makes an op again as an author would who had seen everything, with true bases and without.
func (w *world) checkAlone(before *lens.Record, op lens.Op, step story.Step) {
	step.Seen = step.Position
	op.Sets = slices.Clone(op.Sets)
	for i, set := range op.Sets {
		base := must.Get(value.Encode(w.translator().Values(op.ID, before, nil, []schema.Slot{set.Slot})[0]))
		op.Sets[i].Base = value.MakeDiff(base, set.Value)
	}
	if op.Kind == lens.Create && before.Born != 0 {
		op.Sets = lens.WithoutFills(op.Sets)
	}
	// Its only conflicts can be doubts about which item is which, and about whether a rejected item has come along. The latter
	// must be hidden.
	isDoubt := func(c lens.Conflict) bool {
		return lens.Tracked(&c.Won) || lens.Rebased(&c.Won) && len(w.translator().Unmerged(c)) == 0
	}
	apply := func(op lens.Op) *lens.Record {
		r := before.Clone()
		w.expect(aloneIsPlain, len(slices.DeleteFunc(w.translator().Apply(r, &op, 0, step.Origin(), nil), isDoubt)), 0, step.Position)
		return r
	}
	// A tracked cell keeps its base, but must still give its slot the value that was written. The law holds for the other sets.
	alone := op
	alone.Follows = ""
	whole, wholeOnTop := apply(alone), apply(op)
	op.Sets = slices.DeleteFunc(slices.Clone(op.Sets), func(set lens.Set) bool {
		tracked := slices.ContainsFunc(whole.Cells, func(c lens.Cell) bool { return c.Position == step.Position && c.Slot == set.Slot && lens.Tracked(&c) })
		for _, r := range []*lens.Record{whole, wholeOnTop} {
			if tracked {
				w.expect(aloneIsPlain, w.translator().Values(op.ID, r, nil, []schema.Slot{set.Slot}), []any{set.Value.Decode()}, step.Position)
			}
		}
		return tracked
	})
	onTop, without := apply(op), before.Clone()
	op.Follows = ""
	with := apply(op)
	// An addition over finer units keeps its base, so that their remainder stays. Its author must still read what it wrote.
	for i, set := range op.Sets {
		if slices.ContainsFunc(with.Cells, func(c lens.Cell) bool { return c.Position == step.Position && c.Slot == set.Slot && w.addsOverFiner(c) }) {
			got, want := w.translator().Values(op.ID, with, nil, []schema.Slot{set.Slot})[0], set.Value.Decode()
			w.expect(aloneIsPlain, got == want || !w.arbitrary && truncatesAcrossZero(set.Base.Apply(set.Value).Decode(), want, got), true, step.Position, got, want)
		} else if !fillsPart(op.Kind, set, w.model.catalog.Slot(set.Slot)) {
			op.Sets[i].Base = ""
		}
	}
	w.translator().Apply(without, &op, 0, step.Origin(), nil)
	for _, r := range []*lens.Record{with, without} { // only its base can always say which members a write has added
		for i := range r.Cells {
			r.Cells[i].Shares = nil
		}
	}
	w.expect(aloneIsPlain, with, without, step.Position)

	// A write on top of a pending edit may keep its base, but must read the same.
	var slots []schema.Slot
	for _, v := range w.model.catalog.Versions() {
		for _, table := range v.Tables {
			for i := 0; table.Slot == op.Table && i < len(table.Fields); i++ {
				slots = append(slots, table.Fields[i].Slot)
			}
		}
	}
	// To add it to an earlier sum may round it, unless all the figures are whole.
	for _, set := range op.Sets {
		for _, c := range lacking(before.Cells, onTop.Cells) {
			at := slices.IndexFunc(before.Cells, func(other lens.Cell) bool { return sameWrite(c, other) })
			under := w.translator().Values(op.ID, &lens.Record{Cells: before.Cells[:at]}, nil, []schema.Slot{set.Slot})[0]
			if c.Slot != set.Slot || set.Value == value.Null || c.Merge == nil || !slices.Contains(c.Merge.Contested, lens.Contest{Slot: c.Slot, Rule: lens.Sum}) {
				continue
			}
			read := func(r *lens.Record) any { return w.translator().Values(op.ID, r, nil, []schema.Slot{set.Slot})[0] }
			figures := []any{under, c.Value.Decode(), c.Base.Apply(c.Value).Decode(), set.Value.Decode(), read(before)}
			if mayRound(figures...) {
				w.expect(aloneIsPlain, isNear(read(onTop), set.Value.Decode(), figures), true, step.Position, read(onTop), figures)
				slots = slices.DeleteFunc(slots, func(slot schema.Slot) bool { return w.translator().Moves(set.Slot, slot) })
			}
		}
	}
	// In a contest a lens over items reads its other side in place of its memory, so what lies beyond such a lens may differ. For a
	// write of the items themselves, a real lens must still agree, since its memory is a copy of that side. A hash is no copy.
	// A split there likewise keeps parts that it would not have made, which a plain cell may cut afresh.
	recut := map[schema.Slot][]schema.Slot{}
	for i, c := range onTop.Cells {
		if c.Position == step.Position && c.Base != "" {
			recut[c.Slot] = w.translator().RecutParts(onTop.Cells, i, !w.arbitrary)
		}
	}
	beyond := w.translator().BeyondMemories(op.Sets, recut, func(slot schema.Slot) bool {
		return (w.arbitrary || w.model.catalog.Slot(slot).Type.Of == nil) &&
			slices.ContainsFunc(onTop.Cells, func(c lens.Cell) bool { return c.Position == step.Position && c.Slot == slot && c.Base != "" })
	})
	slots = slices.DeleteFunc(slots, func(slot schema.Slot) bool { return beyond[slot] })
	if len(slots) > 0 { // a list may have no fields
		got, want, was := w.translator().Values(op.ID, onTop, nil, slots), w.translator().Values(op.ID, without, nil, slots), w.translator().Values(op.ID, before, nil, slots)
		// An informed cell may move the fractions in which its int is held by a rounding error, and one on top need not be informed.
		// They must then be exactly what the same addition gives without that flag.
		bare := w.translator().Values(op.ID, uninformed(without, onTop, step.Position), nil, slots)
		for i, slot := range slots {
			if w.model.catalog.Slot(slot).Type.Kind == schema.Number && got[i] == bare[i] && isNear(got[i], want[i], []any{was[i], want[i]}) {
				got[i] = want[i]
			}
		}
		w.expect(aloneIsPlain, got, want, step.Position)
	}
}

// uninformed returns a record in which each informed cell of one edit has given way to its twin in another record, if that is not
// informed and adds exactly as much.
func uninformed(r, other *lens.Record, position uint64) *lens.Record {
	isInformed := func(c lens.Cell) bool { return c.Merge != nil && c.Merge.Informed }
	added := func(c lens.Cell) float64 {
		was, _ := c.Base.Apply(c.Value).Decode().(float64)
		is, _ := c.Value.Decode().(float64)
		return is - was
	}
	r = r.Clone()
	for i, c := range r.Cells {
		for _, twin := range other.Cells {
			if c.Position == position && twin.Stamp == c.Stamp && twin.Slot == c.Slot && isInformed(c) && !isInformed(twin) && twin.Base != "" && added(twin) == added(c) {
				r.Cells[i] = twin
			}
		}
	}
	return r
}

// fillsPart reports whether a set may be the fill of a part, which keeps its base.
func fillsPart(kind lens.OpKind, set lens.Set, def *schema.SlotDef) bool {
	return kind == lens.Create && set.IsFill() && def.Default != nil && reflect.DeepEqual(set.Value.Decode(), def.Default)
}

// truncatesAcrossZero reports whether a kept fraction explains a reading. Of 2.3 an app sees 2, and if it writes -7, the sum is -6.7, which it reads as -6.
func truncatesAcrossZero(seen, written, read any) bool {
	was, _ := seen.(float64)
	is, _ := written.(float64)
	return is != 0 && was*is <= 0 && read == is-math.Copysign(1, is)
}

func mayRound(figures ...any) bool {
	return slices.ContainsFunc(figures, func(v any) bool { n, _ := v.(float64); return n != math.Trunc(n) })
}

// isNear reports whether two numbers differ by no more than the rounding of a sum of some figures.
func isNear(got, want any, figures []any) bool {
	a, aNumber := got.(float64)
	b, bNumber := want.(float64)
	return got == want || aNumber && bNumber && slices.ContainsFunc(figures, func(v any) bool { n, _ := v.(float64); return math.Abs(a-b) <= 1e-12*math.Abs(n) })
}

// addsOverFiner reports whether a cell adds whole numbers to a sum that is also held in a slot with fractions, or beyond a lens that rounds.
func (w *world) addsOverFiner(c lens.Cell) bool {
	kind := func(slot schema.Slot) schema.Kind { return w.model.catalog.Slot(slot).Type.Kind }
	rounds := func(l schema.Lens) bool {
		return len(l.Consumes) == 1 && len(l.Introduces) == 1 && (kind(l.Consumes[0]) == schema.Int) != (kind(l.Introduces[0]) == schema.Int) ||
			l.Units != nil && (l.Units.RoundsUp || l.Units.RoundsDown)
	}
	isFiner := func(k lens.Contest) bool {
		return k.Rule == lens.Sum && k.Slot != c.Slot && slices.ContainsFunc(w.model.catalog.Versions(), func(v *schema.Version) bool {
			return slices.ContainsFunc(v.Lenses, func(l schema.Lens) bool {
				return rounds(l) && w.translator().Moves(c.Slot, l.Consumes[0])
			})
		})
	}
	return c.Merge != nil && kind(c.Slot) == schema.Int && slices.Contains(c.Merge.Contested, lens.Contest{Slot: c.Slot, Rule: lens.Sum}) &&
		slices.ContainsFunc(c.Merge.Contested, isFiner)
}

// blames returns the positions of the writes that v offers for a field, if it is untranslated.
func (v view) blames(path string) (positions []uint64) {
	for _, u := range v.untranslated {
		for i := 0; u.Field == path && i < len(u.Written); i++ {
			positions = append(positions, u.Written[i].Position)
		}
	}
	return positions
}

// checkChanges keeps, for each version, a replica that is built from translated changes alone.
func (w *world) checkChanges(before, after *lens.Record, op *lens.Op) {
	for _, v := range w.model.catalog.Versions() {
		table, k := v.TableBySlot(op.Table), replicaKey{recordKey{op.Table, op.ID}, v.Number}
		if before.Status() == lens.Missing {
			w.replicas[k] = map[string]any{}
		}
		if table == nil || w.replicas[k] == nil {
			continue
		}
		change := append(w.translator().Translate(before, after, op, v.Number, nil), lens.Change{})[0]
		want := w.view(v.Number, k.recordKey, after.Cells)
		for _, f := range table.Fields {
			if has(change.Set, f.Path) {
				w.replicas[k][f.Path] = at(change.Set, f.Path)
			}
			w.expect(changesReplay, w.replicas[k][f.Path], at(want.fields, f.Path), k, f.Path)
		}
	}
}

func has(object map[string]any, path string) bool {
	key, rest, nested := strings.Cut(path, ".")
	v, ok := object[key]
	if inner, _ := v.(map[string]any); nested {
		return has(inner, rest)
	}
	return ok
}

func (w *world) checkRecord(k recordKey) {
	kept, all := w.cells(k), w.log[k]
	modelled := w.model.fold(all)
	values := w.model.fold(slices.DeleteFunc(slices.Clone(all), w.translator().Idle))
	// The model knows nothing of contests. The checker's reference does, and lab/faults compares with that.
	plain := !slices.ContainsFunc(all, func(c lens.Cell) bool { return c.Base != "" && c.Merge != nil })
	w.expect(matchesModel, !plain || slices.EqualFunc(kept, modelled.survivors(all), sameWrite), true, k, "surviving cells")
	for _, v := range w.model.catalog.Versions() {
		table := v.TableBySlot(k.table)
		if table == nil {
			continue
		}
		got := w.view(v.Number, k, kept)
		w.expect(pruningIsSafe, got, w.view(v.Number, k, all), k, v.Number)
		for _, f := range table.Fields {
			def, shown, want := w.model.catalog.Slot(f.Slot), at(got.fields, f.Path), modelled[f.Slot]
			w.expect(viewsAreValid, holds(def, shown) || shown == nil && !def.Required && def.Default == nil, true, k, f)
			if !plain {
				continue
			}
			want.value, want.untranslated = values[f.Slot].value, values[f.Slot].untranslated
			if want.value == nil && def.Required {
				want.value = def.Type.Zero()
			}
			var blamed []uint64
			for _, i := range slices.Sorted(maps.Keys(want.cells)) {
				if want.untranslated {
					blamed = append(blamed, all[i].Position)
				}
			}
			w.expect(matchesModel, []any{shown, got.blames(f.Path)}, []any{want.value, blamed}, k, v.Number, f)
		}
	}
}

func sameWrite(a, b lens.Cell) bool { return a.Stamp == b.Stamp && a.Set == b.Set }

// lacking returns some cells without one for each of others. Two ops of an edit can write equal cells, and the later goes first.
func lacking(cells, others []lens.Cell) []lens.Cell {
	cells = slices.Clone(cells)
	for _, other := range others {
		for i, c := range slices.Backward(cells) {
			if sameWrite(c, other) {
				cells = slices.Delete(cells, i, i+1)
				break
			}
		}
	}
	return cells
}

// catchUp sends the device the surviving cells after its cursor. It keeps all that it had.
func (w *world) catchUp(k recordKey) {
	var cursor uint64
	for _, c := range w.device[k] {
		cursor = c.Position
	}
	w.device[k] = append(w.device[k], slices.DeleteFunc(w.cells(k), func(c lens.Cell) bool {
		return c.Position <= cursor
	})...)
	for _, v := range w.model.catalog.Versions() {
		w.expect(converges, w.view(v.Number, k, w.device[k]), w.view(v.Number, k, w.cells(k)), k, v.Number)
	}
}

// replay applies the whole log again under the last catalog.
func (w *world) replay() {
	again := lens.NewState(w.translator())
	var conflicts []lens.Conflict
	for _, step := range w.applied {
		more, err := again.Edit(step.Ops, step.Origin())
		w.expect(sameLater, err, nil, step.Position)
		conflicts = append(conflicts, more...)
	}
	w.expect(sameLater, conflicts, w.conflicts)
	for k := range w.log {
		w.expect(sameLater, again.Record(k.table, k.id), w.player.State.Record(k.table, k.id), k)
	}
}

// The laws would prove little if the histories lacked some step, or never forked.
func TestHistoriesHaveEverything(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(60) {
		for _, step := range history(seed) {
			e := cmp.Or(step.Entry, &schema.Entry{})
			seen[string(e.Kind)] = true
			if e.Kind == schema.Publish && e.Number > 1 {
				seen["fork"] = seen["fork"] || e.Version.Parent != e.Number-1
				for _, word := range append([]string{"pattern", "separator"}, lenstest.StepKinds...) {
					seen[word] = seen[word] || strings.Contains(e.Source, `"`+word+`":`)
				}
			}
		}
	}
	for _, want := range append([]string{"fork", "amend", "rollback", "pattern", "separator"}, lenstest.StepKinds...) {
		if !seen[want] {
			t.Errorf("no history has %s", want)
		}
	}
}
