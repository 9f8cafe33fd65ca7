package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// ErrRestored is the error of a restore that finished before. The cluster has served since, so it
// may no longer be as the backup has it.
var ErrRestored = errors.New("nothing was changed: this cluster was restored from this backup before, " +
	"and keeps whatever was written since. To go back to the backup, restore into new data directories")

// A Backup is a directory whose manifest is sound.
type Backup struct {
	Manifest
	ID string
	// ListsAsOf is when the newest of the copies of its [Lists] was made.
	ListsAsOf time.Time
	// HasAllRevoked and HasAllErased say that the old cluster's own list has been read, and not only a copy from some time.
	HasAllRevoked, HasAllErased bool
	// LaterEntries is how many entries of the catalog are from after the backup, so that a field stays erased.
	LaterEntries int
	// KeepTokens lets tokens go on working, even if some may have been revoked since ListsAsOf.
	KeepTokens bool
	// SetAside has a restore hand the edits that the backup lacks back to their devices, instead of applying them again.
	SetAside bool
	// Erase, unless it is nil, is called once all is in, to repeat later erasures. Devices and programs wait until it has succeeded.
	Erase func() error
	// Refilled is set by [Backup.Restore] to the shards that it has filled again after an unsafe recovery.
	Refilled []uint32
	// dir is the backup's directory. parts is the same, unless they have been converted from an earlier format.
	dir, parts string
	// archive is the location of the archive from which dir was extracted, if it was.
	archive string
}

// Open reads the manifest in dir.
func Open(dir string) (*Backup, error) {
	path := filepath.Join(dir, manifestName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: it is not a backup, or the backup did not finish", dir, manifestName)
	} else if err != nil {
		return nil, err
	}
	b := &Backup{dir: dir, parts: dir}
	if err := b.decode(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return b, nil
}

// Converted returns the backup in dir, which is of an earlier format, once its parts have been converted into another directory.
// It decodes those, and measures them for the manifest.
func Converted(id, dir, parts string, m Manifest) (*Backup, error) {
	m.Format = model.BackupFormat
	for part := range m.Parts {
		file, err := os.Open(PartPath(parts, part))
		if err != nil {
			return nil, err
		}
		m.Parts[part], err = inspect(file, func(command.Item) {})
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	return &Backup{Manifest: m, ID: id, ListsAsOf: m.Finished, dir: dir, parts: parts}, nil
}

func (b *Backup) decode(data []byte) error {
	var s sealed
	if json.Unmarshal(data, &s) != nil || checksum(s.Manifest) != s.SHA256 {
		return errors.New("it is damaged")
	}
	b.ID = s.SHA256
	err := json.Unmarshal(s.Manifest, &b.Manifest)
	b.ListsAsOf = b.Finished
	if err := model.CheckBackupFormat(b.Format); err != nil {
		return err
	}
	var catalog *schema.Catalog
	if err == nil {
		catalog, err = schema.Replay(b.Catalog)
	}
	if err == nil {
		_, err = lens.New(catalog) // as a cluster does at the end of a restore
	}
	return err
}

// Verify decodes every part and file, and compares it with the manifest. It needs no cluster.
func (b *Backup) Verify(ctx context.Context, report func(Progress)) error {
	if err := b.verifyFiles(ctx); err != nil {
		return err
	}
	return eachPart(ctx, &b.Manifest, report, func(_ context.Context, part int) error {
		file, err := os.Open(PartPath(b.parts, part))
		if err != nil {
			return err
		}
		defer file.Close()
		found, err := inspect(file, func(command.Item) {})
		if err == nil && found != b.Parts[part] {
			err = errors.New("its checksum is not the manifest's")
		}
		if err != nil {
			return fmt.Errorf("%s is damaged: %w", file.Name(), err)
		}
		return nil
	})
}

// Restore fills an empty cluster, which serves nobody until all is in. Called again after a failure,
// it sends only the parts that are missing, and after a success it fails with [ErrRestored], having filled any shard that lacks the backup. Call
// [Backup.Verify] first: a cluster that has begun on one backup takes no other.
func (b *Backup) Restore(ctx context.Context, client *admin.Client, report func(Progress)) error {
	var state model.Restore
	err := persevere(ctx, func() (err error) {
		state, err = client.BeginRestore(ctx, b.ID, b.Format, len(b.Parts))
		return err
	})
	if err != nil {
		return err
	} else if err := b.refill(ctx, client, state, report); err != nil {
		return err
	} else if state.Finished {
		return ErrRestored
	}
	if !state.Erasing { // or else some of the files may have been erased by now
		if err := b.sendParts(ctx, client, state.Imported, report); err != nil {
			return err
		} else if err := b.restoreFiles(ctx, client); err != nil {
			return err
		}
	}
	if b.Erase != nil {
		if err := b.finish(ctx, client, true); err != nil {
			return err
		} else if err := b.forgetAgain(ctx, client); err != nil {
			return err
		} else if err := b.Erase(); err != nil {
			return err
		}
	}
	return b.finish(ctx, client, false)
}

// refill gives the backup to the shards that an unsafe recovery has left without it. The file store has outlived those.
func (b *Backup) refill(ctx context.Context, client *admin.Client, state model.Restore, report func(Progress)) error {
	if len(state.Lacking) == 0 {
		return nil
	} else if err := b.sendParts(ctx, client, state.Imported, report); err != nil {
		return err
	}
	err := persevere(ctx, func() error { return client.FinishRestore(ctx, model.RestoreEnd{Backup: b.ID, Refill: true}) })
	if err != nil {
		return err
	}
	b.Refilled = state.Lacking
	return b.forgetAgain(ctx, client)
}

// sendParts gives a cluster the parts that it has not imported.
func (b *Backup) sendParts(ctx context.Context, client *admin.Client, imported []int, report func(Progress)) error {
	return eachPart(ctx, &b.Manifest, report, func(ctx context.Context, part int) error {
		if slices.Contains(imported, part) {
			return nil
		}
		return persevere(ctx, func() error { return client.RestorePart(ctx, b.ID, part, PartPath(b.parts, part)) })
	})
}

func (b *Backup) finish(ctx context.Context, client *admin.Client, erasing bool) error {
	end := model.RestoreEnd{
		Backup: b.ID, Catalog: b.Catalog, Revoked: b.Revoked, RevokeAll: b.RevokesAll(), Erasing: erasing,
		KeepScopes: b.hasScopes() && !b.RevokesScopes(), SetAside: b.SetAside, LastSetAside: b.LastSetAside, Orders: b.Orders,
	}
	return persevere(ctx, func() error { return client.FinishRestore(ctx, end) })
}
