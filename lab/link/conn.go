package link

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"slices"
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
	// keptPackets is how many an idle direction keeps room for.
	keptPackets = 4
	// firstRoundBytes is TCP's initial window of ten segments.
	firstRoundBytes = 14_600
	// halfOpenTime is how long a server is left with a connection that broke silently.
	halfOpenTime = 2 * time.Minute
)

// A conn is the device's end of a connection through a line.
type conn struct {
	net.Conn // to the server
	far      farEnd
	line     *Line
	spell    *spell
	up, down direction
	closed   context.Context // by the device
	close    context.CancelFunc
	unread   packet
}

// A farEnd moves a conn's bytes to and from the server, and keeps its time.
type farEnd interface {
	// listen has what the server sends given to the conn from now on.
	listen(*conn)
	// alarm calls the direction's ring at a time, or soon after.
	alarm(*direction, time.Time)
	// offer returns how many of the bytes the server has taken. If it has gone, the device hears of that the other way.
	offer([]byte) int
	// usualDelay is what its alarms and its reading add to a packet's way, on average at least. The link takes that much less.
	usualDelay(isDown bool) time.Duration
}

// A plainEnd is any connection, served by a goroutine and timers.
type plainEnd struct{ net.Conn }

func (e plainEnd) listen(c *conn) {
	go func() {
		buffer := make([]byte, c.down.packetBytes())
		for {
			n, err := e.Read(buffer)
			if n > 0 && !c.down.send(buffer[:n], true) {
				return
			}
			if err != nil {
				c.down.send(nil, false)
				return
			}
		}
	}()
}

func (plainEnd) alarm(d *direction, at time.Time) { time.AfterFunc(time.Until(at), d.ring) }

func (plainEnd) usualDelay(bool) time.Duration { return 0 }

func (e plainEnd) offer(b []byte) int {
	_, _ = e.Write(b)
	return len(b)
}

type packet struct {
	data          []byte // nil for the end of the stream
	left, arrives time.Time
	buffer        *[maxPacketBytes]byte // that holds the data, unless it is short
}

// Most bytes travel in full packets, which would be much of a fleet's garbage.
var buffers = sync.Pool{New: func() any { return new([maxPacketBytes]byte) }}

func packetOf(data []byte) packet {
	if len(data) < maxPacketBytes/8 {
		return packet{data: bytes.Clone(data)}
	}
	buffer := buffers.Get().(*[maxPacketBytes]byte)
	return packet{data: append(buffer[:0], data...), buffer: buffer}
}

// free is for a packet whose data has all been delivered.
func (p packet) free() {
	if p.buffer != nil {
		buffers.Put(p.buffer)
	}
}

// A direction is the packets on their way to one end.
type direction struct {
	conn    *conn
	kbit    float64
	free    *time.Time // guarded by Line.mu, like the round
	carried *atomic.Int64

	// A round is one round trip of slow start.
	roundEnds             time.Time
	roundBytes, roundUsed int

	mu      sync.Mutex
	changed sync.Cond
	packets []packet // of which the first few have been delivered
	first   int
	bytes   int
	armed   bool // an alarm is set or, on the way up, is being acted on
	ended   bool
}

func newConn(l *Line, s *spell, raw net.Conn) *conn {
	c := &conn{
		Conn: raw, far: plainEnd{raw}, line: l, spell: s,
		up:   direction{kbit: cmp.Or(l.KbitUp, l.Kbit), free: &l.upFree, carried: &l.sent},
		down: direction{kbit: cmp.Or(l.KbitDown, l.Kbit), free: &l.downFree, carried: &l.received},
	}
	if far, ok := raw.(farEnd); ok {
		c.far = far
	}
	c.up.conn, c.down.conn, c.up.changed.L, c.down.changed.L = c, c, &c.up.mu, &c.down.mu
	c.closed, c.close = context.WithCancel(context.Background())
	context.AfterFunc(s.over, c.cut)
	c.far.listen(c)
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

// send queues a copy of some bytes, or the end of the stream for nil. It reports false once the direction has ended.
func (d *direction) send(data []byte, waitsForRoom bool) bool {
	line, rest, size := d.conn.line, data, d.packetBytes()
	d.mu.Lock()
	defer d.mu.Unlock()
	for {
		for waitsForRoom && d.bytes >= bufferBytes && !d.ended {
			d.changed.Wait()
		}
		if d.ended || waitsForRoom && d.conn.closed.Err() != nil {
			return false
		}
		n := min(size, len(rest))
		next := packetOf(rest[:n])
		next.left = line.schedule(d, n)
		next.arrives = next.left.Add(max(line.travel()-d.conn.far.usualDelay(d == &d.conn.down), 0))
		d.packets, d.bytes = append(d.packets, next), d.bytes+n
		if d.arm(); n == len(rest) {
			return true
		}
		rest = rest[n:]
	}
}

// arm sets an alarm for the next packet, unless there is one. The caller holds d.mu, as for the next two.
func (d *direction) arm() {
	if !d.armed && len(d.packets) > 0 {
		d.armed = true
		d.conn.far.alarm(d, d.packets[d.first].arrives)
	}
}

// arrived returns the next packet, if it has arrived before the link broke.
func (d *direction) arrived() (next packet, ok bool) {
	if len(d.packets) == 0 || d.conn.spell.over.Err() != nil {
		return packet{}, false
	}
	next = d.packets[d.first]
	late := time.Since(next.arrives)
	d.conn.line.wasLate(late)
	return next, late >= 0
}

// take counts so many bytes of the next packet as delivered.
func (d *direction) take(n int) {
	if d.bytes >= bufferBytes {
		d.changed.Broadcast()
	}
	d.bytes -= n
	d.carried.Add(int64(n))
	if next := &d.packets[d.first]; n < len(next.data) {
		next.data = next.data[n:]
		return
	}
	d.packets[d.first] = packet{}
	if d.first++; d.first == len(d.packets) && cap(d.packets) > keptPackets {
		d.packets, d.first = nil, 0
	} else if 2*d.first >= len(d.packets) {
		d.packets, d.first = slices.Delete(d.packets, 0, d.first), 0
	}
}

// ring is the alarm going off. It wakes the device, or delivers to the server all that has arrived.
func (d *direction) ring() {
	c := d.conn
	d.mu.Lock()
	defer d.mu.Unlock()
	if d == &c.down {
		d.armed = false
		d.changed.Broadcast()
		return
	}
	for next, ok := d.arrived(); ok; next, ok = d.arrived() {
		if next.data == nil {
			d.packets, d.first, d.ended = nil, 0, true
			d.changed.Broadcast()
			c.Conn.Close()
			return
		}
		d.mu.Unlock()
		n := c.far.offer(next.data)
		if d.mu.Lock(); d.ended {
			return
		}
		if d.take(n); n < len(next.data) { // the wait for room is the server's lateness, and not ours
			d.holdUntil(time.Now().Add(time.Millisecond))
		} else {
			next.free()
		}
	}
	if c.spell.over.Err() == nil {
		d.armed = false
		d.arm()
	}
}

// holdUntil lets no packet arrive before a time. The caller holds d.mu.
func (d *direction) holdUntil(at time.Time) {
	for i := d.first; i < len(d.packets) && d.packets[i].arrives.Before(at); i++ {
		d.packets[i].arrives = at
	}
}

// receive waits for the next packet to reach the device. It has no data at the end of the stream.
func (d *direction) receive() packet {
	d.mu.Lock()
	defer d.mu.Unlock()
	for !d.ended && d.conn.spell.over.Err() == nil {
		if next, ok := d.arrived(); !ok {
			d.arm()
			d.changed.Wait()
		} else if next.data == nil {
			break
		} else {
			d.take(len(next.data))
			return next
		}
	}
	return packet{}
}

func (d *direction) isFull() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bytes >= bufferBytes && !d.ended
}

// end loses the packets, of which those that had been transmitted by then still count.
func (d *direction) end(at time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.packets[d.first:] {
		if !p.left.After(at) {
			d.carried.Add(int64(len(p.data)))
		}
	}
	d.packets, d.first, d.ended = nil, 0, true
	d.changed.Broadcast()
}

func (c *conn) Read(b []byte) (int, error) {
	if len(c.unread.data) == 0 {
		c.unread = c.down.receive()
	}
	if len(c.unread.data) > 0 {
		n := copy(b, c.unread.data)
		if c.unread.data = c.unread.data[n:]; len(c.unread.data) == 0 {
			c.unread.free()
			c.unread = packet{}
		}
		return n, nil
	}
	if c.spell.over.Err() != nil && c.spell.silent {
		<-c.closed.Done()
	}
	return 0, cmp.Or(c.failure(), io.EOF)
}

func (c *conn) Write(b []byte) (int, error) {
	if len(b) > 0 && c.closed.Err() == nil {
		c.up.send(b, true)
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
		c.up.send(nil, false)
	}
	return nil
}

// SetWriteDeadline does nothing: a deadline on the connection underneath would apply to writes that come later.
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
