package drafts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// startTimeout is how long a rewrite waits for the nodes each time that it starts them.
	startTimeout = 2 * time.Minute
	// One request carries at most so many edits, and ends once it has so many bytes.
	batchEdits = 500
	batchBytes = 1 << 20
)

// A history is the edits of one space, in the order of its log.
type history struct {
	Edits []edit `json:"edits"`
	// Head is the position up to which the present cluster's log only repeats them.
	Head uint64 `json:"head"`
}

// An edit is one place in a log. A rejected one has no ops, and is sent again like that. So each
// edit gets its old position, which others name as what they had seen, and each writer its old number.
type edit struct {
	Writer  string         `json:"writer"`
	Version uint32         `json:"version"`
	Seen    uint64         `json:"seen"`
	Ops     []lens.NamedOp `json:"ops"`
}

// rewrite founds the cluster again with another catalog, and leaves it running.
func (k *Keeper) rewrite(ctx context.Context, present, wanted *schema.Catalog) error {
	if wanted.Revision() == 0 {
		return errors.New("the folder has no migration, so the cluster keeps those that it has")
	}
	fmt.Fprintln(k.notes, "A published version has changed shape, so the cluster is rebuilt from its edits.")
	k.cluster.PublishNothing()
	err := k.Privately(ctx, k.readLogs)
	if err == nil {
		renames := findRenames(present, wanted)
		for _, h := range k.state.Spaces {
			dropErased(present, h.Edits)
			renames.apply(h.Edits)
		}
		for _, line := range renames.guesses() {
			fmt.Fprintf(k.notes, "  %s\n", line)
		}
		// With the old id, devices take the new cluster for the old one restored, and carry on.
		k.state.Unfinished = slices.Clone(wanted.Entries())
		k.state.Unfinished[0].Cluster = present.Cluster()
		if err := k.save(); err != nil {
			return fmt.Errorf("%w: %w", ErrUnfinished, err)
		} else if err := k.Finish(ctx); err != nil {
			return err
		}
	}
	return errors.Join(err, start(ctx, k.cluster))
}

// Finish completes a rewrite that was interrupted, if there is one, and then leaves the cluster stopped.
func (k *Keeper) Finish(ctx context.Context) error {
	if k.state.Unfinished == nil {
		return nil
	}
	err := k.cluster.Stop()
	for i := 0; err == nil && i < len(k.cluster.Nodes); i++ {
		err = os.RemoveAll(k.cluster.Nodes[i].Dir)
	}
	if err == nil {
		err = k.Privately(ctx, k.replay)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	return nil
}

// Privately stops the cluster, and runs it where no app can reach it for as long as work takes.
func (k *Keeper) Privately(ctx context.Context, work func(context.Context) error) error {
	public := k.cluster
	private, err := public.Aside()
	if err = cmp.Or(err, public.Stop()); err != nil {
		return err
	}
	k.cluster = private
	defer func() { k.cluster = public }()
	if err = start(ctx, private); err == nil {
		err = work(ctx)
	}
	return errors.Join(err, private.Stop())
}

func start(ctx context.Context, cluster *local.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := cluster.Start(); err != nil {
		return err
	}
	return cluster.WaitReady(ctx)
}

// readLogs adds to each history what has been written since the last rewrite.
func (k *Keeper) readLogs(ctx context.Context) error {
	client := clientOf(k.cluster)
	catalog, epoch, err := catalogOf(ctx, client)
	if err != nil {
		return err
	}
	if epoch != k.state.Epoch || k.state.Spaces == nil {
		k.state.Spaces, k.state.Epoch, k.state.Rules = map[string]*history{}, epoch, ""
	}
	for _, e := range catalog.Entries() {
		if e.Kind == schema.SetRules {
			k.state.Rules = e.Source
		}
	}
	for space, err := range client.Spaces(ctx) {
		if err != nil {
			return err
		}
		h := cmp.Or(k.state.Spaces[space.Name], new(history))
		if k.state.Spaces[space.Name] = h; space.Floor > h.Head {
			return cannotRebuild("the log of %s has been trimmed", space.Name)
		}
		for more := true; more; {
			page, err := client.LogWithBases(ctx, space.Name, h.Head)
			if err != nil {
				return err
			}
			for _, logged := range page.Edits {
				if logged.Keep != nil && logged.Status == model.Applied {
					if logged, err = settled(ctx, client, catalog, space.Name, logged); err != nil {
						return err
					}
				}
				if i := slices.IndexFunc(logged.Ops, isSpecial); i >= 0 {
					return cannotRebuild("the log of %s has an op that no app can make, %q", space.Name, logged.Ops[i].Op)
				}
				h.Edits, h.Head = append(h.Edits, edit{cmp.Or(logged.Author, "server"), logged.Version, logged.Seen, logged.Ops}), logged.Position
			}
			more = page.Next != nil
		}
	}
	return nil
}

func cannotRebuild(format string, args ...any) error {
	return fmt.Errorf("%s, so the cluster cannot be rebuilt\n  fix: undo the change and make it in a new version, "+
		"or start from a new --dir", fmt.Sprintf(format, args...))
}

// settled returns a settlement as the ordinary writes that it led to. Its conflict will have another key in the new cluster.
func settled(ctx context.Context, client *admin.Client, catalog *schema.Catalog, space string, logged model.Logged) (model.Logged, error) {
	if catalog.Retired(logged.Version) {
		logged.Version = catalog.Head()
	}
	change, err := client.Change(ctx, space, logged.Position, logged.Version)
	logged.Ops, logged.Seen = nil, logged.Position-1
	for _, op := range change.Ops {
		logged.Ops = append(logged.Ops, op.NamedOp)
	}
	return logged, err
}

// isLeftOut reports whether an op is the server's own, and needless in the new cluster. There an expired record stays deleted,
// and the edits of a repaired one are merged with the amended lens.
func isLeftOut(op lens.NamedOp) bool { return op.Op == "purge" || op.Op == "repair" }

// isSpecial reports whether an op can be neither made again nor left out.
func isSpecial(op lens.NamedOp) bool {
	return !isLeftOut(op) && !slices.ContainsFunc([]lens.OpKind{lens.Create, lens.Update, lens.Delete, lens.Restore},
		func(kind lens.OpKind) bool { return kind.String() == op.Op })
}

// replay gives an empty cluster the unfinished catalog, and then every edit.
func (k *Keeper) replay(ctx context.Context) error {
	client := clientOf(k.cluster)
	catalog, err := schema.Replay(k.state.Unfinished)
	if err != nil {
		return err
	}
	f := fitter{catalog: catalog, left: map[string]int{}}
	if f.translator, err = lens.New(catalog); err != nil {
		return err
	}
	if err := k.restoreCatalog(ctx, client); err != nil {
		return err
	}
	if _, f.epoch, err = catalogOf(ctx, client); err != nil {
		return err
	}
	count := 0
	for name, h := range k.state.Spaces {
		if err := f.send(ctx, client, name, h.Edits); err != nil {
			return fmt.Errorf("making the edits of %s again: %w", name, err)
		}
		if err := k.uploadFiles(ctx, client, name, h.Edits); err != nil {
			return fmt.Errorf("uploading the files of %s again: %w", name, err)
		}
		page, err := client.Log(ctx, name, 0)
		if err != nil {
			return err
		}
		h.Head, count = page.Head, count+len(h.Edits)
	}
	fmt.Fprintf(k.notes, "  Edits made again: %d\n", count)
	for _, what := range slices.Sorted(maps.Keys(f.left)) {
		fmt.Fprintf(k.notes, "  Set aside until a draft has room for them: %s (%d)\n", what, f.left[what])
	}
	if k.state.Rules != "" {
		if _, err := client.PublishRules(ctx, model.File{Name: "rules", Source: k.state.Rules}); admin.IsFinal(err) {
			fmt.Fprintf(k.notes, "  WARNING: the rules no longer fit, so none are in force: %v\n", err)
		} else if err != nil {
			return err
		}
	}
	k.state.Epoch, k.state.Unfinished = f.epoch, nil
	return k.save()
}

// uploadFiles gives a space each file that its edits name. The bytes outlive the nodes' data, in the
// cluster's file store, but the rows that lead to them do not.
func (k *Keeper) uploadFiles(ctx context.Context, client *admin.Client, space string, edits []edit) error {
	hashes := map[string]bool{}
	schema.EachHash(fmt.Sprint(edits), func(hash string) { hashes[hash] = true })
	store := filepath.Join(k.dir, "files")
	for hash := range hashes {
		copies, _ := fs.Glob(os.DirFS(store), hash[:2]+"/"+hash+"-*/data") // the pattern is well-formed
		if len(copies) == 0 {
			continue // it has yet to arrive, or the text only looks like a hash
		}
		if err := client.UploadFile(ctx, space, hash, filepath.Join(store, copies[0])); admin.IsFinal(err) {
			fmt.Fprintf(k.notes, "  WARNING: %s no longer has the file %s: %v\n", space, hash, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// restoreCatalog restores a backup of the empty cluster, with another catalog in it. Unlike
// publishing, that keeps the cluster's id.
func (k *Keeper) restoreCatalog(ctx context.Context, client *admin.Client) error {
	dir, err := os.MkdirTemp("", "shapeshift-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	quiet := func(backup.Progress) {}
	if _, err := backup.Take(ctx, client, dir, quiet); err != nil {
		return err
	}
	empty, err := backup.Open(dir)
	if err != nil {
		return err
	}
	if _, err := client.AdoptFiles(ctx); err != nil { // from the cluster that this one replaces
		return err
	}
	// The edits are made again under new keys, so they would count twice if devices sent theirs too.
	empty.Catalog, empty.SetAside = k.state.Unfinished, true
	empty.KeepTokens = client.Token == "" // a cluster with no auth has revoked none
	return empty.Restore(ctx, client, quiet)
}

// send submits the edits of one space, each run of one writer's in a request.
func (f *fitter) send(ctx context.Context, client *admin.Client, space string, edits []edit) error {
	numbers := map[string]uint64{}
	for len(edits) > 0 {
		request := model.Edits{Version: f.caller(), Writer: edits[0].Writer}
		for size := 0; len(edits) > 0 && edits[0].Writer == request.Writer && len(request.Edits) < batchEdits && size < batchBytes; edits = edits[1:] {
			fitted := f.fit(edits[0])
			numbers[request.Writer]++
			fitted.Seq, size = numbers[request.Writer], size+len(fmt.Sprint(fitted.Ops))
			request.Edits = append(request.Edits, fitted)
		}
		verdicts, err := client.Submit(ctx, space, request)
		if err != nil {
			return err
		}
		for i, verdict := range verdicts {
			if verdict.Code != "" && len(request.Edits[i].Ops) > 0 {
				f.left["edits that are now rejected as "+string(verdict.Code)]++
			}
		}
	}
	return nil
}
