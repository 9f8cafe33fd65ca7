package files

import (
	"context"
	"path"
	"slices"
	"strings"

	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
)

// A stray is a copy of a file whose row has been lost, by a restore into an adopted store or by an unsafe recovery.
// It may be the only copy of somebody's photo, so it is deleted only when a file with its hash is erased.

// deleteStrays lists the copies before it reads the rows, and a row is made before its bytes are stored. So it spares every copy in use.
func (s *Service) deleteStrays(ctx context.Context, trash []rows.Trash) error {
	var folders []string
	for _, t := range trash {
		listing, cancel := withStoreTimeout(ctx, 0)
		found, err := s.Store.Folders(listing, prefixOf(t.Hash))
		if cancel(); err != nil {
			return s.failed(err)
		}
		folders = append(folders, found...)
	}
	strays, err := s.unused(ctx, folders)
	for i := 0; i < len(strays) && err == nil; i++ {
		err = s.deleteFolder(ctx, strays[i])
	}
	return err
}

// unused returns those of some folders that no space has a row for.
func (s *Service) unused(ctx context.Context, folders []string) ([]string, error) {
	if len(folders) == 0 {
		return nil, nil
	}
	var hashes []string
	for _, folder := range folders {
		hashes = append(hashes, hashIn(folder))
	}
	used, err := s.everywhere(ctx, hashes)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(folders, func(folder string) bool {
		return slices.ContainsFunc(used, func(row spaceRow) bool { return folderOf(&row.File) == folder })
	}), nil
}

// hashIn is the inverse of [prefixOf].
func hashIn(folder string) string {
	hash, _, _ := strings.Cut(path.Base(folder), "-")
	return hash
}
