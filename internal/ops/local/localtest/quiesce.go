package localtest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	quiesceTimeout = 3 * time.Minute
	quiescePoll    = 20 * time.Millisecond
)

// Quiesce waits until no fold, repair, release of held edits or warming is due on any of a client's nodes, and all replicas agree.
// The nodes may be processes of their own or in the test's. They must all be up, and nobody may be writing.
func Quiesce(t testing.TB, client *admin.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), quiesceTimeout)
	defer cancel()
	for err := isQuiet(ctx, client); err != nil; err = isQuiet(ctx, client) {
		if !pause.For(ctx, quiescePoll) {
			t.Fatal("the cluster has not come to rest:", err)
		}
	}
}

// isQuiet asks the nodes between two looks at the logs, since one node's work makes more for the others.
func isQuiet(ctx context.Context, client *admin.Client) error {
	before, err := applied(ctx, client)
	if err != nil {
		return err
	}
	for _, url := range client.URLs {
		if due, err := admin.Get[[]string](ctx, admin.New(url, client.Token), "/debug/due"); err != nil {
			return err
		} else if len(due) > 0 {
			return fmt.Errorf("%s has yet to %s", url, due[0])
		}
	}
	after, err := applied(ctx, client)
	if err == nil && !slices.Equal(before, after) {
		err = fmt.Errorf("the shards have gone on from %v to %v", before, after)
	}
	return err
}

// applied returns how much of its log each shard has applied, once that is the same on all of its replicas.
func applied(ctx context.Context, client *admin.Client) (all []uint64, _ error) {
	status, err := client.Cluster(ctx)
	for i, shard := range status.Placement {
		for _, replica := range shard.Replicas {
			if shard.Leader == "" || replica.Applied != shard.Replicas[0].Applied {
				return nil, fmt.Errorf("shard %d has no leader, or a replica that lags", i)
			}
		}
		all = append(all, shard.Replicas[0].Applied)
	}
	return all, err
}
