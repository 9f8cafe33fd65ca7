package pause

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/singleflight"
)

// stretch is how long a [Yielder] lets its goroutine work.
const stretch = 500 * time.Microsecond

// A Yielder gives a long computation a lower priority than all other goroutines.
//
// While all of Go's cores are busy, it looks for network events only every 10 ms, and an ack waits for a dozen in a row.
// [runtime.Gosched] does not help, since the scheduler looks at the network only when no goroutine can run. A sleep leaves the core idle
// for up to a millisecond. So the computation waits for a network event of its own, which has already happened. It goes on as soon as
// the scheduler has run everything else, and has looked at the network. journal/two-weeks-away.md has the measurements.
type Yielder struct {
	// Waited is how long it has spent in Yield.
	Waited time.Duration
	woke   time.Time
}

// Yield lets other work go first, if it has not done so for a while. Its first call only starts the clock.
func (y *Yielder) Yield() {
	if y.woke.IsZero() {
		y.woke = time.Now()
	} else if time.Since(y.woke) > stretch {
		began := time.Now()
		if awaitPoller() != nil { // the process may be out of descriptors
			runtime.Gosched()
		}
		y.woke = time.Now()
		y.Waited += y.woke.Sub(began)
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
