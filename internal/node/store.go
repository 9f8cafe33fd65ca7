package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
	"github.com/shapeshift-sync/shapeshift/internal/services/scrub"
	"github.com/shapeshift-sync/shapeshift/internal/shard/feed"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// openStore opens the state store. One that is damaged is set aside, if there are other nodes to
// fill it again. It is not deleted, since their copies may be bad too.
func openStore(config Config, events *observer, shared *budget.Node) (*machine.Store, error) {
	fs, logger := config.Cluster.FS, config.Cluster.Logger
	settings := machine.Config{
		Dir: fs.PathJoin(config.Cluster.Dir, "state"), FS: fs,
		LogBytes: config.LogBytes, HistoryBytes: config.HistoryBytes,
		CacheBytes: config.CacheBytes, ScopeBytes: config.ScopeBytes, EraseWithin: config.EraseWithin,
		ScratchDir: config.Cluster.Dir, ScratchBytes: scratchPerMemo * int64(cmp.Or(config.MemoBytes, lead.DefaultMemoBytes)),
		Reads:  slices.Concat(routing.Reads, files.Reads, erasure.Reads, check.Reads, presence.Reads, scrub.Reads, reads.All()),
		Budget: shared, Observer: events, Logger: logger,
	}
	store, err := machine.Open(settings)
	if errors.Is(err, syscall.EAGAIN) { // from the store's lock
		return nil, fmt.Errorf("%s is in use by another process: %w", settings.Dir, err)
	} else if !errors.Is(err, cluster.ErrCorrupt) {
		return store, err
	}
	if only, unknown := cluster.HoldsOnlyCopy(config.Cluster); unknown != nil {
		return nil, unknown
	} else if only {
		return nil, fmt.Errorf("%s is damaged, and no other node has a copy; restore from a backup: %w", settings.Dir, err)
	}
	kept := settings.Dir + ".damaged"
	logger.Error("the state store is damaged; refilling it from the other nodes", "error", err, "kept", kept)
	if err := errors.Join(fs.RemoveAll(kept), fs.Rename(settings.Dir, kept)); err != nil {
		return nil, err
	}
	return machine.Open(settings)
}

// replicas implements [feed.Replicas].
type replicas struct {
	*cluster.Node
	*machine.Store
}

// maxCorruptReports bounds the reports of damage that wait to be acted on. One that is dropped
// comes again the next time that the block is read.
const maxCorruptReports = 1024

// An observer passes on what happens in the store. It implements [machine.Observer].
type observer struct {
	*feed.Source
	catalog *routing.Catalog
	corrupt chan uint32
}

func (o *observer) Evolved(t *lens.Translator) { o.catalog.Offer(t) }

func (o *observer) Corrupt(shard uint32) {
	select {
	case o.corrupt <- shard:
	default:
	}
}

func (o *observer) rebuildCorrupt(ctx context.Context, member *cluster.Node, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case shard := <-o.corrupt:
			if err := member.Rebuild(shard); err != nil {
				logger.Error("a damaged replica cannot be rebuilt", "shard", shard, "error", err)
			}
		}
	}
}
