package files

import (
	"context"
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// GuardStore has the service store and delete files only while its store is this cluster's. Call it before any other method.
func (s *Service) GuardStore(member ownership.Cluster) {
	if s.Store != nil && !s.InDataDirectory {
		s.Owner = &ownership.Guard{Store: s.Store, Cluster: member, KnowsFiles: s.knowsFiles}
	}
}

func (s *Service) knowsFiles(ctx context.Context) (bool, error) {
	for shard := range uint32(s.shards.Count()) {
		if names, err := routing.Ask(ctx, s.shards, shard, space.SpacesWithFiles, space.SpacesQuestion{}); err != nil || len(names) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// CheckOwner returns an error unless this node may write to its store.
func (s *Service) CheckOwner(ctx context.Context) error {
	ctx, cancel := withStoreTimeout(ctx, 0)
	defer cancel()
	err := s.Owner.Check(ctx)
	if refusal, ok := errors.AsType[ownership.Refusal](err); ok {
		s.events.WithLabelValues("store_failed").Inc()
		return model.NoFileStore.With("%v", refusal)
	}
	return s.failed(err)
}

// AdoptStore makes this node's store the cluster's.
func (s *Service) AdoptStore(ctx context.Context) error {
	if err := s.needStore(); err != nil {
		return err
	}
	ctx, cancel := withStoreTimeout(ctx, 0)
	defer cancel()
	return s.failed(s.Owner.Adopt(ctx))
}
