package pause

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAComputationThatYieldsLetsAReaderOnItsCoreGoFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer in.Close()
	var reads atomic.Int32
	go func() {
		for buffer := make([]byte, 4096); ; reads.Add(1) {
			if _, err := out.Read(buffer); err != nil {
				return
			}
		}
	}()
	const messages = 1000
	for range messages {
		if _, err := in.WriteString("x"); err != nil {
			t.Fatal(err)
		} else if err := awaitPoller(); err != nil {
			t.Fatal(err)
		}
	}
	if n := reads.Load(); n < messages/4 { // both wake together, in either order
		t.Errorf("%d messages piled up, and were taken in %d reads", messages, n)
	}
}

func TestComputationsThatYieldTogetherShareTheirDescriptors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	open := func() int {
		all, err := os.ReadDir("/dev/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(all)
	}
	before := open()
	var yielding sync.WaitGroup
	for range 500 {
		yielding.Go(func() {
			if err := awaitPoller(); err != nil {
				t.Error(err)
			}
		})
	}
	if yielding.Wait(); open() > before+2 {
		t.Errorf("they have left %d descriptors open", open()-before)
	}
}
