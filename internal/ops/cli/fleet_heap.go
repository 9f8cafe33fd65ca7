package cli

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// A generator's lateness counts as the servers'. Each collection makes it late, and so does each first touch of memory, which is dear in a
// virtual machine. So it takes room for the timed phase's garbage before the clock starts. journal/a-cheap-fleet.md has the measurements.
const (
	maxRoomPerCore = 2 << 30
	// runtimeBytes is for what Go needs beside a small heap.
	runtimeBytes = 128 << 20
)

// keepGeneratorsHeap paces the collector as a node does, until reserve is called. It does nothing if GOGC is set.
func keepGeneratorsHeap(ctx context.Context) (reserve func(garbage int64)) {
	if os.Getenv("GOGC") != "" {
		return func(int64) { runtime.GC() }
	}
	var pacer sync.WaitGroup
	pacing, stopPacing := context.WithCancel(ctx)
	pacer.Go(func() { paceCollector(pacing) })
	return func(garbage int64) {
		stopPacing()
		pacer.Wait()
		percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(math.MaxInt64)
		debug.FreeOSMemory() // so that the room is in one piece, and none is counted twice
		room := min(garbage, maxRoomPerCore*int64(runtime.GOMAXPROCS(0)), int64(roomyPartOfLimit*float64(limit))-heldBytes())
		touch(make([]byte, max(room, 0)))
		joinAllPages()
		runtime.GC()
		go holdHeap(ctx, heldBytes(), limit, percent)
	}
}

// heldBytes is what Go counts against its memory limit.
func heldBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}

func touch(memory []byte) {
	askForHugePages(memory)
	var cores sync.WaitGroup
	for part := range slices.Chunk(memory, len(memory)/runtime.GOMAXPROCS(0)+1) {
		cores.Go(func() {
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
		})
	}
	cores.Wait()
}

// holdHeap has Go collect only once it has used all that it holds, or more if what is live needs that, until ctx ends.
func holdHeap(ctx context.Context, held, limit int64, percent int) {
	defer debug.SetMemoryLimit(limit)
	defer debug.SetGCPercent(percent)
	const slack = 1.1 // Go gives back what it holds beyond 95% of its limit
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for was, going := int64(0), true; going; going = pause.For(ctx, paceCollectorEvery) {
		metrics.Read(live)
		needed := runtimeBytes + 3*int64(live[0].Value.Uint64()+live[1].Value.Uint64())
		if wanted := min(max(int64(slack*float64(held)), needed), limit); wanted > was { // each change stops every goroutine for a moment
			debug.SetMemoryLimit(wanted)
			was = wanted
		}
	}
}
