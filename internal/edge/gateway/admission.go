package gateway

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// A push within both of these is live, and passes every backlog.
	liveEdits = 32
	liveBytes = 16 << 10
	// A backlog within both of these is short, as when somebody at work has been cut off for a few minutes. It
	// does not queue behind the long ones, or that device might not get back to live pushes until they had all drained.
	shortEdits = 256
	shortBytes = 64 << 10
	// The pushes of a backlog of at most middlingEdits have a lane too. The leader lets them pass those of longer ones, which would
	// otherwise take all the places while they wait there.
	middlingEdits = 1024

	// What one node has in flight to one shard. The limits are by shard so that one which has
	// stalled, or is hot, holds up nobody else. A shard's devices all come by its leader, so that node must be able to keep it busy alone.
	backlogsPerShardAndCore = 2
	leastBacklogsPerShard   = 6
	// backlogsPerSpace lets one push compute while another commits. Any more would only wait for their space, and keep its neighbours out.
	backlogsPerSpace    = 2
	latePerShard        = 16 // backlogs to records that have moved
	pullsPerShard       = 16
	livePerShardAndCore = 512

	// Long backlogs that wait may take one part in queueShare of the node's budget. A subject's own share is not enough of a
	// limit, since thousands of subjects would together leave nothing for live edits, changes and downloads.
	queueShare = 2
	// fullWait is about how long a device waits when that is full. The queue then takes minutes to get through.
	fullWait = 15 * time.Second

	// retryWait is about how long a device waits after a shard did not answer.
	retryWait = 500 * time.Millisecond
)

// admission queues pushes and pulls, before any work is done on them.
type admission struct {
	lanes  sync.Map // shard -> *lanes
	window *window
	queue  *budget.Node // the room for long backlogs, which subjects share as they do the whole budget
	pages  pageLine
}

var errQueueFull = errors.New("too many backlogs are waiting")

func queueBudget(shared *budget.Node) *budget.Node { return budget.New(shared.Size() / queueShare) }

func isShort(edits, bytes int) bool { return edits <= shortEdits && bytes <= shortBytes }

// hold charges the memory of a push to its subject, and to the queue if it is a long backlog. [push.settle] gives it back.
func (a *admission) hold(p *push, bytes int) error {
	if err := p.tab.Add(bytes); err != nil || isShort(p.edits, p.bytes) {
		return err
	}
	p.queued.Account = a.queue.Open(p.tab.Account.Subject())
	defer p.queued.Account.Close()
	if p.queued.Add(bytes) != nil {
		p.settle()
		return errQueueFull
	}
	return nil
}

type lanes struct {
	short, middling, long, begun, late, pulls *lane
	live, liveLate                            rota
	silence                                   silence
	answers                                   atomic.Uint64 // to pushes
}

// timed gives the work of a push shardTimeout.
func (l *lanes) timed(ctx context.Context, work func(context.Context) error) (hasTimedOut bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	if err = work(ctx); err == nil {
		l.answers.Add(1)
	}
	return err != nil && ctx.Err() == context.DeadlineExceeded, err
}

func newBacklogLane() *lane {
	return newLane(max(backlogsPerShardAndCore*runtime.GOMAXPROCS(0), leastBacklogsPerShard), backlogsPerSpace)
}

func (a *admission) lanesOf(shard uint32) *lanes {
	l, ok := a.lanes.Load(shard)
	if !ok {
		l, _ = a.lanes.LoadOrStore(shard, &lanes{
			newBacklogLane(), newBacklogLane(), newBacklogLane(), newBacklogLane(),
			newLane(latePerShard, latePerShard), newLane(pullsPerShard, pullsPerShard),
			rota{free: livePerShardAndCore * runtime.GOMAXPROCS(0)}, rota{free: livePerShardAndCore * runtime.GOMAXPROCS(0)},
			silence{}, atomic.Uint64{},
		})
	}
	return l.(*lanes)
}

// enterLive waits until a live push may go to its shard, and returns where it has taken a place. A push that has waited for shardTimeout is
// given up here, where nothing has been spent on it. One that goes on has all of that time again.
// Late edits have places of their own, since they may wait for another shard.
func (a *admission) enterLive(shard uint32, space string, isLate bool) (*rota, error) {
	places := &a.lanesOf(shard).live
	if isLate {
		places = &a.lanesOf(shard).liveLate
	}
	if waiter := places.join([]string{wire.Group(space), space}); waiter != nil {
		ctx, cancel := context.WithTimeout(context.Background(), shardTimeout)
		defer cancel()
		if err := places.await(ctx, ctx, waiter); err != nil {
			return nil, err
		}
	}
	return places, nil
}

// A backlog is a push on its way through admission. It goes to its shards in short turns, one after another.
type backlog struct {
	*admission
	edits, bytes int
	whole        int    // the edits of the device's whole backlog, as far as that is known
	leave        func() // nil until it has entered the window
}

// next runs the work of one turn. The first waits in its shard's lane, and then for room for the whole push in the node's
// window. That queue is bounded by [admission.hold]. A later turn waits only for other backlogs that have begun, so one that
// takes many commits queues once, and holds up no newcomer. Late edits have a lane of their own, since they may wait for another shard.
func (b *backlog) next(ctx context.Context, shard uint32, space string, isLate bool, work func(context.Context) error) error {
	lanes := b.lanesOf(shard)
	l := lanes.long
	if isLate {
		l = lanes.late
	} else if b.leave != nil {
		l = lanes.begun
	} else if isShort(b.edits, b.bytes) {
		l = lanes.short
	} else if max(b.whole, b.edits, b.bytes/windowEditBytes) <= middlingEdits {
		l = lanes.middling
	}
	return l.inTurn(ctx, space, func() (err error) {
		if b.leave == nil {
			if b.leave, err = b.window.enter(ctx, b.edits, b.bytes); err != nil {
				return err
			}
		}
		// All who wait for a shard that is down fail too, so that it holds no memory. If it is only overloaded they keep their places,
		// since thousands would otherwise send their pushes again and again. Late edits may be waiting for another shard.
		answers := lanes.answers.Load()
		hasTimedOut, err := lanes.timed(ctx, work)
		if hasTimedOut && (isLate || lanes.answers.Load() == answers) {
			l.dismiss()
		}
		return err
	})
}

// end gives back its room in the window.
func (b *backlog) end() {
	if b.leave != nil {
		b.leave()
	}
}

// pull runs work in its turn. The queue is bounded by the number of connections.
func (a *admission) pull(ctx context.Context, shard uint32, space string, work func(context.Context) error) error {
	lanes, began := a.lanesOf(shard), time.Now()
	l := lanes.pulls
	err := l.inTurn(ctx, space, func() error {
		err := a.pages.await(ctx, work)
		if err == errStalled {
			l.dismiss()
		}
		return err
	})
	lanes.silence.note(began, err)
	return err
}

// A pageLine times a node's pulls. Their answers wait in line for the links between nodes, and for the leaders' disks.
// So a pull is given up only when neither it nor any that began before it has been answered for shardTimeout. Those
// are finitely many, so a pull to a shard that is down still ends.
//
// With a fixed deadline, each answer in a long line would reach the front just as its time ran out. It would cross
// the link, be thrown away and be asked for again, and no download would finish.
type pageLine struct {
	mu   sync.Mutex
	slow []slowPage // those of the last shardTimeout, in the order of their answers
}

// A slowPage is a pull that took long enough to have held others up.
type slowPage struct{ began, answered time.Time }

var errStalled = errors.New("the shard did not answer in time")

// await runs a pull, and returns errStalled if it had to be given up.
func (p *pageLine) await(ctx context.Context, pull func(context.Context) error) error {
	began := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var check func()
	check = func() {
		if left := p.timeLeft(began); left > 0 && ctx.Err() == nil {
			time.AfterFunc(left, check)
		} else {
			cancel(errStalled)
		}
	}
	defer time.AfterFunc(shardTimeout, check).Stop()
	err := pull(ctx)
	if err != nil && context.Cause(ctx) == errStalled {
		return errStalled
	} else if err == nil && time.Since(began) > shardTimeout/10 {
		p.note(began)
	}
	return err
}

func (p *pageLine) note(began time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.slow) > 0 && time.Since(p.slow[0].answered) > shardTimeout {
		p.slow = p.slow[1:]
	}
	p.slow = append(p.slow, slowPage{began, time.Now()})
}

// timeLeft returns how much longer a pull may take that has had shardTimeout already.
func (p *pageLine) timeLeft(began time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, page := range slices.Backward(p.slow) {
		if !page.began.After(began) {
			return shardTimeout - time.Since(page.answered)
		}
	}
	return 0
}
