package client

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestAFigureReturnsAsItFirstCounted(t *testing.T) {
	catalog := schema.NewCatalog()
	for i, steps := range []string{"{create: inspections, fields: {used: int}}", "{alter: inspections.used, merge: sum}"} {
		file := must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps)))
		entry, _, err := migration.Publish(catalog, file)
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	storage := NewMemory()
	c := offline(t, storage, catalog.Bundle(1), here)
	for i, entry := range catalog.Entries() {
		if must.Do(t, (*device)(c).Catalog(string(must.Get(json.Marshal(entry))))); i == 0 {
			echo(t, c, create(t, c.Space(here), fields{"used": 10.0}))
		}
		echo(t, c, must.Get(c.Space(here).Update("inspections", "i1", fields{"used": float64(20 + i)})))
	}
	c = offline(t, storage, catalog.Bundle(1), here)
	must.Do(t, (*device)(c).Restored(firstEpoch+1))
	replaced, added := c.Pending()[1].edit.Ops[0].Writes[0], c.Pending()[2].edit.Ops[0].Writes[0]
	if replaced.Base != "" || replaced.Increment || !added.Increment {
		t.Errorf("the writes return as %+v and %+v", replaced, added)
	}
	shows(t, c.Space(here), "used", 21.0)
}
