package release01

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/release01/space"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/directory"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/internal/replication/wal"
)

// NodeFolders are the folders of a data directory that hold a node's replicas, or may.
var NodeFolders = []string{"log", "state", "log.damaged", "log.abandoned", "state.damaged"}

// A Position is where a Raft log ends. Of a group's replicas, the one with the highest term, and then index, could have won an
// election. So it has every entry that was acknowledged.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// A Node is a scratch copy of a stopped node.
type Node struct {
	// Epoch is the cluster's present one.
	Epoch uint64
	// Map is the newest that the node knows of.
	Map *placement.Map
	// Positions has an entry for each group of which the node has a replica. Shard s is group s+1.
	Positions map[int]Position
	// Lists are the directory's, if the node has a replica of that.
	Lists map[string][][]byte

	log     *wal.Log
	store   *space.Store
	scratch string
}

// OpenNode copies a data directory to the new directory scratch, which is on the same disk, and opens the copy.
func OpenNode(dir, scratch string) (_ *Node, err error) {
	n := &Node{scratch: scratch, Positions: map[int]Position{}}
	defer func() {
		if err != nil {
			err = errors.Join(err, n.Close())
		}
	}()
	for _, folder := range []string{"log", "state"} {
		if err := copyFolder(filepath.Join(dir, folder), filepath.Join(scratch, folder)); err != nil {
			return nil, err
		}
	}
	const segmentBytes = 1 << 30
	if n.log, err = wal.Open(vfs.Default, filepath.Join(scratch, "log"), segmentBytes); err != nil {
		return nil, err
	} else if err := n.log.Shortened(); err != nil {
		return nil, err
	}
	var state directory.State
	if n.Map, n.Epoch, state, err = cluster.StoredIn(n.log); err != nil {
		return nil, err
	}
	for group, stored := range n.log.Stored() {
		at := Position{stored.Base.Term, stored.Last}
		if len(stored.Terms) > 0 {
			at.Term = stored.Terms[len(stored.Terms)-1].Term
		}
		n.Positions[int(group)] = at
	}
	if _, ok := n.Positions[placement.Directory]; ok {
		err = n.drain(placement.Directory, state.Applied, func(entries []cluster.Entry) error {
			for _, e := range entries {
				if c := new(directory.Command); json.Unmarshal(e.Command, c) == nil {
					state.Apply(*c)
				}
			}
			return nil
		})
	}
	if n.Lists = state.Lists; state.Map != nil && state.Map.Revision > n.Map.Revision {
		n.Map = state.Map
	}
	if err == nil && n.Map.Splitting() {
		err = errors.New("a split is under way")
	}
	if err == nil {
		n.store, err = openStore(filepath.Join(scratch, "state"))
	}
	return n, err
}

// copyFolder links the tables, which never change, and copies the other files.
func copyFolder(from, to string) error {
	entries, err := os.ReadDir(from)
	if err == nil {
		err = os.MkdirAll(to, 0o700)
	}
	for _, entry := range entries {
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		if err != nil || entry.Type()&fs.ModeDir != 0 {
			continue
		} else if strings.HasSuffix(source, ".sst") {
			err = vfs.LinkOrCopy(vfs.Default, source, target)
		} else {
			err = vfs.Copy(vfs.Default, source, target)
		}
	}
	return err
}

// Shards returns those of which the node has replicas, in order.
func (n *Node) Shards() (shards []uint32) {
	for _, group := range slices.Sorted(maps.Keys(n.Positions)) {
		if group != placement.Directory {
			shards = append(shards, uint32(group-1))
		}
	}
	return shards
}

// Read applies all of a shard's Raft log, committed or not, as the replica would have if it had been elected. It then calls f.
func (n *Node) Read(shard uint32, f func(Shard) error) error {
	replica, applied, err := n.store.Export(shard, nil)
	if err != nil {
		return err
	}
	if err = n.drain(uint64(shard)+1, applied, replica.Apply); err == nil {
		err = read(replica, f)
	}
	return errors.Join(err, replica.Close())
}

func (n *Node) drain(group, applied uint64, apply func([]cluster.Entry) error) error {
	const batchBytes = 2 << 20
	stored := n.log.Stored()[group]
	if applied < stored.Base.Applied || applied > stored.Last || stored.Head.Overruled {
		return fmt.Errorf("the replica of group %d is damaged, or is being refilled: its state does not follow its log", group)
	}
	for next := max(applied, stored.Base.Index) + 1; next <= stored.Last; {
		var commands []cluster.Entry
		for _, entry := range n.log.Entries(group, next, stored.Last+1, batchBytes) {
			if next++; entry.Type == replica.EntryCommand {
				commands = append(commands, cluster.Entry{Index: entry.Index, Command: entry.Data})
			}
		}
		if err := n.log.Err(); err != nil {
			return err
		} else if commands == nil {
			continue
		} else if err := apply(commands); err != nil {
			return err
		}
	}
	return nil
}

// Close removes the copy.
func (n *Node) Close() (err error) {
	if n.store != nil {
		err = n.store.Close()
	}
	if n.log != nil {
		err = errors.Join(err, n.log.Close())
	}
	return errors.Join(err, os.RemoveAll(n.scratch))
}
