package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/auth"
	"github.com/shapeshift-sync/shapeshift/wire"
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

	// What one subject may use of one node. A device's whole backlog fits in the burst.
	connectionsPerSubject = 1024
	editsPerSecond        = 20_000
	editBurst             = 16 * wire.MaxPushEdits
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
		l, _ = a.lanes.LoadOrStore(shard, &lanes{semaphore.NewWeighted(backlogsPerShard), semaphore.NewWeighted(pullsPerShard)})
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

// subjects holds what each connected subject is using.
type subjects struct {
	mu  sync.Mutex
	all map[string]*subject
}

type subject struct {
	name        string
	connections int           // guarded by subjects.mu
	edits       *rate.Limiter // nil for no limit
	budget      *budget
}

// acquire counts a connection, or returns nil if its subject has too many. Admins have no limits,
// and so neither has anybody on a node with no auth.
func (ss *subjects) acquire(grant *auth.Grant) *subject {
	if grant.Admin {
		return &subject{name: grant.Subject}
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.all[grant.Subject]
	if s == nil {
		s = &subject{name: grant.Subject, edits: rate.NewLimiter(editsPerSecond, editBurst), budget: newBudget()}
		if ss.all == nil {
			ss.all = map[string]*subject{}
		}
		ss.all[s.name] = s
	}
	if s.connections >= connectionsPerSubject {
		return nil
	}
	s.connections++
	return s
}

func (ss *subjects) release(s *subject) {
	if s == nil || s.edits == nil {
		return
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s.connections--; s.connections == 0 {
		delete(ss.all, s.name)
	}
}

// charge counts edits against the subject's rate, or returns how long it must wait to send them.
func (s *subject) charge(edits int) time.Duration {
	if s.edits == nil || s.edits.AllowN(time.Now(), edits) {
		return 0
	}
	return time.Duration(edits) * time.Second / editsPerSecond
}
