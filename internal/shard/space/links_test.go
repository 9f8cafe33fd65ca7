package space

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// withCustomer returns a rig with a customer and one inspection of hers. Version 1 has a reference between them with
// these settings, and version 2 has one step.
func withCustomer(t *testing.T, settings, step string) (r *rig, customer wire.Key) {
	var files []migration.File
	for i, steps := range []string{
		"{create: customers}, {create: inspections, fields: {title: string, customer: {" + settings + "}}}", step,
	} {
		files = append(files, must.Get(migration.Parse("m.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	r = newRig(t, must.Get(catalog, err), Config{Reads: []Runner{PlanErasure, ReadDelivery}})
	t.Cleanup(r.close)
	r.submit(tablet, r.run(1, 1, op("create", "customers", "c", nil), op("create", "inspections", "i", map[string]any{"customer": "c"})))
	return r, wire.Key{Table: catalog.Version(1).Table("customers").Slot, ID: "c"}
}

func TestOnlyTheVersionsInUseBindARecordToItsParent(t *testing.T) {
	const (
		outlives, cascades = "type: ref, to: customers", "type: ref, to: customers, on_delete: cascade"
		cascade, drop      = "{alter: inspections.customer, on_delete: cascade}", "{drop: inspections}"
	)
	rollBack := func(r *rig) { r.evolveBy(migration.Rollback(r.catalog(), 2, nil)) }
	retire := func(r *rig) { r.evolveBy(migration.Retire(r.catalog(), 1)) }
	for name, c := range map[string]struct {
		settings, step string
		then           func(*rig)
		bound          bool
	}{
		"the new version cascades":          {outlives, cascade, func(*rig) {}, true},
		"that version was rolled back":      {outlives, cascade, rollBack, false},
		"only a retired version cascades":   {cascades, "{alter: inspections.customer, on_delete: keep}", retire, false},
		"only a retired version has either": {cascades, drop, retire, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, customer := withCustomer(t, c.settings, c.step)
			c.then(r)
			r.erase(customer)
			inspection := r.moveOf("i", crew, otherCrew)
			if erased := len(r.holders(inspection)) == 0; erased != c.bound {
				t.Errorf("the inspection was erased with its customer: %t", erased)
			}

			r, customer = withCustomer(t, c.settings, c.step)
			c.then(r)
			r.carry(r.begin(&Move{From: crew, To: otherCrew, Record: customer}))
			if moved := slices.Contains(r.holders(inspection), otherCrew); moved != c.bound {
				t.Errorf("the inspection moved with its customer: %t", moved)
			}
		})
	}
}

// The cargo may have been read before the rollback, and an edit to a record in it would then be lost.
func TestARollbackThawsNothingThatIsMoving(t *testing.T) {
	r, customer := withCustomer(t, "type: ref, to: customers", "{alter: inspections.customer, on_delete: cascade}")
	r.begin(&Move{From: crew, To: otherCrew, Record: customer})
	r.evolveBy(migration.Rollback(r.catalog(), 2, nil))
	if result := r.submit(tablet, r.run(3, 1, op("update", "inspections", "i", map[string]any{"title": "x"}))); result.Refusal != Leaving {
		t.Errorf("got %+v", result)
	}
}

func TestAChildIsFrozenByAReferenceThatAMigrationHasRedirected(t *testing.T) {
	r := startRig(t, catalogOf(
		"{create: folders}, {create: inspections}, {create: notes, fields: {text: string, owner: {type: ref, to: folders, on_delete: cascade}}}",
		"{alter: notes.owner, type: ref, to: inspections, on_delete: cascade}"))
	r.submit(tablet, r.run(1, 2, op("create", "inspections", "i", nil), op("create", "notes", "n", map[string]any{"owner": "i"})))
	if d := r.begin(r.moveOf("i", crew, otherCrew)); d.Records() != 2 {
		t.Fatalf("the move carries %d records", d.Records())
	}
	if result := r.submit(tablet, r.run(3, 2, op("update", "notes", "n", map[string]any{"text": "x"}))); result.Refusal != Leaving {
		t.Errorf("an edit to the note got %+v", result)
	}
}

func TestAnItemDoesNotExpireWithANamesakeOfItsParent(t *testing.T) {
	r := newRig(t, catalogOf(
		"{create: sites}, {create: jobs, fields: {photos: {type: list, of: {url: string}}}}",
		"{extract: jobs.photos, into: photos, parent: owner}",
		"{embed: photos, into: sites.photos, parent: owner}"), Config{keptDeletes: 1})
	defer r.close()
	r.submit(tablet, r.run(1, 3, op("create", "jobs", "7", nil), op("create", "sites", "7", nil),
		lens.NamedOp{Op: "create", Collection: "sites.photos", ID: "p", Parent: "7"},
		op("delete", "jobs", "7", nil), op("create", "jobs", "z", nil), op("delete", "jobs", "z", nil)))
	r.runPastRetention()
	r.view(crew, func(v *View) {
		if v.Record(r.catalog().Version(3).Table("sites.photos").Slot, "p").Status() != lens.Live {
			t.Error("the photo of site 7 has gone with job 7")
		}
	})
}

func TestAReferenceToAnErasedIDIsNoParent(t *testing.T) {
	r, customer := withCustomer(t, "type: ref, to: customers, on_delete: cascade", "{create: others}")
	r.erase(customer)
	elsewhere := r.run(1, 1, op("create", "inspections", "stray", map[string]any{"customer": "c"}))
	elsewhere.Space = otherCrew
	r.submit(tablet, elsewhere)
	r.tour("stray", otherCrew, crew)
	if result := r.execute(r.moveOf("stray", crew, thirdCrew).Begin(1<<40, 0)); result.Refusal != NotRefused {
		t.Errorf("the move got %+v", result)
	}
}
