package pause

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sync/singleflight"
)

// A [Yielder] lets its goroutine work for minStretch, while a round of the scheduler takes no more than briskRound. In an overload a round
// takes far longer, and computations that had only that much of each would hardly get on. So they then have a share of the excess.
const (
	minStretch, maxStretch = 500 * time.Microsecond, 25 * time.Millisecond
	briskRound             = 10 * time.Millisecond
	// awaitedStretch replaces minStretch while other computations wait in line for the core. The node is then short of CPU, and
	// each round makes both the computation and the other work fetch their code and data again. journal/a-full-node.md has the measurements.
	awaitedStretch = 4 * time.Millisecond
	// stretchesPerRound is more than pass for each core in one round, or their own work would make the rounds ever longer.
	stretchesPerRound = 6
	// While more than crowdPerCore wait to go on, a computation does not yield until it has worked for briefComputation. Most are done by
	// then. If each stood back, they would be begun faster than they were finished, and thousands would wait with their spaces held.
	crowdPerCore     = 4
	briefComputation = 20 * time.Millisecond
)

// A Yielder gives a long computation a lower priority than all other goroutines.
//
// While all of Go's cores are busy, it looks for network events only every 10 ms, and an ack waits for a dozen in a row.
// [runtime.Gosched] does not help, since the scheduler looks at the network only when no goroutine can run. A sleep leaves the core idle
// for up to a millisecond. So the computation waits for a network event of its own, which has already happened. It goes on as soon as
// the scheduler has run everything else, and has looked at the network. journal/two-weeks-away.md has the measurements.
type Yielder struct {
	// Waited is how long it has spent in Yield.
	Waited time.Duration
	// Line, if set, is shared by computations of which the oldest should be finished first. Otherwise all take turns.
	Line *Turnstile
	// Lease, if set, does not run out while the computation waits here.
	Lease *Lease
	// IsUrgent says that others wait for the computation, and that it has a deadline. It then stands back as seldom as any may.
	IsUrgent bool
	woke     time.Time
	rank     int64
	stretch  time.Duration
}

// yielders keeps hundreds of computations from all going on in one round.
var yielders = Turnstile{Slice: 4 * time.Millisecond, PerCore: 2}

// Yield lets other work go first, if it has not done so for a while. Its first call only starts the clock.
func (y *Yielder) Yield() {
	if y.woke.IsZero() {
		y.woke, y.rank, y.stretch = time.Now(), Arrival(), y.leastStretch()
	} else if worked := time.Since(y.woke); worked > y.stretch && !y.isBetterFinished(worked) {
		if isACoreIdle() {
			y.woke = time.Now()
			return
		}
		began := time.Now()
		defer y.Lease.suspend()()
		Round()
		y.stretch = min(max((time.Since(began)-briskRound)/stretchesPerRound, y.leastStretch()), maxStretch)
		if y.Line != nil {
			_ = y.Line.Pass(context.Background(), y.rank)
		} else {
			_ = yielders.Pass(context.Background(), Arrival())
		}
		y.woke = time.Now()
		y.Waited += y.woke.Sub(began)
	}
}

func (y *Yielder) leastStretch() time.Duration {
	if y.IsUrgent {
		return maxStretch
	} else if y.Lease != nil && y.Lease.cores.AreAwaited() {
		return awaitedStretch
	}
	// Any core's round serves the whole node, so with more cores each need stand back less often.
	return min(minStretch*time.Duration(max(runtime.GOMAXPROCS(0)/2, 1)), awaitedStretch)
}

// isBetterFinished reports whether a computation that has worked for so long since it last yielded should carry on.
func (y *Yielder) isBetterFinished(worked time.Duration) bool {
	return y.Waited == 0 && y.Line == nil && worked < briefComputation && yielders.waiting() > crowdPerCore*runtime.GOMAXPROCS(0)
}

// isACoreIdle reports whether Go has a core with nothing to run. That one watches the network, so a yield would help nobody.
func isACoreIdle() bool {
	cores := runtime.GOMAXPROCS(0)
	if cores == 1 {
		return false
	}
	busy := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(busy)
	return busy[0].Value.Uint64()+busy[1].Value.Uint64() < uint64(cores)
}

// Round returns once the scheduler has looked at the network, and has run the goroutines that were waiting for a core.
func Round() {
	if awaitPoller() != nil { // the process may be out of descriptors
		runtime.Gosched()
	}
}

type pipe struct {
	out, in *os.File
	message [1]byte
}

// All who yield share one pipe, since under overload there are hundreds of them, and descriptors are then scarce.
var (
	shared pipe
	rounds singleflight.Group // gives the pipe to one goroutine at a time
)

// awaitPoller returns once Go has next looked at the network.
func awaitPoller() error {
	led := false
	_, err, _ := rounds.Do("", func() (any, error) {
		led = true
		return nil, shared.echo()
	})
	if !led { // a goroutine that another wakes would run before those that the network has woken
		runtime.Gosched()
	}
	return err
}

// echo writes to the pipe, and returns once Go's network poller has noticed that.
func (p *pipe) echo() (err error) {
	if p.out == nil {
		if p.out, p.in, err = os.Pipe(); err != nil {
			return err
		}
	}
	raw, err := p.out.SyscallConn()
	if err != nil {
		return err
	}
	written := 0
	err = raw.Read(func(uintptr) (done bool) { // it waits for the poller between two calls
		if written > 0 {
			return true
		}
		written, _ = p.in.Write(p.message[:])
		return written == 0
	})
	if err != nil || written == 0 {
		return err
	}
	_, err = p.out.Read(p.message[:])
	return err
}
