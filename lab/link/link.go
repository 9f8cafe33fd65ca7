// Package link is the lab's one model of a device's network: slow, distant, stalling or dropping.
//
// A [Link] describes the network, and a [Line] is one device's own instance of it. Go devices dial through
// a line inside their process. Anything else connects through [Line.Serve], which `shapeshift fleet link` runs.
//
// It shapes a stream of bytes, so it has no packet headers and no retransmission: a stall stands for the
// wait that lost packets cause. Buffers are deep, as a mobile network's are.
package link

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

var errDown = errors.New("the link is down")

// A Link describes a network. The zero Link changes nothing.
type Link struct {
	// Kbit is the speed each way, in kilobits a second, unless one of the next two is given. 0 is no limit.
	Kbit     float64 `yaml:"kbit"`
	KbitUp   float64 `yaml:"kbit_up"`
	KbitDown float64 `yaml:"kbit_down"`
	// RoundTrip is split evenly between the two ways, and each connection spends one on TCP's handshake.
	RoundTrip time.Duration `yaml:"round_trip"`
	// Jitter delays each packet by up to this much more, each way. Packets stay in order.
	Jitter time.Duration `yaml:"jitter"`
	// SlowStart lets a connection send only 14 KB in its first round trip, and twice as much in each next.
	SlowStart bool `yaml:"slow_start"`

	// Nothing moves for Stall, once at some moment in each StallEvery.
	Stall      time.Duration `yaml:"stall"`
	StallEvery time.Duration `yaml:"stall_every"`

	// The link breaks Up after a connection is first tried, and then carries nothing for Down.
	// Both are drawn at random with these means, unless Regular is set.
	Up      time.Duration `yaml:"up"`
	Down    time.Duration `yaml:"down"`
	Regular bool          `yaml:"regular"`
	// Silent is the share of breaks that neither end is told of. Attempts to connect then hang too.
	Silent float64 `yaml:"silent"`
}

// A DialFunc opens a connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer returns the way to dial for one device, or nil if the ordinary way will do.
func (l Link) Dialer() DialFunc {
	if l == (Link{}) {
		return nil
	}
	return l.Line(rand.Uint64(), new(net.Dialer).DialContext).Dial
}

// A Line is one device's link. Its connections share its speed, and break together.
type Line struct {
	Link
	dial DialFunc
	seed uint64
	born time.Time

	sent, received, connections atomic.Int64

	mu       sync.Mutex
	dice     *rand.Rand
	spell    *spell        // the present or the last
	outages  time.Duration // after the spells before that
	upFree   time.Time
	downFree time.Time // when each direction has sent all that it has been given
	// late is how long something that was due has waited for this process, up to lateUntil.
	late      time.Duration
	lateUntil time.Time
}

// A spell is a time for which the link is up, and the outage after it.
type spell struct {
	over           context.Context
	ends, recovers time.Time
	silent         bool
}

// Line returns a new line, whose stalls and breaks follow from the seed. It reaches servers through dial.
func (l Link) Line(seed uint64, dial DialFunc) *Line {
	return &Line{Link: l, dial: dial, seed: seed, born: time.Now(), dice: rand.New(rand.NewPCG(seed, 0))}
}

// Traffic is what a line has carried. Bytes count once they have been transmitted, even if a break then lost them.
type Traffic struct {
	Sent        int64 `json:"sent"`
	Received    int64 `json:"received"`
	Connections int64 `json:"connections"`
}

// Traffic returns what the line has carried so far.
func (l *Line) Traffic() Traffic {
	return Traffic{l.sent.Load(), l.received.Load(), l.connections.Load()}
}

// TransferTime returns the least time in which the line could have carried so many bytes, both ways at once.
// That includes all the time for which it has been down so far.
func (l *Line) TransferTime(up, down int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	outages := l.outages
	if s := l.spell; s != nil && l.Up > 0 {
		outages += min(max(time.Since(s.ends), 0), s.recovers.Sub(s.ends))
	}
	return outages + max(transmission(up, cmp.Or(l.KbitUp, l.Kbit)), transmission(down, cmp.Or(l.KbitDown, l.Kbit)))
}

// Lateness returns for how long this process has kept the line waiting: bytes that had arrived were not yet taken, or the
// server's were not yet noticed. Waits that overlap count once, and the first 2 ms of each are left out.
func (l *Line) Lateness() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.late
}

// wasLate takes note of a wait that has just ended.
func (l *Line) wasLate(by time.Duration) {
	const grace = 2 * time.Millisecond // which timers take on an idle machine
	if by <= grace {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.late, l.lateUntil = l.late+min(by-grace, now.Sub(l.lateUntil)), now
}

func transmission(bytes int, kbit float64) time.Duration {
	if kbit <= 0 {
		return 0
	}
	return time.Duration(float64(8*bytes) / kbit * float64(time.Millisecond))
}

// Dial connects through the line.
func (l *Line) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	s, opens := l.present(), time.Now().Add(l.RoundTrip)
	if s.over.Err() == nil && sleep(ctx, s.over, opens) {
		l.wasLate(time.Since(opens))
		raw, err := l.dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		l.connections.Add(1)
		return newConn(l, s, raw), nil
	}
	// TCP asks again after a second, so an attempt that meets silence succeeds soon after the link is back.
	if ctx.Err() == nil && s.silent && sleep(ctx, ctx, s.recovers.Add(time.Second/2)) {
		return l.Dial(ctx, network, address)
	}
	return nil, errors.Join(errDown, ctx.Err())
}

// present returns the spell that the link is in, and begins one if the last outage is over.
func (l *Line) present() *spell {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.spell != nil && (l.Up == 0 || now.Before(l.spell.recovers)) {
		return l.spell
	} else if l.spell != nil {
		l.outages += l.spell.recovers.Sub(l.spell.ends)
	}
	l.spell, l.upFree, l.downFree = &spell{over: context.Background()}, now, now
	if s := l.spell; l.Up > 0 {
		s.ends = now.Add(l.draw(l.Up))
		s.recovers, s.silent = s.ends.Add(l.draw(l.Down)), l.dice.Float64() < l.Silent
		over, end := context.WithCancel(context.Background())
		s.over = over
		time.AfterFunc(s.ends.Sub(now), end)
	}
	return l.spell
}

func (l *Line) draw(mean time.Duration) time.Duration {
	if l.Regular {
		return mean
	}
	return time.Duration(l.dice.ExpFloat64() * float64(mean))
}

// afterStall returns t, or the end of the stall that it falls in.
func (l *Line) afterStall(t time.Time) time.Time {
	if l.Stall <= 0 || l.StallEvery <= l.Stall {
		return t
	}
	period := t.Sub(l.born) / l.StallEvery
	offset := time.Duration(rand.NewPCG(l.seed, uint64(period)+1).Uint64() % uint64(l.StallEvery-l.Stall))
	start := l.born.Add(period*l.StallEvery + offset)
	if end := start.Add(l.Stall); !t.Before(start) && t.Before(end) {
		return end
	}
	return t
}

// Serve relays each connection that the listener accepts through the line, to the targets in turn, until the
// listener is closed.
func (l *Line) Serve(listener net.Listener, targets ...string) {
	for {
		device, err := listener.Accept()
		if err != nil {
			return
		}
		go l.relay(device, targets[int(l.connections.Load())%len(targets)])
	}
}

func (l *Line) relay(device net.Conn, target string) {
	defer device.Close()
	server, err := l.Dial(context.Background(), "tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, device)
	}()
	_, _ = io.Copy(device, server)
}

// sleep reports whether it slept until t without either context ending.
func sleep(a, b context.Context, t time.Time) bool {
	if wait := time.Until(t); wait > 0 {
		timer := time.NewTimer(wait)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-a.Done():
		case <-b.Done():
		}
	}
	return a.Err() == nil && b.Err() == nil
}
