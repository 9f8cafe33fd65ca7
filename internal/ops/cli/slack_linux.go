package cli

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// Timer slack is how late the kernel may wake a thread, so that one wake-up serves several timers. Go's threads need two amounts.
//
// Its scheduler sleeps for 3 µs before an idle core takes work from a busy one, and meanwhile wakes no other core. With a millisecond of
// slack, eight cores did the work of two however much was waiting. So threads that run goroutines have next to none, unless the
// node has one core. journal/idle-cores.md has the measurements.
//
// Its monitor thread wakes every 20 µs for a while after each sync of the log, which takes a tenth of a core. A thread can set only its
// own slack, or that of all. So all are given a millisecond, and then goroutines take that from every thread that they run on, which
// leaves the monitor. journal/wake-ups.md has the measurements.
const (
	ampleSlack, scantSlack = time.Millisecond, time.Microsecond
	// A thread that the monitor starts inherits its slack, and keeps that until it happens to run a goroutine that wakes this often.
	trimSlackEvery = 50 * time.Millisecond
)

// setTimerSlack sets it for every thread, until ctx ends.
func setTimerSlack(ctx context.Context) {
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(ampleSlack), 0)
	if errno != 0 || runtime.GOMAXPROCS(0) == 1 { // a binary with cgo cannot set it
		return
	}
	onIdleThreads(trimSlack)
	go func() {
		for pause.For(ctx, trimSlackEvery) {
			trimSlack()
		}
	}()
}

func trimSlack() {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(scantSlack), 0)
}

// onIdleThreads calls f on each thread that is free to run a goroutine. Go starts no new one while it has such a thread.
func onIdleThreads(f func()) {
	threads := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(threads)
	count := int(threads[0].Value.Uint64())
	var called sync.WaitGroup
	called.Add(count)
	for range count {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			f()
			called.Done()
			called.Wait()
		}()
	}
	called.Wait()
}
