package scratch

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func cpuTime() time.Duration {
	var usage unix.Rusage
	must.Get(0, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBacklog reads as many of each page's records as a backlog of 600 edits does. TMPDIR must be on a disk.
func BenchmarkBacklog(b *testing.B) {
	const pages, records, recordBytes, reads = 1000, 200, 650, 13
	for _, c := range []struct {
		name                  string
		isEvicted, prefetches bool
	}{{"cached", false, true}, {"evicted", true, true}, {"evicted-without-prefetching", true, false}} {
		b.Run(c.name, func(b *testing.B) {
			f, key := New(b.TempDir()), must.Get(NewKey())
			defer f.Close()
			f.Fit(1 << 30)
			lists := make([]*List, pages)
			for i := range lists {
				lists[i] = must.Get(f.Write(key, records, func(b []byte, _ int) []byte { return append(b, make([]byte, recordBytes)...) }))
			}
			must.Do(b, f.volume.Sync())
			var cpu time.Duration
			for b.Loop() {
				if c.isEvicted {
					must.Do(b, unix.Fadvise(int(f.volume.Fd()), 0, 0, unix.FADV_DONTNEED))
				}
				began := cpuTime()
				for _, l := range lists {
					l.isRead.Store(!c.prefetches)
					for range reads {
						must.Get(l.Read(rand.IntN(records)))
					}
				}
				cpu += cpuTime() - began
			}
			b.ReportMetric(float64(cpu.Microseconds())/float64(b.N*pages*reads), "CPU-µs/read")
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*pages*reads), "µs/read")
		})
	}
}
