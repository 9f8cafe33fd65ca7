package decide

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestToConfirmTheRulesAfterARestoreIsNoChange(t *testing.T) {
	const epoch = 100
	file := must.Get(migration.Parse("1.yaml", []byte(`{version: 1, steps: [{create: jobs, fields: {tech: string}}]}`)))
	_, first, err := migration.Plan(schema.NewCatalog(), []migration.File{file})
	must.Do(t, err)
	publish := func(catalog *schema.Catalog, time int64, match string) *schema.Catalog {
		entry, _, err := migration.Rules(first, "rules.yaml", []byte(`{version: 1, scopes: [{collection: jobs, match: `+match+`}]}`))
		must.Do(t, err)
		entry.Revision, entry.Time = catalog.Revision()+1, time
		return must.Get(catalog.Apply(entry))
	}
	const own = "[{record: tech, token: auth.sub}]"
	backup := publish(first, epoch-1, own)
	if confirmed := publish(backup, epoch+1, own); hasNewRules(backup, epoch) || hasNewRules(confirmed, epoch) {
		t.Error("the backup's rules count as new")
	} else if !hasNewRules(publish(confirmed, epoch+2, "all"), epoch) {
		t.Error("other rules do not count as new")
	}
}
