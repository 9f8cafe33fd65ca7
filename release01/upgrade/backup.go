package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/release01"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
)

// IsOldBackup reports whether a directory holds a backup of release 0.1.
func IsOldBackup(dir string) bool {
	_, err := release01.OpenBackup(dir)
	return err == nil
}

// Backup checks a backup of release 0.1, and converts its parts into the empty directory out. It does not change the backup.
// The result has the old id, so that a restore which was interrupted goes on.
func Backup(ctx context.Context, dir, out string, progress func(Report)) (*backup.Backup, error) {
	old, err := release01.OpenBackup(dir)
	if err != nil {
		return nil, err
	}
	manifest := backup.Manifest{
		Epoch: old.Epoch, Began: old.Began, Finished: old.Finished, Parts: make([]backup.Part, len(old.Parts)), Lists: backup.Lists{Revoked: old.Revoked},
	}
	if err := errors.Join(json.Unmarshal(old.Catalog, &manifest.Catalog), json.Unmarshal(old.Files, &manifest.Files)); err != nil {
		return nil, err
	}
	if _, err := convertParts(ctx, old, out, progress); err != nil {
		return nil, fmt.Errorf("the backup cannot be converted: %w", err)
	}
	return backup.Converted(old.ID, dir, out, manifest)
}

func convertParts(ctx context.Context, old *release01.Backup, out string, progress func(Report)) ([]model.Erasure, error) {
	shards := make([]int, len(old.Parts))
	for i := range shards {
		shards[i] = i
	}
	return convertShards(ctx, shards, old.Epoch, out, progress, func(shard int, f func(oldspace.Replica) error) error {
		return old.ReadPart(shard, filepath.Join(out, fmt.Sprint("old-", shard)), f)
	})
}
