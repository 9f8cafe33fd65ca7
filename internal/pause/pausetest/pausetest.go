// Package pausetest checks that a crowd of work leaves room for a node's heartbeats.
package pausetest

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// Crowd is how many pieces of work arrive together.
const Crowd = 600

// LeavesRoom runs, on one core, a function that has work called Crowd times at once, and waits for it. Meanwhile it sends heartbeats through
// the network poller. It fails the test if one of those waits behind much of the crowd. It counts work and not time, so
// a busy machine changes nothing.
func LeavesRoom(t *testing.T, arrive func(work func())) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer in.Close()
	var unheard atomic.Int32
	go func() {
		for beats := make([]byte, Crowd); ; unheard.Store(0) {
			if _, err := out.Read(beats); err != nil {
				return
			}
		}
	}()
	descriptor := int(in.Fd()) // the file has a lock, behind which the work would pile up
	arrive(func() {
		if _, err := syscall.Write(descriptor, []byte{0}); err != nil || unheard.Add(1) == Crowd/4 {
			t.Errorf("a heartbeat has waited behind %d pieces of work (%v)", unheard.Load(), err)
		}
		for began := time.Now(); time.Since(began) < 2*time.Millisecond; {
		}
	})
}
