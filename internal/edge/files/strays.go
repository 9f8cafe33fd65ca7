package files

import (
	"context"
	"slices"

	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
)

// A stray is a copy of a file whose row has been lost, by a restore into an adopted store or by an unsafe recovery.
// It may be the only copy of somebody's photo, so it is deleted only when a file with its hash is erased.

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
	used, err := s.everywhere(ctx, hashes)
	for i := 0; i < len(folders) && err == nil; i++ {
		if !slices.ContainsFunc(used, func(row spaceRow) bool { return folderOf(&row.File) == folders[i] }) {
			err = s.deleteFolder(ctx, folders[i])
		}
	}
	return err
}
