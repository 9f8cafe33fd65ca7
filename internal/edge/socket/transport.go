package socket

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// readBytes is the read buffer that a connection keeps. A ping or a single edit fits, and the
	// bulk of a larger message is read straight into the caller's memory.
	readBytes = 256
	// controlBytes is how much a peer that does not read can make us hold by asking for pongs and
	// for new TLS keys.
	controlBytes = 4 << 10
)

// errWouldWait is a timeout, which is the one kind of error that TLS can read on after.
var errWouldWait = os.ErrDeadlineExceeded

var errNotReading = errors.New("the peer asks for answers, and does not read them")

// A transport is the connection under a WebSocket, and under its TLS if it has any. It is an
// ordinary connection until it is upgraded. After that, writes to it never block.
type transport struct {
	net.Conn
	listener *listener     // nil if it came from another
	place    *list.Element // among the listener's connections

	// These belong to the goroutine that reads.
	in      *bufio.Reader // nil until the upgrade
	polling bool          // a read must not wait
	isNew   bool          // it came from a listener, and nothing has been read

	mu        sync.Mutex
	fd        int // valid from the upgrade until closed is set
	closed    bool
	gathered  *bytes.Buffer // nil except while messages are being sent
	unsent    []byte        // what the kernel had no room for
	maxUnsent int           // bytes
	drained   chan struct{} // nil unless drain is running

	socket Conn // from the upgrade on. A write touches both, and so misses the cache once and not twice.
}

func (t *transport) upgrade() error {
	t.fd, t.maxUnsent = -1, controlBytes
	tcp, ok := t.Conn.(*net.TCPConn)
	if !ok { // it has no descriptor, so all its writes are left to drain
		t.in = bufio.NewReaderSize(t.Conn, readBytes)
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	t.in = bufio.NewReaderSize(newReader(raw), readBytes)
	// Devices ping, so TCP's own probes would only wake their radios.
	return errors.Join(tcp.SetKeepAlive(false), raw.Control(func(fd uintptr) { t.fd = int(fd) }))
}

// CloseWrite lets the HTTP server end a connection that was never upgraded without resetting it.
func (t *transport) CloseWrite() error { return t.Conn.(*net.TCPConn).CloseWrite() }

// await returns once a read would not wait.
func (t *transport) await() error {
	_, err := t.in.Peek(1)
	return err
}

func (t *transport) Read(p []byte) (int, error) {
	switch {
	case t.isNew:
		return t.readFirst(p)
	case t.in == nil:
		return t.Conn.Read(p)
	case t.polling && t.in.Buffered() == 0:
		return 0, errWouldWait
	}
	return t.in.Read(p)
}

// gather has writes go to a buffer until [transport.sendGathered]. TLS makes one for each message, and several for a large one.
func (t *transport) gather(into *bytes.Buffer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	into.Reset()
	t.gathered = into
}

// sendGathered returns a channel that is closed when nothing is unsent, or nil if nothing is.
func (t *transport) sendGathered() (left <-chan struct{}, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.gathered.Bytes()
	t.gathered, t.maxUnsent = nil, len(p)+controlBytes
	_, err := t.sendLocked(p)
	return t.drained, err
}

func (t *transport) Write(p []byte) (int, error) {
	if t.in == nil {
		return t.Conn.Write(p)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gathered != nil {
		return t.gathered.Write(p)
	}
	return t.sendLocked(p)
}

func (t *transport) sendLocked(p []byte) (int, error) {
	if t.closed {
		return 0, net.ErrClosed
	}
	rest := p
	if t.drained == nil {
		// Go has made the descriptor non-blocking. Whatever the error, drain will meet it again.
		n, _ := write(t.fd, p)
		if rest = p[max(n, 0):]; len(rest) == 0 {
			return len(p), nil
		}
		t.drained = make(chan struct{})
		go t.drain()
	}
	if len(t.unsent)+len(rest) > t.maxUnsent {
		return 0, errors.Join(errNotReading, t.closeLocked())
	}
	t.unsent = append(t.unsent, rest...)
	return len(p), nil
}

// drain writes what is unsent, for as long as that takes.
func (t *transport) drain() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.unsent) > 0 && !t.closed {
		next := t.unsent
		t.unsent = nil
		t.mu.Unlock()
		if _, err := t.Conn.Write(next); err != nil {
			_ = t.Close()
		}
		t.mu.Lock()
	}
	close(t.drained)
	t.unsent, t.drained = nil, nil
}

func (t *transport) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.closeLocked()
}

func (t *transport) closeLocked() error {
	if t.closed {
		return nil
	}
	t.closed = true
	if t.listener != nil {
		defer t.listener.release(t)
	}
	return t.Conn.Close()
}

// listening paces the connections that have something new to read. In an overload every device waits for a verdict, and pings twice a
// second. If they were all served as they woke, the heartbeats of other nodes would wait behind thousands of them.
// The slice is long, since a device whose ping goes unanswered connects again, which costs far more.
var listening = pause.Turnstile{Slice: 200 * time.Millisecond, PerCore: 16}

// A reader reads a socket through [read], and waits for it in Go's poller.
type reader struct {
	raw syscall.RawConn
	try func(fd uintptr) (done bool)

	into []byte
	n    int
	err  error
	// waits says that the last read has found nothing.
	waits bool
}

func newReader(raw syscall.RawConn) *reader {
	r := &reader{raw: raw}
	r.try = func(fd uintptr) bool {
		if r.waits { // it has woken, and must now take its turn
			return true
		}
		r.n, r.err = read(int(fd), r.into)
		r.waits = r.err == syscall.EAGAIN
		return !r.waits
	}
	return r
}

func (r *reader) Read(p []byte) (int, error) {
	r.into, r.waits = p, false
	err := r.raw.Read(r.try)
	for ; err == nil && r.waits; err = r.raw.Read(r.try) {
		r.waits = false
		_ = listening.Pass(context.Background(), pause.Arrival())
	}
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, r.err
	case r.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}
