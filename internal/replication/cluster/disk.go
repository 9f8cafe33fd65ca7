package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/wal"
)

// DiskFormat numbers the layout of the data directory and of everything in it, the Machines' commands
// and state too. A directory of any other format is refused.
const DiskFormat = 19

// DatedFormat is the format of the core in which leaders decide, and epochs are named by their times.
const DatedFormat = 20

// What the data directory holds.
const (
	stateDir      = "state"         // the Machines' own
	labelFile     = "NODE"          // whose directory this is
	mirrorFile    = "LISTS"         // the mirror of the directory's lists
	lockFile      = "LOCK"          // held while a node runs
	logDir        = "log"           // Raft logs, the map and the directory's state
	damagedLogDir = "log.damaged"   // the last log that could not be read, kept for inspection
	abandonedDir  = "log.abandoned" // the entries of logs that a recovery gave up
)

// How much room the disk has.
const (
	roomy = iota
	low   // the node takes no proposals and no new replicas, and hands over what it leads
	full  // it also takes no entries from other leaders
)

const (
	// The disk is low with less free than reserveBytes, or than one part in reserveShare if that is
	// less. It is full with half of that.
	reserveBytes = 1 << 30
	reserveShare = 5
	roomInterval = 250 * time.Millisecond
)

// A label says whose a data directory is. It is a line of JSON, then a line with its CRC-32.
// Later formats keep that much, so that this one can refuse them.
type label struct {
	Format  int    `json:"format"`
	Epoch   uint64 `json:"epoch"`
	Address string `json:"address"`
	// Replicas is the cluster's. The flags say only how many it would be founded with.
	Replicas int `json:"replicas,omitempty"`
	// Inherits and Former are set from an upgrade until the node has a cluster. They are the old cluster's epoch, and the old label.
	Inherits uint64 `json:"inherits,omitempty"`
	Former   *label `json:"former,omitempty"`
	// used is set if there is a label at all, even a damaged one, unless it is that of an upgrade.
	used bool
}

func sealed(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

// loadLabel reads the label. A damaged one has no format.
func loadLabel(c Config) (label, error) {
	file, err := c.FS.Open(c.path(labelFile))
	if errors.Is(err, fs.ErrNotExist) {
		return label{}, nil
	} else if err != nil {
		return label{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil && !errors.Is(err, syscall.EIO) { // a lost sector is damage like any other
		return label{}, err
	}
	var l label
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.Equal(content, sealed(line)) || json.Unmarshal(line, &l) != nil {
		return label{used: true}, nil // it is written again from the map
	}
	l.used = l.Inherits == 0
	return l, nil
}

// readLabel reads the label, and refuses a directory that this node must not use.
func readLabel(c Config) (label, error) {
	l, err := loadLabel(c)
	switch {
	case err != nil || l == label{used: l.used}:
		return l, err
	case l.Format == DiskFormat && c.Format == DatedFormat:
		return l, fmt.Errorf("%s holds data of release 0.1. Stop every node of its cluster, and run `shapeshift upgrade %[1]s` on each", c.Dir)
	case l.Format != c.Format:
		return l, fmt.Errorf("%s has format %d, and this version reads only format %d", c.Dir, l.Format, c.Format)
	case l.Address == c.Advertise:
		return l, nil
	case l.Address == peer.LocalAddress && c.founder() && c.Replicas > 1:
		return l, nil // it is to be widened
	case l.Address == peer.LocalAddress:
		return l, fmt.Errorf("%s belongs to a single node. To become a cluster it must be one of the seeds, "+
			"and have more than one replica", c.Dir)
	}
	return l, fmt.Errorf("%s belongs to the cluster node %s, not to %s", c.Dir, l.Address, c.Advertise)
}

// onlyCopy reports whether no other node has what the directory holds. Without a sound label it goes by the flags.
func (l label) onlyCopy(c Config) bool {
	if l.Replicas != 0 {
		return l.Replicas == 1
	}
	return c.Replicas == 1 && c.founder() || l.Address == peer.LocalAddress
}

// HoldsOnlyCopy reports whether no other node could refill the data directory.
func HoldsOnlyCopy(config Config) (bool, error) {
	config, err := config.complete()
	if err != nil {
		return false, err
	}
	l, err := readLabel(config)
	return l.onlyCopy(config), err
}

// HasJoined reports whether a data directory belongs to a node that has had seeds, and so will found nothing.
func HasJoined(dir string) bool {
	l, err := loadLabel(Config{Dir: dir, FS: vfs.Default})
	return err == nil && l.used && l.Address != peer.LocalAddress
}

func writeLabel(c Config, l label) error {
	line, err := json.Marshal(l)
	if err != nil {
		return err
	}
	if err := writeFile(c.FS, c.path(labelFile), sealed(line)); err != nil {
		return err
	}
	return syncDir(c.FS, c.FS.PathDir(c.Dir))
}

// writeFile replaces a file atomically and durably.
func writeFile(files vfs.FS, path string, content []byte) error {
	draft := path + ".new"
	file, err := files.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := files.Rename(draft, path); err != nil {
		return err
	}
	return syncDir(files, files.PathDir(path))
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Check refuses a data directory of another format, of another node, or of a cluster other than
// the one that the seeds now form. It changes nothing, so call it before opening Dir/state.
func Check(config Config) error {
	config, err := config.complete()
	if err != nil {
		return err
	}
	l, err := readLabel(config)
	if err != nil {
		return err
	}
	guest, err := peer.Listen(peer.Config{
		Advertise: fmt.Sprintf("guest-%x", rand.Uint64()), TLS: config.TLS, Dial: config.Dial, Protocols: config.Protocols,
	})
	if err != nil {
		return err
	}
	defer guest.Close()
	return refuseForeign(context.Background(), config, guest, l.Epoch)
}

func lockDirectory(c Config) (io.Closer, error) {
	if err := c.FS.MkdirAll(c.Dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := c.FS.Lock(c.path(lockFile))
	if err != nil {
		return nil, fmt.Errorf("%s is in use by another node: %w", c.Dir, err)
	}
	return lock, nil
}

// openLog reads the log. A damaged one is put aside if other nodes can refill a new one. One that has only lost its
// end is an old copy like any other, and the fence deals with that.
func (n *Node) openLog() (*wal.Log, error) {
	c := n.config
	segmentBytes, onlyCopy := c.TrimBytes/2, n.founding.get().onlyCopy(c)
	log, err := wal.Open(c.FS, c.path(logDir), segmentBytes)
	if err == nil && log.Shortened() != nil {
		if m, _ := storedMap(log); onlyCopy || m != nil && m.Replicas == 1 && !n.outgrows(m) {
			return nil, errors.Join(fmt.Errorf("%w, and there is no other copy: restore a backup", log.Shortened()), log.Close())
		}
		n.logger.Error("the log may have lost its end, which other nodes will make up", "reason", log.Shortened())
	}
	if !errors.Is(err, wal.ErrDamaged) || onlyCopy {
		return log, err
	}
	n.logger.Error("putting the log aside, to rebuild it from other nodes", "reason", err)
	if err := c.FS.RemoveAll(c.path(damagedLogDir)); err != nil {
		return nil, err
	}
	if err := c.FS.Rename(c.path(logDir), c.path(damagedLogDir)); err != nil {
		return nil, err
	}
	return wal.Open(c.FS, c.path(logDir), segmentBytes)
}

// watchRoom stops writes while there is still room, since running out holds up reads and votes too.
func (n *Node) watchRoom() {
	for pause.For(n.ctx, roomInterval) {
		n.measureRoom()
	}
}

// Reserve returns how much of a disk must be free for a node to take proposals.
func Reserve(totalBytes uint64) uint64 { return min(reserveBytes, totalBytes/reserveShare) }

type reserveKey struct{}

// WithReserve lets [Node.ProposeHere] use the first half of the disk's reserve. It is for the few proposals that end what has been begun.
func WithReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveKey{}, true)
}

// HasReserve reports whether a context comes from [WithReserve].
func HasReserve(ctx context.Context) bool { return ctx.Value(reserveKey{}) != nil }

func (n *Node) hasRoomFor(proposing context.Context) bool {
	room := n.room.Load()
	return room == roomy || room == low && HasReserve(proposing)
}

func (n *Node) measureRoom() {
	usage, err := n.config.FS.GetDiskUsage(n.config.Dir)
	if err != nil {
		return // not every file system can tell
	}
	n.noteRoom(usage.AvailBytes)
	room := int32(roomy)
	if reserve := Reserve(usage.TotalBytes); usage.AvailBytes < reserve/2 {
		room = full
	} else if usage.AvailBytes < reserve {
		room = low
	}
	if was := n.room.Swap(room); (was == roomy) != (room == roomy) {
		n.logger.Warn("free disk space changed", "free_bytes", usage.AvailBytes, "taking_writes", room == roomy)
		n.news.raise()
	}
}
