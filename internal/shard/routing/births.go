package routing

import (
	"context"
	"errors"
	"log/slog"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/births"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

var readUnordered = query.Read[struct{}, dueSpaces]{Name: "spaces out of order", Run: func(r *space.Reader, _ struct{}) (dueSpaces, error) {
	due := dueSpaces{Revision: r.Facts().Revision(), Spaces: births.Due(r)}
	for name := range r.SpacesWith(move.LinkRows) {
		if births.NeedsAdopting(r.Space(name)) {
			due.Spaces = append(due.Spaces, name)
		}
	}
	return due, nil
}}

// OrderBirths has the shards that this node leads put those records in order that were not when they came, until ctx ends.
// No formula depended on their order then, or one of them was moving, or an earlier release moved them.
func (c *Client) OrderBirths(ctx context.Context, decider *decide.Decider, logger *slog.Logger) {
	settled := map[shardInEpoch]uint64{} // the revision at which a shard had none
	for pause.For(ctx, catalogPoll) {
		for shard := range uint32(c.Count()) {
			now := c.now(shard)
			if !c.node.Leads(shard) || !decider.MayOrderBirths() {
				delete(settled, now)
			} else if decider.TakeUnordered(shard) || settled[now] < c.Revision() {
				revision, err := c.orderBirths(ctx, decider, shard)
				settled[now] = revision
				if err != nil && ctx.Err() == nil {
					logger.Debug("records will be put in order later", "shard", shard, "error", err)
				}
			}
		}
	}
}

// orderBirths goes once through a shard's spaces that are out of order. If there was none, it returns the revision at which that was so.
func (c *Client) orderBirths(ctx context.Context, decider *decide.Decider, shard uint32) (settled uint64, trouble error) {
	step, cancel := context.WithTimeout(ctx, stepTimeout)
	due, err := Ask(step, c, shard, readUnordered, struct{}{})
	cancel()
	if err != nil || len(due.Spaces) == 0 {
		return due.Revision, err
	}
	for _, name := range due.Spaces {
		var ordering decide.Ordering
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		err := c.leader.Do(step, shard, name, func(tx *lead.Tx) error {
			births.Adopt(tx)
			ordering = decide.OrderBirths(tx)
			return nil
		})
		cancel()
		decider.FollowUp(shard, ordering)
		trouble = errors.Join(trouble, err)
	}
	return 0, trouble
}
