package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// Go collects whenever the heap has doubled. A node that spends much of its time on that gives garbage more room, and so collects
// less often. journal/fixed-costs.md has the measurements.
const (
	// collectorShare is the part of its cores that a node is content to spend on collecting.
	collectorShare = 0.01
	// The room grows by at most growthPerCore bytes each second. The kernel must clear memory that was never touched, and if one
	// writer's large edits could take gigabytes at once, other groups' acks would wait for that.
	growthPerCore = 32 << 20
	// It is at most maxRoomTimes the live heap, and at most maxExtraPerCore bytes more than Go's own.
	maxRoomTimes    = 4
	maxExtraPerCore = 512 << 20
	// Extra room never takes the heap beyond this part of the memory limit. The rest is for sudden needs, and for the system's cache of files.
	roomyPartOfLimit = 2.0 / 3

	// paceCollectorEvery is how often the room is set. The rate of allocation is an average over about allocationMemory.
	paceCollectorEvery = 250 * time.Millisecond
	allocationMemory   = 5 * time.Second
)

// A heapReading is what Go says of its heap. All but the live bytes count from the start of the process.
type heapReading struct{ live, allocated, collections, collectorSeconds float64 }

func readHeap() heapReading {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
	}
	metrics.Read(samples)
	count := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	return heapReading{count(0), count(1), count(2), samples[3].Value.Float64()}
}

// A collectorPace decides how much room garbage has.
type collectorPace struct {
	cores, limit float64 // the limit is in bytes

	last       heapReading
	allocation float64 // bytes a second
	cost       float64 // CPU seconds for one collection
	extra      float64 // bytes of room beyond Go's own, which is as much as is live
}

// step takes the next reading, and returns the room as a percentage of the live heap.
func (p *collectorPace) step(now heapReading) (percent int) {
	p.allocation += (now.allocated - p.last.allocated - p.allocation*paceCollectorEvery.Seconds()) / allocationMemory.Seconds()
	if collections := now.collections - p.last.collections; collections > 0 {
		p.cost = (now.collectorSeconds - p.last.collectorSeconds) / collections
	}
	p.last = now

	wanted := p.cost*p.allocation/(collectorShare*p.cores) - now.live
	allowed := min((maxRoomTimes-1)*now.live, maxExtraPerCore*p.cores, roomyPartOfLimit*p.limit-2*now.live)
	grown := p.extra + growthPerCore*p.cores*paceCollectorEvery.Seconds()
	p.extra = max(min(wanted, allowed, grown), 0)

	const step = 10 // since each change stops every goroutine for a moment
	return 100 + int(100*p.extra/max(now.live, 1))/step*step
}

// paceCollector sets the collector's pace until ctx ends, unless GOGC does.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const usual = 100
	defer debug.SetGCPercent(usual)
	pace := collectorPace{cores: float64(runtime.GOMAXPROCS(0)), limit: float64(debug.SetMemoryLimit(-1)), last: readHeap()}
	for was := usual; pause.For(ctx, paceCollectorEvery); {
		if percent := pace.step(readHeap()); percent != was {
			debug.SetGCPercent(percent)
			was = percent
		}
	}
}
