package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// wires is a network in memory. Addresses outlive processes, and any node can be cut off.
type wires struct {
	mu        sync.Mutex
	listeners map[string]*socket
	cut       map[string]bool
	// refuses makes a node that is down refuse connections, as if only its process had died. Otherwise
	// its machine is gone too, and its followers have to wait for an election timeout.
	refuses atomic.Bool
	// delay is how long bytes take each way, on connections that are made from now on.
	delay atomic.Int64
}

type socket struct {
	addr   string
	conns  chan net.Conn
	closed chan struct{}
	close  sync.Once
}

func (s *socket) Network() string { return "wires" }
func (s *socket) String() string  { return s.addr }
func (s *socket) Addr() net.Addr  { return s }

func (s *socket) Close() error {
	s.close.Do(func() { close(s.closed) })
	return nil
}

func (s *socket) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (w *wires) listen(addr string) net.Listener {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.listeners[addr] = &socket{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
	return w.listeners[addr]
}

// isolate cuts a node off, or joins it again.
func (w *wires) isolate(addr string, cut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut[addr] = cut
}

// sever cuts the way between two nodes, or mends it.
func (w *wires) sever(a, b string, cut bool) { w.isolate(min(a, b)+max(a, b), cut) }

func (w *wires) dialer(from string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, to string) (net.Conn, error) {
		w.mu.Lock()
		s := w.listeners[to]
		w.mu.Unlock()
		if s != nil {
			near, far := net.Pipe()
			if delay := time.Duration(w.delay.Load()); delay > 0 {
				near, far = delayed(near, delay), delayed(far, delay)
			}
			select {
			case s.conns <- &wire{Conn: far, wires: w, ends: [2]string{from, to}}:
				return &wire{Conn: near, wires: w, ends: [2]string{from, to}}, nil
			case <-s.closed:
			case <-ctx.Done():
			}
			if err := errors.Join(near.Close(), far.Close(), ctx.Err()); err != nil {
				return nil, err
			}
		}
		if !w.refuses.Load() {
			return nil, syscall.EHOSTUNREACH
		}
		return nil, syscall.ECONNREFUSED
	}
}

// A wire swallows all that is written from the moment it is first found cut, as a silent
// partition does.
type wire struct {
	net.Conn
	wires *wires
	ends  [2]string
	dead  bool
}

func (c *wire) Write(p []byte) (int, error) {
	c.wires.mu.Lock()
	a, b := c.ends[0], c.ends[1]
	c.dead = c.dead || c.wires.cut[a] || c.wires.cut[b] || c.wires.cut[min(a, b)+max(a, b)]
	dead := c.dead
	c.wires.mu.Unlock()
	if dead {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// A farConn delivers what is written to it after a delay.
type farConn struct {
	net.Conn
	queue  chan func()
	delay  time.Duration
	closed context.Context
	close  context.CancelFunc
}

func delayed(conn net.Conn, delay time.Duration) net.Conn {
	c := &farConn{Conn: conn, queue: make(chan func(), 4096), delay: delay}
	c.closed, c.close = context.WithCancel(context.Background())
	go func() {
		for {
			select {
			case deliver := <-c.queue:
				deliver()
			case <-c.closed.Done():
				return
			}
		}
	}()
	return c
}

func (c *farConn) Write(p []byte) (int, error) {
	sent, due := bytes.Clone(p), time.Now().Add(c.delay)
	deliver := func() {
		time.Sleep(time.Until(due))
		_, _ = c.Conn.Write(sent) // the reader finds that it is closed
	}
	select {
	case c.queue <- deliver:
		return len(p), nil
	case <-c.closed.Done():
		return 0, net.ErrClosed
	}
}

func (c *farConn) Close() error {
	c.close()
	return c.Conn.Close()
}
