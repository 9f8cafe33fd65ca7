package gateway

import (
	"runtime"
	"sync"
	"time"
)

const (
	// Beats are the multiples of beatInterval by the wall clock. If the clocks of nodes differ, their edits only share less.
	beatInterval = 20 * time.Millisecond
	// busyPushesPerCore is how many patient pushes a second make beats worth their delay. They take about a tenth of the core.
	busyPushesPerCore = 150
)

// A beat starts a busy node's patient pushes together, and at the same moment as other nodes start theirs.
//
// A push that goes alone wakes a thread at each of its dozen steps, and has a Raft entry, packets and syncs of its own. Those that go
// together share all of that. They wait before any work is done on them, and so hold nothing that others need.
// journal/beats.md has the measurements.
type beat struct {
	start func(*conn) // has its pushes decided

	mu       sync.Mutex
	held     []*conn // if there are any, a timer is running
	pushes   int     // since measured
	measured time.Time
	isBusy   bool
}

// hold counts a connection's patient push, and reports whether it has kept the connection to start at the next beat.
func (b *beat) hold(c *conn) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pushes++
	if !b.isBusy {
		return false
	}
	if len(b.held) == 0 {
		time.AfterFunc(beatInterval-time.Duration(time.Now().UnixNano())%beatInterval, b.strike)
	}
	b.held = append(b.held, c)
	return true
}

func (b *beat) strike() {
	b.mu.Lock()
	due := b.held
	b.held = make([]*conn, 0, len(due))
	b.mu.Unlock()
	for _, c := range due {
		b.start(c)
	}
}

// measure decides from the pushes since its last call whether the next ones are to be held.
func (b *beat) measure(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isBusy = float64(b.pushes) > busyPushesPerCore*float64(runtime.GOMAXPROCS(0))*now.Sub(b.measured).Seconds()
	b.pushes, b.measured = 0, now
}
