package polling

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBytes bounds the data in one request or answer. nginx refuses a body of over 1 MiB by default.
	maxBytes = 128 << 10
	// maxHeldBytes is the answer that is on its way, and the next. It stands for a socket's buffer in the kernel.
	maxHeldBytes = 2 * maxBytes
	// maxRequests is how many one connection may have open. A device needs two, and a proxy may still hold some that failed.
	maxRequests = 8

	// An answer of bulkBytes or more waits gatherTime for the rest of its burst, which would otherwise wait a round trip.
	bulkBytes, gatherTime = 256, 10 * time.Millisecond

	// holdTimeout is how long a request waits for something to receive. Proxies commonly give up after 30 or 60 s.
	holdTimeout = 20 * time.Second
	// idleTimeout is how long a connection lasts with no new request.
	idleTimeout = time.Minute
	// lingerTimeout is how long a device has to fetch the last bytes of a connection that its handler has closed.
	lingerTimeout = 10 * time.Second
)

// A conn is the [net.Conn] that a handler of WebSockets is given. Requests feed its reads, and take its writes.
type conn struct {
	net.Conn            // the handler's end of a pipe, which is only read
	device     net.Conn // the other end
	onWrite    func()
	unregister func()
	expiry     *time.Timer
	requests   atomic.Int32

	sending sync.Mutex
	taken   uint64 // how many of the device's bytes the handler has read

	mu      sync.Mutex
	changed sync.Cond
	held    []byte // written, and not yet acknowledged
	start   uint64 // the offset of held
	closed  bool
}

func newConn(onWrite, unregister func()) *conn {
	c := &conn{onWrite: onWrite, unregister: unregister}
	c.Conn, c.device = net.Pipe()
	c.changed.L, c.expiry = &c.mu, time.AfterFunc(idleTimeout, c.discard)
	return c
}

// run takes a step. Any failure ends the connection.
func (c *conn) run(ctx context.Context, asked step) (answer []byte, _ error) {
	defer c.requests.Add(-1)
	ok := c.requests.Add(1) <= maxRequests
	c.keepAlive()
	switch {
	case !ok:
	case asked.verb == "send":
		ok = c.send(asked.offset, asked.data)
	case asked.verb == "receive":
		answer, ok = c.receive(ctx, asked.offset)
	default:
		c.discard()
	}
	if !ok {
		c.discard()
		return nil, errGone
	}
	return answer, nil
}

func (c *conn) keepAlive() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.expiry.Reset(idleTimeout)
	}
}

// send returns once the handler has read the bytes that it has not had before. So a handler that reads slowly holds the device back.
// Bytes for a handler that has closed are dropped, since the device may have yet to receive the reason.
func (c *conn) send(offset uint64, data []byte) (ok bool) {
	c.sending.Lock()
	defer c.sending.Unlock()
	if offset > c.taken {
		return false
	}
	if fresh := data[min(c.taken-offset, uint64(len(data))):]; len(fresh) > 0 {
		_, _ = c.device.Write(fresh)
		c.taken += uint64(len(fresh))
	}
	return true
}

// receive forgets what lies before offset, and waits for bytes after it.
func (c *conn) receive(ctx context.Context, offset uint64) (_ []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.changed.Broadcast()
	})()
	c.mu.Lock()
	defer c.mu.Unlock()
	if offset > c.start+uint64(len(c.held)) {
		return nil, false
	} else if offset > c.start {
		c.held, c.start = append([]byte(nil), c.held[offset-c.start:]...), offset // an earlier answer may still use the old array
		c.changed.Broadcast()
	}
	for offset == c.start && len(c.held) == 0 && !c.closed && ctx.Err() == nil {
		c.changed.Wait()
	}
	if len(c.held) >= bulkBytes && len(c.held) < maxBytes {
		c.mu.Unlock()
		time.Sleep(gatherTime)
		c.mu.Lock()
	}
	if offset < c.start {
		return nil, true // the device has given up on this request, and a later one has overtaken it
	}
	return c.held[:min(len(c.held), maxBytes)], len(c.held) > 0 || !c.closed
}

// Batched marks the connection for [socket.Conn.Batched].
func (*conn) Batched() {}

// Write waits while the device is too far behind.
func (c *conn) Write(p []byte) (written int, _ error) {
	c.onWrite()
	c.mu.Lock()
	defer c.mu.Unlock()
	for written < len(p) {
		if c.closed {
			return written, net.ErrClosed
		} else if n := min(len(p)-written, maxHeldBytes-len(c.held)); n > 0 {
			c.held = append(c.held, p[written:written+n]...)
			written += n
			c.changed.Broadcast()
		} else {
			c.changed.Wait()
		}
	}
	return written, nil
}

// Close leaves what has been written for the device to fetch, as closing a socket does.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	c.changed.Broadcast()
	if len(c.held) > 0 {
		c.expiry.Reset(lingerTimeout)
	} else {
		c.expiry.Reset(0)
	}
	return c.Conn.Close()
}

func (c *conn) discard() {
	_ = c.Close() // closing a pipe cannot fail
	c.expiry.Stop()
	c.unregister()
}
