package native

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
)

// Go collects only while a program allocates, and then keeps what it has freed for minutes. A device works in bursts,
// and its system judges it by what it holds between them. So the library gives memory back once a burst has ended.

// burstEnd is how long there must have been no collection.
const burstEnd = time.Second

// returnMemoryAfterBursts wakes only after a collection, so it costs an idle app next to nothing.
var returnMemoryAfterBursts = sync.OnceFunc(func() {
	var handled atomic.Uint64
	timer := time.AfterFunc(burstEnd, func() {
		defer panics.Catch()
		// To give memory back is a collection too, but not an automatic one.
		if count := metric("/gc/cycles/automatic:gc-cycles"); handled.Swap(count) != count {
			debug.FreeOSMemory()
		}
	})
	afterEachCollection(func() { timer.Reset(burstEnd) })
})

func afterEachCollection(do func()) {
	runtime.AddCleanup(new(*int), func(do func()) {
		do()
		afterEachCollection(do)
	}, do)
}

func metric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
