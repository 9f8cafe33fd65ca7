package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A push within both of these is live, and passes every backlog.
	liveEdits = 32
	liveBytes = 16 << 10

	// What one node has in flight to one shard. The limits are by shard so that one which has
	// stalled, or is hot, holds up nobody else.
	backlogsPerShard = 2
	pullsPerShard    = 16
	// maxBacklogBytes is how much may be in flight or waiting on one node. Beyond it devices are
	// told to come back.
	maxBacklogBytes = 256 << 20

	// retryWait is about how long a device waits after a shard did not answer.
	retryWait = 500 * time.Millisecond
)

var errOverloaded = errors.New("too many backlogs are waiting")

// admission queues backlogs and pulls, before any work is done on them, in order of arrival.
type admission struct {
	waiting *semaphore.Weighted // bytes of backlogs
	lanes   sync.Map            // shard -> *lanes
}

type lanes struct{ backlogs, pulls *semaphore.Weighted }

func newAdmission() *admission { return &admission{waiting: semaphore.NewWeighted(maxBacklogBytes)} }

func (a *admission) lanesOf(shard uint32) *lanes {
	l, ok := a.lanes.Load(shard)
	if !ok {
		l, _ = a.lanes.LoadOrStore(shard, &lanes{
			semaphore.NewWeighted(backlogsPerShard), semaphore.NewWeighted(pullsPerShard),
		})
	}
	return l.(*lanes)
}

// backlog runs work in its turn, or fails at once if the queue is full.
func (a *admission) backlog(ctx context.Context, shard uint32, bytes int, work func() error) error {
	if !a.waiting.TryAcquire(int64(bytes)) {
		return errOverloaded
	}
	defer a.waiting.Release(int64(bytes))
	return inTurn(ctx, a.lanesOf(shard).backlogs, work)
}

// pull runs work in its turn. The queue is bounded by the number of connections.
func (a *admission) pull(ctx context.Context, shard uint32, work func() error) error {
	return inTurn(ctx, a.lanesOf(shard).pulls, work)
}

func inTurn(ctx context.Context, lane *semaphore.Weighted, work func() error) error {
	if err := lane.Acquire(ctx, 1); err != nil {
		return err
	}
	defer lane.Release(1)
	return work()
}
