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
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A store that has been copied elsewhere still says that its lists are complete, and a restore looks for it at its old path.
// So a node remembers the directories that it has used, and takes that word back before it notes anything in another store.
// It also has the bytes of files that are erased later. The node deletes those only from its own data directory, and names any other
// former store in the answer to an erasure. That may be in use: a cluster that was started on copies of another's disks has its memory too.

// formerStoresFile is in the data directory, and has a path or the URL of a bucket on each line.
const formerStoresFile = "file-stores"

// openPoll is how often a node that has started looks whether the cluster is open.
const openPoll = time.Second

// formerStores returns those that the node has used, and adds the present one. It must not be called during an upgrade, which can be undone.
func (s *Service) formerStores() []string {
	s.remembering.Do(func() {
		path := filepath.Join(s.DataDir, formerStoresFile)
		listed, err := os.ReadFile(path)
		s.remembered = append(strings.FieldsFunc(string(listed), func(r rune) bool { return r == '\n' }), s.innerStore().Path)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		if own := s.location(); err == nil && own != "" && !s.InDataDirectory && !slices.Contains(s.remembered, own) {
			err = os.WriteFile(path, append(listed, own+"\n"...), 0o600)
		}
		if err != nil {
			s.Logger.Warn("the node cannot keep its list of the file stores that it has used", "error", err)
		}
	})
	return s.remembered
}

// location returns the present store's path or URL.
func (s *Service) location() string {
	if bucket, ok := s.Store.(interface{ URL() string }); ok {
		return bucket.URL()
	}
	return s.Directory()
}

func (s *Service) innerStore() filestore.Dir {
	return filestore.Dir{Path: filepath.Join(s.DataDir, "files")}
}

// hasLeftInnerStore reports whether the data directory has a former store that is this node's alone.
// One behind a link may be shared, and a restored cluster may have adopted one.
func (s *Service) hasLeftInnerStore(ctx context.Context) bool {
	inner := s.innerStore()
	if !slices.Contains(s.otherStores(), inner) {
		return false
	} else if info, err := os.Lstat(inner.Path); err != nil || !info.IsDir() {
		return false
	}
	marks, err := inner.List(ctx, ownership.Folder)
	return err == nil && !ownership.HasForeign(marks, s.foundingID())
}

// Unreached returns this node's former stores that may have files, and from which it deletes none.
func (s *Service) Unreached(ctx context.Context) (locations []string) {
	for _, store := range s.otherStores() {
		isSwept := store == s.innerStore() && s.hasLeftInnerStore(ctx)
		if hasFiles, err := store.HasFiles(ctx); !isSwept && (hasFiles || err != nil) {
			locations = append(locations, store.Path)
		}
	}
	for _, location := range s.formerStores() {
		if filestore.IsBucket(location) && location != s.location() {
			locations = append(locations, location)
		}
	}
	return locations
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

// deleteFromFormerStore only logs a failure, since the sweep tries again.
func (s *Service) deleteFromFormerStore(ctx context.Context, folder string) {
	if !s.hasLeftInnerStore(ctx) {
		return
	} else if err := s.innerStore().Remove(ctx, folder); err != nil {
		s.Logger.Warn("a deleted file stays in this former file store, so delete that", "path", s.innerStore().Path, "error", err)
	}
}

// RunFormerSweeps calls [Service.SweepFormerStore] once the cluster is open, which also has the node remember its present store.
// It then does so a few times within the deadline of an erasure, until ctx ends.
func (s *Service) RunFormerSweeps(ctx context.Context) {
	for rest := openPoll; pause.For(ctx, rest); {
		if !s.isOpen(ctx) {
			continue
		}
		rest = s.EraseWithin / deleteAgainShare
		if err := s.SweepFormerStore(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("erased files may stay in a former file store until its next sweep", "path", s.innerStore().Path, "error", err)
		}
	}
}

// SweepFormerStore deletes from the data directory's former store what another node, or an earlier release, has deleted from the present one.
func (s *Service) SweepFormerStore(ctx context.Context) error {
	if s.Owner == nil || !s.hasLeftInnerStore(ctx) {
		return nil
	}
	for first := range 256 {
		if err := s.sweepFormerStore(ctx, s.innerStore(), fmt.Sprintf("%02x/", first)); err != nil {
			return err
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
