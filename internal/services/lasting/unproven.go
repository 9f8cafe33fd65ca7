package lasting

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// Only a file store that has outlived the disks is sure to have every revocation. A recovery that lacks one revokes every token,
// except that of the operator who has ordered it.

// adoptTimeout is how long the operator's request then waits for the directory, which may need a further command.
const adoptTimeout = 5 * time.Second

// newStoreTime is how long after an adoption a recovery does not rely on the store.
const newStoreTime = 7 * 24 * time.Hour

// hasNewStore reports whether the store was lately sealed from what these very disks knew. They may have been old copies by then.
func (a item) hasNewStore() bool {
	return a.Adopted != 0 && time.Since(time.UnixMilli(a.Adopted)) < newStoreTime
}

// Abandon orders an unsafe recovery.
func (k *Keeper) Abandon(ctx context.Context, by *auth.Grant, in model.Abandon) error {
	abandon := func() error { return k.Cluster.Abandon(ctx, in.Addresses) }
	if k.hasLastingStore() {
		sealing, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		_ = k.Seal(sealing) // in case the cluster serves, and has only just begun or been upgraded
	}
	done, _ := k.progress(ctx) // a directory that cannot be read has failed since any adoption
	if in.KeepTokens || k.hasLastingStore() && !done.hasNewStore() {
		return abandon()
	}
	return k.revokingAll(ctx, by, abandon)
}

// AdoptStore makes the node's file store the cluster's, and seals it. A recovery that was waiting for the former one must then do
// without its notes.
func (k *Keeper) AdoptStore(ctx context.Context, by *auth.Grant) (adopted model.Adopted, _ error) {
	epoch := k.Cluster.Identity().Epoch
	done, err := k.progress(ctx)
	if err != nil {
		return adopted, err
	}
	if k.hasRecovered() && !done.hasTried(epoch) {
		adopted.EndedWait = k.findStoreProblem(ctx, done, epoch) != nil
	}
	if !adopted.EndedWait {
		if k.maySeal(ctx) && k.checkSeal(ctx) != nil {
			if err := k.exchange(ctx, item{Adopted: time.Now().UnixMilli()}); err != nil {
				return adopted, err
			}
		}
		if err := k.Files.AdoptStore(ctx); err != nil || !k.maySeal(ctx) {
			return adopted, err
		}
		// It may have a seal from when it was the cluster's store before. Other nodes may have yet to be given it, so a refusal can wait.
		if err := k.Files.Unseal(ctx); err != nil {
			return adopted, err
		} else if err := k.seal(ctx); err != nil {
			k.Logger.Warn("the adopted store will be given the revocations and erasures once the nodes can use it", "error", err)
		}
		return adopted, nil
	}
	adopt := func() error {
		if err := k.Files.AdoptStore(ctx); err != nil {
			return err
		}
		return k.adopt(ctx, k.revoked(), item{Unlisted: epoch}) // the revocations go first, since this node may fail in between
	}
	if done.Gathered == epoch { // the revocations were gathered from a sealed store
		return adopted, adopt()
	}
	adopted.RevokedTokens = by.HasToken()
	return adopted, k.revokingAll(ctx, by, adopt)
}

// revokingAll takes a step. A node that gathers the lists meanwhile finds every other token revoked, and so they stay unless it is refused.
func (k *Keeper) revokingAll(ctx context.Context, by *auth.Grant, step func() error) error {
	if !by.HasToken() {
		return step()
	}
	all := model.Revoked(auth.WithAllRevoked(k.Revocations.All(), by))
	k.proposed.Store(&all)
	defer k.proposed.CompareAndSwap(&all, nil)
	err := step()
	if !errors.Is(err, cluster.ErrRefused) {
		k.Revocations.Add(all)
		ctx, cancel := context.WithTimeout(ctx, adoptTimeout)
		defer cancel()
		_ = k.Revocations.Adopt(ctx, all) // or else the nodes gather it once the directory is back
	}
	return err
}

// revoked returns the node's copy of the revocations.
func (k *Keeper) revoked() (all model.Lists) {
	all.Add(model.Lists{Revoked: revocation.WithFormerScopes(k.Revocations.All(), k.catalog())})
	if proposed := k.proposed.Load(); proposed != nil {
		all.Add(model.Lists{Revoked: *proposed})
	}
	return all
}
