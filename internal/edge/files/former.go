package files

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
)

// A store that has been copied elsewhere still says that its lists are complete, and a restore looks for it at its old path.
// So a node remembers the directories that it has used, and takes that word back before it notes anything in another store.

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

func (s *Service) leaveFormerStores(ctx context.Context, cluster uint64) {
	own, _ := os.Stat(s.Directory()) // a bucket has none
	for _, path := range s.formerStores() {
		if former, err := os.Stat(path); err != nil || os.SameFile(former, own) {
			continue
		} else if _, err := os.Stat(filepath.Join(path, listsFolder(cluster), sinceNote)); err != nil {
			continue
		} else if err := (filestore.Dir{Path: path}).Remove(ctx, listsFolder(cluster), sinceNote); err != nil {
			s.Logger.Warn("a restore could take this former file store for the present one, so delete it", "path", path, "error", err)
		}
	}
}
