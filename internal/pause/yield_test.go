package pause

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func TestAnUrgentComputationDoesNotStandBackBeforeTheLongestStretch(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	y := Yielder{IsUrgent: true}
	if y.Yield(); y.stretch != maxStretch {
		t.Errorf("at first it works for %v", y.stretch)
	}
	y.woke = y.woke.Add(-2 * maxStretch)
	if y.Yield(); y.Waited == 0 || y.stretch != maxStretch {
		t.Errorf("it has then stood back for %v, and works for %v", y.Waited, y.stretch)
	}
}

func TestAComputationStandsBackLessOftenWhileOthersWaitForItsCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var c Cores
		holder := takeAll(&c, time.Hour)[0]
		stretch := func() time.Duration {
			y := Yielder{Lease: holder}
			y.Yield()
			return y.stretch
		}
		if got := stretch(); got != minStretch {
			t.Errorf("alone, it works for %v at a time", got)
		}
		next := c.NewLease()
		go func() { _ = next.Await(t.Context(), 0, time.Hour) }()
		if synctest.Wait(); stretch() != awaitedStretch {
			t.Errorf("with another in line, it works for %v at a time", stretch())
		}
		holder.End()
	})
}
