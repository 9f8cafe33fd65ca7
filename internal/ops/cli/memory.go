package cli

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

var machineMemory = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)

// defaultIndexedIDs returns how many ids fit in an eighth of the memory of this container or machine. In
// a storm every space is being edited, and those that do not fit
// have their ids read from the disk again and again.
func defaultIndexedIDs() int64 {
	const share, bytesPerID = 8, 30
	bytes, err := machineMemory()
	if err != nil {
		return space.DefaultIndexedIDs
	}
	return int64(bytes / share / bytesPerID)
}

// limitMemory has Go collect garbage more often, rather than outgrow this container or machine. GOMEMLIMIT overrides it.
func limitMemory() {
	if bytes, err := machineMemory(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(bytes / 5 * 4))
	}
}

// Between two collections the heap grows by so many percent of what is live. The least is Go's default.
const minGCPercent, maxGCPercent = 100, 400

// A heap under smallHeapBytes is quick to collect, and keeps the default. Otherwise the objects of devices that
// connect would be scattered among more garbage, and each idle connection would hold a sixth more memory.
const smallHeapBytes = 256 << 20

// paceCollector makes garbage collections as rare as spare memory allows, until ctx ends. While one runs it takes every
// idle core, and acks are slow. An operator who sets GOGC has chosen a pace already, and GOMEMLIMIT holds either way.
func paceCollector(ctx context.Context) {
	total, err := machineMemory()
	proc, noProc := procfs.NewDefaultFS()
	if err != nil || noProc != nil || os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := minGCPercent; pause.For(ctx, time.Second); {
		metrics.Read(live)
		memory, err := proc.Meminfo()
		if err != nil || memory.MemAvailableBytes == nil {
			continue
		}
		if next := gcPercent(live[0].Value.Uint64(), total, *memory.MemAvailableBytes); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// gcPercent lets the heap grow to half of the node's memory, but by no more than half of what the machine has
// available, since other programs may share it.
func gcPercent(live, total, available uint64) int {
	if live < smallHeapBytes {
		return minGCPercent
	}
	const step = 25 // to set a pace stops the world for a moment, so it should seldom change
	room := min(total/2-min(live, total/2), available/2)
	return int(min(max(100*room/live/step*step, minGCPercent), maxGCPercent))
}

const (
	// quietSeconds is how often a node looks whether it has gone quiet.
	quietSeconds = 10
	// A node that allocates busyBytes in a second is busy.
	busyBytes = 2 << 20
)

// returnSpareMemory gives memory back to the system whenever the node has gone quiet, until ctx ends.
//
// Go keeps at least as much again as is in use, for garbage to come. After thousands of devices have connected
// and fallen idle that garbage never comes, and the process would hold the memory for good. The kernel would fill
// the gaps in huge pages again, so the heap does without those until the node is next busy.
func returnSpareMemory(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	value := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	metrics.Read(samples)
	lately, huge := 0.0, true
	for second, allocated := 1, value(0); pause.For(ctx, time.Second); second, allocated = second+1, value(0) {
		metrics.Read(samples)
		if lately += value(0) - allocated; !huge && value(0)-allocated > busyBytes {
			huge = true
			useHugePages(huge)
		}
		if second%quietSeconds != 0 {
			continue
		}
		// It is worth a collection if a fifth of the heap is spare, and would stay so for minutes.
		if spare := value(2) + value(3) - value(1); spare > value(1)/4 && spare > 10*lately {
			huge = false
			useHugePages(huge)
			debug.FreeOSMemory()
		}
		lately = 0
	}
}
