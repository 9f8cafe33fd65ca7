package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/release01"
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
	report := Report{OfShards: len(old.Parts)}
	for shard := range old.Parts {
		err := backup.WriteDurably(backup.PartPath(out, shard), func(part io.Writer) error {
			return old.ReadPart(uint32(shard), filepath.Join(out, "old"), func(s release01.Shard) error {
				return convertShard(ctx, s, old.Epoch, filepath.Join(out, "new"), part, &report)
			})
		})
		if err != nil {
			return nil, fmt.Errorf("shard %d of the backup cannot be converted: %w", shard, err)
		}
		report.Shards++
		progress(report)
	}
	return backup.Converted(old.ID, dir, out, manifest)
}
