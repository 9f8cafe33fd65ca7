package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAnIdleCoreDoesNotOversleepBeforeItTakesWorkFromABusyOne(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	if !hasServed(t) {
		return
	}
	// A thread that was started later, or was in a system call, keeps its slack for a while. So any one thread may have it.
	var prompt, late atomic.Int32
	onIdleThreads(func() {
		// A binary with cgo, as for the race detector, cannot set it and has the kernel's own.
		if time.Duration(must.Get(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0))) > 50*time.Microsecond {
			late.Add(1)
		} else {
			prompt.Add(1)
		}
	})
	if int(prompt.Load()) < runtime.GOMAXPROCS(0) {
		t.Errorf("the kernel may wake %d threads late, and only %d promptly", late.Load(), prompt.Load())
	}
}

func TestGosMonitorThreadMayOversleep(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	if !hasServed(t) {
		return
	}
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno != 0 {
		return // the binary has cgo
	}
	// The monitor is the first thread that a program starts, and the kernel lists them in that order.
	threads := must.Get(must.Get(os.Open("/proc/self/task")).Readdirnames(-1))
	slack, err := os.ReadFile("/proc/" + threads[1] + "/timerslack_ns")
	if errors.Is(err, fs.ErrPermission) {
		return // it takes CAP_SYS_NICE
	}
	if must.Do(t, err); string(slack) != fmt.Sprintln(int64(ampleSlack)) {
		t.Errorf("the monitor has a slack of %s ns", slack)
	}
}
