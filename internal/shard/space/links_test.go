package space

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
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
