package cluster

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An upgrade from [DiskFormat] to [DatedFormat] empties each data directory, and leaves a label that names the old cluster's epoch.
// Seeds that all have such a label found a new cluster, which begins in that epoch. So its callers' cursors stay valid.

// A Directory is the data directory of a stopped node, which nobody else can use until it is closed.
type Directory struct {
	io.Closer
	config Config
	label  label
}

// OpenDirectory locks a data directory of any format.
func OpenDirectory(dir string) (*Directory, error) {
	d := &Directory{config: Config{Dir: dir, FS: vfs.Default}}
	if _, err := d.config.FS.Stat(d.config.path(labelFile)); err != nil {
		return nil, fmt.Errorf("%s is not a node's data directory: %w", dir, err)
	}
	var err error
	if d.Closer, err = lockDirectory(d.config); err != nil {
		return nil, err
	}
	if d.label, err = loadLabel(d.config); err == nil && d.label.Format == 0 {
		err = fmt.Errorf("%s is damaged", d.config.path(labelFile))
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Format returns the number in the directory's label.
func (d *Directory) Format() int { return d.label.Format }

// Address returns that of the directory's node.
func (d *Directory) Address() string { return d.label.Address }

// IsUpgraded reports whether the directory has had [Directory.MarkUpgraded], and has joined no cluster since.
func (d *Directory) IsUpgraded() bool { return d.label.Former != nil }

// MarkUpgraded makes the directory one of [DatedFormat] that may found a cluster in an epoch. Its old log and state must be out
// of the way before a node starts on it.
func (d *Directory) MarkUpgraded(epoch uint64) error {
	return d.relabel(label{Format: DatedFormat, Address: d.label.Address, Inherits: epoch, Former: new(d.label)})
}

// UnmarkUpgraded undoes MarkUpgraded.
func (d *Directory) UnmarkUpgraded() error { return d.relabel(*d.label.Former) }

func (d *Directory) relabel(l label) error {
	d.label = l
	return writeLabel(d.config, l)
}

// dropOtherHeirs removes the greetings of the nodes with which this one must not found a cluster, or whose cluster it must not
// join, because they do not inherit the same epoch. It says why of one of them.
func dropOtherHeirs(greetings map[string]greeting, inherits uint64) (why string) {
	for addr, g := range greetings {
		if g.Empty && g.Inherits != inherits || g.Map != nil && inherits != 0 && g.Map.Inherited != inherits {
			why = addr + " and this node have not both been upgraded from one cluster. Run `shapeshift upgrade` on each of its nodes"
			delete(greetings, addr)
		}
	}
	return why
}
