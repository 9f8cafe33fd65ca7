package check_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Work is counted in allocations, which do not depend on the machine's speed.
func TestTheWorkOfCheckingAVersionGrowsNoFasterThanItsChain(t *testing.T) {
	catalog, values := schema.NewCatalog(), "open: [open]"
	steps := "{create: jobs, fields: {status: {type: enum, values: [open]}, rows: {type: array, of: {k: string}}}}"
	for v := 1; v <= 32; v++ {
		file := must.Get(migration.Parse("chain.yaml", fmt.Appendf(nil, "version: %d\nsteps: [%s]", v, steps)))
		_, next, err := migration.Plan(catalog, []migration.File{file})
		must.Do(t, err)
		catalog = next
		steps = fmt.Sprintf("{enum: jobs.status, values: {%s, s%d: [open]}}, {add: jobs.rows.f%[2]d, type: string}", values, v+1)
		values += fmt.Sprintf(", s%d: [s%[1]d]", v+1)
	}
	work := func(version int) float64 {
		proposal := check.Proposal{Present: catalog.Entries()[:version-1], Proposed: catalog.Entries()[version-1 : version]}
		return testing.AllocsPerRun(1, func() { must.Get(proposal.Report()) })
	}
	if growth := work(32) / work(16); growth > 2.5 {
		t.Errorf("a chain that is twice as long takes %.1f times the work", growth)
	}
}
