package source

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// inParallel makes a request for each item, and stops at the first error.
func inParallel[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Requests)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}

// leastShare is how many rows are worth a goroutine.
const leastShare = 64

// onAllCores computes something for each number below a count.
func onAllCores(count int, compute func(i int)) {
	var group sync.WaitGroup
	for from, share := 0, max(leastShare, 1+count/runtime.GOMAXPROCS(0)); from < count; from += share {
		group.Go(func() {
			for i := from; i < min(from+share, count); i++ {
				compute(i)
			}
		})
	}
	group.Wait()
}
