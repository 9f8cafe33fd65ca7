package erasure

import (
	"context"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	// compactShare is how often a node looks for spaces to compact, as a share of [Config.Within].
	compactShare = 60
	// For more than fewSpaces, it is quicker to compact the whole shard.
	fewSpaces = 16
)

// compacted is what a node knows that it has compacted of one replica: by space, the count of its rewrites. It is only in memory, so a
// node that starts compacts every space that has had an erasure. That costs little where it was done before.
type compacted struct {
	loading  uint64
	rewrites map[string]uint64
}

// Compact rids this node's tables and its cache of the values that erasures have replaced, until ctx ends.
func (e *Eraser) Compact(ctx context.Context) {
	for done := map[uint32]compacted{}; pause.For(ctx, max(e.Within/compactShare, rest)); {
		for shard := range uint32(e.Shards.Count()) {
			replica := e.Leader.Replica(shard)
			facts := replica.Facts()
			if facts == nil || facts.Importing {
				continue
			} else if done[shard].loading != facts.Loading || done[shard].rewrites == nil {
				done[shard] = compacted{facts.Loading, map[string]uint64{}}
			}
			if err := compact(ctx, replica, done[shard].rewrites); err != nil && ctx.Err() == nil {
				e.Logger.Warn("erased values stay in the store's files until the next try", "shard", shard, "error", err)
			}
		}
	}
}

func compact(ctx context.Context, replica *space.Replica, done map[string]uint64) error {
	due := map[string]uint64{}
	err := replica.Read(func(r *space.Reader) error {
		for name := range r.SpacesWith(erase.StateRows) {
			if rewrites := erase.ReadState(r.Space(name)).Rewrites; rewrites != done[name] {
				due[name] = rewrites
			}
		}
		return nil
	})
	if err == nil && len(due) > fewSpaces {
		err = replica.Shard.CompactFrom(ctx, 0)
	}
	for name, rewrites := range due {
		if replica.Cache.Forget(name); err == nil && len(due) <= fewSpaces {
			err = replica.Shard.CompactSpace(ctx, name)
		}
		if err == nil {
			done[name] = rewrites
		}
	}
	return err
}
