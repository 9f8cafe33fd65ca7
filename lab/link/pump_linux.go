package link

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// With a goroutine and a timer for each socket, a packet costs three wake-ups, and those were most of a large fleet's CPU. A pump looks at
// thousands of sockets once a tick, and wakes a device only when a packet reaches it. journal/a-cheap-fleet.md has the measurements.
const (
	tick = time.Millisecond
	// wheelTicks is how far ahead a pump keeps alarms. A later one rings early, and is set again.
	wheelTicks   = 1 << 10
	coresPerPump = 2
	readBytes    = 64 << 10
)

var (
	pumps    = sync.OnceValue(func() []pump { return make([]pump, max(runtime.GOMAXPROCS(0)/coresPerPump, 1)) })
	nextPump atomic.Uint64
)

// Pumped returns a way to dial that makes the connections of many lines cheaper. They are good only for a [Line].
func Pumped(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := dial(ctx, network, address)
		tcp, ok := raw.(*net.TCPConn)
		if !ok {
			return raw, err
		}
		defer tcp.Close() // which takes the socket from Go's own poller
		s := &socket{Conn: tcp, pump: &pumps()[nextPump.Add(1)%uint64(len(pumps()))]}
		control, err := tcp.SyscallConn()
		if err == nil {
			err = errors.Join(control.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }), err)
		}
		if err == nil {
			err = s.pump.add(s)
		}
		if err != nil {
			return nil, err
		}
		return s, nil
	}
}

// A pump runs while it has sockets.
type pump struct {
	mu      sync.Mutex
	sockets map[int32]*socket // nil unless it runs
	poller  int
	began   time.Time
	rung    int // the last tick whose alarms have been taken
	wheel   [wheelTicks][]*direction
}

// A socket is a [farEnd] that a pump serves.
type socket struct {
	net.Conn // closed, and kept for its addresses
	pump     *pump
	conn     atomic.Pointer[conn]

	mu sync.Mutex
	fd int // -1 once it is closed
}

// add closes the socket if it fails.
func (p *pump) add(s *socket) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sockets == nil {
		if p.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return errors.Join(err, unix.Close(s.fd))
		}
		p.sockets, p.began, p.rung = map[int32]*socket{}, time.Now(), 0
		go p.run(p.poller)
	}
	if err := unix.EpollCtl(p.poller, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)}); err != nil {
		return errors.Join(err, unix.Close(s.fd))
	}
	p.sockets[int32(s.fd)] = s
	return nil
}

func (p *pump) run(poller int) {
	defer unix.Close(poller)
	events, buffer := make([]unix.EpollEvent, 1<<12), make([]byte, readBytes)
	var ready []*socket
	var due []*direction
	for polled := time.Now(); ; time.Sleep(tick) {
		blindSince := polled
		polled = time.Now()
		n, _ := unix.EpollWait(poller, events, 0) // an interrupted call is made again at the next tick
		p.mu.Lock()
		for _, e := range events[:max(n, 0)] {
			if s := p.sockets[e.Fd]; s != nil {
				ready = append(ready, s)
			}
		}
		for now := int(polled.Sub(p.began) / tick); p.rung < now; {
			p.rung++
			slot := &p.wheel[p.rung%wheelTicks]
			due, *slot = append(due, *slot...), emptied(*slot)
		}
		isIdle := len(p.sockets) == 0
		if isIdle {
			p.sockets, p.wheel = nil, [wheelTicks][]*direction{}
		}
		p.mu.Unlock()
		if isIdle {
			return
		}
		for _, s := range ready {
			s.drain(buffer, blindSince)
		}
		for _, d := range due {
			d.ring()
		}
		ready, due = emptied(ready), emptied(due)
	}
}

func emptied[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// drain gives the conn what the server has sent since a time, as far as that has room.
func (s *socket) drain(buffer []byte, since time.Time) {
	c := s.conn.Load()
	if c == nil || c.down.isFull() {
		return
	}
	n, err := s.call(unix.Read, buffer)
	if c.line.wasLate(time.Since(since)); n > 0 {
		if !c.down.send(buffer[:n], false) {
			s.unwatch()
		}
	} else if err != unix.EAGAIN && err != unix.EINTR {
		s.unwatch()
		c.down.send(nil, false)
	}
}

func (s *socket) call(transfer func(int, []byte) (int, error), b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return transfer(s.fd, b)
}

// unwatch ends the events of a socket, which would otherwise report its end at every tick.
func (s *socket) unwatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd >= 0 { // so the pump is running
		_ = unix.EpollCtl(s.pump.poller, unix.EPOLL_CTL_DEL, s.fd, nil) // it may have been done before
	}
}

func (s *socket) listen(c *conn) { s.conn.Store(c) }

func (*socket) usualDelay(isDown bool) time.Duration {
	if isDown { // half a tick passes before the bytes are read
		return tick + tick/2
	}
	return tick
}

func (s *socket) offer(b []byte) int {
	n, err := s.call(unix.Write, b)
	if err != nil && err != unix.EAGAIN && err != unix.EINTR {
		return len(b)
	}
	return max(n, 0)
}

func (s *socket) alarm(d *direction, at time.Time) {
	p := s.pump
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sockets == nil { // the link has broken, or the conn is closed
		return
	}
	slot := &p.wheel[min(max(int(at.Sub(p.began)/tick)+1, p.rung+1), p.rung+wheelTicks)%wheelTicks]
	*slot = append(*slot, d)
}

func (s *socket) Close() error {
	s.unwatch() // a child process that has yet to start its program shares the socket
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.fd
	if s.fd = -1; fd < 0 {
		return nil
	}
	s.pump.mu.Lock()
	delete(s.pump.sockets, int32(fd))
	s.pump.mu.Unlock()
	return unix.Close(fd)
}
