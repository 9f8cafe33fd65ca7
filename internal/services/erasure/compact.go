package erasure

import (
	"context"
	"time"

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

// Compact rids this node's tables and its cache of the values that erasures have replaced, until ctx ends. It also tells
// the cluster for how long there has been no erasure, since the write-ahead log of that time may be kept.
func (e *Eraser) Compact(ctx context.Context) {
	var quietSince time.Time
	for done, shards := map[uint32]compacted{}, 0; pause.For(ctx, max(e.Within/compactShare, rest)); {
		began := time.Now()
		isQuiet := e.Shards.Count() == shards // a split takes spaces to where this node may not see their erasures
		shards = e.Shards.Count()
		for shard := range uint32(shards) {
			isQuiet = e.compactShard(ctx, shard, done) && isQuiet
		}
		if !isQuiet {
			quietSince = time.Now()
		}
		e.Cluster.VouchForLog(quietSince, began)
	}
}

// compactShard reports whether the node's replica, if it has one, is known to have had no erasure since the last call.
func (e *Eraser) compactShard(ctx context.Context, shard uint32, done map[uint32]compacted) (isQuiet bool) {
	replica := e.Leader.Replica(shard)
	facts := replica.Facts()
	last, wasHere := done[shard]
	if facts == nil || facts.Importing {
		delete(done, shard)
		return facts == nil && !wasHere
	}
	isSame := wasHere && last.loading == facts.Loading
	if !isSame {
		done[shard] = compacted{facts.Loading, map[string]uint64{}}
	}
	spaces, err := compact(ctx, replica, done[shard].rewrites)
	if err != nil && ctx.Err() == nil {
		e.Logger.Warn("erased values stay in the store's files until the next try", "shard", shard, "error", err)
	}
	return isSame && spaces == 0 && err == nil
}

// compact returns how many spaces have had erased values replaced.
func compact(ctx context.Context, replica *space.Replica, done map[string]uint64) (spaces int, _ error) {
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
	return len(due), err
}
