package node

import (
	"context"
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

// Fold folds a space's tail into its pages now, whether or not that is due. The node must lead the space's shard.
func (n *Node) Fold(ctx context.Context, space string) error {
	for {
		if err := n.store.Fold(ctx, n.Leader, n.Shards.Of(space), space); !errors.Is(err, upkeep.ErrOvertaken) {
			return err
		}
	}
}
