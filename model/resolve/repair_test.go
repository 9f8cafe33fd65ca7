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
