package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A restore must not undo a revocation or an erasure that came after its backup. The file store usually outlives the nodes, so each
// is noted there before it is confirmed. A note is an object named by its hash, so that nodes need not take turns.

// notesAtOnce is how many notes are read side by side.
const notesAtOnce = 32

// ClusterOf returns the permanent id of the cluster that has a catalog, or 0 if that is empty.
func ClusterOf(catalog []schema.Entry) uint64 {
	if len(catalog) == 0 {
		return 0
	}
	return catalog[0].Cluster
}

func listsFolder(cluster uint64) string { return fmt.Sprint("lists/", cluster) }

// Note adds to the lists in the store. An empty note shows a restore that it has found the store. A cluster that has no store of its
// own notes nothing.
func (s *Service) Note(ctx context.Context, lists model.Lists) error {
	cluster := ClusterOf(s.Shards.Translator().Catalog().Entries())
	if s.Store == nil || cluster == 0 {
		return nil
	}
	note, err := json.Marshal(lists)
	ctx, cancel := withStoreTimeout(ctx, int64(len(note)))
	defer cancel()
	if err = cmp.Or(err, s.Owner.Check(ctx)); errors.Is(err, ownership.ErrForeign) || errors.Is(err, ownership.ErrUnproven) {
		return nil
	} else if hash := fmt.Sprintf("%x", sha256.Sum256(note)); err == nil {
		err = s.Store.Put(ctx, fmt.Sprintf("%s/%.32s.json", listsFolder(cluster), hash), bytes.NewReader(note), int64(len(note)), hash)
	}
	if err != nil {
		return fmt.Errorf("it is in force, but a restore could undo it until you have asked again: %w", s.failed(err))
	}
	return nil
}

// Directory returns the absolute path of the store, or "" if that is not a directory.
func (s *Service) Directory() (path string) {
	if dir, ok := s.Store.(filestore.Dir); ok {
		path, _ = filepath.Abs(dir.Path) // it is only a hint
	}
	return path
}

// Noted returns all that a cluster has noted in a store, which may be nil. There are no notes unless it has been that cluster's store.
func Noted(ctx context.Context, store filestore.Store, cluster uint64) ([]model.Lists, error) {
	if store == nil {
		return nil, nil
	}
	names, err := store.List(ctx, listsFolder(cluster))
	notes := make([]model.Lists, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(notesAtOnce)
	for i, name := range names {
		group.Go(func() error {
			name := listsFolder(cluster) + "/" + name
			object, _, err := store.Open(ctx, name)
			if err == nil {
				err = errors.Join(json.NewDecoder(object).Decode(&notes[i]), object.Close())
			}
			if err != nil {
				return fmt.Errorf("the note %s in the file store cannot be read: %w", name, err)
			}
			return nil
		})
	}
	return notes, cmp.Or(err, group.Wait())
}
