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
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Lists are what a restore must not undo. They only grow, so a restore takes the union of every copy that it can find.
type Lists struct {
	Revoked model.Revoked   `json:"revoked,omitempty"`
	Erased  []model.Erasure `json:"erased,omitempty"`
}

func listsOf(ctx context.Context, client *admin.Client, info *model.BackupInfo) (Lists, error) {
	erased, err := erasuresOf(ctx, client)
	return Lists{info.Revoked, erased}, err
}

func erasuresOf(ctx context.Context, client *admin.Client) (all []model.Erasure, _ error) {
	for after := new(string); after != nil; {
		page, err := client.Erasures(ctx, *after)
		if err != nil {
			return nil, err
		}
		all, after = append(all, page.Erasures...), page.Next
	}
	return all, nil
}

// without returns those of some erasures that others lack.
func without(erasures, others []model.Erasure) []model.Erasure {
	nameOf := func(e model.Erasure) string {
		return fmt.Sprintf("%d %q", e.Version, []string{e.Field, e.Home, e.Collection, e.ID})
	}
	isKnown := map[string]bool{}
	for _, e := range others {
		isKnown[nameOf(e)] = true
	}
	return slices.DeleteFunc(slices.Clone(erasures), func(e model.Erasure) bool { return isKnown[nameOf(e)] })
}

// Unerased returns the erasures in the lists that a restored cluster lacks.
func (b *Backup) Unerased(ctx context.Context, client *admin.Client) ([]model.Erasure, error) {
	done, err := erasuresOf(ctx, client)
	return without(b.Erased, done), err
}

func (l *Lists) add(more Lists) {
	if l.Erased = append(l.Erased, without(more.Erased, l.Erased)...); l.Revoked == nil {
		l.Revoked = model.Revoked{}
	}
	for subject, cutoff := range more.Revoked {
		l.Revoked[subject] = max(l.Revoked[subject], cutoff)
	}
}

// clusterOf returns the permanent id of the cluster that has a catalog, or 0 if that is empty.
func clusterOf(catalog []schema.Entry) uint64 {
	if len(catalog) == 0 {
		return 0
	}
	return catalog[0].Cluster
}

// learn adds lists that were current at some time.
func (b *Backup) learn(more Lists, asOf time.Time) {
	if b.add(more); asOf.After(b.ListsAsOf) {
		b.ListsAsOf = asOf
	}
	if asOf.After(b.ErasedAsOf) {
		b.ErasedAsOf = asOf
	}
}

// LearnFromNeighbours adds the lists of the cluster's other backups that are beside this one.
func (b *Backup) LearnFromNeighbours() {
	dir, _ := filepath.Abs(b.dir)
	entries, _ := os.ReadDir(filepath.Dir(dir)) // they are only a source if they can be read
	for _, entry := range entries {
		if other, err := Open(filepath.Join(filepath.Dir(dir), entry.Name())); err == nil && clusterOf(other.Catalog) == clusterOf(b.Catalog) {
			b.learn(other.Lists, other.Finished)
		}
	}
}

// LearnFromDirectory adds the lists in a later backup, or in the data directory of one of the old cluster's nodes.
func (b *Backup) LearnFromDirectory(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, manifestName)); err == nil {
		other, err := Open(dir)
		if err != nil {
			return err
		} else if clusterOf(other.Catalog) != clusterOf(b.Catalog) {
			return fmt.Errorf("%s is a backup of another cluster", dir)
		}
		b.learn(other.Lists, other.Finished)
		return nil
	}
	state, err := os.Stat(filepath.Join(dir, "state"))
	if err != nil {
		return fmt.Errorf("%s is neither a backup nor a node's data directory: %w", dir, err)
	}
	revoked, err := revocation.Stored(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	erasedAsOf := b.ErasedAsOf // a node has only some of those
	b.learn(Lists{Revoked: revoked}, state.ModTime())
	b.ErasedAsOf = erasedAsOf
	return nil
}

// LearnFromCluster adds the lists of the old cluster, which is still running.
func (b *Backup) LearnFromCluster(ctx context.Context, old *admin.Client) error {
	asked := time.Now()
	info, err := old.BackupInfo(ctx, machine.BackupFormat)
	if err != nil {
		return err
	} else if clusterOf(info.Catalog) != clusterOf(b.Catalog) {
		return errors.New("it is not the cluster that the backup was taken from")
	}
	lists, err := listsOf(ctx, old, &info)
	b.learn(lists, asked)
	return err
}
