package fleet

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// await polls until done, or until ctx ends.
func await(ctx context.Context, done func() bool) {
	const every = 5 * time.Millisecond
	for !done() && pause.For(ctx, every) {
	}
}

// each does something to every item, a few at a time, and stops at the first error. It gives each
// call its own patience.
func each[T any](ctx context.Context, items []T, atOnce int, do func(context.Context, T) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		if running.Err() != nil {
			break
		}
		group.Go(func() error {
			step, cancel := context.WithTimeout(running, patience)
			defer cancel()
			return do(step, item)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
