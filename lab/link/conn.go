package link

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Bytes travel in packets of about packetTime's worth, within these sizes.
	packetTime                     = 10 * time.Millisecond
	minPacketBytes, maxPacketBytes = 256, 8 << 10
	// bufferBytes is how much one direction holds before its sender must wait.
	bufferBytes = 1 << 20
	// firstRoundBytes is TCP's initial window of ten segments.
	firstRoundBytes = 14_600
	// halfOpenTime is how long a server is left with a connection that broke silently.
	halfOpenTime = 2 * time.Minute
)

// A conn is the device's end of a connection through a line. It has one goroutine while it is idle.
type conn struct {
	net.Conn // to the server
	line     *Line
	spell    *spell
	up, down direction
	closed   context.Context // by the device
	close    context.CancelFunc
	unread   []byte
}

type packet struct {
	data          []byte // nil for the end of the stream
	left, arrives time.Time
}

// A direction is the packets on their way to one end.
type direction struct {
	kbit    float64
	free    *time.Time // guarded by Line.mu, like the round
	carried *atomic.Int64

	// A round is one round trip of slow start.
	roundEnds             time.Time
	roundBytes, roundUsed int

	mu       sync.Mutex
	changed  sync.Cond
	packets  []packet
	bytes    int
	carrying bool // a goroutine is delivering the packets
	ended    bool
}

func newConn(l *Line, s *spell, raw net.Conn) *conn {
	c := &conn{
		Conn: raw, line: l, spell: s,
		up:   direction{kbit: cmp.Or(l.KbitUp, l.Kbit), free: &l.upFree, carried: &l.sent},
		down: direction{kbit: cmp.Or(l.KbitDown, l.Kbit), free: &l.downFree, carried: &l.received},
	}
	c.up.changed.L, c.down.changed.L = &c.up.mu, &c.down.mu
	c.closed, c.close = context.WithCancel(context.Background())
	context.AfterFunc(s.over, c.cut)
	go c.listen()
	return c
}

// cut is the link breaking. What was on its way is lost.
func (c *conn) cut() {
	c.up.end(c.spell.ends)
	c.down.end(c.spell.ends)
	if c.spell.silent {
		time.AfterFunc(halfOpenTime, func() { c.Conn.Close() })
	} else {
		c.Conn.Close()
	}
}

func (d *direction) packetBytes() int {
	if d.kbit == 0 {
		return maxPacketBytes
	}
	return min(max(int(d.kbit*1000/8*packetTime.Seconds()), minPacketBytes), maxPacketBytes)
}

// schedule returns when a packet that is ready now will have been transmitted.
func (l *Line) schedule(d *direction, size int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	start := time.Now()
	if d.free.After(start) {
		start = *d.free
	}
	if l.SlowStart {
		start = d.slowStart(start, size, l.RoundTrip)
	}
	*d.free = l.afterStall(start).Add(transmission(size, d.kbit))
	return *d.free
}

// travel returns how long a packet takes to arrive once it has been transmitted.
func (l *Line) travel() time.Duration {
	if l.Jitter <= 0 {
		return l.RoundTrip / 2
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.RoundTrip/2 + time.Duration(l.dice.Int64N(int64(l.Jitter)))
}

// slowStart holds a packet back to the next round if this one is used up. The rounds start small again after
// a second of silence, as Linux's do.
func (d *direction) slowStart(start time.Time, size int, roundTrip time.Duration) time.Time {
	if d.roundUsed+size > d.roundBytes && start.Before(d.roundEnds) {
		start = d.roundEnds
	}
	if !start.Before(d.roundEnds) {
		if d.roundBytes += d.roundUsed; start.Sub(d.roundEnds) > time.Second {
			d.roundBytes = firstRoundBytes
		}
		d.roundEnds, d.roundUsed = start.Add(roundTrip), 0
	}
	d.roundUsed += size
	return start
}

// send waits for room and queues a packet. It reports false once the direction has ended.
func (c *conn) send(d *direction, data []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.bytes >= bufferBytes && !d.ended && data != nil {
		d.changed.Wait()
	}
	if d.ended {
		return false
	}
	left := c.line.schedule(d, len(data))
	d.packets, d.bytes = append(d.packets, packet{data, left, left.Add(c.line.travel())}), d.bytes+len(data)
	if d.changed.Broadcast(); d == &c.up && !d.carrying {
		d.carrying = true
		go c.carry()
	}
	return true
}

// receive waits for the next packet to arrive. It returns nil at the end of the stream, or if ctx ends.
func (c *conn) receive(ctx context.Context, d *direction) []byte {
	d.mu.Lock()
	for len(d.packets) == 0 && !d.ended {
		d.changed.Wait()
	}
	var next packet
	if !d.ended {
		next = d.packets[0]
	}
	d.mu.Unlock()
	arrived := sleep(ctx, c.spell.over, next.arrives)
	d.mu.Lock()
	defer d.mu.Unlock()
	if !arrived || d.ended || next.data == nil {
		return nil
	}
	if d.packets[0], d.packets, d.bytes = (packet{}), d.packets[1:], d.bytes-len(next.data); len(d.packets) == 0 {
		d.packets = nil
	}
	d.carried.Add(int64(len(next.data)))
	d.changed.Broadcast()
	return next.data
}

// end loses the packets, of which those that had been transmitted by then still count.
func (d *direction) end(at time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.packets {
		if !p.left.After(at) {
			d.carried.Add(int64(len(p.data)))
		}
	}
	d.packets, d.ended = nil, true
	d.changed.Broadcast()
}

// carry delivers to the server for as long as there are packets.
func (c *conn) carry() {
	for more := true; more; {
		data := c.receive(context.Background(), &c.up)
		if data == nil {
			if c.up.end(time.Now()); c.spell.over.Err() == nil {
				c.Conn.Close()
			}
			return
		}
		_, _ = c.Conn.Write(data) // if the server has gone, the device hears of it the other way
		c.up.mu.Lock()
		more = len(c.up.packets) > 0
		c.up.carrying = more
		c.up.mu.Unlock()
	}
}

// listen takes what the server sends.
func (c *conn) listen() {
	buffer := make([]byte, c.down.packetBytes())
	for {
		n, err := c.Conn.Read(buffer)
		if n > 0 && !c.send(&c.down, bytes.Clone(buffer[:n])) {
			return
		}
		if err != nil {
			c.send(&c.down, nil)
			return
		}
	}
}

func (c *conn) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = c.receive(c.closed, &c.down)
	}
	if len(c.unread) > 0 {
		n := copy(b, c.unread)
		c.unread = c.unread[n:]
		return n, nil
	}
	if c.spell.over.Err() != nil && c.spell.silent {
		<-c.closed.Done()
	}
	return 0, cmp.Or(c.failure(), io.EOF)
}

func (c *conn) Write(b []byte) (int, error) {
	for rest, size := b, c.up.packetBytes(); len(rest) > 0 && c.closed.Err() == nil; rest = rest[min(size, len(rest)):] {
		c.send(&c.up, bytes.Clone(rest[:min(size, len(rest))]))
	}
	if err := c.failure(); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (c *conn) failure() error {
	switch {
	case c.closed.Err() != nil:
		return net.ErrClosed
	case c.spell.over.Err() != nil && !c.spell.silent:
		return errDown
	}
	return nil
}

// Close lets what has been written arrive first, as closing a socket does.
func (c *conn) Close() error {
	if c.closed.Err() == nil {
		c.close()
		c.down.end(time.Now())
		c.send(&c.up, nil)
	}
	return nil
}

// SetWriteDeadline does nothing: a deadline on the connection underneath would apply to writes that come later.
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
