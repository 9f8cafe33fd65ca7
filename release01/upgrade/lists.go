package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/release01"
)

// A relatedBackup is a backup of release 0.1 that is of the same cluster as the one being restored.
type relatedBackup struct {
	*release01.Backup
	dir     string
	catalog []schema.Entry
}

// LearnLists gives b the revocations and erasures in those of some directories that are its cluster's backups of release 0.1,
// and returns how many those are. Their erasures are inside their shards, so it converts the latest one that is sound.
// It returns an error for each later one.
func LearnLists(ctx context.Context, b *backup.Backup, dirs ...string) (found int, unread []error) {
	var related []relatedBackup
	for _, dir := range dirs {
		old, err := release01.OpenBackup(dir)
		if other := (relatedBackup{Backup: old, dir: dir}); err == nil && json.Unmarshal(old.Catalog, &other.catalog) == nil && b.IsOf(other.catalog) {
			related = append(related, other)
			b.Learn(backup.Lists{Revoked: old.Revoked}, b.ListsAsOf)
		}
	}
	slices.SortFunc(related, func(x, y relatedBackup) int { return y.Finished.Compare(x.Finished) })
	for _, other := range related {
		if !other.Finished.After(b.Finished) {
			break
		}
		err := other.giveErasures(ctx, b)
		if err == nil {
			break
		}
		unread = append(unread, fmt.Errorf("the erasures in %s cannot be read: %w", other.dir, err))
	}
	return len(related), unread
}

func (r relatedBackup) giveErasures(ctx context.Context, to *backup.Backup) error {
	out, err := os.MkdirTemp("", "shapeshift-restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(out)
	erased, err := convertParts(ctx, r.Backup, out, func(Report) {})
	if err == nil {
		to.Learn(backup.Lists{Erased: append(erasure.FieldsIn(r.catalog), erased...)}, r.Finished)
	}
	return err
}
