// Package drafts keeps a local cluster in step with a folder of migrations that somebody is writing.
// It is behind `shapeshift dev`.
//
// A new file is published, and a change to a lens function is an amendment. Any other change to a
// published file is one that no cluster can take, since slots are permanent. So the cluster is founded
// again with the new catalog, and its edits are made again in the same order, as far as they fit.
//
// An edit that was acknowledged is never lost by that. The logs are read while no app can reach the
// nodes, and are saved before any node's data is deleted. They are saved whole, so a value that does
// not fit one draft comes back with a later draft that has room for it.
package drafts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	stateFile = "drafts.json"
	lockFile  = "drafts.lock"
)

var (
	// ErrTaken means that another process keeps the cluster's drafts.
	ErrTaken = errors.New("another `shapeshift dev` is watching the migrations of this cluster")
	// ErrUnreachable means that the cluster did not answer, so the same files are worth trying again.
	ErrUnreachable = errors.New("the migrations cannot be applied just now")
	// ErrUnfinished means that a rewrite has left the cluster stopped. [Keeper.Finish] completes it.
	ErrUnfinished = errors.New("the cluster could not be rebuilt; its edits are saved, and the next run tries again")
)

// A Keeper applies drafts to one cluster.
type Keeper struct {
	cluster *local.Cluster
	dir     string
	notes   io.Writer
	lock    *os.File
	state   state
}

// A state is what the cluster's directory remembers of its drafts.
type state struct {
	// Sources are the files as they were last applied, by version. They tell a file that has changed
	// or gone from a version that somebody has amended or published by hand.
	Sources map[uint32]string `json:"sources"`
	// Spaces have every edit from before the last rewrite. They belong to the cluster of this Epoch.
	Spaces map[string]*history `json:"spaces"`
	Epoch  uint64              `json:"epoch"`
	// Rules is the rules file that was last in force. It is published again after the edits.
	Rules string `json:"rules,omitempty"`
	// Unfinished is the catalog of a rewrite that has saved the edits, and has yet to make them again.
	Unfinished []schema.Entry `json:"unfinished,omitempty"`
}

// Open takes charge of the drafts of the cluster in dir. It says what it does on notes.
func Open(cluster *local.Cluster, dir string, notes io.Writer) (k *Keeper, err error) {
	k = &Keeper{cluster: cluster, dir: dir, notes: notes}
	if k.lock, err = os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return nil, err
	}
	if syscall.Flock(int(k.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return nil, errors.Join(ErrTaken, k.Close())
	}
	data, err := os.ReadFile(filepath.Join(dir, stateFile))
	if err == nil {
		err = json.Unmarshal(data, &k.state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("%s: %w", filepath.Join(dir, stateFile), err), k.Close())
	}
	return k, nil
}

// Close lets another process take charge.
func (k *Keeper) Close() error { return k.lock.Close() }

// save returns once the state would survive a loss of power.
func (k *Keeper) save() error {
	path := filepath.Join(k.dir, stateFile)
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(k.state), file.Sync(), file.Close()); err != nil {
		return err
	}
	dir, err := os.Open(k.dir)
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), dir.Sync(), dir.Close())
}

func clientOf(cluster *local.Cluster) *admin.Client {
	return &admin.Client{URLs: cluster.URLs(), HTTP: local.HTTP, AllowLoss: true, Force: true} // a draft's mistakes are only warned of
}

func catalogOf(ctx context.Context, client *admin.Client) (c *schema.Catalog, epoch uint64, err error) {
	info, err := client.BackupInfo(ctx)
	if err == nil {
		c, err = schema.Replay(info.Catalog)
	}
	return c, info.Epoch, err
}

// Apply makes the running cluster's catalog say what the files say, and returns it. If a file is
// wrong, it returns a [*migration.Error] and changes nothing.
func (k *Keeper) Apply(ctx context.Context, files []migration.File) (*schema.Catalog, error) {
	client := clientOf(k.cluster)
	present, _, err := catalogOf(ctx, client)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	sources := map[uint32]string{}
	for _, f := range files {
		sources[f.Version] = f.Source
	}
	if maps.Equal(sources, k.state.Sources) && !slices.ContainsFunc(files, unpublishedIn(present)) {
		return present, nil
	}
	wanted, err := k.wanted(present, files, sources)
	if err != nil {
		return nil, err
	}
	if amended, fresh, ok := k.inPlace(present, files, sources); ok {
		err = k.evolve(ctx, client, amended, fresh)
	} else {
		err = k.rewrite(ctx, present, wanted)
	}
	if err != nil {
		return nil, err
	}
	k.state.Sources = sources
	present, _, err = catalogOf(ctx, client)
	return present, errors.Join(err, k.save())
}

func unpublishedIn(c *schema.Catalog) func(migration.File) bool {
	return func(f migration.File) bool { return c.Version(f.Version) == nil }
}

// wanted returns the catalog that a new cluster would have, given the files and whatever was done by
// hand to the present one. It runs every example, and warns of each lens that loses data.
func (k *Keeper) wanted(present *schema.Catalog, files []migration.File, sources map[uint32]string) (*schema.Catalog, error) {
	byHand := map[uint32]migration.File{}
	for _, e := range present.Entries() {
		if e.Version != nil && sources[e.Number] == "" && k.state.Sources[e.Number] == "" {
			f, err := migration.Parse(fmt.Sprintf("version %d, which is not in the folder", e.Number), []byte(e.Source))
			if byHand[e.Number] = f; err != nil {
				return nil, err
			}
		}
	}
	proposal, err := check.Propose(schema.NewCatalog(), slices.AppendSeq(slices.Clone(files), maps.Values(byHand)), false)
	if err != nil {
		return nil, err
	}
	report, _ := proposal.Report()
	report.Versions = slices.DeleteFunc(report.Versions, func(v model.CheckedVersion) bool {
		return sources[v.Version] == k.state.Sources[v.Version]
	})
	Warn(k.notes, report)
	wanted, err := schema.Replay(proposal.Proposed)
	if err != nil {
		return nil, err
	}
	for i, e := range present.Entries() {
		// A rollback or a retirement stands, unless its version is another now or the files imply it.
		v := wanted.Version(e.Number)
		if (e.Kind == schema.Rollback || e.Kind == schema.Retire) && v != nil && v.Fingerprint == present.Version(e.Number).Fingerprint {
			e.Revision, e.Version = wanted.Revision()+1, nil
		} else if len(e.ItemFields) > 0 && v != nil {
			e.Revision = wanted.Revision() + 1
			e.ItemFields, _ = wanted.ItemFieldsOf(e.Number, e.Source)
		} else if e.Kind == schema.Erase && v != nil { // as far as the files still have its slots, and no longer show them
			e.Revision, e.Slots = wanted.Revision()+1, counterparts(e.Slots, present, wanted)
		} else {
			continue
		}
		if next, err := wanted.Apply(e); err == nil {
			wanted = next
		} else if len(e.Slots)+len(e.ItemFields) > 0 && !revives(present.Entries()[:i], wanted) {
			return nil, err
		}
	}
	return wanted, nil
}

// revives reports whether a draft has in use a version that one of some entries retired.
func revives(entries []schema.Entry, draft *schema.Catalog) bool {
	return slices.ContainsFunc(entries, func(e schema.Entry) bool {
		return e.Kind == schema.Retire && draft.Version(e.Number) != nil && !draft.Retired(e.Number)
	})
}

// Warn names each lens in a report that `migrate publish` would refuse.
func Warn(notes io.Writer, report model.Checked) {
	for _, mistake := range check.Mistakes(report) {
		fmt.Fprintf(notes, "WARNING: --migrations has a lens that loses data, which `migrate publish` would refuse: %s\n", mistake)
	}
}

// inPlace returns the files to amend with and those to publish, if that is all that it takes.
func (k *Keeper) inPlace(c *schema.Catalog, files []migration.File, sources map[uint32]string) (amended, fresh []migration.File, ok bool) {
	for version := range k.state.Sources {
		if sources[version] == "" && c.Version(version) != nil {
			return nil, nil, false
		}
	}
	for _, f := range files {
		if c.Version(f.Version) == nil {
			fresh = append(fresh, f)
			continue
		}
		known, seen := k.state.Sources[f.Version]
		if _, _, err := migration.Publish(c, f); err == nil && (!seen || known == f.Source) {
			continue
		}
		entry, changed, err := migration.Amend(c, f)
		if err == nil && changed {
			amended = append(amended, f)
			c, err = c.Apply(entry)
		}
		if err != nil {
			return nil, nil, false
		}
	}
	_, _, err := migration.Plan(c, fresh)
	return amended, fresh, err == nil
}

func (k *Keeper) evolve(ctx context.Context, client *admin.Client, amended, fresh []migration.File) error {
	tell := func(evolved model.Evolved, err error) error {
		for _, result := range evolved.Results {
			fmt.Fprintf(k.notes, "version %d: %s\n", result.Version, result.Note)
		}
		if err != nil && !admin.IsFinal(err) {
			return fmt.Errorf("%w: %w", ErrUnreachable, err)
		}
		return err
	}
	for _, file := range admin.Files(amended) {
		if err := tell(client.Amend(ctx, file)); err != nil {
			return err
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	return tell(client.Publish(ctx, admin.Files(fresh)...))
}
