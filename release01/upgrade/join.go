package upgrade

import (
	"cmp"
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
	"strings"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/release01/raftlog"
)

const (
	// exportsList is the directory's list of the nodes' exports, without their lists.
	exportsList = "upgrade"
	// These two of the old directory's lists are not copied as they are.
	oldCatalogList, oldRestoreList = "catalog", "restore"

	retryPause = 200 * time.Millisecond
)

// Pending is the export in a node's data directory, which the new cluster has yet to take in.
//
// Each node lists where its old logs ended. Once every old node has, each restores the groups for which it has the best export.
// Every step can be repeated, so a node that is killed goes on when it starts again.
type Pending struct {
	export
	dir     string
	waiting atomic.Pointer[error]
}

// Find returns the export in a data directory whose label is of this release, or nil if there is none.
func Find(dir string) (*Pending, error) {
	p := &Pending{dir: dir}
	encoded, err := os.ReadFile(filepath.Join(dir, exportFolder, exportName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &p.export)
	}
	if err != nil {
		return nil, fmt.Errorf("the upgrade of %s cannot be read: %w", dir, err)
	} else if _, err := os.Stat(filepath.Join(dir, oldFolder)); err != nil {
		return nil, fmt.Errorf("the upgrade of %s was interrupted: run `shapeshift upgrade %[1]s` again", dir)
	}
	p.waiting.Store(new(errors.New("the node is upgrading from release 0.1")))
	return p, nil
}

// Ready returns nil once the cluster has all the old data, and otherwise what it is waiting for. The receiver may be nil.
func (p *Pending) Ready() error {
	if p == nil {
		return nil
	}
	return *p.waiting.Load()
}

// Join does the node's part, waits for the others', and then deletes the old files. The node must be formed, and do nothing else meanwhile.
func (p *Pending) Join(ctx context.Context, member *cluster.Node, shards *routing.Client) error {
	if member.Epochs()[0] != p.Epoch {
		return fmt.Errorf("%s has been upgraded, and its node has joined another cluster than the one that it was upgraded for", p.dir)
	}
	for {
		err := p.advance(ctx, member, shards)
		if err == nil {
			break
		} else if errors.Is(err, routing.ErrOccupied) {
			return fmt.Errorf("the upgrade cannot go on, and %s keeps the old data: %w", p.dir, err)
		} else if p.waiting.Store(new(fmt.Errorf("the node is upgrading from release 0.1: %w", err))); !pause.For(ctx, retryPause) {
			return ctx.Err()
		}
	}
	for _, remove := range []string{filepath.Join(oldFolder, "*"), filepath.Join(exportFolder, "shard-*"), exportFolder, oldFolder} {
		paths, _ := fs.Glob(os.DirFS(p.dir), remove) // the pattern is sound
		for _, path := range paths {
			if err := os.RemoveAll(filepath.Join(p.dir, path)); err != nil {
				return err
			}
		}
	}
	p.waiting.Store(new(error))
	return nil
}

// advance takes every step that it can, and returns nil once the restore has finished.
func (p *Pending) advance(ctx context.Context, member *cluster.Node, shards *routing.Client) error {
	if done, err := shards.Restored(ctx); err != nil || done.Finished {
		return err
	}
	exports, err := p.exchange(ctx, member)
	if err != nil {
		return err
	}
	exports, parts, err := members(exports)
	if err != nil {
		return err
	}
	id := fmt.Sprint("upgrade-", p.Epoch)
	state, err := shards.BeginRestore(ctx, id, parts)
	var own []int
	for shard := range parts {
		if !slices.Contains(state.Imported, shard) && best(exports, shard+1).Address == p.Address {
			own = append(own, shard)
		}
	}
	if err == nil {
		err = each(ctx, own, shardsAtOnce, "shard", func(ctx context.Context, shard int) error {
			return restorePart(ctx, shards, id, shard, backup.PartPath(filepath.Join(p.dir, exportFolder), shard))
		})
	}
	if err != nil {
		return err
	} else if best(exports, raftlog.Directory).Address != p.Address {
		return errors.New("it is waiting for the other nodes to restore their shards")
	}
	return p.finish(ctx, member, shards, id)
}

// exchange lists the node's export, and returns all that are listed.
func (p *Pending) exchange(ctx context.Context, member *cluster.Node) ([]export, error) {
	items, err := member.List(ctx, exportsList, 0)
	exports := make([]export, len(items))
	for i, item := range items {
		err = errors.Join(err, json.Unmarshal(item, &exports[i]))
	}
	if err != nil || slices.ContainsFunc(exports, func(e export) bool { return e.Address == p.Address }) {
		return exports, err
	}
	own := p.export
	own.Lists = nil
	item, err := json.Marshal(own)
	if err == nil {
		err = member.Append(ctx, exportsList, uint64(len(items)), item)
	}
	return append(exports, own), err
}

// best returns the export whose replica of a group had the highest term, and then index. Among equals, the groups are spread over the nodes.
func best(exports []export, group int) export {
	exports = slices.DeleteFunc(slices.Clone(exports), func(e export) bool {
		_, has := e.Positions[group]
		return !has
	})
	order := func(a, b export) int {
		return cmp.Or(cmp.Compare(a.Positions[group].Term, b.Positions[group].Term), cmp.Compare(a.Positions[group].Index, b.Positions[group].Index))
	}
	if len(exports) == 0 {
		return export{}
	}
	highest := slices.MaxFunc(exports, order)
	exports = slices.DeleteFunc(exports, func(e export) bool { return order(e, highest) < 0 })
	return exports[group%len(exports)]
}

// members returns the exports of the old cluster's nodes, in order of address, and how many shards it had. Any other node had left
// it, and may be listed at any time, so it must play no part in a choice on which all have to agree.
func members(exports []export) (own []export, shards int, _ error) {
	newest := slices.MaxFunc(exports, func(a, b export) int { return cmp.Compare(a.Map.Revision, b.Map.Revision) }).Map
	var absent []string
	for _, node := range newest.Nodes {
		if i := slices.IndexFunc(exports, func(e export) bool { return e.Address == node.Address }); i >= 0 {
			own = append(own, exports[i])
		} else {
			absent = append(absent, node.Address)
		}
	}
	if absent != nil {
		return nil, 0, fmt.Errorf("it is waiting for %s to be upgraded and started", strings.Join(absent, ", "))
	}
	// A shard that is being split has everything until it hands its upper half over, and by then the new one has all of that.
	shards = len(newest.Groups) - 1
	if last := newest.Groups[shards]; last.Parent != raftlog.Directory {
		if parent := best(own, last.Parent); parent.Address != "" && parent.Ends[last.Parent-1] > last.Start {
			shards--
		}
	}
	for group := range shards + 1 {
		if best(own, group).Address == "" {
			return nil, 0, fmt.Errorf("no node had a replica of group %d: restore a backup", group)
		}
	}
	return own, shards, nil
}

func restorePart(ctx context.Context, shards *routing.Client, id string, part int, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return routing.Unpack(file, func(r io.Reader) error { return shards.RestorePart(ctx, id, part, r) })
}

// finish brings in the old directory's lists, and opens the shards. It fails until every part is in.
func (p *Pending) finish(ctx context.Context, member *cluster.Node, shards *routing.Client, id string) error {
	entries := make([]schema.Entry, len(p.Lists[oldCatalogList]))
	for i, item := range p.Lists[oldCatalogList] {
		if err := json.Unmarshal(item, &entries[i]); err != nil {
			return err
		}
	}
	catalog, err := schema.Replay(entries)
	if err != nil {
		return err
	}
	t, err := lens.New(catalog)
	if err != nil {
		return err
	}
	return shards.FinishRestore(ctx, id, t, decide.SetAside{}, false, func() error {
		for _, name := range slices.Sorted(maps.Keys(p.Lists)) {
			for i := 0; i < len(p.Lists[name]) && name != oldCatalogList && name != oldRestoreList; i++ {
				if err := member.Append(ctx, name, uint64(i), p.Lists[name][i]); err != nil {
					return fmt.Errorf("the list %q: %w", name, err)
				}
			}
		}
		return nil
	})
}
