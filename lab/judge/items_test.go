package judge_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// raceOnItems has Ana's old app and Bo's new one change a checklist without seeing each other. Cy deletes a record from which Ana has only removed an item.
func raceOnItems() *trial {
	r := newTrial()
	r.Space = story.NewSpace(must.Get(lens.New(must.Get(migration.Catalog(must.Get(scenario.Load("../scenarios/national.yaml", 1)).Migrations...)))))
	check := func(label string, reading int) any { return set{"label": label, "reading": reading} }
	office := r.device("office")
	edit(office, 1, "create", "pump", set{"title": "Pump", "checks": []any{check("seal", 1), check("valve", 2), check("hose", 3)}})
	edit(office, 1, "create", "tap", set{"title": "Tap", "checks": []any{check("washer", 1)}})
	office.Sync()
	ana, bo, cy := r.device("ana"), r.device("bo"), r.device("cy")
	for _, row := range r.Public.List(4, "checks") {
		if row["inspection_id"] == "pump" && row["label"] != "valve" {
			must.Get(bo.Edit(4, []lens.NamedOp{{Op: "update", Collection: "checks", ID: row["id"].(string), Set: set{"reading": 9}}}, false))
		}
	}
	edit(ana, 1, "update", "pump", set{"checks": []any{check("seal", 5), check("valve", 6)}})
	edit(ana, 1, "update", "tap", set{"title": "Dripping"})
	edit(ana, 1, "update", "tap", set{"checks": []any{}})
	edit(cy, 1, "delete", "tap", nil)
	ana.Sync()
	bo.Sync()
	cy.Sync()
	return r
}

// spoilItems rewrites the pump's checklist from the items that it was created with.
func (r *trial) spoilItems(spoil func(seal, valve, hose set) []any) {
	for _, w := range r.devices[0].Edits[0].Ops[0].Writes {
		if first, ok := w.Value.Decode().([]any); ok {
			seal, valve, hose := first[0].(set), first[1].(set), first[2].(set)
			seal["reading"], valve["reading"], hose["reading"] = 9, 6, 9
			r.spoil("pump", lens.Set{Slot: w.Slot, Value: must.Get(value.Encode(spoil(seal, valve, hose)))})
		}
	}
}

func (r *trial) silence(id string, kind lens.ConflictKind) {
	r.record(id).Conflicts = slices.DeleteFunc(r.record(id).Conflicts, func(c lens.Conflict) bool { return c.Kind == kind })
}

func TestItemsAreJudgedOnBothSidesOfAnExtraction(t *testing.T) {
	if found, tally := raceOnItems().judge(); len(found) > 0 || tally.Items != 4 || tally.Unjudged > 0 {
		t.Fatalf("found %q, in %v", found, tally)
	}
	with := func(item set, name string, v any) set {
		item = maps.Clone(item)
		item[name] = v
		return item
	}
	spoiling := func(spoil func(seal, valve, hose set) []any) func(*trial) {
		return func(r *trial) { r.spoilItems(spoil) }
	}
	for want, plant := range map[string]func(*trial){
		"nobody removed it, and it is gone": spoiling(func(seal, _, _ set) []any { return []any{seal} }),
		"and it is there":                   spoiling(func(seal, valve, hose set) []any { return []any{seal, valve, hose} }),
		"has an item twice":                 spoiling(func(seal, valve, _ set) []any { return []any{seal, valve, valve} }),
		"no applied edit added":             spoiling(func(seal, valve, hose set) []any { return []any{seal, valve, with(hose, "$id", "~new")} }),
		"last changed reading":              spoiling(func(seal, valve, _ set) []any { return []any{seal, with(valve, "reading", 2)} }),
		"replaced a value of the item":      func(r *trial) { r.silence("pump", lens.Overwrite) },
		"the removal of the item":           func(r *trial) { r.silence("pump", lens.Hidden) },
		"hides the edit of ana":             func(r *trial) { r.silence("tap", lens.Hidden) },
	} {
		r := raceOnItems()
		plant(r)
		if found, _ := r.judge(); !slices.ContainsFunc(found, func(f string) bool { return strings.Contains(f, want) }) {
			t.Errorf("found %q, want %q", found, want)
		}
	}
}
