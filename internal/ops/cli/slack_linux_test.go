package cli

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAnIdleCoreDoesNotOversleepBeforeItTakesWorkFromABusyOne(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	if hasServed(t) {
		// A binary with cgo, as for the race detector, cannot set it and has the kernel's own.
		if slack := time.Duration(must.Get(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0))); slack > 50*time.Microsecond {
			t.Errorf("the kernel may wake it %v late", slack)
		}
	}
}
