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
