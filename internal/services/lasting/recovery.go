package lasting

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	// pollEvery is how often a node looks whether there has been a recovery, and tries again to settle.
	pollEvery = 50 * time.Millisecond
	// readTimeout bounds a read of the directory, and gatherTimeout the gathering of all the copies.
	readTimeout   = 2 * time.Second
	gatherTimeout = 5 * time.Minute
	// firstRest is how long a node rests after a failure to gather, to seal or to erase.
	firstRest = time.Second
)

// Run keeps the node level with the directory in each epoch, until ctx ends. It lets the node judge tokens only once any
// recovery has been made good.
func (k *Keeper) Run(ctx context.Context) {
	for gathered, more := uint64(0), true; more; more = pause.For(ctx, pollEvery) {
		epoch := k.Cluster.Identity().Epoch
		if epoch != gathered && k.gather(ctx, epoch) == nil && k.Revocations.Learn(ctx, epoch) == nil {
			gathered = epoch
			k.isStuck.Store(false)
		}
		if _, isKnown := k.SetAside(); !isKnown && epoch == gathered && k.Shards.Revision() > 0 {
			k.settle(ctx, epoch)
		}
	}
}

// Ready returns an error while the node cannot judge tokens.
func (k *Keeper) Ready() error {
	if k.isStuck.Load() {
		return errors.New("the node cannot gather the revocations from before an unsafe recovery: its log says why")
	} else if !k.Revocations.IsLearned() {
		return errors.New("the node has yet to learn from the directory which tokens are revoked")
	}
	return nil
}

// checkRecovered is [routing.Client.CheckRecovered].
func (k *Keeper) checkRecovered(ctx context.Context) error {
	epoch := k.Cluster.Identity().Epoch
	if k.reopened.Load() == epoch || !k.Cluster.MustProveRecovery() {
		return nil
	} else if done, err := k.progress(ctx); err != nil {
		return err
	} else if !done.hasTried(epoch) {
		return routing.ErrRecovering
	}
	k.reopened.Store(epoch)
	return nil
}

// settle learns the order to set edits aside, unless a restore may yet change it.
func (k *Keeper) settle(ctx context.Context, epoch uint64) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if k.Shards.CheckOpen(ctx) != nil {
		return
	} else if _, _, err := k.Orders(ctx); err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.settled = epoch
	}
}

func (k *Keeper) progress(ctx context.Context) (item, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	done, _, err := k.read(ctx)
	return done, err
}

// gather gives the directory back what the other copies have, if an unsafe recovery began the epoch and no node has done so.
func (k *Keeper) gather(ctx context.Context, epoch uint64) error {
	done, err := k.progress(ctx)
	if err != nil || done.Gathered == epoch || !k.hasRecovered() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	err = k.gatherCopies(ctx, done, epoch)
	if err != nil && ctx.Err() != context.Canceled {
		k.Logger.Warn("the revocations and set-aside edits from before the unsafe recovery are not known yet", "error", err)
		k.isStuck.Store(true)
		pause.For(ctx, firstRest)
	}
	return err
}

func (k *Keeper) gatherCopies(ctx context.Context, earlier item, epoch uint64) error {
	if err := k.Shards.Refresh(ctx); err != nil {
		return err
	}
	for shard := 0; shard < k.Shards.Count() && k.Shards.Revision() == 0; shard++ { // the catalog names the cluster's folder in the store
		if err := k.Shards.Learn(ctx, uint32(shard)); err != nil && !space.Is(err, space.ErrRestoring) {
			return err
		}
	}
	done, needsSeal := item{Gathered: epoch}, k.needsSeal(earlier, epoch)
	if !needsSeal {
		done.Unlisted = epoch
	} else if at, err := k.Files.Confirmed(ctx); err != nil {
		return err
	} else if k.shareConfirmed(ctx); !at.IsZero() {
		done.Confirmed = at.UnixMilli()
	}
	if earlier.hasNewStore() {
		done.Unlisted = epoch
	}
	all, err := k.noted(ctx, needsSeal)
	if isDamage(err) {
		k.Logger.Error("a note that may be a revocation is lost, so every token is revoked: delete it, and run `erase again` in case it was an erasure", "error", err)
		all.Revoked, done.Damaged = auth.WithAllRevoked(all.Revoked, new(auth.Grant)), epoch
	} else if err != nil {
		return err
	}
	for _, theirs := range k.askOthers(ctx) {
		all.Add(theirs)
	}
	if all.Add(k.revoked()); done.Unlisted == epoch || done.Damaged == epoch {
		all.Revoked = revocation.WithAllScopes(all.Revoked, k.catalog())
	}
	return k.adopt(ctx, all, done)
}

func isDamage(err error) bool { return errors.Is(err, files.ErrDamagedNote) }

// needsSeal reports whether the recovery of an epoch relies on the file store to have all the lists.
func (k *Keeper) needsSeal(done item, epoch uint64) bool {
	return k.Cluster.MustProveRecovery() && k.hasLastingStore() && k.Shards.Revision() > 0 && done.Unlisted != epoch
}

// hasRecovered is true as soon as the node's epoch is that of an unsafe recovery.
func (k *Keeper) hasRecovered() bool { return len(k.Cluster.Epochs()) > 1 || k.Cluster.Overridden() }
