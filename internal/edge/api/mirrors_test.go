package api_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestARepeatedPublicationIsNotConfirmedUntilMostNodesHaveStoredIt(t *testing.T) {
	t.Parallel()
	var mirrors sync.RWMutex // their writes wait while it is locked
	nodes := nodetest.Start(t, 3, func(config *node.Config) {
		config.Cluster.Shards, config.API.Wait = 1, patience
		config.Migrations = must.Get(migration.Load(fernhollow + "migrations"))
		config.Cluster.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "LISTS") {
				mirrors.RLock()
				defer mirrors.RUnlock()
			}
			return nil
		}))
	})
	via := nodes[0]
	eventually(t, "the nodes to keep mirrors", func() bool { return via.Cluster.Require(cluster.Gate{Protocol: 21}) == nil })
	publish := func(wait time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		_, err := admin.New(via.URL, "").PublishRules(ctx, model.File{Name: "rules.yaml", Source: "version: 5\nrules: [{name: any, collection: inspections, allow: 'true'}]"})
		return err
	}

	mirrors.Lock()
	release := sync.OnceFunc(mirrors.Unlock)
	defer release()
	first := make(chan error, 1)
	go func() { first <- publish(patience) }()
	eventually(t, "the directory to have the rules", func() bool { return via.Shards.Translator().Catalog().Rules() != nil })
	if publish(2*time.Second) == nil {
		t.Error("the publication is confirmed, and no node has stored it")
	}
	release()
	must.Do(t, <-first)
	must.Do(t, publish(patience))
}
