package pause

import (
	"container/heap"
	"context"
	"runtime"
	"sync"
	"time"
)

// A Turnstile bounds how much of one kind of work can be runnable at once.
//
// Go's scheduler has no priorities, so a heartbeat waits behind every goroutine that can run. A turnstile lets work begin for a short
// slice of time, and then shuts until the scheduler has come round: it has run everything else, and has looked at the network. That takes
// microseconds while a core is idle. Nobody holds a place, so work that goes on to wait for a disk or a peer delays nobody.
// journal/bugs/one-killed-node-stops-the-cluster.md has the measurements.
type Turnstile struct {
	// Slice is for how long it is open in each round.
	Slice time.Duration
	// PerCore is how many pass in each round for each core, however long they take.
	PerCore int
	// PerSecond, if it is set, raises PerCore to so many for each second that the last round took, up to longRound. Without it, the
	// work's share of the node falls as the rounds grow longer.
	PerSecond int

	mu      sync.Mutex
	opened  time.Time
	round   time.Duration // how long the last one took
	owed    int           // how many more may pass in this round, after its slice
	inRound bool          // the scheduler has yet to come round
	line    line
	// isCalling says that a waiter has been woken, and has yet to run. Each wakes the next, so that the clock sees the work of those before.
	isCalling bool
}

const longRound = 150 * time.Millisecond

type waiter struct {
	rank   int64
	index  int // in the line, or -1 once it has been called
	called chan struct{}
}

// Pass returns once the caller may begin its work, or else ctx has ended. Of those that wait, the lowest rank goes first.
func (t *Turnstile) Pass(ctx context.Context, rank int64) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.line) == 0 && t.admit() {
		return nil
	}
	w := &waiter{rank: rank, called: make(chan struct{})}
	heap.Push(&t.line, w)
	t.mu.Unlock()
	select {
	case <-w.called:
	case <-ctx.Done():
	}
	if t.mu.Lock(); w.index >= 0 {
		heap.Remove(&t.line, w.index)
		return ctx.Err()
	}
	t.isCalling = false
	t.callNext()
	return nil
}

func (t *Turnstile) waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.line)
}

var origin = time.Now()

// Arrival returns the rank by which waiters go in the order of their arrival.
func Arrival() int64 { return int64(time.Since(origin)) }

// admit reports whether one more may pass now, and begins a round if one is due.
func (t *Turnstile) admit() bool {
	if t.owed <= 0 && time.Since(t.opened) > t.Slice {
		if t.inRound {
			return false
		}
		perCore := max(t.PerCore, int(float64(t.PerSecond)*min(t.round, longRound).Seconds()))
		t.opened, t.owed, t.inRound = time.Now(), perCore*runtime.GOMAXPROCS(0), true
		go t.awaitRound()
	}
	t.owed--
	return true
}

func (t *Turnstile) awaitRound() {
	Round()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inRound, t.round = false, time.Since(t.opened)
	t.callNext()
}

func (t *Turnstile) callNext() {
	if !t.isCalling && len(t.line) > 0 && t.admit() {
		t.isCalling = true
		close(heap.Pop(&t.line).(*waiter).called)
	}
}

// A line implements [heap.Interface].
type line []*waiter

func (l line) Len() int           { return len(l) }
func (l line) Less(i, j int) bool { return l[i].rank < l[j].rank }

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].index, l[j].index = i, j
}

func (l *line) Push(w any) {
	w.(*waiter).index = len(*l)
	*l = append(*l, w.(*waiter))
}

func (l *line) Pop() any {
	last := (*l)[len(*l)-1]
	last.index, *l = -1, (*l)[:len(*l)-1]
	return last
}
