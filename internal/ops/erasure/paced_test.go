package erasure_test

import (
	"context"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// An admin who erased one record after another would otherwise use up all that a paced copy allows, and no edit would be decided (P14).
func TestANewErasureWaitsWithTheEditsWhileACopyIsPaced(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	n := nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards = 1
		config.Migrations = []migration.File{must.Get(migration.Parse("1.yaml", []byte(`{version: 1, steps: [{create: jobs, fields: {title: string}}]}`)))}
	})[0]
	must.Do(t, n.Cluster.HoldBack(ctx, 0))
	must.Get(admin.New(n.URL, "").EraseRecord(ctx, "north:a", "jobs", "j", 1, model.Erase{Reserve: true}))
	if n.Cluster.HoldsBack(0) {
		t.Error("the erasure has gone ahead while edits wait")
	}
}
