package cluster

import (
	"context"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// A read waits for a round of Raft, which shows that its replica has all that was acknowledged before the round began. So a page that
// has stood in a queue may use any round that began after it was asked for. Otherwise a queue with a few places would pass only so
// many pages in each round, just when a lost node's devices all catch up and rounds are slow. journal/a-lost-zone.md has the figures.

type askedKey struct{}

// AskedNow returns a context with which [Node.Download] need see only what was acknowledged before this call.
func AskedNow(ctx context.Context) context.Context {
	return context.WithValue(ctx, askedKey{}, time.Now())
}

// A confirmation is a round that a replica's state has passed.
type confirmation struct {
	began      time.Time
	layout     *placement.Map // when it began. Under a later one, the shard may have spaces that it lacked then
	generation uint64
}

// confirmedSince returns the generation of the state that has passed a round since a read was asked for, if it has.
func (w *worker) confirmedSince(ctx context.Context) (generation uint64, ok bool) {
	asked, isKnown := ctx.Value(askedKey{}).(time.Time)
	if c := w.confirmed.Load(); isKnown && c != nil && c.began.After(asked) && c.layout == w.node.layout.Load() {
		return c.generation, true
	}
	return 0, false
}
