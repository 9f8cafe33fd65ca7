package gateway

import (
	"encoding/json"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Devices keep a digest through a node's restarts and upgrades, and start over if a lone node has
// another for the same entries. So a new field of an entry must be left out where it is not set.
func TestTheDigestOfACatalogDoesNotChange(t *testing.T) {
	const dir, want = "../../../../examples/fernhollow/", 7208174246610661
	catalog := must.Get(migration.Catalog(dir+"migrations", dir+"incident/006-bad.yaml"))
	var running catalogFrames
	running.of(catalog)
	rollback, _, err := migration.Rollback(catalog, 6, &must.Get(migration.Load(dir + "incident/006-amended.yaml"))[0])
	must.Do(t, err)
	catalog = must.Get(catalog.Apply(rollback))

	var stored []schema.Entry
	must.Do(t, json.Unmarshal(must.Get(json.Marshal(catalog.Entries())), &stored))
	for when, sent := range map[string][]sentEntry{
		"as it was published": running.of(catalog),
		"after a restart":     new(catalogFrames).of(must.Get(schema.Replay(stored))),
	} {
		if got := sent[len(sent)-1].digest; got != want {
			t.Errorf("%s, the digest is %d", when, got)
		}
	}
}
