package client_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestAnErasedRecordLeavesTheDevicesFile(t *testing.T) {
	t.Parallel()
	w, dir := &world{t, t.Context(), startNode(t), "north:crew"}, t.TempDir()
	holds := func(want ...string) {
		t.Helper()
		if got := must.Get(nodetest.Marks(dir)); !slices.Equal(got, want) {
			t.Fatalf("the file holds %v, and should hold %v", got, want)
		}
	}
	file := must.Get(client.OpenFile(filepath.Join(dir, "device.db")))
	t.Cleanup(func() { file.Close() })
	ana, hers := w.open(w.config(1, file))
	bo, his := w.open(w.config(5, client.NewMemory()))
	must.Get(hers.Create(inspections, "x", fields{"title": "gone-title."}))
	must.Get(hers.Create(inspections, "y", fields{"title": "kept-title."}))
	w.sync(ana, bo)
	must.Get(hers.Update(inspections, "x", fields{"notes": "gone-lost."}))
	must.Get(his.Update(inspections, "x", fields{"notes": "gone-won."}))
	w.sync(ana, bo, ana)
	late := must.Get(hers.Update(inspections, "x", fields{"notes": "gone-late."}))
	holds("gone-late.", "gone-lost.", "gone-title.", "gone-won.", "kept-title.")

	must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, inspections, "x", 5, model.Erase{}))
	w.sync(ana)
	if verdict := must.Get(late.Wait(w.ctx)); verdict.Code != "record_erased" || len(ana.Conflicts()) > 0 {
		t.Errorf("the verdict is %v, with conflicts %v", verdict, ana.Conflicts())
	}
	holds("kept-title.")
	must.Get(hers.Update(inspections, "y", fields{"notes": "kept-notes."}))
	holds("kept-notes.", "kept-title.")
}

// The device has heard of the erasure before the edit is made, so only its question after the verdict can find the values.
func TestSyncLeavesNoValueInAnEditThatIsRejectedAsErased(t *testing.T) {
	t.Parallel()
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	ana, hers := w.open(w.config(1, client.NewMemory()))
	for i := range 20 {
		id := fmt.Sprint("x", i)
		must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, inspections, id, 1, model.Erase{Reserve: true}))
		w.sync(ana)
		late := must.Get(hers.Edit(
			lens.NamedOp{Op: "create", Collection: inspections, ID: id, Set: fields{"title": "secret"}},
			lens.NamedOp{Op: "create", Collection: inspections, ID: "other", Set: fields{"title": "harmless"}},
		))
		w.sync(ana)
		if ops := fmt.Sprint(late.Ops()); strings.Contains(ops, "secret") || !strings.Contains(ops, "harmless") {
			t.Fatalf("the rejected edit has %s", ops)
		}
	}
}

func TestADeviceSyncsAfterEveryKindOfCatalogEntry(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {name: string, secret: string, size: int}}`, `{remove: jobs.secret}`,
		`{convert: jobs.size, to: {tenths: int}, up: size * 100, down: tenths / 100}`)
	operator, storage := admin.New(w.url, ""), client.NewMemory()
	ana, hers := w.open(w.config(1, storage))
	bo, his := w.open(w.config(2, client.NewMemory()))
	must.Get(hers.Create("jobs", "j", fields{"secret": "Early"}))
	w.sync(ana, bo)
	must.Get(hers.Update("jobs", "j", fields{"name": "Pump", "secret": "Late"}))
	must.Do(t, ana.Close())

	must.Get(operator.Amend(w.ctx, model.File{Name: "3.yaml", Source: `{version: 3, steps: [{convert: jobs.size, to: {tenths: int}, up: size * 10, down: tenths / 10}]}`}))
	must.Get(operator.Rollback(w.ctx, 3, nil))
	must.Get(operator.Retire(w.ctx, 1))
	must.Get(operator.PublishRules(w.ctx, model.File{Name: "rules.yaml", Source: `{version: 2, rules: []}`}))
	must.Get(operator.EraseField(w.ctx, model.EraseField{Field: "jobs.secret", Version: 1}))
	for range 2 { // the second launch reads the entries from storage
		ana, _ = w.open(w.config(2, storage))
		if w.sync(ana); len(ana.Rejected()) > 0 || len(ana.Catalog().Erased()) != 1 {
			t.Errorf("she has the rejections %v, and knows of the erased slots %v", ana.Rejected(), ana.Catalog().Erased())
		}
		must.Do(t, ana.Close())
	}
	w.sync(bo)
	w.holds(his, "jobs", "j", fields{"name": "Pump"})
}

func TestADeviceThatHasLeftASpaceForgetsWhatIsErasedThere(t *testing.T) {
	t.Parallel()
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	ana, hers := w.open(w.config(1, client.NewMemory()))
	must.Get(hers.Create(inspections, "x", fields{"title": "Valve"}))
	w.sync(ana)
	must.Get(admin.New(w.url, "").PublishRules(w.ctx, model.File{Name: "rules.yaml", Source: `{version: 5, rules: [{name: none, collection: inspections, valid: "false"}]}`}))
	must.Get(hers.Update(inspections, "x", fields{"notes": "secret"}))
	w.sync(ana)
	must.Do(t, ana.Leave(w.space))
	must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, inspections, "x", 1, model.Erase{}))
	if w.sync(ana); len(ana.Rejected()[0].Ops()[0].Set) > 0 {
		t.Errorf("the rejected edit is still %v", ana.Rejected()[0].Ops())
	}
}

func TestADownloadThatTellsOfErasuresInSeveralStepsForgetsTheFirstToo(t *testing.T) {
	t.Parallel()
	n := nodetest.Start(t, 1, func(config *node.Config) {
		config.API.Wait = 2 * time.Minute // its large edits can outlast the default on a busy machine
		config.LogBytes, config.Migrations = 1, must.Get(migration.Load(migrations))
	})[0]
	w := &world{t, t.Context(), n.URL, "north:crew"}
	ana, hers := w.open(w.config(1, client.NewMemory()))
	bo, his := w.open(w.config(1, client.NewMemory()))
	operator := admin.New(w.url, "")
	must.Get(hers.Create(inspections, "x", fields{"title": "Boiler"}))
	w.sync(ana, bo)
	must.Get(hers.Update(inspections, "x", fields{"notes": "Lost"}))
	must.Get(his.Update(inspections, "x", fields{"notes": "Won"}))
	if w.sync(ana, bo, ana); len(ana.Conflicts()) != 1 {
		t.Fatalf("the conflicts are %v", ana.Conflicts())
	}
	edits := model.Edits{Version: 1, Writer: "office", Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{{Op: "create", Collection: inspections, ID: "y"}}}}}
	for seq := uint64(2); seq <= 4; seq++ {
		edit := model.Edit{Seq: seq}
		for i := range lens.MaxOps {
			edit.Ops = append(edit.Ops, lens.NamedOp{Op: "create", Collection: inspections + ".photos", ID: fmt.Sprint(seq, ".", i), Parent: "y"})
		}
		edits.Edits = append(edits.Edits, edit)
	}
	must.Get(operator.Submit(w.ctx, w.space, edits))
	for _, id := range []string{"x", "y"} {
		must.Get(operator.EraseRecord(w.ctx, w.space, inspections, id, 1, model.Erase{}))
	}
	for must.Get(operator.Log(w.ctx, w.space, 0)).Floor <= hers.Cursor() { // so that she needs a download
		time.Sleep(10 * time.Millisecond)
	}
	if w.sync(ana); len(ana.Conflicts()) > 0 || len(hers.List(inspections)) > 0 {
		t.Errorf("she has %v, with the conflicts %v", hers.List(inspections), ana.Conflicts())
	}
}

func TestADownloadOfOnlyTheChangedPagesTellsOfAnErasedField(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for i, steps := range []string{`{create: jobs, fields: {name: string, secret: string}}, {create: notes, fields: {text: string}}`, `{remove: jobs.secret}`} {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps), 0o600))
	}
	n := nodetest.Start(t, 1, func(config *node.Config) {
		config.LogBytes, config.EraseWithin, config.Migrations = 1, 10*time.Second, must.Get(migration.Load(dir))
	})[0]
	w, operator, device := ownWorld{&world{t, t.Context(), n.URL, "north:crew"}, must.Get(migration.Catalog(dir))}, admin.New(n.URL, ""), t.TempDir()
	file := must.Get(client.OpenFile(filepath.Join(device, "device.db")))
	t.Cleanup(func() { file.Close() })
	old, its := w.open(w.config(1, client.NewMemory()))
	must.Get(its.Create("jobs", "j", fields{"name": "kept-name.", "secret": "gone-secret."}))
	for i := range 8 { // so that the job's page is not the last
		must.Get(its.Create("notes", fmt.Sprint(i), fields{"text": strings.Repeat("Pump ", 20_000)}))
	}
	w.sync(old)
	must.Do(t, n.Fold(w.ctx, w.space))
	ana, _ := w.open(w.config(2, file))
	w.sync(ana)

	must.Get(operator.Retire(w.ctx, 1))
	must.Get(operator.EraseField(w.ctx, model.EraseField{Field: "jobs.secret", Version: 1}))
	bo, his := w.open(w.config(2, client.NewMemory()))
	erased := must.Get(operator.Log(w.ctx, w.space, 0)).Head
	for ; erased < 10; erased = must.Get(operator.Log(w.ctx, w.space, 0)).Head { // the tenth entry announces it
		time.Sleep(10 * time.Millisecond)
	}
	for i := 0; must.Get(operator.Log(w.ctx, w.space, 0)).Floor < erased; i++ {
		must.Get(his.Create("notes", fmt.Sprint("z", i), fields{"text": "Valve"}))
		w.sync(bo)
	}
	if w.sync(ana); !slices.Equal(must.Get(nodetest.Marks(device)), []string{"kept-name."}) {
		t.Errorf("the device has %v", must.Get(nodetest.Marks(device)))
	}
}

// Ana has made room in a list by giving a position to an item, which is erased before she sends that.
func TestAPendingEditOutlivesTheErasureOfAnItemThatItOnlyPlaces(t *testing.T) {
	t.Parallel()
	const photos, blocked = "inspections.photos", "north:blocked"
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	ana, hers := w.open(w.config(1, client.NewMemory()))
	operator := admin.New(w.url, "")
	must.Get(hers.Create(inspections, "x", fields{"title": "Boiler"}))
	must.Get(hers.Edit(lens.NamedOp{Op: "create", Collection: photos, ID: "p", Parent: "x"}))
	w.sync(ana)
	must.Get(operator.Quarantine(w.ctx, blocked, true))
	must.Get(ana.Space(blocked).Create(inspections, "z", fields{"title": "Other"}))
	edit := must.Get(hers.Edit(
		lens.NamedOp{Op: "update", Collection: photos, ID: "p", Position: "a1"},
		lens.NamedOp{Op: "create", Collection: photos, ID: "q", Parent: "x", Position: "a0"}))
	must.Get(operator.EraseRecord(w.ctx, w.space, photos, "p", 1, model.Erase{}))
	head := must.Get(operator.Log(w.ctx, w.space, 0)).Head
	ana.Connect()
	for changed := ana.Changed(); hers.Cursor() < head; changed = ana.Changed() {
		<-changed
	}
	if ops := edit.Ops(); ops[0].Position != "a1" {
		t.Errorf("the pending edit has %v", ops)
	}
	must.Get(operator.Quarantine(w.ctx, blocked, false))
	if verdict := must.Get(edit.Wait(w.ctx)); verdict.Code != "" {
		t.Errorf("the verdict is %v", verdict)
	}
}

// A crampedFile cannot be compacted.
type crampedFile struct{ *client.File }

func (crampedFile) Compact() error { return errors.New("no room") }

func TestAFailureToCompactIsReportedAndOutlastsTheLaunch(t *testing.T) {
	t.Parallel()
	w, dir := &world{t, t.Context(), startNode(t), "north:crew"}, t.TempDir()
	file := must.Get(client.OpenFile(filepath.Join(dir, "device.db")))
	t.Cleanup(func() { file.Close() })
	ana, hers := w.open(w.config(1, crampedFile{file}))
	must.Get(hers.Create(inspections, "x", fields{"title": strings.Repeat("gone-title. ", 10_000)}))
	w.sync(ana)
	must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, inspections, "x", 5, model.Erase{}))
	if ana.Connect(); ana.Sync(w.ctx) == nil {
		t.Error("Sync did not report that the values are still in the file")
	}
	must.Do(t, ana.Close())
	ana, _ = w.open(w.config(1, file))
	w.sync(ana)
	if left := must.Get(nodetest.Marks(dir)); len(left) > 0 {
		t.Errorf("after another launch the file holds %v", left)
	}
}
