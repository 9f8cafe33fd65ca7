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
	// fanOutPerCore is the default of Config.FanOut, for each core. It is about a thirtieth of a core's work.
	fanOutPerCore = 2500
	// A node has a pacer for each coresPerPacer of its cores.
	coresPerPacer = 4
	// paceTick is the pause between a pacer's rounds. While it is holding changes back, the pause is heldTick.
	paceTick, heldTick = 5 * time.Millisecond, 25 * time.Millisecond
	// A change waits for at most maxLinger, whatever the rate, and not at all behind lingerBytes.
	maxLinger   = time.Second
	lingerBytes = 128 << 10
	// A device that has had no turn for quietTime goes ahead of those that have. No other change is likely to share its write.
	quietTime = 3 * time.Second
)

// thrift returns a factor from 1 to 2. It multiplies maxLinger, and its square divides a pacer's rate. A little pressure is usual, and
// costs little freshness.
func thrift(load upkeep.Load) float64 {
	if load.Storm {
		return 2
	}
	return 1 + load.Pressure*load.Pressure
}

// A pacer batches the socket writes that carry only changes to devices.
//
// Each edit causes one write that somebody is waiting for, its verdict, and about ten that carry it to other devices.
// Those ten would be most of a busy node's system calls and packets. One goroutine makes them in rounds, so a round of
// hundreds costs one wake-up. Above the pacer's rate each device waits for its turn, and the changes that gather for it
// meanwhile share one write. Anything that a device asked for goes at once, and takes the waiting changes with it.
type pacer struct {
	rate   rate.Limit // of writes, before thrift
	writes *rate.Limiter
	load   func() upkeep.Load
	wake   chan struct{}

	mu sync.Mutex
	// Those that wait, oldest first. The quiet ones are served before the others.
	quiet, others []turn
}

type turn struct {
	conn  *conn
	since time.Time
}

// newPacers shares a node's rate among its pacers.
func newPacers(writesPerSecond int, load func() upkeep.Load) []*pacer {
	pacers := make([]*pacer, max(1, runtime.GOMAXPROCS(0)/coresPerPacer))
	for i := range pacers {
		pacers[i] = newPacer(max(1, writesPerSecond/len(pacers)), load)
	}
	return pacers
}

func newPacer(writesPerSecond int, load func() upkeep.Load) *pacer {
	limit := rate.Limit(writesPerSecond)
	return &pacer{rate: limit, writes: rate.NewLimiter(limit, max(writesPerSecond/2, 1)), load: load, wake: make(chan struct{}, 1)}
}

// join has c.takeTurn called in its turn. The caller holds c.mu.
func (p *pacer) join(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := turn{c, time.Now()}
	if t.since.Sub(c.lastTurn) >= quietTime {
		p.quiet = append(p.quiet, t)
	} else {
		p.others = append(p.others, t)
	}
	if len(p.quiet)+len(p.others) == 1 {
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
}

func (p *pacer) run(ctx context.Context) {
	var due []*conn
	for {
		now := time.Now()
		var isHolding bool
		due, isHolding = p.round(due[:0], now)
		for i, c := range due {
			prefetchNext(due[i+1:])
			c.guard(func() { c.takeTurn(now) })
		}
		clear(due)
		if isHolding && pause.For(ctx, heldTick) {
			continue
		}
		if !pause.For(ctx, paceTick) {
			return
		}
		select {
		case <-ctx.Done():
		case <-p.wake:
		}
	}
}

// round appends the connections whose turns have come, and reports whether any others still wait.
func (p *pacer) round(due []*conn, now time.Time) (_ []*conn, isHolding bool) {
	factor := thrift(p.load())
	p.writes.SetLimitAt(now, p.rate/rate.Limit(factor*factor))
	allowed, overdue := int(p.writes.TokensAt(now)), now.Add(-time.Duration(factor*float64(maxLinger)))
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, line := range []*[]turn{&p.quiet, &p.others} {
		for len(*line) > 0 && (len(due) < allowed || !(*line)[0].since.After(overdue)) {
			due = append(due, (*line)[0].conn)
			(*line)[0], *line = turn{}, (*line)[1:]
		}
	}
	p.writes.AllowN(now, min(len(due), allowed))
	return due, len(p.quiet)+len(p.others) > 0
}

// prefetchNext has the next connections fetched from memory while one is written to.
func prefetchNext(next []*conn) {
	if len(next) > 0 {
		next[0].socket.Prefetch()
	}
	if len(next) > 1 {
		next[1].prefetch(unsafe.Sizeof(flow.Outbox{}))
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

func (c *conn) takeTurn(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lingering, c.lastTurn = false, now; c.out.Bytes() > 0 {
		c.writeNow()
	}
}
