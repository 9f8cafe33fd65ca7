package files

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	probeMethod   = "files.probe"
	glanceTimeout = 3 * time.Second
)

// GuardStore has the service store and delete files only while its store is this cluster's. Call it before any other method.
func (s *Service) GuardStore(member *cluster.Node) {
	s.foundingID = member.FoundingID
	if s.Store != nil && !s.InDataDirectory {
		s.Owner = &ownership.Guard{Store: s.Store, Cluster: member, KnowsFiles: s.knowsFiles}
		s.Owner.Ask = func(ctx context.Context, address string, question []byte) ([]byte, error) {
			return member.Peers().Call(ctx, address, probeMethod, question)
		}
		member.Peers().Handle(probeMethod, s.Owner.Answer)
	}
}

var hasFiles = query.Read[struct{}, bool]{Name: "has files", Run: func(r *space.Reader, _ struct{}) (bool, error) {
	for range r.SpacesWith(rows.Rows) {
		return true, nil
	}
	return false, nil
}}

func (s *Service) knowsFiles(ctx context.Context) (bool, error) {
	for shard := range uint32(s.Shards.Count()) {
		if has, err := routing.Ask(ctx, s.Shards, shard, hasFiles, struct{}{}); err != nil || has {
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

// HasForeignStore reports whether this node's store has another cluster's mark. A store that cannot be read soon shows nothing.
func (s *Service) HasForeignStore(ctx context.Context) bool {
	if s.Owner == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	marks, err := s.Store.List(ctx, ownership.Folder)
	return err == nil && ownership.HasForeign(marks, s.foundingID())
}
