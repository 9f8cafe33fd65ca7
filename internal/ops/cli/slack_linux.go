package cli

import (
	"runtime"
	"syscall"
	"time"
)

// Timer slack is how late the kernel may wake a thread, so that one wake-up serves several timers.
//
// Go's scheduler sleeps for 3 µs before an idle core takes work from a busy one, and meanwhile wakes no other core. With a millisecond of
// slack, eight cores did the work of two however much was waiting, and with the kernel's usual 50 µs, that of six. So only a node of
// one core may have any. journal/idle-cores.md has the measurements.
const loneTimerSlack, sharedTimerSlack = time.Millisecond, time.Microsecond

// setTimerSlack sets it for every thread. Threads that start later inherit it.
func setTimerSlack() {
	slack := sharedTimerSlack
	if runtime.GOMAXPROCS(0) == 1 {
		slack = loneTimerSlack
	}
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
