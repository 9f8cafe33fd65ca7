package node

import (
	"context"
	"fmt"
)

// Due names the background work that this node has yet to do: folds, repairs, releases of held edits, and warming.
// It looks at every space, so it is not for a monitor that asks all the time.
func (n *Node) Due(ctx context.Context) ([]string, error) {
	held, err := n.Shards.HeldDue(ctx)
	due := []string{}
	for _, name := range held {
		due = append(due, "release the held edits of "+name)
	}
	for _, shard := range n.sweeper.Due() {
		due = append(due, fmt.Sprint("repair shard ", shard))
	}
	for _, name := range n.Upkeep.Due() {
		due = append(due, "fold or trim "+name)
	}
	for _, shard := range n.warmer.Due(n.Cluster) {
		due = append(due, fmt.Sprint("warm shard ", shard))
	}
	return due, err
}
