package judge_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

func check(label string, reading int) any { return set{"label": label, "reading": reading} }

// newNationalTrial has a pump and a tap, each with a checklist.
func newNationalTrial() *trial {
	r := newTrial()
	r.Space = story.NewSpace(must.Get(lens.New(must.Get(migration.Catalog(must.Get(scenario.Load("../scenarios/national.yaml", 1)).Migrations...)))))
	office := r.device("office")
	edit(office, 1, "create", "pump", set{"title": "Pump", "checks": []any{check("seal", 1), check("valve", 2), check("hose", 3)}})
	edit(office, 1, "create", "tap", set{"title": "Tap", "checks": []any{check("washer", 1)}})
	office.Sync()
	return r
}

// raceOnItems has Ana's old app and Bo's new one change a checklist without seeing each other. Cy deletes a record from which Ana has only removed an item.
func raceOnItems() *trial {
	r := newNationalTrial()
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
	if found, tally := raceOnItems().judge(); len(found) > 0 || tally.Items != 4 || tally.Others > 0 {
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
	findEach(t, raceOnItems, map[string]func(*trial){
		"nobody removed it, and it is gone": spoiling(func(seal, _, _ set) []any { return []any{seal} }),
		"and it is there":                   spoiling(func(seal, valve, hose set) []any { return []any{seal, valve, hose} }),
		"has an item twice":                 spoiling(func(seal, valve, _ set) []any { return []any{seal, valve, valve} }),
		"no applied edit added":             spoiling(func(seal, valve, hose set) []any { return []any{seal, valve, with(hose, "$id", "~new")} }),
		"last changed reading":              spoiling(func(seal, valve, _ set) []any { return []any{seal, with(valve, "reading", 2)} }),
		"replaced a value of the item":      func(r *trial) { r.silence("pump", lens.Overwrite) },
		"the removal of the item":           func(r *trial) { r.silence("pump", lens.Hidden) },
		"hides the edit of ana":             func(r *trial) { r.silence("tap", lens.Hidden) },
	})
}

// findEach plants each fault in a trial of its own. The judge must report it, in words that include its key.
func findEach(t *testing.T, play func() *trial, faults map[string]func(*trial)) {
	t.Helper()
	for want, plant := range faults {
		r := play()
		plant(r)
		if found, _ := r.judge(); !slices.ContainsFunc(found, func(f string) bool { return strings.Contains(f, want) }) {
			t.Errorf("found %q, want %q", found, want)
		}
	}
}

// strayOnItems has Ana go on editing a checklist to which she has added three items, in an edit that is then rejected.
func strayOnItems(isRaced bool) *trial {
	r := newNationalTrial()
	ana, bo := r.device("ana"), r.device("bo")
	save := func(d *story.Device, checks ...any) *pending.Edit {
		return edit(d, 1, "update", "tap", set{"checks": checks})
	}
	added := save(ana, check("washer", 1), check("nut", 2), check("bolt", 3), check("pin", 4))
	save(ana, check("washer", 1), check("nut", 7), check("bolt", 3), check("pin", 4))
	save(ana, check("washer", 1), check("nut", 8), check("bolt", 3), check("pin", 4))
	save(ana, check("washer", 1), check("nut", 8), check("pin", 4))
	save(ana, check("pin", 4), check("washer", 1), check("nut", 8))
	save(ana, check("pin", 4), check("washer", 5), check("nut", 8))
	if isRaced {
		save(bo, check("washer", 1), check("spring", 6))
		bo.Sync()
	}
	ana.Send(added, lens.RuleRefused)
	ana.Sync()
	return r
}

func TestAnItemWhoseAdditionWasRejectedIsNotLost(t *testing.T) {
	for _, isRaced := range []bool{false, true} {
		if found, tally := strayOnItems(isRaced).judge(); len(found) > 0 || tally.Others > 0 {
			t.Errorf("found %q, in %v", found, tally)
		}
	}
	findEach(t, func() *trial { return strayOnItems(false) }, map[string]func(*trial){
		"no conflict keeps that":  func(r *trial) { r.silence("tap", lens.Stray) },
		"is said to have strayed": func(r *trial) { r.record("tap").Conflicts[0].Item = r.Public.List(4, "checks")[0]["id"].(string) },
		"no applied edit added":   func(r *trial) { r.spoil("tap", r.devices[1].Edits[5].Ops[0].Writes[0].Set) },
	})
}

func TestTheOnlyWriteToAnArrayIsJudgedThoughItLiesOnARejectedOne(t *testing.T) {
	play := func() *trial {
		r := newNationalTrial()
		ana := r.device("ana")
		edit(ana, 1, "create", "drain", set{"title": "Drain"})
		ana.Sync()
		added := edit(ana, 1, "update", "drain", set{"checks": []any{check("nut", 2)}})
		edit(ana, 1, "update", "drain", set{"checks": []any{check("nut", 2), check("bolt", 3)}})
		ana.Send(added, lens.RuleRefused)
		ana.Sync()
		return r
	}
	if found, tally := play().judge(); len(found) > 0 || tally.Others > 0 {
		t.Errorf("found %q, in %v", found, tally)
	}
	findEach(t, play, map[string]func(*trial){
		"nobody removed it, and it is gone": func(r *trial) { r.spoil("drain", r.devices[1].Edits[1].Ops[0].Writes[0].Set) },
		"no applied edit added":             func(r *trial) { r.spoil("drain", r.devices[1].Edits[2].Ops[0].Writes[0].Set) },
	})
}

// guessAtItems has Ana's old app replace an item, which is taken for a rewording. She has seen all that Bo did to it.
func guessAtItems(version uint32, byBo func(r *trial) lens.NamedOp) *trial {
	r := newNationalTrial()
	bo := r.device("bo")
	must.Get(bo.Edit(version, []lens.NamedOp{byBo(r)}, false))
	bo.Sync()
	ana := r.device("ana")
	edit(ana, 1, "update", "tap", set{"checks": []any{check("gasket", 3)}})
	ana.Sync()
	return r
}

func TestAGuessIsAConflictOnlyIfTheItemHasWhatItsAuthorCannotSee(t *testing.T) {
	remarked := guessAtItems(4, func(r *trial) lens.NamedOp {
		rows := r.Public.List(4, "checks")
		washer := rows[slices.IndexFunc(rows, func(row set) bool { return row["label"] == "washer" })]
		return lens.NamedOp{Op: "update", Collection: "checks", ID: washer["id"].(string), Set: set{"remark": "worn"}}
	})
	if found, tally := remarked.judge(); len(found) > 0 || tally.Conflicts != 1 {
		t.Fatalf("found %q, in %v", found, tally)
	}
	findEach(t, func() *trial {
		return guessAtItems(1, func(*trial) lens.NamedOp {
			return lens.NamedOp{Op: "update", Collection: inspections, ID: "tap", Set: set{"checks": []any{check("washer", 2)}}}
		})
	}, map[string]func(*trial){
		"is said to have replaced": func(r *trial) { r.record("tap").Conflicts = remarked.record("tap").Conflicts },
	})
}

func TestARemovalIsAConflictOnlyIfItTakesWhatItsAuthorCannotSee(t *testing.T) {
	// Each has Bo write a field in a newer version, and Ana then remove what holds it.
	item := func(fields set) *trial {
		r := newNationalTrial()
		bo := r.device("bo")
		for _, row := range r.Public.List(4, "checks") {
			if row["label"] == "washer" {
				must.Get(bo.Edit(4, []lens.NamedOp{{Op: "update", Collection: "checks", ID: row["id"].(string), Set: fields}}, false))
			}
		}
		bo.Sync()
		ana := r.device("ana")
		edit(ana, 1, "update", "tap", set{"checks": []any{}})
		ana.Sync()
		return r
	}
	entry := func(fields set) *trial {
		r := newTrial()
		r.Space = story.NewSpace(must.Get(lens.New(must.Get(migration.Catalog("testdata/entries")))))
		office := r.device("office")
		edit(office, 1, "create", "tap", set{"checks": []any{set{"id": "c"}}})
		office.Sync()
		bo := r.device("bo")
		must.Get(bo.Edit(2, []lens.NamedOp{{Op: "update", Collection: "inspections.checks", ID: "c", Set: fields}}, false))
		bo.Sync()
		ana := r.device("ana")
		must.Get(ana.Edit(1, []lens.NamedOp{{Op: "delete", Collection: "inspections.checks", ID: "c"}}, false))
		ana.Sync()
		return r
	}
	hidden, shown := set{"remark": "worn"}, set{"reading": 2}
	for name, each := range map[string]struct {
		removal  func(set) *trial
		needless string
	}{"an item": {item, "is said to have replaced"}, "an entry": {entry, "is said to hide"}} {
		t.Run(name, func(t *testing.T) {
			remarked := each.removal(hidden)
			if found, tally := remarked.judge(); len(found) > 0 || tally.Conflicts != 1 {
				t.Fatalf("found %q, in %v", found, tally)
			}
			findEach(t, func() *trial { return each.removal(shown) }, map[string]func(*trial){each.needless: func(r *trial) {
				for key, record := range remarked.Public.All {
					r.Public.Record(key.Table, key.ID).Conflicts = record.Conflicts
				}
			}})
		})
	}
	findEach(t, func() *trial { return item(hidden) }, map[string]func(*trial){
		"the removal of the item": func(r *trial) { r.silence("tap", lens.Hidden) },
	})
}
