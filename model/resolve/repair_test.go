package resolve_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// buryBehindWrongLens has Ana replace Bo's street, though only by a wrong lens. Cy, who has seen neither edit, then deletes the job.
// The address is that of the job or of its part. amend corrects the lens, or makes it wrong again.
func buryBehindWrongLens(collection, id string) (h *lostHistory, amend func(isRight bool)) {
	right := `{split: ` + collection + `.address, into: [street, city], separator: "|"}`
	steps := map[bool]string{true: right, false: strings.Replace(right, "street, city", "city, street", 1)}
	s := story.NewSpace(translator(`{create: jobs, fields: {address: string, parts: {type: list, of: {address: string}}}}`, steps[false]))
	office, address := s.NewDevice("office"), values{"address": "Elm|Dover"}
	must.Get(office.Edit(1, []lens.NamedOp{
		{Op: "create", Collection: "jobs", ID: "j", Set: address}, {Op: "create", Collection: "jobs.parts", ID: "p", Parent: "j", Set: address},
	}, false))
	office.Sync()
	h = &lostHistory{server: s, ana: s.NewDevice("ana"), bo: s.NewDevice("bo"), cy: s.NewDevice("cy")}
	must.Get(h.bo.Edit(2, update(collection, id, values{"street": "Oak"}), false))
	h.bo.Sync()
	must.Get(h.ana.Edit(1, update(collection, id, values{"address": "Elm|Leeds"}), false))
	h.ana.Sync()
	saveJob(h.cy, 1, "delete", nil)
	return h, func(isRight bool) {
		must.Get(0, s.Migrate(entryOf(migration.Amend(s.Translator().Catalog(), migrationFile(2, 1, steps[isRight])))))
	}
}

// buriedRecords are the deleted job and its part.
var buriedRecords = map[string]string{"jobs": "j", "jobs.parts": "p"}

func TestWorkThatAnAmendmentBringsBackUnderADeleteIsAConflict(t *testing.T) {
	for collection, id := range buriedRecords {
		t.Run(collection, func(t *testing.T) {
			h, amend := buryBehindWrongLens(collection, id)
			amend(true)
			needSameConflicts(t, []string{"ana 1 lost to cy", "bo 1 lost to cy"}, h.conflicts())
			h.cy.Pull()
			for key, r := range h.server.Public.All {
				for _, c := range r.Conflicts {
					must.Get(h.cy.Settle(1, key, c.ID(), false))
				}
			}
			h.cy.Sync()
			amend(false)
			amend(true)
			needSameConflicts(t, nil, h.conflicts())
		})
	}
}

func TestAnAmendmentFindsNoHiddenWorkOnceTheRecordIsUndeleted(t *testing.T) {
	for collection, id := range buriedRecords {
		t.Run(collection, func(t *testing.T) {
			h, amend := buryBehindWrongLens(collection, id)
			saveJob(h.cy, 1, "restore", nil)
			amend(true)
			needSameConflicts(t, nil, h.conflicts())
		})
	}
}

// Histories are dropped record by record, and one that awaits a repair is passed over. So the job can lose its own before its part does.
func TestAnAmendmentLeavesAConflictSettledOnceItsSettlementHasLeftTheHistory(t *testing.T) {
	drops := map[string]func(*resolve.Resolver, schema.Slot, *resolve.Record, uint64) bool{"trimmed": (*resolve.Resolver).Trim, "expired": (*resolve.Resolver).Expire}
	for name, drop := range drops {
		t.Run(name, func(t *testing.T) {
			h, amend := buryBehindWrongLens("jobs.parts", "p")
			for job, c := range maps.Collect(h.cy.Conflicts) {
				if c.Kind != lens.Hidden {
					continue
				}
				must.Get(h.cy.Settle(1, job, c.ID(), false))
				h.cy.Sync()
				if !drop(h.server.Resolver(), job.Table, h.server.Record(job.Table, job.ID), h.server.Head().Position) {
					t.Fatal("the job has kept its history")
				}
			}
			amend(true)
			needSameConflicts(t, []string{"bo 1 lost to cy"}, h.conflicts())
		})
	}
}

// The log is installed without its results, which is how a release that never merged would have left the record.
func TestARepairKeepsWhatOtherRulesDecidedWithoutTheLens(t *testing.T) {
	units := func(factor string) string {
		return convert("g", "hg", "number", "X / "+factor, "X * "+factor) + ", " + convert("ml", "dl", "number", "X / "+factor, "X * "+factor)
	}
	s := story.NewSpace(translator(`{create: c, fields: {g: {type: number, merge: sum}, ml: {type: number, merge: sum}, n: {type: int, merge: sum}}}`, units("10.0")))
	ana := s.NewDevice("ana")
	must.Get(ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{"g": 500, "ml": 0, "n": 500}}}, false))
	ana.Sync()
	bo := s.NewDevice("bo")
	must.Get(ana.Edit(1, update("c", "r", values{"g": 510, "n": 510, "ml": 10}), false))
	must.Get(bo.Edit(1, update("c", "r", values{"g": 502, "n": 502}), false))
	must.Get(bo.Edit(2, update("c", "r", values{"dl": 1}), false))
	ana.Sync()
	bo.Sync()
	records, key := map[lens.Key]*resolve.Record{}, s.Keys()[0]
	for _, e := range s.Log {
		if e.Version == 1 {
			e.Results = wire.Packed{}
		}
		e.Install(records)
	}
	must.Get(0, s.Migrate(entryOf(migration.Amend(s.Translator().Catalog(), migrationFile(2, 1, units("100.0"))))))
	s.Public.Put(key, s.Resolver().Repair(key, records[key], 9, nil).Effects[0].Whole)
	if got, _ := s.Public.Get(1, "c", "r"); got["g"] != 502.0 || got["n"] != 502.0 || number(got["ml"]) != 110 {
		t.Errorf("the record is %v", got)
	}
}

// A history is followed with the settings of its own time, so a later version that ends the merging of a text changes nothing before it.
func TestAFieldHasItsMergeSettingUntilTheVersionThatMakesItNameAParent(t *testing.T) {
	tr := translator(`{create: jobs, fields: {follows: {type: string, merge: text}}}`, `{alter: jobs.follows, type: ref, to: jobs, on_delete: cascade}`)
	slot := tr.Slot(tr.Catalog().Version(1).Table("jobs").Fields[0].Slot)
	before, _ := tr.MergeRuleAsOf(1, 1, slot, 1)
	if after := tr.MergeRule(slot, 1); before != schema.MergeText || after != "" {
		t.Errorf("the setting is %q as of version 1, and %q as of version 2", before, after)
	}
}

// Writes to a list's order never conflict. But the order can have been an ordinary field before, and a conflict from then stays open.
func TestARepairKeepsAConflictOverAPositionThatHasSinceBecomeTheOrderOfAList(t *testing.T) {
	units := func(factor string) string {
		return strings.Replace(convert("g", "hg", "number", "X / "+factor, "X * "+factor), "c.g", "visits.g", 1)
	}
	s := story.NewSpace(translator(`{create: jobs, fields: {name: string}}, {create: visits, fields: {job: string, g: number, rank: position}}`, units("10.0")))
	office := s.NewDevice("office")
	must.Get(office.Edit(1, []lens.NamedOp{
		{Op: "create", Collection: "jobs", ID: "j"}, {Op: "create", Collection: "visits", ID: "v", Set: values{"job": "j", "g": 100}},
	}, false))
	office.Sync()
	h := &lostHistory{server: s, ana: s.NewDevice("ana"), bo: s.NewDevice("bo")}
	must.Get(h.ana.Edit(1, update("visits", "v", values{"rank": "b", "g": 200}), false))
	must.Get(h.bo.Edit(1, update("visits", "v", values{"rank": "c"}), false))
	h.ana.Sync()
	h.bo.Sync()
	needSameConflicts(t, []string{"ana 1 lost to bo"}, h.conflicts())
	must.Get(0, s.Migrate(entryOf(migration.Publish(s.Translator().Catalog(), migrationFile(3, 2, `{embed: visits, into: jobs, parent: job}`)))))
	must.Get(0, s.Migrate(entryOf(migration.Amend(s.Translator().Catalog(), migrationFile(2, 1, units("100.0"))))))
	needSameConflicts(t, []string{"ana 1 lost to bo"}, h.conflicts())
}

// The figures are installed with their totals and no conflict, as release 0.4 logged them. The delete has the whole history replayed.
func TestARepairOpensNoConflictThatOnlyOtherRulesWouldHaveOpened(t *testing.T) {
	split := func(separator string) string {
		return `{split: jobs.contact, into: [person, phone], separator: "` + separator + `"}`
	}
	h := newHistoryOf(values{"hours": 0, "contact": "Al/1"}, `{create: jobs, fields: {hours: {type: int, merge: sum}, contact: string}}`, split("|"))
	saveJob(h.ana, 1, "update", values{"hours": 1})
	saveJob(h.bo, 1, "update", values{"hours": 4})
	needSameConflicts(t, []string{"bo 1 lost to bo"}, h.conflicts())
	saveJob(h.bo, 2, "update", values{"phone": "2"})
	saveJob(h.bo, 1, "delete", nil)
	saveJob(h.bo, 1, "restore", nil)

	s, key := h.server, h.server.Keys()[0]
	records := map[lens.Key]*resolve.Record{}
	for _, e := range s.Log {
		e.Install(records)
	}
	records[key].Conflicts = nil
	must.Get(0, s.Migrate(entryOf(migration.Amend(s.Translator().Catalog(), migrationFile(2, 1, split("/"))))))
	s.Public.Put(key, s.Resolver().Repair(key, records[key], 9, nil).Effects[0].Whole)
	needSameConflicts(t, nil, h.conflicts())
	if want := `{"contact":"Al/2","hours":5,"id":"j"}`; h.job() != want {
		t.Errorf("the job is %s, and not %s", h.job(), want)
	}
}
