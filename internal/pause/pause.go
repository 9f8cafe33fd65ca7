// Package pause is sleeping that a context can cut short.
//
// A loop that polls or tries again uses the result as its condition, and so cannot outlive its caller.
package pause

import (
	"context"
	"time"
)

// For waits for d, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool { return Until(ctx, d, nil) }

// Until is [For] that also ends when early can be received from.
func Until(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-early:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

const (
	// stretch is how long a [Yielder] lets its goroutine work.
	stretch = 2 * time.Millisecond
	// breath is long enough that the goroutine is not due again before the scheduler has looked for other work.
	breath = 50 * time.Microsecond
)

// A Yielder makes a long computation give up its core now and then.
//
// While all of Go's cores are busy, it looks for network events only every 10 ms, and an ack waits for a dozen in a row.
// [runtime.Gosched] does not help, since the scheduler looks at the network only when no goroutine can run.
type Yielder struct{ woke time.Time }

// Yield sleeps briefly, if it has not done so for a while. Its first call only starts the clock.
func (y *Yielder) Yield() {
	if y.woke.IsZero() {
		y.woke = time.Now()
	} else if time.Since(y.woke) > stretch {
		time.Sleep(breath)
		y.woke = time.Now()
	}
}
