package erasure

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

// A shard that changes faster than it can be copied to another node holds its edits back. What an erasure writes is never held back,
// and yet counts against the copy. So one erasure after another would leave the edits no turn, and have the copy keep erased values.
// A new erasure therefore waits, and is refused if the wait is long. It asks every shard, since it may rewrite spaces in any.

var (
	holdsBackMethod = lead.Method[struct{}, bool]{Name: "holds edits back"}
	holdsBackGate   = cluster.Gate{Name: "asking whether a shard holds edits back", Protocol: 21}
)

const (
	// editsTurn is long enough for the edits that were held back to be sent again.
	editsTurn = time.Second
	// copyPatience is how long an erasure waits for a copy before it is refused.
	copyPatience = 3 * time.Second
	// copyPoll is how often it asks meanwhile.
	copyPoll = 200 * time.Millisecond
	// askTime is how long the leaders have to answer.
	askTime = time.Second
)

// AwaitCopies returns once no shard holds its edits back for a copy, and those that did have had a turn. It fails with 503 if that takes long.
func (e *Eraser) AwaitCopies(ctx context.Context) error {
	shard := e.outpacedShard(ctx)
	if shard < 0 {
		return nil
	}
	for began := time.Now(); shard >= 0; shard = e.outpacedShard(ctx) {
		if time.Since(began) > copyPatience || !pause.For(ctx, copyPoll) {
			return model.Unavailable.With("nothing was erased, since shard %d changes faster than it can be copied to another node, "+
				"and the copy would keep the values: ask again once it has ended", shard)
		}
	}
	pause.For(ctx, editsTurn)
	return ctx.Err()
}

// outpacedShard returns one whose leader is holding edits back, or -1. One that does not answer must not keep an erasure from beginning.
func (e *Eraser) outpacedShard(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	canAsk := e.Cluster.Require(holdsBackGate) == nil
	isHolding, _ := askEveryShard(ctx, e.Shards, func(ctx context.Context, shard uint32) (bool, error) {
		if !canAsk || e.Leader.Leads(shard) {
			return e.Cluster.HoldsBack(shard), nil
		}
		return holdsBackMethod.Call(ctx, e.Leader, shard, struct{}{})
	})
	return slices.Index(isHolding, true)
}
