package gateway

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

const (
	// windowEditsPerCore is how many edits of backlogs a node has in flight to all shards together, for each
	// of its cores. They are about 200 ms of work. A push uses a core for only a part of its time, and waits for commits
	// in the rest, so several long ones must fit for each core.
	windowEditsPerCore = 6144
	// windowEditBytes counts as one edit, for a push whose edits are larger.
	windowEditBytes = 256
	// windowLease is the longest that a push holds its part of the window. One that takes longer is
	// waiting for a slow disk or a stalled shard, and uses no CPU meanwhile. So however slow those are, each
	// core takes in about 24,000 edits a second.
	windowLease = 250 * time.Millisecond
	// maxYield is the longest that a piece of a file waits for backlogs.
	maxYield = time.Second
	// foldTime is about the CPU that one replica spends to fold an edit.
	foldTime = 10 * time.Microsecond
)

// A window keeps backlogs from using more of a node than it has to spare. Go's scheduler has no priorities,
// so a live edit waits at every step behind whatever backlog work has been let in. The window lets in little at a
// time, and the rest waits here, where it costs nothing. journal/overload.md has the measurements.
type window struct {
	size  int64
	edits *semaphore.Weighted
	load  func() upkeep.Load
}

func newWindow(load func() upkeep.Load) *window {
	size := int64(windowEditsPerCore * runtime.GOMAXPROCS(0))
	return &window{size, semaphore.NewWeighted(size), load}
}

// enter waits for room for a push, in order of arrival. The caller calls leave once it has been decided.
//
// While folds are behind, the room comes back only after a pause, in which they have the cores. So debt
// levels off, and backlogs are slowed but never stopped.
func (w *window) enter(ctx context.Context, edits, bytes int) (leave func(), err error) {
	weight := min(int64(max(edits, bytes/windowEditBytes)), w.size)
	if err := w.edits.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	lease := time.AfterFunc(windowLease, func() { w.release(weight) })
	return func() {
		if lease.Stop() {
			w.release(weight)
		}
	}, nil
}

// Yield returns once no backlog waits for the node, so that photos go behind edits. It gives up after maxYield, so
// they still get through a node that is never idle (P13).
func (g *Gateway) Yield(ctx context.Context) { g.admission.window.yield(ctx) }

func (w *window) yield(ctx context.Context) {
	for waited := time.Duration(0); !w.edits.TryAcquire(1); waited += windowLease {
		if waited >= maxYield || !pause.For(ctx, windowLease) {
			return
		}
	}
	w.edits.Release(1)
}

func (w *window) release(weight int64) {
	if rest := time.Duration(w.load().FoldLag * windowEditsPerCore * float64(foldTime)); rest > 0 {
		time.AfterFunc(rest, func() { w.edits.Release(weight) })
	} else {
		w.edits.Release(weight)
	}
}
