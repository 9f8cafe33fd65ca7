// Package release01 reads what release 0.1 stored: a backup, or the data directory of a stopped node. It changes neither, and uses no
// network. It is the only way to that release's code, and only the upgrade imports it.
package release01

import (
	"errors"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/space"
)

// The formats of its backups and of its data directories.
const (
	BackupFormat = 18
	DiskFormat   = 19
)

// A Shard is one shard with nothing left to apply. It is valid only during the call that is given it.
type Shard struct {
	*space.Reader
	kinds map[string][]byte
}

// Names returns every space that has any row, in order.
func (s Shard) Names() []string { return slices.Sorted(maps.Keys(s.kinds)) }

// Obstacle names something in a space that cannot be exported, or returns "".
func (s Shard) Obstacle(name string) string { return s.Space(name).Unexported(s.kinds[name]) }

// Devices returns the last sighting of each device that the shard keeps.
func (s Shard) Devices() []space.Sighting { return slices.Collect(s.Sightings(space.Sighting{})) }

// ReadPart calls f with the shard in one part of a backup. It works in the directory scratch, which it makes and removes.
func (b *Backup) ReadPart(shard uint32, scratch string, f func(Shard) error) (err error) {
	store, err := openStore(scratch)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close(), os.RemoveAll(scratch)) }()
	return b.unpack(int(shard), func(part io.Reader) error {
		replica, _, err := store.Export(shard, part)
		if err != nil {
			return err
		}
		return errors.Join(read(replica, f), replica.Close())
	})
}

// openStore opens a store that trims no log, and that stops at a fault of its own, where a node would refuse the entry.
func openStore(dir string) (*space.Store, error) {
	return space.Open(space.Config{Dir: dir, Stepped: true, Uncontained: true, LogBytes: math.MaxInt64, HistoryBytes: math.MaxInt64, Observer: unobserved{}})
}

func read(replica space.Export, f func(Shard) error) error {
	return replica.Read(func(r *space.Reader, kinds map[string][]byte) error { return f(Shard{r, kinds}) })
}

type unobserved struct{}

func (unobserved) Appended(uint32, string, []byte) {}
func (unobserved) Skipped(uint32)                  {}
func (unobserved) Evolved(*lens.Translator)        {}
func (unobserved) Corrupt(uint32)                  {}
