package files

import (
	"context"
	"errors"

	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

var errSplit = errors.New("a shard was split during a search for the rows of some files")

// A spaceRow is the row of a file in some space.
type spaceRow struct {
	Space string
	rows.File
}

var readRows = query.Read[[]string, []spaceRow]{Name: "rows of files", Run: func(r *space.Reader, hashes []string) (found []spaceRow, _ error) {
	for name := range r.SpacesWith(rows.Rows) {
		v := r.Space(name)
		for _, hash := range hashes {
			if row := rows.Read(v, hash); row.Generation != 0 {
				found = append(found, spaceRow{name, row})
			}
		}
	}
	return found, r.Err()
}}

// everywhere returns the rows that all the cluster's spaces have for some hashes. It fails unless it is sure to have missed none.
func (s *Service) everywhere(ctx context.Context, hashes []string) (all []spaceRow, _ error) {
	if err := s.Shards.AwaitSplit(ctx); err != nil {
		return nil, err
	}
	count := s.Shards.Count()
	for shard := range uint32(count) {
		asking, cancel := context.WithTimeout(ctx, shardTimeout)
		theirs, err := routing.Ask(asking, s.Shards, shard, readRows, hashes)
		if cancel(); err != nil {
			return nil, err
		}
		all = append(all, theirs...)
	}
	if err := s.Shards.AwaitSplit(ctx); err != nil {
		return nil, err
	} else if s.Shards.Count() != count {
		return nil, errSplit
	}
	return all, nil
}
