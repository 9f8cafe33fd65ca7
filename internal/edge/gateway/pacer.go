package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
	"github.com/shapeshift-sync/shapeshift/model/flow"
)

const (
	// fanOutPerCore is the default of Config.FanOut, for each core. It is about a fifth of a core's work.
	fanOutPerCore = 15_000
	// A node has a pacer for each coresPerPacer of its cores.
	coresPerPacer = 4
	// paceTick is the pause between a pacer's rounds.
	paceTick = 5 * time.Millisecond
	// A change waits for at most maxLinger, whatever the rate, and not at all behind lingerBytes.
	maxLinger   = time.Second
	lingerBytes = 128 << 10
	// Changes wait so that more of them share a write: for stormLinger in a storm, and up to pressedLinger under pressure.
	stormLinger   = 250 * time.Millisecond
	pressedLinger = 350 * time.Millisecond
	// They also begin to wait once each core makes calmWrites a second, which is a hundredth of its time. At busyWrites they wait for busyLinger.
	calmWrites, busyWrites = 1000, 3000
	busyLinger             = 100 * time.Millisecond
)

// linger returns how long a change waits for others. A little pressure is usual, and costs little freshness.
func linger(load upkeep.Load) time.Duration {
	wait := time.Duration(load.Pressure * load.Pressure * float64(pressedLinger))
	if load.Storm {
		return max(wait, stormLinger)
	}
	return wait
}

// A pacer batches the socket writes that carry only changes to devices.
//
// Each edit causes one write that somebody is waiting for, its verdict, and about ten that carry it to other devices.
// Those ten are most of a busy node's system calls and packets. One goroutine makes them in rounds, so a round of
// hundreds costs one wake-up. In a storm, when the node is busy or short of CPU, or above the pacer's rate, each device waits
// longer for its turn, and the changes that gather for it meanwhile share one write. Anything that a device asked for
// goes at once, and takes the waiting changes with it.
type pacer struct {
	writes *rate.Limiter
	load   func() upkeep.Load
	wake   chan struct{}
	cores  int

	mu      sync.Mutex
	waiting []turn // oldest first
	// It has given so many turns since it last measured their rate, which called for a wait of busy.
	turns    int
	measured time.Time
	busy     time.Duration
}

type turn struct {
	conn  *conn
	since time.Time
}

func pacerCount() int { return max(1, runtime.GOMAXPROCS(0)/coresPerPacer) }

// newPacers shares a node's rate among its pacers.
func newPacers(writesPerSecond int, load func() upkeep.Load) []*pacer {
	pacers := make([]*pacer, pacerCount())
	for i := range pacers {
		pacers[i] = newPacer(max(1, writesPerSecond/len(pacers)), load)
	}
	return pacers
}

func newPacer(writesPerSecond int, load func() upkeep.Load) *pacer {
	return &pacer{
		writes: rate.NewLimiter(rate.Limit(writesPerSecond), max(writesPerSecond/10, 1)),
		load:   load, wake: make(chan struct{}, 1), cores: runtime.GOMAXPROCS(0) / pacerCount(),
	}
}

// join has c.takeTurn called in its turn.
func (p *pacer) join(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting = append(p.waiting, turn{c, time.Now()}); len(p.waiting) == 1 {
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
}

func (p *pacer) run(ctx context.Context) {
	for {
		c, more := p.next(time.Now())
		for ; c != nil; c, more = p.next(time.Now()) {
			c.guard(c.takeTurn)
		}
		if !pause.For(ctx, paceTick) {
			return
		}
		if !more {
			select {
			case <-ctx.Done():
			case <-p.wake:
			}
		}
	}
}

// next returns the connection whose turn it is, if it is anyone's, and whether any was waiting.
func (p *pacer) next(now time.Time) (c *conn, more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		return nil, false
	}
	first := p.waiting[0]
	waited := now.Sub(first.since)
	if waited >= maxLinger || waited >= max(linger(p.load()), p.busyLinger(now)) && p.writes.AllowN(now, 1) {
		c, p.waiting[0], p.waiting = first.conn, turn{}, p.waiting[1:]
		p.turns++
		p.prefetch()
	}
	return c, true
}

// busyLinger returns how long a change waits because of the rate of writes alone. The caller holds p.mu.
func (p *pacer) busyLinger(now time.Time) time.Duration {
	if elapsed := now.Sub(p.measured); elapsed >= time.Second {
		perCore := float64(p.turns) / elapsed.Seconds() / float64(p.cores)
		share := min(max(perCore-calmWrites, 0)/(busyWrites-calmWrites), 1)
		p.turns, p.measured, p.busy = 0, now, time.Duration(share*float64(busyLinger))
	}
	return p.busy
}

// prefetch has the next connections fetched from memory while this one is written to. The caller holds p.mu.
func (p *pacer) prefetch() {
	if len(p.waiting) > 0 {
		p.waiting[0].conn.socket.Prefetch()
	}
	if len(p.waiting) > 1 {
		p.waiting[1].conn.prefetch(unsafe.Sizeof(flow.Outbox{}))
	}
}

// offer queues a change that the device has not asked for. The caller holds conn.mu.
func (f *follow) offer(frame string) {
	c := f.conn
	if !c.admit(frame) {
		return
	}
	if f.end = c.out.Live(frame, f.end); c.writing {
		return
	}
	if c.queued >= lingerBytes {
		c.startWriting()
	} else if !c.lingering {
		c.lingering = true
		c.pacer.join(c)
	}
}

func (c *conn) takeTurn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lingering = false; c.out.Bytes() > 0 {
		c.writeNow()
	}
}
