package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/release01"
	"github.com/shapeshift-sync/shapeshift/release01/raftlog"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
)

// An upgrade of a data directory takes three steps. Each is safe to repeat, and only the second decides which release can use it.
//
//  1. It writes each replica to the folder exportFolder as a part of a backup, and last of all an [export].
//  2. It changes the directory's label, after which release 0.1 refuses it.
//  3. It moves the old log and state into the folder oldFolder.
//
// The new cluster deletes both folders once it has every shard, since they may hold values that are later erased.
const (
	exportFolder = "upgrade"
	exportName   = "export.json"
	oldFolder    = "release-0.1"
)

// An export describes the parts that one node has written.
type export struct {
	Epoch   uint64 `json:"epoch"`
	Address string `json:"address"`
	// Map is the newest that the node had.
	Map raftlog.Map `json:"map"`
	// Positions has an entry for each group of which the node had a replica. Group 0 is the directory, and shard s is group s+1.
	Positions map[int]raftlog.Position `json:"positions"`
	// Ends has, for each of those shards, the hash from which the replica had handed its spaces over in a split.
	Ends []uint64 `json:"ends"`
	// Lists are the directory's.
	Lists map[string][][]byte `json:"lists,omitempty"`
}

// ErrUpgraded says that a directory needs no upgrade.
var ErrUpgraded = errors.New("it is already of this release")

// What an operator must do about a node that is not whole.
const mendAdvice = "Run `shapeshift upgrade --undo` on the nodes that you have upgraded, and start all with release 0.1, which mends this one " +
	"from the others. Upgrade them again once `shapeshift cluster status` says that the cluster is healthy. If no other node has the data, " +
	"restore a backup with this release"

var errRestoring = errors.New("a backup is being restored into it. Restore that backup with this release, into new data directories. " +
	"If the restore had finished, this node has missed its end. " + mendAdvice)

// IsDue reports whether a directory that is not in use is of release 0.1, or has an upgrade that was interrupted.
func IsDue(dir string) bool {
	d, err := cluster.OpenDirectory(dir)
	if err != nil {
		return false
	}
	defer d.Close()
	_, err = os.Stat(filepath.Join(dir, oldFolder))
	return d.Format() == release01.DiskFormat || d.IsUpgraded() && err != nil
}

// Directory upgrades the data directory of a stopped node of release 0.1. If it fails, that release can still use the directory.
func Directory(ctx context.Context, dir string, progress func(Report)) error {
	d, err := cluster.OpenDirectory(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	switch {
	case d.IsUpgraded():
	case d.Format() == cluster.DatedFormat:
		return ErrUpgraded
	case d.Format() != release01.DiskFormat:
		return fmt.Errorf("%s has format %d, and only format %d, of release 0.1, can be upgraded", dir, d.Format(), release01.DiskFormat)
	default:
		epoch, err := exportNode(ctx, dir, d.Address(), progress)
		if errors.Is(err, release01.ErrUnsound) {
			err = fmt.Errorf("%w\n%s", err, mendAdvice)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("%s is unchanged: %w", dir, err), os.RemoveAll(filepath.Join(dir, exportFolder)))
		} else if err := d.MarkUpgraded(epoch); err != nil {
			return err
		}
	}
	return setAside(dir)
}

func exportNode(ctx context.Context, dir, address string, progress func(Report)) (epoch uint64, err error) {
	out := filepath.Join(dir, exportFolder)
	if err := os.RemoveAll(out); err != nil {
		return 0, err
	}
	node, err := release01.OpenNode(dir, filepath.Join(out, "old"))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	e := export{Epoch: node.Epoch, Address: address, Map: node.Map, Positions: map[int]raftlog.Position{}, Ends: make([]uint64, slices.Max(append(node.Shards(), 0))+1), Lists: node.Lists}
	for group, log := range node.Log.Groups {
		e.Positions[group] = log.End()
	}
	_, err = convertShards(ctx, node.Shards(), node.Epoch, out, progress, func(shard int, f func(oldspace.Replica) error) error {
		return node.Read(shard, func(old oldspace.Replica) error {
			if e.Ends[shard] = old.End(); old.IsImporting() && shard < node.Map.FirstShards {
				return errRestoring
			}
			return f(old)
		})
	})
	if err != nil {
		return 0, err
	}
	return node.Epoch, backup.WriteDurably(filepath.Join(out, exportName), func(w io.Writer) error { return json.NewEncoder(w).Encode(e) })
}

// setAside takes the third step. The folder has its name only once it is whole, since a new node then makes a log and a state of its own.
func setAside(dir string) error {
	old := filepath.Join(dir, oldFolder)
	if _, err := os.Stat(old); err == nil {
		return nil
	} else if err := os.MkdirAll(old+partial, 0o700); err != nil {
		return err
	} else if err := moveFolders(dir, old+partial); err != nil {
		return err
	}
	return rename(old+partial, old)
}

const partial = ".partial"

func moveFolders(from, to string) error {
	for _, folder := range release01.NodeFolders {
		if err := rename(filepath.Join(from, folder), filepath.Join(to, folder)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// rename moves a folder durably.
func rename(from, to string) error {
	err := os.Rename(from, to)
	for _, path := range []string{to, from} {
		if err == nil {
			var parent *os.File
			if parent, err = os.Open(filepath.Dir(path)); err == nil {
				err = errors.Join(parent.Sync(), parent.Close())
			}
		}
	}
	return err
}

// Undo gives a directory back to release 0.1, unless its node has joined the new cluster.
func Undo(dir string) error {
	d, err := cluster.OpenDirectory(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	if d.Format() == release01.DiskFormat {
		return os.RemoveAll(filepath.Join(dir, exportFolder))
	} else if !d.IsUpgraded() {
		return fmt.Errorf("%s belongs to a cluster of this release, so it is too late to undo its upgrade: restore a backup with release 0.1", dir)
	}
	old := filepath.Join(dir, oldFolder)
	if _, err := os.Stat(old); err == nil {
		for _, folder := range release01.NodeFolders { // those of a node that has waited for its cluster
			if err := os.RemoveAll(filepath.Join(dir, folder)); err != nil {
				return err
			}
		}
		if err := rename(old, old+partial); err != nil {
			return err
		}
	}
	if err := moveFolders(old+partial, dir); err != nil {
		return err
	} else if err := d.UnmarkUpgraded(); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(old+partial), os.RemoveAll(filepath.Join(dir, exportFolder)))
}
