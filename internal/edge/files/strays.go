package files

import (
	"context"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A stray is a copy of a file whose row has been lost, by a restore into an adopted store or by an unsafe recovery.
// It may be the only copy of somebody's photo, so it is deleted only when a file with its hash is erased.

var straysGate = cluster.Gate{Name: "the erasure of files that have no row", Protocol: 20}

var errSplit = errors.New("a shard was split during a search for the rows of some files")

// foldersInUse returns the folders of the rows that a shard's spaces have for some hashes.
var foldersInUse = query.Read[[]string, []string]{Name: "folders in use", Run: func(r *space.Reader, hashes []string) (folders []string, _ error) {
	for name := range r.SpacesWith(rows.Rows) {
		v := r.Space(name)
		for _, hash := range hashes {
			if row := rows.Read(v, hash); row.Generation != 0 {
				folders = append(folders, folderOf(&row))
			}
		}
		if err := v.Err(); err != nil {
			return nil, err
		}
	}
	return folders, nil
}}

// deleteStrays lists the copies before it reads the rows, and a row is made before its bytes are stored. So it spares every copy in use.
func (s *Service) deleteStrays(ctx context.Context, trash []rows.Trash) error {
	var folders, hashes []string
	for _, t := range trash {
		listing, cancel := withStoreTimeout(ctx, 0)
		found, err := s.Store.Folders(listing, prefixOf(t.Hash))
		if cancel(); err != nil {
			return s.failed(err)
		} else if len(found) > 0 {
			folders, hashes = append(folders, found...), append(hashes, t.Hash)
		}
	}
	if len(folders) == 0 {
		return nil
	}
	used, err := s.inUse(ctx, hashes)
	for i := 0; i < len(folders) && err == nil; i++ {
		if !slices.Contains(used, folders[i]) {
			err = s.deleteFolder(ctx, folders[i])
		}
	}
	return err
}

func (s *Service) inUse(ctx context.Context, hashes []string) (used []string, _ error) {
	if err := s.Shards.AwaitSplit(ctx); err != nil {
		return nil, err
	}
	count := s.Shards.Count()
	for shard := range uint32(count) {
		asking, cancel := context.WithTimeout(ctx, shardTimeout)
		theirs, err := routing.Ask(asking, s.Shards, shard, foldersInUse, hashes)
		if cancel(); err != nil {
			return nil, err
		}
		used = append(used, theirs...)
	}
	if err := s.Shards.AwaitSplit(ctx); err != nil {
		return nil, err
	} else if s.Shards.Count() != count {
		return nil, errSplit
	}
	return used, nil
}
