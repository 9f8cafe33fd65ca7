package lasting

import (
	"context"
	"fmt"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// Recover says how the last unsafe recovery stands, after it has given up the shards that the operator names.
func (k *Keeper) Recover(ctx context.Context, by *auth.Grant, in model.Recover) (r model.Recovery, err error) {
	if !k.Cluster.Overridden() {
		return r, fmt.Errorf("%w: this node knows of no unsafe recovery", cluster.ErrRefused)
	}
	if len(in.Without) > 0 {
		if r.Emptied, err = k.Shards.GoOnWithout(ctx, in.Without); err != nil {
			return r, err
		} else if len(r.Emptied) > 0 {
			k.Logger.Warn("the operator has had shards begin again empty", "shards", r.Emptied, "by", by.Subject)
			r.Waiting = "the shards to take edits"
			return r, nil
		}
	}
	epoch := k.Cluster.Identity().Epoch
	done, err := k.progress(ctx)
	if err != nil {
		return r, err
	}
	shards, err := k.Shards.TakeInventory(ctx)
	if err != nil {
		return r, err
	}
	restored, err := k.Shards.Restored(ctx)
	if err != nil {
		return r, err
	}
	r.Lacking, r.Backup, r.Restoring = shards.Lacking, restored.Backup, restored.Backup != "" && !restored.IsOver()
	r.ChecksTokens, r.DamagedNote = by.HasToken(), done.Damaged == epoch
	r.Listed = k.needsSeal(done, epoch) && !r.DamagedNote
	if done.Counted == epoch {
		r.Empty = done.Empty
	}
	if done.Tried == epoch && done.Erased != epoch {
		r.Unerased = done.Failure
	}
	switch {
	case done.Gathered != epoch:
		r.Waiting = "the revocations to be gathered"
	case !shards.IsRepaired:
		r.Waiting = "the shards to be filled, and their moves repaired"
	case !done.hasTried(epoch):
		r.Waiting = "the first shard's leader to repeat the erasures"
	default:
		if r.Open = !r.Restoring; r.Listed {
			r.ListedSince, err = k.Files.ListedSince(ctx)
		}
		if r.Listed && done.Confirmed != 0 {
			r.Confirmed = time.UnixMilli(done.Confirmed).UTC()
		}
		return r, err
	}
	if err := k.findStoreProblem(ctx, done, epoch); err != nil && ctx.Err() == nil {
		r.StoreProblem = err.Error()
	}
	return r, ctx.Err()
}

func (k *Keeper) findStoreProblem(ctx context.Context, done item, epoch uint64) error {
	if _, err := k.noted(ctx, k.needsSeal(done, epoch)); !isDamage(err) {
		return err
	}
	return nil
}

var countGate = cluster.Gate{Name: "the list of empty shards", Protocol: 21}

// countEmpty notes which shards hold no space, before the repeated erasures and the devices that return give them some.
func (k *Keeper) countEmpty(ctx context.Context, done item, epoch uint64) error {
	if done.Counted == epoch || k.Cluster.Require(countGate) != nil {
		return nil
	}
	empty, err := k.Shards.EmptyShards(ctx)
	if err != nil {
		return err
	}
	return k.exchange(ctx, item{Counted: epoch, Empty: empty})
}
