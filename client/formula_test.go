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

func TestARejectedAdditionStaysOutOfAFormulasSumAfterARelaunch(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"001.yaml": `{version: 1, steps: [{create: inspections, fields: {hours: int}}]}`,
		"002.yaml": `{version: 2, steps: [{add: inspections.spare, type: int, from: hours, merge: sum}]}`,
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	app, storage := must.Get(migration.Catalog(dir)).Bundle(2), NewMemory()
	c := offline(t, storage, app, here)
	echo(t, c, create(t, c.Space(here), fields{"hours": 60.0}))
	first := must.Get(c.Space(here).Update("inspections", "i1", fields{"spare": 64.0}))
	must.Get(c.Space(here).Update("inspections", "i1", fields{"spare": 65.0}))
	must.Do(t, answer(c, first, wire.Verdict{Code: lens.RuleRefused}))
	must.Do(t, c.Close())
	shows(t, offline(t, storage, app, here).Space(here), "spare", 61.0)
}
