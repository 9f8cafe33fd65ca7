package release01

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/release01/raftlog"
	"github.com/shapeshift-sync/shapeshift/release01/space"
)

// NodeFolders are the folders of a data directory that hold a node's replicas, or may.
var NodeFolders = []string{"log", "state", "log.damaged", "log.abandoned", "state.damaged"}

// ErrUnsound marks a failure to read a node, which release 0.1 mends from the other nodes.
var ErrUnsound = errors.New("the node is damaged, or was being refilled")

// A Node is a stopped node, with a scratch copy of its state. Its shards may be read at once.
type Node struct {
	raftlog.Cluster
	Log *raftlog.Log

	store   *space.Store
	scratch string
}

// OpenNode opens a data directory. It copies the state to the new directory scratch, which is on the same disk.
func OpenNode(dir, scratch string) (n *Node, err error) {
	n = &Node{scratch: scratch}
	if err := copyFolder(filepath.Join(dir, "state"), scratch); err != nil {
		return nil, err
	}
	if n.Log, err = raftlog.Open(filepath.Join(dir, "log")); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsound, err)
	}
	if n.Cluster, err = n.Log.Cluster(); err == nil {
		n.store, err = space.Open(scratch)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrUnsound, err), n.Log.Close())
	}
	return n, nil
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
func (n *Node) Shards() (shards []int) {
	for _, group := range slices.Sorted(maps.Keys(n.Log.Groups)) {
		if group != raftlog.Directory {
			shards = append(shards, group-1)
		}
	}
	return shards
}

// Read applies all of a shard's Raft log, committed or not, as the replica would have if it had been elected. It then calls f.
func (n *Node) Read(shard int, f func(space.Replica) error) error {
	replica, err := n.store.Replica(uint32(shard), nil)
	if err == nil {
		defer replica.Close()
		err = n.Log.Groups[shard+1].Replay(replica.Applied(), replica.Apply)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsound, err)
	}
	return f(replica)
}

// Close removes the copy.
func (n *Node) Close() error {
	return errors.Join(n.store.Close(), n.Log.Close(), os.RemoveAll(n.scratch))
}
