package files

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
)

// Each confirmation is an empty object that is named by its time, so one node cannot undo another's. They are outside the folder
// of the lists, where release 0.3 would take them for damaged notes.

func confirmedFolder(cluster uint64) string { return fmt.Sprint("confirmed/", cluster) }

// Confirm notes in the store a time at which it had all the cluster's lists, in whole milliseconds.
func (s *Service) Confirm(ctx context.Context, at time.Time) error {
	return s.withLists(ctx, func(ctx context.Context, _ string) error {
		folder := confirmedFolder(ClusterOf(s.Shards.Translator().Catalog().Entries()))
		if err := s.Store.Put(ctx, fmt.Sprint(folder, "/", at.UnixMilli()), strings.NewReader(""), 0, fmt.Sprintf("%x", sha256.Sum256(nil))); err != nil {
			return err
		}
		names, err := s.Store.List(ctx, folder)
		for _, name := range names {
			if timeNamed(name).Before(at.Add(-confirmationLife)) {
				err = cmp.Or(err, s.Store.Remove(ctx, folder, name))
			}
		}
		return err
	})
}

// confirmationLife is long enough that a listing which runs beside a new confirmation still finds the one before.
const confirmationLife = 5 * time.Minute

// Confirmed returns the latest such time, or zero.
func (s *Service) Confirmed(ctx context.Context) (time.Time, error) {
	ctx, cancel := withStoreTimeout(ctx, 0)
	defer cancel()
	return confirmedIn(ctx, s.Store, ClusterOf(s.Shards.Translator().Catalog().Entries()))
}

func confirmedIn(ctx context.Context, store filestore.Store, cluster uint64) (latest time.Time, _ error) {
	names, err := store.List(ctx, confirmedFolder(cluster))
	for _, name := range names {
		if at := timeNamed(name); at.After(latest) {
			latest = at
		}
	}
	return latest, err
}

func timeNamed(name string) (at time.Time) {
	if milliseconds, err := strconv.ParseInt(name, 10, 64); err == nil {
		at = time.UnixMilli(milliseconds).UTC()
	}
	return at
}
