package lasting

import (
	"context"
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// ErrScopesRevoked is the reason that a token with a part of a space is given.
// The TypeScript SDK knows it by its first words, and keeps its user's applied edits.
var ErrScopesRevoked = errors.New("the cluster has gone back to scopes that may have been narrowed since, " +
	"so no part of a space is served until an admin runs `shapeshift rules publish`")

func (k *Keeper) catalog() *schema.Catalog { return k.Shards.Translator().Catalog() }

// CheckScopes returns nil if parts of spaces may be read. Any error but [ErrScopesRevoked] is a delay. The cluster must be open.
func (k *Keeper) CheckScopes(ctx context.Context) error {
	// A restore or a recovery has written both lists by the time that the cluster opens, but the node may not have polled them since.
	if epoch := k.Cluster.Identity().Epoch; k.scopesRead.Load() != epoch && k.Shards.Revision() > 0 {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if err := errors.Join(k.Shards.Recall(ctx), k.Revocations.Recall(ctx)); err != nil {
			return err
		}
		k.scopesRead.Store(epoch)
	}
	if revocation.CoversScopes(k.Revocations.All(), k.catalog()) {
		return ErrScopesRevoked
	}
	return nil
}

// NoteScopes follows a publication of rules. Once it has succeeded, no restore or recovery serves the scopes that those have replaced.
func (k *Keeper) NoteScopes(ctx context.Context) error {
	former := revocation.WithFormerScopes(nil, k.catalog())
	if len(former) == 0 {
		return nil
	}
	return k.Files.Note(ctx, model.Lists{Revoked: former})
}
