package client

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestALongCatalogIsNotCompiledAgainForEachOfItsEntries(t *testing.T) {
	const versions = 100
	catalog := schema.NewCatalog()
	for v, steps := 1, "{create: inspections, fields: {used: int}}"; v <= versions; v, steps = v+1, fmt.Sprintf("{add: inspections.f%d, type: int}", v) {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", v, steps))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	synctest.Test(t, func(t *testing.T) {
		storage, compiled := NewMemory(), map[*lens.Translator]bool{}
		c := offline(t, storage, catalog.Bundle(1), here)
		for _, entry := range catalog.Entries() {
			must.Do(t, (*device)(c).Catalog(string(must.Get(json.Marshal(entry)))))
			compiled[locked(c, &c.translator)] = true
		}
		time.Sleep(2 * entriesLull)
		if stored := offline(t, storage, catalog.Bundle(1), here).catalog.Revision(); len(compiled) > versions/2 || stored != versions {
			t.Errorf("it was compiled %d times, and %d entries are stored", len(compiled), stored)
		}
	})
}
