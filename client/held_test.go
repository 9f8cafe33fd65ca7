package client

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAChangeOfTheCatalogHasHeldEditsAskedAbout(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	must.Do(t, answer(c, create(t, c.Space(here), fields{"title": "Valve"}), wire.Verdict{Code: lens.RuleUndecided}))
	first := must.Get(migration.Catalog("../examples/fernhollow/migrations")).Entries()[0]
	must.Do(t, (*device)(c).Catalog(string(must.Get(json.Marshal(first)))))
	for limit := time.Now().Add(time.Minute); len(locked(c, &c.held)) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the held edit is not due to be sent again")
		}
	}
}
