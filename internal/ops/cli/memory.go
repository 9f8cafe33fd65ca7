package cli

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

var machineMemory = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)

// bytesPerIndexedID turns --indexed-ids into memory for what leaders remember of their spaces.
const bytesPerIndexedID = 60

// defaultIndexedIDs gives leaders a quarter of the memory of this container or machine. In a storm every space
// is being edited, and those that do not fit are read from the disk again and again.
func defaultIndexedIDs() int64 {
	const share = 4
	bytes, err := machineMemory()
	if err != nil {
		return lead.DefaultMemoBytes / bytesPerIndexedID
	}
	return int64(bytes / share / bytesPerIndexedID)
}

// limitMemory has Go collect garbage more often, rather than outgrow this container or machine. GOMEMLIMIT overrides it.
func limitMemory() {
	if bytes, err := machineMemory(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(bytes / 5 * 4))
	}
}

// quietTime is how often a node looks whether it has gone quiet.
const quietTime = 10 * time.Second

// returnSpareMemory gives memory back to the system whenever the node has gone quiet, until ctx ends.
//
// Go keeps at least as much again as is in use, for garbage to come. After thousands of devices have connected
// and fallen idle that garbage never comes, and the process would hold the memory for good.
func returnSpareMemory(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	value := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	metrics.Read(samples)
	for allocated := value(0); pause.For(ctx, quietTime); allocated = value(0) {
		metrics.Read(samples)
		// It is worth a collection if a fifth of the heap is spare, and would stay so for minutes.
		if spare := value(2) + value(3) - value(1); spare > value(1)/4 && spare > 10*(value(0)-allocated) {
			debug.FreeOSMemory()
		}
	}
}
