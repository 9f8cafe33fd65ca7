package routing

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// The copy of a shard that an unsafe recovery goes on from may be older than the split or the restore that gave it its spaces.
// So the map's word is not enough, and the shards themselves are asked what they have.

// An Inventory says which shards do not have what the map gives them.
type Inventory struct {
	// Lacking are the shards that have missed a restore or a split, and whose spaces no other shard has. They are in order.
	Lacking []uint32
	// IsRepaired says that the shards take edits in this epoch. None is lacking then.
	IsRepaired bool

	// splits fill the shards that have missed their split, from the nearest ancestor that still has their spaces.
	splits []cluster.Split
}

// A stock is what one shard has.
type stock struct {
	query.Holding
	isImporting bool
	// isUnfilled says that it should have taken in a backup or a part of another shard, and has not.
	isUnfilled bool
}

var readHasSpaces = query.Read[struct{}, bool]{Name: "has spaces", Concerns: query.NoSpace[struct{}], Run: func(r *space.Reader, _ struct{}) (bool, error) {
	for range r.Spaces("") {
		return true, nil
	}
	return false, r.Err()
}}

// TakeInventory asks every shard what it has. It is for a cluster that has been through an unsafe recovery.
func (c *Client) TakeInventory(ctx context.Context) (in Inventory, _ error) {
	if err := c.step(ctx, c.node.RefreshMap); err != nil {
		return in, err
	}
	ranges, identity := c.node.Ranges(), c.node.Identity()
	r, err := c.restore(ctx)
	if err != nil {
		return in, err
	}
	stocks, err := c.takeStock(ctx, len(ranges), r.Backup != "")
	if err != nil {
		return in, err
	}
	if !stocks[0].isImporting && !r.isUnderWay() {
		if in.IsRepaired, err = c.hasRepaired(ctx, 0, identity.Epoch); err != nil {
			return in, err
		}
	}
	for i, s := range stocks {
		shard := uint32(i)
		if !s.isUnfilled || in.IsRepaired {
			continue
		} else if split, ok := sourceOf(shard, ranges, identity.FirstShards, stocks); ok {
			in.splits = append(in.splits, split)
		} else {
			in.Lacking = append(in.Lacking, shard)
		}
	}
	return in, nil
}

// takeStock never calls a shard unfilled that has spaces: release 0.3 let one begin again empty, and it may have taken edits since.
func (c *Client) takeStock(ctx context.Context, count int, isRestored bool) ([]stock, error) {
	stocks, first := make([]stock, count), c.FirstCount()
	for shard := range stocks {
		has, err := c.holding(ctx, uint32(shard))
		isImporting := space.Is(err, space.ErrRestoring)
		if err != nil && !isImporting {
			return nil, err
		}
		stocks[shard] = stock{Holding: has, isImporting: isImporting, isUnfilled: isImporting}
		isRestored = isRestored || shard < first && (has.Imported || isImporting) // the directory may have lost its record of that
	}
	for shard, s := range stocks {
		if s.Imported || s.isImporting || shard < first && !isRestored {
			continue
		}
		hasSpaces, err := c.hasSpaces(ctx, uint32(shard))
		if err != nil {
			return nil, err
		}
		stocks[shard].isUnfilled = !hasSpaces
	}
	return stocks, nil
}

// EmptyShards returns those that hold no space. A replica on release 0.3 cannot answer.
func (c *Client) EmptyShards(ctx context.Context) (empty []uint32, _ error) {
	for _, shard := range c.allShards() {
		if hasSpaces, err := c.hasSpaces(ctx, shard); err != nil {
			return nil, err
		} else if !hasSpaces {
			empty = append(empty, shard)
		}
	}
	return empty, nil
}

func (c *Client) hasSpaces(ctx context.Context, shard uint32) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return Ask(ctx, c, shard, readHasSpaces, struct{}{})
}

// sourceOf returns the split that would fill a shard again. A shard's parent is the nearest range below its own with a lower number.
func sourceOf(shard uint32, ranges placement.Ranges, firstShards int, stocks []stock) (cluster.Split, bool) {
	at := slices.IndexFunc(ranges, func(r placement.Range) bool { return r.Shard == shard })
	from := ranges[at].Start
	for ancestor := shard; int(ancestor) >= firstShards; {
		for ranges[at].Shard >= ancestor {
			at--
		}
		ancestor = ranges[at].Shard
		if s := stocks[ancestor]; !s.isUnfilled && s.Bounds[command.Purged] > from {
			return cluster.Split{Parent: ancestor, Child: shard, From: from}, true
		}
	}
	return cluster.Split{}, false
}

func (c *Client) hasRepaired(ctx context.Context, shard uint32, epoch uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	repaired, err := Ask(ctx, c, shard, readRepaired, struct{}{})
	return repaired == epoch, err
}
