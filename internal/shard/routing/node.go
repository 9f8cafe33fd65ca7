package routing

import (
	"context"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// A Node is what a [Client] needs of its [cluster.Node]. The simulator has another.
type Node interface {
	Identity() cluster.Identity
	Overridden() bool
	Peers() *peer.Network
	Fail(why error)

	Ranges() placement.Ranges
	RefreshMap(ctx context.Context) error
	Leads(shard uint32) bool
	Route(shard uint32) (leader string, replicas []string)

	Propose(ctx context.Context, shard uint32, command []byte) ([]byte, error)
	Query(ctx context.Context, shard uint32, query []byte) ([]byte, error)
	QueryStale(ctx context.Context, shard uint32, query []byte) ([]byte, error)
	Download(ctx context.Context, shard uint32, query []byte, atLeader bool) ([]byte, error)

	List(ctx context.Context, list string, after uint64) ([][]byte, error)
	Recall(ctx context.Context, list string, after uint64) ([][]byte, error)
	ListsChanged() <-chan struct{}
	Append(ctx context.Context, list string, after uint64, item []byte) error

	BeginSplit(ctx context.Context, shard uint32) error
	Splitting() (cluster.Split, bool)
	Established(cluster.Split) bool
	FinishSplit(context.Context, cluster.Split) error
}
