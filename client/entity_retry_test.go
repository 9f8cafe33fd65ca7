package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestARetryCreatesAnEntityWhoseFirstWriteARestoreHasLost(t *testing.T) {
	dir := t.TempDir()
	for name, source := range map[string]string{
		"1.yaml": "{version: 1, steps: [{create: jobs, fields: {status: string}}]}",
		"2.yaml": "{version: 2, steps: [{extract: jobs, key: status, into: statuses, reference: status_id}, {add: statuses.colour, type: string}]}",
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(source), 0o600))
	}
	app := must.Get(migration.Catalog(dir)).Bundle(2)
	c, office := offline(t, NewMemory(), app, here), offline(t, NewMemory(), app, here).Space(here)
	job := must.Get(office.Create("jobs", "j", fields{"status_id": "open"}))
	echo(t, c, job)
	echo(t, c, must.Get(office.Update("statuses", "open", fields{"colour": "red"})))
	for _, colour := range []string{"green", "blue"} {
		must.Get(c.Space(here).Update("statuses", "open", fields{"colour": colour}))
	}
	must.Do(t, (*device)(c).Restored(firstEpoch+1))
	must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: here, First: true}))
	echo(t, c, job)
	for _, e := range c.Pending() {
		must.Do(t, answer(c, e, wire.Verdict{Code: lens.RecordMissing}))
		must.Get(c.Retry(e))
	}
	counts(t, c, "3 pending, 0 rejected, 0 aside, 0 conflicts")
	if op := c.Pending()[0].edit.Ops[0]; !op.Create || op.ID != "open" || len(op.Writes) > 0 {
		t.Errorf("the first op is %+v, want a create that sets nothing", op)
	}
}
