package presence

import (
	"context"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const (
	flushMethod = "presence.flush"
	// flushWait is how long a backup waits for the nodes' sightings.
	flushWait = time.Second
)

// ServeFlushes returns a function that has every node store the sightings which it has gathered, as far as it can in a moment.
// A backup calls that, so that a restored cluster knows which devices to expect.
func (r *Recorder) ServeFlushes(member *cluster.Node) func(context.Context) {
	member.Peers().Handle(flushMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
		r.flushEach(ctx)
		return nil, nil
	})
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, flushWait)
		var asking sync.WaitGroup
		asking.Go(func() { r.flushEach(ctx) })
		for _, node := range member.Nodes() {
			if node.Address != member.Self().Address {
				asking.Go(func() { _, _ = member.Peers().Call(ctx, node.Address, flushMethod, nil) }) // it may be down
			}
		}
		go func() {
			defer cancel()
			asking.Wait()
		}()
		<-ctx.Done()
	}
}

func (r *Recorder) flushEach(ctx context.Context) {
	var homes sync.WaitGroup
	for home := range r.homes() {
		homes.Go(func() { r.flush(ctx, home) })
	}
	homes.Wait()
}
