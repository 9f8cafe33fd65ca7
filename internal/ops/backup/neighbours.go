package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// Neighbours returns the path of everything in the backup's parent directory.
func (b *Backup) Neighbours() (paths []string) {
	if IsBucket(b.archive) {
		return nil
	}
	dir, _ := filepath.Abs(cmp.Or(b.archive, b.dir))
	entries, _ := os.ReadDir(filepath.Dir(dir)) // they are only a source if they can be read
	for _, entry := range entries {
		paths = append(paths, filepath.Join(filepath.Dir(dir), entry.Name()))
	}
	return paths
}

// manifestAt returns that of a backup, or the latest of an archive.
func manifestAt(location string) (*Manifest, error) {
	if IsArchive(location) {
		a, err := OpenArchive(location)
		if err != nil {
			return nil, err
		}
		return a.latestManifest(context.Background())
	}
	b, err := Open(location)
	if err != nil {
		return nil, err
	}
	return &b.Manifest, nil
}

// LearnFromNeighbours adds what the cluster's other backups and lists of erasures beside this one hold. Nobody has named those,
// so it writes a remark on each that has further erasures.
//
// A rehearsal has the cluster's id, and another epoch. So has a cluster that has taken this one's place, but then this one has
// had no backup since.
func (b *Backup) LearnFromNeighbours(remarks io.Writer) error {
	paths, others, ranUntil := b.Neighbours(), map[string]*Manifest{}, b.ListsAsOf
	for _, path := range paths {
		if other, err := manifestAt(path); err == nil && b.IsOf(other.Catalog) { // it is only a source if it can be read
			if others[path] = other; other.Epoch == b.Epoch && other.Finished.After(ranUntil) {
				ranUntil = other.Finished
			}
		}
	}
	for _, path := range paths {
		known, other := b.Erased, others[path]
		if isFile(path) {
			if err := b.learnFromList(path); err != nil && !errors.Is(err, errNoList) {
				return err
			}
		} else if other != nil && other.Epoch != b.Epoch && other.Finished.Before(ranUntil) {
			if b.Add(Lists{Revoked: other.Revoked}); hasMore(known, other.Erased) {
				fmt.Fprintf(remarks, "The further erasures in %s are not repeated, since it is of another history, such as a rehearsal's. "+
					"If they are wanted, run the command again with that as --since.\n", path)
			}
		} else if other != nil {
			b.learnFromLater(other)
		}
		if hasMore(known, b.Erased) {
			fmt.Fprintf(remarks, "%s has further erasures, which the restore repeats.\n", path)
		}
	}
	return nil
}

// hasMore reports whether a list erases a record or a field that is not among the known.
func hasMore(known, list []model.Erasure) bool {
	return slices.ContainsFunc(model.Lacking(known, list), func(e model.Erasure) bool { return e.File == "" })
}
