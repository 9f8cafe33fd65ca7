package pause

import (
	"sync/atomic"
	"syscall"
	"time"
)

// briefWork is so little that it is not worth a system call to find out how much of it was a pause.
const briefWork = 2 * time.Millisecond

// ProcessorTime returns how much the process has used so far.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A Stopwatch times work that somebody is to be charged for. The clock also runs while the process is paused, starved or in swap.
// Go cannot say how much processor time one goroutine has used, but that is at most what the whole process has.
type Stopwatch struct {
	began time.Time
	used  time.Duration // by the process, up to briefWork before that
}

// lastStarted is the last stopwatch that has asked the system.
var lastStarted atomic.Pointer[Stopwatch]

// StartStopwatch returns a stopwatch that is running.
func StartStopwatch() Stopwatch {
	now := time.Now()
	if last := lastStarted.Load(); last != nil && now.Sub(last.began).Abs() < briefWork {
		return Stopwatch{now, last.used}
	}
	fresh := &Stopwatch{now, ProcessorTime()}
	lastStarted.Store(fresh)
	return *fresh
}

// Work returns for how long the goroutine can have worked, given that it is known to have waited for some of the time.
func (s Stopwatch) Work(waited time.Duration) time.Duration {
	passed := time.Since(s.began) - waited
	if passed <= briefWork {
		return passed
	}
	return min(passed, ProcessorTime()-s.used)
}
