// Package routing is how any node talks to any shard: it validates and proposes edits, pulls logs,
// runs reads, and carries the catalog from the directory into every shard's log. It also restores
// backups, splits shards and moves records between spaces.
//
// It keeps a device's edits in the order in which they were made (P5). Consecutive runs for one shard, called a
// stretch, go in one proposal, and a stretch is proposed only once all before it are decided. So even if a proposal
// times out and is applied later, the edits before it already have their verdicts.
package routing

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	// stepTimeout bounds one attempt to bring a shard's catalog up to date, and one step of a restore.
	stepTimeout = 10 * time.Second
	// shardsAtOnce is how many shards a publication or a restore writes to at a time.
	shardsAtOnce = 64
)

// A Client reaches every shard from one node. Its calls need a cluster that has formed, and they
// wait through a failover until their context ends.
type Client struct {
	*Catalog
	// Quotas go with the edits that this node proposes. They must be set before the first.
	Quotas space.Quotas
	// Files has files follow the records and edits that go to another space. It too must be set before the first.
	Files  Files
	node   *cluster.Node
	vetted *space.Vetted

	informing singleflight.Group
	informed  sync.Map      // shardInEpoch -> a revision that it is known to have
	moving    sync.Map      // space -> a channel that is closed when a caller has finished moving a record out of it
	gathered  atomic.Uint64 // the last epoch in which the directory was given the shards' catalog
}

// New returns a client that keeps catalog up to date with what it hears.
func New(node *cluster.Node, catalog *Catalog, vetted *space.Vetted) *Client {
	return &Client{Catalog: catalog, node: node, vetted: vetted}
}

// Count returns the number of shards.
func (c *Client) Count() int { return c.node.Identity().Shards }

// FirstCount returns the number that the cluster was founded with.
func (c *Client) FirstCount() int { return c.node.Identity().FirstShards }

// Of returns the shard that holds a space, as this node last heard.
func (c *Client) Of(name string) uint32 { return c.home(name).Shard }

func (c *Client) home(name string) placement.Range {
	return c.node.Ranges().Of(uint64(space.Hash(name)))
}

// Of returns the shard that holds a space in a cluster that was founded with count shards, until that is split.
func Of(name string, count int) uint32 { return placement.FirstShard(uint64(space.Hash(name)), count) }

// AskAbout is Ask for a read of one space, which it follows if that moves.
func AskAbout[Q, A any](ctx context.Context, c *Client, name string, read space.Read[Q, A], question Q) (answer A, err error) {
	err = c.atHome(ctx, name, func(shard uint32) (err error) {
		answer, err = Ask(ctx, c, shard, read, question)
		return err
	})
	return answer, err
}

// Ask runs a read on a replica of a shard. Unless it is [space.Read.Stale], it sees all that was acknowledged before the call.
func Ask[Q, A any](ctx context.Context, c *Client, shard uint32, read space.Read[Q, A], question Q) (answer A, err error) {
	query, err := read.Query(question)
	if err != nil {
		return answer, err
	}
	ask := c.node.Query
	if read.Stale {
		ask = c.node.QueryStale
	}
	encoded, err := ask(ctx, shard, query)
	if err != nil {
		return answer, err
	}
	return read.Answer(encoded)
}

// pullFrom asks this node's replica of a shard if that will do, and otherwise the leader.
func (c *Client) pullFrom(ctx context.Context, shard uint32, pull space.Pull) (space.Pulled, error) {
	pull.AtLeader = pull.AtLeader || pull.Snapshot || pull.Resume != ""
	encoded, err := c.node.Download(ctx, shard, pull.Query(), pull.AtLeader)
	if err != nil {
		return space.Pulled{}, err
	}
	page, err := space.DecodePulled(encoded)
	if pull.AtLeader = page.AskLeader; pull.AtLeader {
		return c.pullFrom(ctx, shard, pull)
	}
	return page, err
}

// Pull returns the next page of what a device has missed. By then the node has the catalog that
// the page needs.
func (c *Client) Pull(ctx context.Context, pull *space.Pull) (page space.Pulled, err error) {
	err = c.atHome(ctx, pull.Space, func(shard uint32) (err error) {
		if page, err = c.pullFrom(ctx, shard, *pull); err == nil && page.Revision > c.Revision() {
			err = c.Learn(ctx, shard)
		}
		return err
	})
	if err == nil && page.Stranger {
		c.Meet(ctx, pull.Space, pull.Subject)
	}
	return page, err
}

func (c *Client) propose(ctx context.Context, shard uint32, command []byte) (space.Result, error) {
	encoded, err := c.node.Propose(ctx, shard, command)
	if err != nil {
		return space.Result{}, err
	}
	result, err := space.DecodeResult(encoded)
	return result, cmp.Or(err, result.Err())
}

// everyShard does work for a few shards at a time, and stops at the first error.
func (c *Client) everyShard(ctx context.Context, work func(context.Context, uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for shard := range uint32(c.Count()) {
		group.Go(func() error { return work(ctx, shard) })
	}
	return group.Wait()
}
