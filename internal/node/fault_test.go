package node_test

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestANodeWhoseStoreCannotBeWrittenStops(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	n := must.Get(node.Start(node.Config{Verifier: auth.Open{}, Migrations: must.Get(migration.Load("../../examples/fernhollow/migrations")), Cluster: cluster.Config{
		Dir: t.TempDir(), Shards: 1, TrimBytes: 1 << 10, // so that the store is soon flushed
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				return syscall.EIO
			}
			return nil
		})),
	}}))
	defer n.Close()
	defer broken.Store(false)
	propose := func(ctx context.Context) error {
		_, err := n.Cluster.Propose(ctx, 0, (&command.Transaction{Space: "north:crew"}).Encode())
		return err
	}
	must.Do(t, propose(t.Context()))
	broken.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ctx.Err() == nil && n.Cluster.Err() == nil {
		_ = propose(ctx)
	}
	if err := n.Cluster.Err(); err == nil || !strings.Contains(err.Error(), "the disk has failed") {
		t.Errorf("the node has the error %v", err)
	}
}
