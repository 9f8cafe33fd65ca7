package decide

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// A leader keeps a space's tail in memory, and can decide a crowd's backlogs faster than it can fold them. So while a tail is over its
// share of that memory, the space's backlogs are decided with pauses between them. The pauses grow with the tail until the folds keep up.
// Live edits and other spaces do not wait. journal/bugs/hot-crew-outgrows-the-leaders-memory.md has the measurements.
const (
	// A tail may take one part in tailShare of the leader's memory. minFreeTail is more than a space has whose folds keep up, and
	// maxFreeTail keeps well within what the marks can address.
	tailShare                = 4
	minFreeTail, maxFreeTail = 64 << 20, 3 << 29
	// maxBrakePause is reached when a tail is half as long again as it may be. It is well within a caller's patience, so a space
	// whose folds fail still gets on (P13).
	maxBrakePause = 2 * time.Second
)

// brakes slows the backlogs of the spaces whose tails are too long.
type brakes struct {
	freeTail uint64
	spaces   sync.Map // name -> *brake
}

type brake struct {
	turn  chan struct{} // is full while a push pauses, or is being decided
	last  time.Time     // when the last one ended; it belongs to whoever has the turn
	pause atomic.Int64  // a duration
}

func freeTail(memoBytes int) uint64 {
	return uint64(min(max(memoBytes/tailShare, minFreeTail), maxFreeTail))
}

// note takes in the size of a space's tail, after each pass.
func (all *brakes) note(space string, tailBytes uint64) {
	found, ok := all.spaces.Load(space)
	if !ok && tailBytes <= all.freeTail {
		return
	} else if !ok {
		found, _ = all.spaces.LoadOrStore(strings.Clone(space), &brake{turn: make(chan struct{}, 1)})
	} else if tailBytes <= all.freeTail {
		all.spaces.Delete(space)
	}
	b, excess := found.(*brake), float64(tailBytes)/float64(all.freeTail)-1
	b.pause.Store(int64(min(max(2*excess, 0), 1) * float64(maxBrakePause)))
}

// await returns once a plan may begin, with what to call when it has ended. A share for which other spaces are staged does not wait,
// since they would wait with it. A plan waits for only one brake, so no two can wait for each other.
func (all *brakes) await(ctx context.Context, q *Request, p *plan) (end func(), _ error) {
	isLive := q.Backlog == 0 && p.bytes < quota.LargeValueBytes
	for i := 0; !isLive && !p.holdsStages && i < len(p.spaces); i++ {
		if found, ok := all.spaces.Load(p.spaces[i]); ok {
			return found.(*brake).await(ctx)
		}
	}
	return func() {}, nil
}

// await lets pushes go one at a time, in the order in which they came. So the space is free for folds during each pause.
func (b *brake) await(ctx context.Context) (end func(), _ error) {
	select {
	case b.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !pause.For(ctx, time.Until(b.last.Add(time.Duration(b.pause.Load())))) {
		<-b.turn
		return nil, ctx.Err()
	}
	return func() {
		b.last = time.Now()
		<-b.turn
	}, nil
}
