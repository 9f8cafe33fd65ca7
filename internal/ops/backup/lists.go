package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Lists are what a restore must not undo. They only grow, so a restore takes the union of every copy that it can find.
type Lists = model.Lists

// RevokesAll reports whether a restore is to revoke all tokens, because it cannot know which have been revoked.
func (b *Backup) RevokesAll() bool {
	return !b.KeepTokens && !b.HasAllRevoked
}

// RevokesScopes reports whether a restored cluster serves no part of a space until rules are published,
// because the scopes have changed since the backup, or may have.
func (b *Backup) RevokesScopes() bool {
	catalog, err := schema.Replay(b.Catalog)
	return err == nil && (revocation.CoversScopes(b.Revoked, catalog) || catalog.Rules().HasScopes() && !b.HasAllRevoked)
}

func (b *Backup) hasScopes() bool {
	catalog, err := schema.Replay(b.Catalog)
	return err == nil && catalog.Rules().HasScopes()
}

func listsOf(ctx context.Context, client *admin.Client, info *model.BackupInfo) (Lists, error) {
	erased, err := erasuresOf(ctx, client)
	return Lists{Revoked: info.Revoked, Erased: erased, LastSetAside: info.LastSetAside, Orders: info.Orders}, err
}

func erasuresOf(ctx context.Context, client *admin.Client) (all []model.Erasure, _ error) {
	for after := new(string); after != nil; {
		page, err := client.ErasuresAndFiles(ctx, *after)
		if err != nil {
			return nil, err
		}
		all, after = append(all, page.Erasures...), page.Next
	}
	return all, nil
}

// Unerased returns the erasures in the lists that a restored cluster lacks.
func (b *Backup) Unerased(ctx context.Context, client *admin.Client) ([]model.Erasure, error) {
	done, err := erasuresOf(ctx, client)
	return model.Due(done, b.Erased), err
}

// Learn adds lists that were current at some time.
func (b *Backup) Learn(more Lists, asOf time.Time) {
	if b.Add(more); asOf.After(b.ListsAsOf) {
		b.ListsAsOf = asOf
	}
}

// IsOf reports whether the backup is of the cluster that has some catalog.
func (b *Backup) IsOf(catalog []schema.Entry) bool {
	return files.ClusterOf(catalog) == files.ClusterOf(b.Catalog)
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// learnNotes adds what a file store holds.
func (b *Backup) learnNotes(notes []model.Note, err error) error {
	isComplete := func(n model.Note) bool {
		return !n.CompleteSince.IsZero() && !n.CompleteSince.After(b.ListsAsOf) && !b.isNewerThanStore(n.Confirmed)
	}
	if b.Add(model.ListsIn(notes)); slices.ContainsFunc(notes, isComplete) && err == nil {
		b.HasAllRevoked, b.HasAllErased = true, true
	}
	return err
}

// confirmedSlack is how long before a backup began its store may last have been confirmed, since two clocks give those times.
const confirmedSlack = 10 * time.Minute

// isNewerThanStore reports whether a file store that was last confirmed at some time is a copy from before the backup.
// A backup from before release 0.5 does not say when its store was confirmed, and some of their stores never were.
func (m *Manifest) isNewerThanStore(confirmed time.Time) bool {
	if m.Confirmed.IsZero() {
		return !confirmed.IsZero() && confirmed.Before(m.Began.Add(-confirmedSlack))
	}
	return confirmed.Before(m.Confirmed)
}

// learnFromLater adds what another backup of the cluster knows.
func (b *Backup) learnFromLater(other *Manifest) {
	if b.Learn(other.Lists, other.Finished); other.Epoch == b.Epoch && other.Confirmed.After(b.Confirmed) {
		b.Confirmed = other.Confirmed
	}
	b.learnScopes(other.Catalog)
}

// learnScopes adds the changes of scopes in a catalog, which release 0.4 left out of its lists.
func (b *Backup) learnScopes(entries []schema.Entry) {
	if catalog, err := schema.Replay(entries); err == nil {
		b.Add(Lists{Revoked: revocation.WithFormerScopes(nil, catalog)})
	}
}

func (b *Backup) notesIn(dir string) ([]model.Note, error) {
	return files.Noted(context.Background(), filestore.Dir{Path: dir}, files.ClusterOf(b.Catalog))
}

// isBlankStore reports whether a directory is the store of a cluster which has had nothing to note, and so has nothing to add.
func isBlankStore(dir string) bool {
	_, unclaimed := os.Stat(filepath.Join(dir, ownership.Folder))
	notes, _ := fs.Glob(os.DirFS(dir), "lists/*/*.json") // the pattern is sound
	return unclaimed == nil && len(notes) == 0
}

// LearnFromFileStores adds the lists in the old cluster's file store, if the new cluster has that, or it is a directory on this machine.
func (b *Backup) LearnFromFileStores(ctx context.Context, restored *admin.Client) error {
	if _, err := os.ReadDir(b.FileStore); err == nil {
		if err := b.learnNotes(b.notesIn(b.FileStore)); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return b.learnNotes(restored.Notes(ctx, files.ClusterOf(b.Catalog)))
}

// LearnFromDirectory adds the lists in a later backup, in a file store, or in the data directory of one of the old cluster's nodes.
// It also takes a list of erasures.
func (b *Backup) LearnFromDirectory(dir string) error {
	if isFile(dir) {
		return b.learnFromList(dir)
	} else if IsArchive(dir) || isFile(filepath.Join(dir, manifestName)) {
		return b.learnFromBackup(dir)
	}
	if notes, err := b.notesIn(dir); len(notes) > 0 || isBlankStore(dir) {
		return b.learnNotes(notes, err)
	} else if _, err := os.Stat(filepath.Join(dir, "state")); err != nil {
		return fmt.Errorf("%s is neither a backup nor a node's data directory, nor the cluster's file store: %w", dir, err)
	}
	revoked, err := revocation.Stored(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	b.Add(Lists{Revoked: revoked}) // the node may have missed the last, so its copy never counts as complete
	return b.learnNotes(b.notesIn(filepath.Join(dir, "files")))
}

// LearnFromBucket adds the lists in a bucket, which is the old cluster's file store or a continuous backup.
func (b *Backup) LearnFromBucket(ctx context.Context, location string) error {
	store, err := filestore.OpenPatientStore(location)
	if err != nil {
		return err
	} else if notes, err := files.Noted(ctx, store, files.ClusterOf(b.Catalog)); len(notes) > 0 || err != nil {
		return b.learnNotes(notes, err)
	} else if err := b.learnFromBackup(location); err != nil {
		return fmt.Errorf("it is not the cluster's file store, or has nothing to add and can be left out, and %w", err)
	}
	return nil
}

func (b *Backup) learnFromBackup(dir string) error {
	other, err := manifestAt(dir)
	if err != nil {
		return err
	} else if !b.IsOf(other.Catalog) {
		return fmt.Errorf("%s is a backup of another cluster", dir)
	}
	b.learnFromLater(other)
	return nil
}

// LearnFromCluster adds the lists of the old cluster, which is still running.
func (b *Backup) LearnFromCluster(ctx context.Context, old *admin.Client) error {
	info, err := old.BackupInfo(ctx)
	if err != nil {
		return err
	} else if !b.IsOf(info.Catalog) {
		return errors.New("it is not the cluster that the backup was taken from")
	}
	lists, err := listsOf(ctx, old, &info)
	b.Add(lists)
	b.learnScopes(info.Catalog)
	b.HasAllRevoked, b.HasAllErased = true, err == nil
	return err
}

// forgetAgain has a restored cluster forget the devices that were forgotten after the backup.
func (b *Backup) forgetAgain(ctx context.Context, client *admin.Client) error {
	for subject, second := range b.Forgotten {
		if second < b.Began.Unix() {
			continue
		} else if _, err := client.ForgetDevices(ctx, subject); err != nil {
			return err
		}
	}
	return nil
}
