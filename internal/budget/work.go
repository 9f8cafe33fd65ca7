package budget

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// slowdown is how long a subject takes to pay for work, as a multiple of the work. So one subject
	// gets half a core of a node.
	slowdown = 2
	// burst is the work that a subject may cause before it is slowed. A device's whole backlog fits.
	burst = 4 * time.Second
	// window is how much work a subject may have queued in one lane. A larger piece goes alone.
	window = 16 * time.Millisecond
)

// The prices of work that is not timed. Each is roughly the CPU time that it takes, on all the nodes
// that have a part in it.
const (
	// Query is the price of asking a shard a question, or of checking a signature.
	Query = 250 * time.Microsecond
	// Space is the price of each further space that a push changes: a transaction, and its upkeep.
	Space = time.Millisecond
	// NewSpace is the price of a space's first edit, beside that of any edit. Every replica then keeps the space in memory, and looks after it.
	NewSpace = 3 * time.Millisecond

	perFrame    = 10 * time.Microsecond
	perReadByte = 10 * time.Nanosecond
	perSentByte = 4 * time.Nanosecond

	perRun  = 200 * time.Microsecond
	perEdit = 25 * time.Microsecond
	perOp   = 10 * time.Microsecond
	perByte = 100 * time.Nanosecond

	perResultByte = 25 * time.Nanosecond
)

// Edits returns the price of deciding edits that come in so many runs, and take so many bytes unpacked.
func Edits(runs, edits, bytes int) time.Duration {
	return time.Duration(runs)*perRun + time.Duration(edits)*perEdit + time.Duration(bytes)*perByte
}

// Ops returns the price of so many ops, beyond the first of each edit.
func Ops(count int) time.Duration { return time.Duration(count) * perOp }

// Results returns the price of packing, storing and folding so many bytes of results. A small edit to a long text has a long one.
func Results(bytes int) time.Duration { return time.Duration(bytes) * perResultByte }

// Frame returns the price of reading a frame of so many bytes from a device.
func Frame(bytes int) time.Duration { return perFrame + time.Duration(bytes)*perReadByte }

// Move returns the price of moving so many records, which take so many bytes: three commands, and a fold at each end.
func Move(records, bytes int) time.Duration { return Edits(3, 8*records, 4*bytes) }

// Download returns the price of sending a device so many bytes that it had missed.
func Download(bytes int) time.Duration { return time.Duration(bytes) * perSentByte }

// A Lane is a place where work queues.
type Lane struct {
	kind  byte
	shard uint32
}

// Processors is the lane of the heavy jobs that run on this node.
var Processors = Lane{}

// Writes returns the lane of the edits for a shard.
func Writes(shard uint32) Lane { return Lane{'w', shard} }

// Moves returns the lane of the records that move. There is one for all shards, since each move takes two.
func Moves() Lane { return Lane{'m', 0} }

// Reads returns the lane of the questions for a shard.
func Reads(shard uint32) Lane { return Lane{'r', shard} }

// Pulls returns the lane of the devices that catch up from a shard.
func Pulls(shard uint32) Lane { return Lane{'p', shard} }

// waiters returns the lane of those who wait for the subject's debt to fall below a burst.
func waiters(burst time.Duration) Lane { return Lane{'t', uint32(burst.Milliseconds())} }

// weight returns how much of the window some work takes. One subject gets half of the places that a node has
// for a shard's pulls, however little each costs.
func (l Lane) weight(work time.Duration) time.Duration {
	if l.kind == 'p' {
		return window / 8
	}
	return min(work, window)
}

// work is the part of an account that is about time.
type work struct {
	mu     sync.Mutex
	paid   time.Time                    // when all the work so far will have been paid for
	taken  time.Time                    // when the subject may next do bulky work: see [Account.Steady]
	queues map[Lane]*semaphore.Weighted // in nanoseconds of work
	light  []time.Time                  // when each light job that is under way began
}

func (w *work) paidAt(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.paid.Before(now)
}

// Spend charges work to the account, and returns how long the subject must now wait before it causes
// more. Work that can be timed is charged once it is done.
func (a *Account) Spend(work time.Duration) (wait time.Duration) { return a.spend(work, burst) }

func (a *Account) spend(work, burst time.Duration) (wait time.Duration) {
	if a.unlimited() {
		return 0
	}
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.paid.Before(now) {
		a.paid = now
	}
	a.paid = a.paid.Add(slowdown * work)
	return max(a.paid.Sub(now)-slowdown*burst, 0)
}

// Pace waits until the subject may cause more work, and then charges this work to it. If ctx ends
// first, nothing is charged.
func (a *Account) Pace(ctx context.Context, work time.Duration) error {
	return a.pace(ctx, work, burst)
}

// PaceBulk is Pace for the bytes of files. It leaves half of the burst unused, so that a subject's own
// edits never wait for its photos.
func (a *Account) PaceBulk(ctx context.Context, work time.Duration) error {
	return a.pace(ctx, work, burst/2)
}

func (a *Account) pace(ctx context.Context, work, burst time.Duration) error {
	if a.spend(0, burst) > 0 {
		// Only the first in line watches the clock. If a thousand waiters all did, each would wake for every other's turn.
		line := a.queue(waiters(burst))
		if line.Acquire(ctx, int64(window)) != nil {
			return ErrNoTime
		}
		defer line.Release(int64(window))
	}
	for wait := a.spend(0, burst); wait > 0; wait = a.spend(0, burst) {
		if !pause.For(ctx, wait) {
			return ErrNoTime
		}
	}
	a.Spend(work)
	return nil
}

// Turn waits until the subject may queue this much more work in a lane, and charges the work to it.
// The caller calls done once the shard has answered.
func (a *Account) Turn(ctx context.Context, lane Lane, work time.Duration) (done func(), err error) {
	return a.turn(ctx, lane, lane.weight(work), work)
}

// TurnToCompute waits until the subject has no other heavy job, and may cause more work. The caller charges that once it is known.
func (a *Account) TurnToCompute(ctx context.Context) (done func(), err error) {
	return a.turn(ctx, Processors, window, 0)
}

// BeginLight notes the start of a job that is taken to be light, and so needs no turn. The caller calls end when that is over.
func (a *Account) BeginLight() (end func()) {
	began := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.light = append(a.light, began)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		i := slices.Index(a.light, began)
		a.light = slices.Delete(a.light, i, i+1)
	}
}

// IsLightWorkSlow reports whether the subject's light jobs that are under way have together taken more than a lane may hold.
func (a *Account) IsLightWorkSlow() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	var taken time.Duration
	for _, began := range a.light {
		taken += time.Since(began)
	}
	return taken > window
}

// TurnToStore waits until the subject may write so many bytes to the file store. Large writes go one at a time, since
// the store may share a disk with the log that everybody's edits wait for. The bytes have been charged already.
func (a *Account) TurnToStore(ctx context.Context, bytes int64) (done func(), err error) {
	return a.turn(ctx, Lane{'f', 0}, min(4*Query+Download(int(bytes)), window), 0)
}

func (a *Account) turn(ctx context.Context, lane Lane, weight, work time.Duration) (done func(), err error) {
	if a.unlimited() {
		return func() {}, nil
	}
	queue := a.queue(lane)
	if queue.Acquire(ctx, int64(weight)) != nil {
		return nil, ErrNoTime
	}
	if err := a.Pace(ctx, work); err != nil {
		queue.Release(int64(weight))
		return nil, err
	}
	return func() { queue.Release(int64(weight)) }, nil
}

func (w *work) queue(lane Lane) *semaphore.Weighted {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queues[lane] == nil {
		if w.queues == nil {
			w.queues = map[Lane]*semaphore.Weighted{}
		}
		w.queues[lane] = semaphore.NewWeighted(int64(window))
	}
	return w.queues[lane]
}
