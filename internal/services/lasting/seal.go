package lasting

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// A file store is sealed once it has been given all that the cluster had revoked, erased and set aside. Whatever comes later is noted
// there before it is confirmed. So only a sealed store proves anything to a recovery, and a new store or an empty mount point does not.

// sealEvery is how often the seal is checked, since a store that fills up loses it, and how often the store is confirmed.
const sealEvery = time.Minute

var errUnsealed = errors.New("the file store has never been given all the cluster's revocations and erasures")

// KeepSealed has the first shard's leader seal the file store, until ctx ends.
func (k *Keeper) KeepSealed(ctx context.Context) {
	for pause.For(ctx, pollEvery) {
		epoch, rest := k.Cluster.Identity().Epoch, sealEvery
		if !k.Cluster.Leads(0) || !k.maySeal(ctx) {
			continue
		} else if k.Seal(ctx) != nil {
			rest = firstRest
		}
		k.restIn(ctx, epoch, rest)
	}
}

// maySeal is false while the cluster may know less than it has confirmed.
func (k *Keeper) maySeal(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return k.Files.Store != nil && k.Shards.Revision() > 0 && k.Revocations.IsLearned() && k.Shards.CheckOpen(ctx) == nil
}

// Seal seals and confirms the file store, unless a restore or a recovery is under way.
func (k *Keeper) Seal(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	if !k.maySeal(ctx) {
		return nil
	} else if err := k.checkSeal(ctx); err == nil {
		if err := k.noteWhatIsLacking(ctx); err != nil {
			return err
		}
		return k.confirm(ctx)
	} else if errors.Is(err, errOldCopy) { // the disks may be old too, so only the operator can say that it is the best there is
		k.Logger.Warn("a recovery cannot rely on the file store: mount the cluster's own, or run `shapeshift cluster adopt-files`", "error", err)
		return nil
	} else if !errors.Is(err, errUnsealed) {
		return err
	}
	return k.seal(ctx)
}

func (k *Keeper) seal(ctx context.Context) error {
	if err := k.Files.CheckOwner(ctx); err != nil {
		return err
	}
	all, err := k.lists(ctx)
	if err != nil {
		return err
	}
	if !all.IsEmpty() {
		if err := k.Files.Note(ctx, all); err != nil {
			return err
		}
	}
	if err := k.Files.Seal(ctx); err != nil {
		return err
	}
	return k.confirm(ctx)
}

// hasLastingStore reports whether the node has a file store that does not share the fate of its disk.
func (k *Keeper) hasLastingStore() bool { return k.Files.Store != nil && !k.Files.InDataDirectory }

// checkStore returns an error if the store cannot be read or is not the cluster's, or if it must be sealed and is not.
func (k *Keeper) checkStore(ctx context.Context, needsSeal bool) error {
	if err := k.Files.Owner.CheckMark(ctx); err != nil || !needsSeal { // a missing mount would look like a store with no notes
		return err
	}
	return k.checkSeal(ctx)
}

func (k *Keeper) checkSeal(ctx context.Context) error {
	if isSealed, err := k.Files.IsSealed(ctx); err != nil || !isSealed {
		return cmp.Or(err, errUnsealed)
	} else if !k.hasLastingStore() {
		return nil
	}
	return k.checkAge(ctx)
}

// noted returns the lists in the file store.
func (k *Keeper) noted(ctx context.Context, needsSeal bool) (model.Lists, error) {
	if err := k.checkStore(ctx, needsSeal); err != nil {
		return model.Lists{}, err
	}
	notes, err := files.Noted(ctx, k.Files.Store, files.ClusterOf(k.Shards.Translator().Catalog().Entries()))
	return model.ListsIn(notes), err
}
