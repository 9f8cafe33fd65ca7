package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A store that has been copied elsewhere still says that its lists are complete, and a restore looks for it at its old path.
// So a node remembers the directories that it has used, and takes that word back before it notes anything in another store.
// The copy also has the bytes of files that are erased later, so the node deletes there whatever the present store has deleted.

// formerStoresFile is in the data directory, and has a path on each line.
const formerStoresFile = "file-stores"

// formerStores returns those that the node has used, and adds the present one. It must not be called during an upgrade, which can be undone.
func (s *Service) formerStores() []string {
	s.remembering.Do(func() {
		path := filepath.Join(s.DataDir, formerStoresFile)
		listed, err := os.ReadFile(path)
		s.remembered = append(strings.FieldsFunc(string(listed), func(r rune) bool { return r == '\n' }), filepath.Join(s.DataDir, "files"))
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		if own := s.Directory(); err == nil && own != "" && !s.InDataDirectory && !slices.Contains(s.remembered, own) {
			err = os.WriteFile(path, append(listed, own+"\n"...), 0o600)
		}
		if err != nil {
			s.Logger.Warn("the node cannot keep its list of the file stores that it has used", "error", err)
		}
	})
	return s.remembered
}

// ownFormerStores returns the former stores that exist, and that no other cluster has adopted since.
func (s *Service) ownFormerStores(ctx context.Context) (stores []filestore.Dir) {
	for _, store := range s.otherStores() {
		marks, err := store.List(ctx, ownership.Folder)
		if err != nil {
			s.Logger.Warn("erased files may stay in this former file store, so delete it", "path", store.Path, "error", err)
		} else if !ownership.HasForeign(marks, s.foundingID()) {
			stores = append(stores, store)
		}
	}
	return stores
}

// otherStores returns the former stores that exist, and are not the present one under another name.
func (s *Service) otherStores() (stores []filestore.Dir) {
	own, _ := os.Stat(s.Directory()) // a bucket has none
	for _, path := range s.formerStores() {
		if former, err := os.Stat(path); err == nil && !os.SameFile(former, own) {
			stores = append(stores, filestore.Dir{Path: path})
		}
	}
	return stores
}

func (s *Service) leaveFormerStores(ctx context.Context, cluster uint64) {
	for _, store := range s.otherStores() {
		if _, err := os.Stat(filepath.Join(store.Path, listsFolder(cluster), sinceNote)); err != nil {
			continue
		} else if err := store.Remove(ctx, listsFolder(cluster), sinceNote); err != nil {
			s.Logger.Warn("a restore could take this former file store for the present one, so delete it", "path", store.Path, "error", err)
		}
	}
}

// deleteFromFormerStores only logs a failure, since a store that has been left may well be read-only.
func (s *Service) deleteFromFormerStores(ctx context.Context, folder string) {
	for _, store := range s.ownFormerStores(ctx) {
		if err := store.Remove(ctx, folder); err != nil {
			s.Logger.Warn("a deleted file stays in this former file store, so delete that", "path", store.Path, "error", err)
		}
	}
}

// RunFormerSweeps calls [Service.SweepFormerStores] a few times within the deadline of an erasure, until ctx ends.
func (s *Service) RunFormerSweeps(ctx context.Context) {
	for pause.For(ctx, s.EraseWithin/deleteAgainShare) {
		if err := s.SweepFormerStores(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("erased files may stay in a former file store until its next sweep", "error", err)
		}
	}
}

// SweepFormerStores deletes from this node's former stores what another node, or an earlier release, has deleted from the present one.
// A single node that keeps its files in its data directory makes no sweep: it may only have been started without its --files.
func (s *Service) SweepFormerStores(ctx context.Context) error {
	if s.Owner == nil || !s.isOpen(ctx) {
		return nil
	}
	for _, store := range s.ownFormerStores(ctx) {
		for first := range 256 {
			if err := s.sweepFormerStore(ctx, store, fmt.Sprintf("%02x/", first)); err != nil {
				return fmt.Errorf("%s: %w", store.Path, err)
			}
		}
	}
	return nil
}

// sweepFormerStore spares a file that a row still uses, which may be one that the operator has yet to copy.
func (s *Service) sweepFormerStore(ctx context.Context, store filestore.Dir, prefix string) error {
	folders, err := store.Folders(ctx, prefix)
	if err != nil || len(folders) == 0 {
		return err
	} else if err := s.CheckOwner(ctx); err != nil {
		return err
	}
	listing, cancel := withStoreTimeout(ctx, 0)
	defer cancel()
	present, err := s.Store.Folders(listing, prefix)
	if err != nil {
		return err
	}
	slices.Sort(present)
	unused, err := s.unused(ctx, slices.DeleteFunc(folders, func(folder string) bool {
		_, isPresent := slices.BinarySearch(present, folder)
		return isPresent || !schema.IsHash(hashIn(folder))
	}))
	for i := 0; i < len(unused) && err == nil; i++ {
		err = store.Remove(ctx, unused[i])
	}
	return err
}
