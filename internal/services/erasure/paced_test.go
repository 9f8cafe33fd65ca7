package erasure_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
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

// A record may have been in any shard, and a field is in all. So the erasure must heed a copy in any, whichever node leads that.
func TestANewErasureIsRefusedWhileACopyOfAnyShardIsOutpaced(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	nodes := nodetest.Start(t, 3, func(config *node.Config) {
		config.Cluster.Shards = 2
		config.Migrations = []migration.File{
			must.Get(migration.Parse("1.yaml", []byte(`{version: 1, steps: [{create: jobs, fields: {title: string, phone: string}}]}`))),
			must.Get(migration.Parse("2.yaml", []byte(`{version: 2, steps: [{remove: jobs.phone}]}`))),
		}
	})
	const space = "north:a"
	copied := 1 - nodes[0].Shards.Of(space)
	asked := nodes[slices.IndexFunc(nodes, func(n nodetest.Node) bool { return !n.Leader.Leads(copied) })]
	operator := admin.New(asked.URL, "")
	must.Get(operator.Retire(ctx, 1))
	tries := 0
	eraseRecord := func() error {
		_, err := operator.EraseRecord(ctx, space, "jobs", fmt.Sprint(tries), 2, model.Erase{Reserve: true})
		return err
	}
	eraseField := func() error {
		_, err := operator.EraseField(ctx, model.EraseField{Version: 1, Field: "jobs.phone"})
		return err
	}
	listed := func() int { return len(must.Get(operator.Erasures(ctx, "")).Erasures) }

	copying, endCopy := context.WithCancel(ctx)
	var pacing sync.WaitGroup
	must.Do(t, asked.Cluster.HoldBack(ctx, copied))
	pacing.Go(func() {
		for pause.For(copying, 20*time.Millisecond) {
			_ = asked.Cluster.HoldBack(copying, copied) // as a copy does, it asks again
		}
	})
	for _, erase := range []func() error{eraseRecord, eraseField} {
		var before int
		var err error
		for ; err == nil && tries < 10; tries++ { // a busy machine may let the hold lapse
			before, err = listed(), erase()
		}
		if !admin.Is(err, model.Unavailable) || !strings.Contains(err.Error(), "nothing was erased") || listed() != before {
			t.Errorf("got %v, and the list went from %d to %d", err, before, listed())
		}
	}
	endCopy()
	pacing.Wait()
	must.Do(t, errors.Join(eraseRecord(), eraseField()))
}
