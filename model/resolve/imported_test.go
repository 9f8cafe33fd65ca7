package resolve_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func TestWhatImportsWroteOutlastsTheHistoryButNoErasure(t *testing.T) {
	holdTo(t, 24, playImports)
}

// In the first, an import's cell is merged with other values. In the second, a repair makes an array that is nested too deeply.
// In the third and the last, imports alone have written a record, and one of their writes was merged. The fourth settles a missing conflict.
func TestRareHistoriesOfImportsHoldToTheLaws(t *testing.T) {
	for _, seed := range []int{5000021, 5000249, 5000308, 6000058, 6000465} {
		if broken := try(&trial{seed: seed}, playImports); broken != nil {
			t.Errorf("seed %d breaks the law that %s: %s", seed, broken.law, broken.detail)
		}
	}
}

func playImports(t *trial) {
	var player story.Player
	importer := ""
	for _, step := range hostileHistory(t) {
		if importer == "" {
			importer = step.Author
		}
		if step.Author != "" && step.Author == importer {
			step.Author = lens.ImportPrefix + strings.Repeat("A", lens.ImportDigits)
		}
		// The history was drawn for a device. An import has fewer conflicts with its own earlier runs, so one that it settles may be missing.
		if _, err := player.Do(step); !errors.Is(err, story.ErrNoConflict) {
			must.Get(0, err)
		}
	}
	s, res := player.Space, player.Space.Resolver()
	for _, key := range s.Keys() {
		r := reopen(res, key.Table, s.Record(key.Table, key.ID))
		imported := func() *lens.Record {
			return resolve.Imported(res.Translator(), key.Table, r).Clone()
		}
		before := imported()
		law(!slices.ContainsFunc(before.Cells, func(c lens.Cell) bool { return !c.IsImport() }), "only imports write a base", key)

		head := int(s.Head().Position)
		for i, position := range []int{t.IntN(head), t.IntN(head), head} {
			[]func(schema.Slot, *resolve.Record, uint64) bool{res.Trim, res.Expire, res.Expire}[i](key.Table, r, uint64(position))
			r = reopen(res, key.Table, r)
			law(sameViews(res, key, imported(), before), "expiry changes no base", key, story.Show(imported()), story.Show(before))
		}

		var erased []schema.Slot
		for _, slot := range pick(t.dice, res.Translator().Slots(key.Table)...).Field() {
			erased = append(erased, slot.ID)
		}
		res.EraseSlots(key.Table, r, schema.Erasing{Slots: erased})
		r = reopen(res, key.Table, r)
		before.Cells = slices.DeleteFunc(before.Cells, func(c lens.Cell) bool { return slices.Contains(erased, c.Slot) })
		law(sameViews(res, key, imported(), before), "erasure takes just its field out of a base", key)
		for set := range r.Sets {
			law(!slices.Contains(erased, set.Slot), "an erased field leaves the ledger", key, set)
		}
	}
}

func TestAnImportHasSeenNoColleaguesWorkBelowWhatItDeletes(t *testing.T) {
	importer := lens.ImportPrefix + strings.Repeat("A", lens.ImportDigits)
	for author, conflicts := range map[string]int{"ana": 1, importer: 0} {
		s := story.NewSpace(translator(`{create: visits, fields: {task: string}}, {create: readings, fields: {visit: {type: ref, to: visits, on_delete: cascade}}}`))
		devices := map[string]*story.Device{"ana": s.NewDevice("ana"), importer: s.NewDevice(importer)}
		edit := func(author string, op lens.NamedOp) {
			devices[author].Sync()
			must.Get(devices[author].Edit(1, []lens.NamedOp{op}, false))
			devices[author].Sync()
		}
		edit(importer, lens.NamedOp{Op: "create", Collection: "visits", ID: "v"})
		edit(author, lens.NamedOp{Op: "create", Collection: "readings", ID: "r", Set: values{"visit": "v"}})
		edit(importer, lens.NamedOp{Op: "delete", Collection: "visits", ID: "v"})
		if got := s.Record(s.Translator().Catalog().Version(1).Table("visits").Slot, "v").Conflicts; len(got) != conflicts {
			t.Errorf("a reading by %s gives %d conflicts", author, len(got))
		}
	}
}

func TestEachSubjectsBaseOutlastsTheHistoryButNoErasure(t *testing.T) {
	catalog := schema.NewCatalog()
	entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("1.yaml", []byte("{version: 1, steps: [{create: parts, fields: {name: string, price: int}}]}"))))
	translator := must.Get(lens.New(must.Get(catalog.Apply(must.Get(entry, err)))))
	res, table, r := resolve.New(translator, field.Lineage{1}), translator.Catalog().Version(1).Table("parts"), new(resolve.Record)
	position := uint64(0)
	write := func(subject, kind string, set map[string]any) {
		position++
		op := &must.Get(lower.Resolve(translator, 1, []lens.NamedOp{{Op: kind, Collection: "parts", ID: "p", Set: set}}))[0]
		stamp := lens.Stamp{Epoch: 1, Position: position, Version: 1, Subject: subject, Author: lens.SayingPrefix + "AAAAAAAA", Op: lens.OpKey{Writer: position, Seq: 1}}
		resolve.Install(r, &lens.Step{Key: op.Key, Op: op, Stamp: stamp}, 1, "")
	}
	expect := func(want string) {
		t.Helper()
		r = reopen(res, table.Slot, r)
		var got []string
		for _, subject := range []string{"erp", "purchasing", "new"} {
			base := resolve.ImportedBy(translator, table.Slot, r, subject)
			values := translator.Contents(1, table.Identity(), "p", base.Record, lens.NewState(translator))
			got = append(got, fmt.Sprint(values["name"], ":", values["price"], ":", base.IsBorrowed))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("the bases are %q, and not %q", got, want)
		}
	}
	write("erp", "create", map[string]any{"name": "Valve", "price": 10})
	write("purchasing", "update", map[string]any{"price": 12})
	write("erp", "update", map[string]any{"name": "Tap"})
	for through := range position + 1 {
		res.Expire(table.Slot, r, through)
		expect("Tap:10:false Valve:12:false Tap:12:true")
	}
	write("purchasing", "update", map[string]any{"price": 13})
	res.Expire(table.Slot, r, position)
	expect("Tap:10:false Valve:13:false Tap:13:true")
	res.EraseSlots(table.Slot, r, schema.Erasing{Slots: []schema.Slot{table.Field("name").Slot}})
	expect("<nil>:10:false <nil>:13:false <nil>:13:true")
}
