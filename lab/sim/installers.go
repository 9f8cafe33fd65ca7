package sim

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/lab/simshard"
)

// installers are real shards in a real store, which install transactions.
type installers struct {
	*simshard.Store
	world *world
}

func openInstallers(w *world, disk vfs.FS) machines {
	store, err := simshard.Open(stateDir, disk)
	w.check(err)
	return installers{store, w}
}

func (installers) command(_, number uint64) []byte {
	return sure(simshard.Command(translator().Catalog(), number))
}

func (s installers) count(a *cluster.Applier, generation, _ uint64) (uint64, error) {
	answer, err := a.Query(generation, sure(simshard.Question()))
	if err != nil {
		return 0, err
	}
	count, err := simshard.Count(answer)
	s.world.check(err)
	return count, nil
}

func (installers) spoil(uint64) {}
