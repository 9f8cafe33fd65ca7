package pause

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
	// Both wake together, in either order, so the reader may be a few messages behind. The system can also hold up the thread
	// that is waking it, at any time. So the test looks for an unbroken run. Without the yield, none outlasts a few messages.
	const messages, mostBehind, mostSent = 1000, 4, 500_000
	var seen int32
	for run, behind, sent := 0, 0, 0; run < messages; sent++ {
		if sent == mostSent {
			t.Fatalf("%d messages piled up, and were taken in %d reads", sent, seen)
		} else if _, err := in.WriteString("x"); err != nil {
			t.Fatal(err)
		} else if err := awaitPoller(); err != nil {
			t.Fatal(err)
		}
		run, behind = run+1, behind+1
		if n := reads.Load(); n > seen {
			seen, behind = n, 0
		} else if behind >= mostBehind {
			run = 0
		}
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

// The other work stands for thousands of devices that ping. It takes 60 ms of each round.
func TestAComputationGetsOnWhileRoundsAreLong(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	spin := func(d time.Duration) {
		for began := time.Now(); time.Since(began) < d; {
		}
	}
	const steps, others = 100, 12
	var isDone atomic.Bool
	var all sync.WaitGroup
	for range others {
		all.Go(func() {
			for ; !isDone.Load(); runtime.Gosched() {
				spin(5 * time.Millisecond)
			}
		})
	}
	var y Yielder
	waits := 0
	for range steps {
		spin(minStretch)
		before := y.Waited
		if y.Yield(); y.Waited > before {
			waits++
		}
	}
	isDone.Store(true)
	if all.Wait(); waits > steps/2 {
		t.Errorf("it has stood back %d times in %d steps", waits, steps)
	}
}

func TestABriefComputationDoesNotJoinALongLine(t *testing.T) {
	setLine := func(length int) {
		yielders.mu.Lock()
		defer yielders.mu.Unlock()
		yielders.line, yielders.isCalling = make(line, length), length > 0 // so that nobody is called
	}
	fresh, old := Yielder{}, Yielder{Waited: 1}
	if fresh.isBetterFinished(time.Millisecond) {
		t.Error("it does not yield, though nobody else waits")
	}
	setLine(crowdPerCore*runtime.GOMAXPROCS(0) + 1)
	defer setLine(0)
	if !fresh.isBetterFinished(time.Millisecond) || fresh.isBetterFinished(briefComputation) || old.isBetterFinished(time.Millisecond) {
		t.Error("only a computation that has just begun should carry on")
	}
}
