package lasting

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// The rest after a failure doubles up to longestRest, once the cluster has opened.
	longestRest = 5 * time.Minute
	// repairRest is how often the first shard's leader looks whether the shards take edits.
	repairRest = 200 * time.Millisecond
	// closedTries is how often the erasures are tried before the cluster opens without them. It may take an edit to mend one.
	closedTries = 3
	// maxFailureRunes bounds the account of their failure that the directory keeps.
	maxFailureRunes = 2000
)

// RepeatErasures has the first shard's leader make again the erasures that an unsafe recovery has undone, until ctx ends.
func (k *Keeper) RepeatErasures(ctx context.Context) {
	var last attempts
	for rest := pollEvery; pause.For(ctx, rest); {
		if epoch := k.Cluster.Identity().Epoch; epoch != last.epoch {
			last = attempts{epoch: epoch}
		}
		isDue := !last.isDone && k.hasRecovered() && k.Cluster.Leads(0) && k.Revocations.IsLearned()
		if rest = pollEvery; !isDue {
			continue
		}
		err := k.repeat(ctx, &last)
		if last.isDone = err == nil; last.isDone || ctx.Err() != nil {
			continue
		} else if errors.Is(err, errUnrepaired) {
			rest = repairRest
			continue
		}
		k.Logger.Warn("some erasures from before the unsafe recovery are not in force, and will be tried again", "error", err)
		last.rest = min(max(2*last.rest, firstRest), longestRest)
		if last.failures < closedTries {
			last.rest = firstRest
		}
		k.restIn(ctx, last.epoch, last.rest)
	}
}

// attempts are those that this node has made to repeat the erasures in an epoch.
type attempts struct {
	epoch    uint64
	failures int
	rest     time.Duration
	isDone   bool
}

// restIn waits, unless another recovery begins.
func (k *Keeper) restIn(ctx context.Context, epoch uint64, rest time.Duration) {
	for end := time.Now().Add(rest); time.Now().Before(end) && k.Cluster.Identity().Epoch == epoch; {
		if !pause.For(ctx, pollEvery) {
			return
		}
	}
}

var errUnrepaired = errors.New("the shards do not take edits yet")

func (k *Keeper) repeat(ctx context.Context, last *attempts) error {
	done, err := k.progress(ctx)
	if err != nil || done.Erased == last.epoch {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	if shards, err := k.Shards.TakeInventory(ctx); err != nil || !shards.IsRepaired {
		return errUnrepaired
	} else if k.Shards.InformShards(ctx) != nil { // one that has begun again empty would say that nothing is published
		return errUnrepaired
	} else if err := k.countEmpty(ctx, done, last.epoch); err != nil {
		return err
	}
	all, err := k.noted(ctx, k.needsSeal(done, last.epoch))
	if err != nil && !isDamage(err) {
		return err
	}
	failure := k.Eraser.Repeat(ctx, all.Erased)
	if failure = errors.Join(failure, k.Eraser.Clean(ctx)); failure == nil {
		return k.exchange(ctx, item{Erased: last.epoch})
	} else if last.failures++; last.failures < closedTries || done.Tried == last.epoch {
		return failure
	}
	noting, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout) // the failure may be that ctx has run out
	defer cancel()
	return errors.Join(failure, k.exchange(noting, item{Tried: last.epoch, Failure: fmt.Sprintf("%.*s", maxFailureRunes, failure)}))
}
