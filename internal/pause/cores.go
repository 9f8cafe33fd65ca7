package pause

import (
	"container/heap"
	"context"
	"runtime"
	"sync"
	"time"
)

// Cores gives long computations a core each, and makes the others wait in order of rank.
//
// If ten that take 50 ms share a core, all end after 500 ms. One after another, they end after 275 ms on average, and the most urgent
// after 50. Each holds its core only on a lease, so one that is stuck or very slow delays the others by no more than that.
type Cores struct {
	mu    sync.Mutex
	taken int // it may pass the number of cores, since [Lease.Hold] never waits
	line  line
}

// A Lease is one computation's hold on a core. It holds none at first.
type Lease struct {
	cores *Cores
	// These are guarded by Cores.mu. The timer is nil unless the lease holds a core.
	expiry *time.Timer
	ends   time.Time
	terms  int // how many have begun
}

// NewLease returns a lease, which must be ended.
func (c *Cores) NewLease() *Lease { return &Lease{cores: c} }

// AreAwaited reports whether some computation waits for a core.
func (c *Cores) AreAwaited() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.line) > 0
}

// Await waits for a core, and holds it for a term. Of those that wait, the lowest rank goes first.
func (l *Lease) Await(ctx context.Context, rank int64, term time.Duration) error {
	c, w := l.cores, &waiter{rank: rank, called: make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	heap.Push(&c.line, w)
	c.callNext()
	c.mu.Unlock()
	select {
	case <-w.called:
	case <-ctx.Done():
	}
	if c.mu.Lock(); w.index >= 0 {
		heap.Remove(&c.line, w.index)
		return ctx.Err()
	}
	l.begin(term)
	return nil
}

// Hold holds a core for a term from now, even if none is free.
func (l *Lease) Hold(term time.Duration) {
	l.cores.mu.Lock()
	defer l.cores.mu.Unlock()
	if l.expiry == nil {
		l.cores.taken++
	} else {
		l.expiry.Stop()
	}
	l.begin(term)
}

// End gives back the core, if the lease holds one.
func (l *Lease) End() {
	l.cores.mu.Lock()
	defer l.cores.mu.Unlock()
	l.end()
}

// suspend keeps the term from running until resume is called. The lease may be nil.
func (l *Lease) suspend() (resume func()) {
	if l == nil {
		return func() {}
	}
	l.cores.mu.Lock()
	defer l.cores.mu.Unlock()
	if l.expiry == nil || !l.expiry.Stop() {
		return func() {}
	}
	left := time.Until(l.ends)
	return func() { l.Hold(left) }
}

// The caller of each function below holds Cores.mu.

func (l *Lease) begin(term time.Duration) {
	l.terms++
	this := l.terms
	l.ends = time.Now().Add(term)
	l.expiry = time.AfterFunc(term, func() {
		l.cores.mu.Lock()
		defer l.cores.mu.Unlock()
		if l.terms == this {
			l.end()
		}
	})
}

func (l *Lease) end() {
	if l.expiry != nil {
		l.expiry.Stop()
		l.expiry = nil
		l.cores.taken--
		l.cores.callNext()
	}
}

func (c *Cores) callNext() {
	for len(c.line) > 0 && c.taken < runtime.GOMAXPROCS(0) {
		c.taken++
		close(heap.Pop(&c.line).(*waiter).called)
	}
}
