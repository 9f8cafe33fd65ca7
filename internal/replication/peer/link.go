package peer

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Links are watched by counting ticks, not by reading a clock, so a node that was itself
	// paused or starved does not blame its peers.
	watchInterval = 250 * time.Millisecond
	// maxSilentTicks is how long a link may hear nothing: 1.5 s.
	maxSilentTicks = 6
	// maxIdleTicks is how long a link that carries only pings is kept: a minute.
	maxIdleTicks = 240

	// burstWrites is how many writes a quiet link may make before it is paced.
	burstWrites = 4
	// keptBufferBytes is the largest write buffer that is kept for reuse.
	keptBufferBytes = 1 << 20
)

var (
	errSilent = errors.New("nothing heard for 1.5 s")
	errIdle   = errors.New("link was idle")
)

// A link is one connection to a peer.
type link struct {
	network *Network
	dialled bool
	born    uint64 // Network.clock when the link was made
	guest   bool   // set by the handshake: one end has no cluster, their eras differ, or an alias was dialled
	// probes says that it is dialled only to see who answers. It calls no address by name, so the other end takes it for a guest.
	probes bool
	// established is closed when the handshake has succeeded.
	established chan struct{}

	// Network.mu guards these until the handshake ends; after that they do not change.
	addr    string
	process uint64

	ctx    context.Context // its cause says why the link closed
	cancel context.CancelCauseFunc
	outbox outbox

	// Ticks since anything was read, anything was written, and anything but a ping passed.
	silentTicks, muteTicks, idleTicks atomic.Int32

	// delivering is held while a post is handled, so that close can wait for it.
	delivering sync.Mutex

	mu      sync.Mutex
	nextID  uint64 // odd at the dialler and even at the other end
	calls   map[uint64]chan<- message
	serving map[uint64]context.CancelFunc
	streams map[uint64]*Stream
}

func (n *Network) newLinkLocked(addr string, dialled bool) *link {
	n.clock++
	l := &link{
		network: n, dialled: dialled, born: n.clock, addr: addr, established: make(chan struct{}),
		outbox:  outbox{wake: make(chan struct{}, 1), isCrowded: n.config.IsCrowded, flowBytes: map[flow]int{}, lines: map[string]*line{}},
		calls:   map[uint64]chan<- message{},
		serving: map[uint64]context.CancelFunc{},
		streams: map[uint64]*Stream{},
	}
	l.outbox.ride = time.AfterFunc(rideWait, l.outbox.signal)
	if dialled {
		l.nextID = 1
	}
	l.ctx, l.cancel = context.WithCancelCause(n.ctx)
	n.links[l] = struct{}{}
	return l
}

// close ends the link. When it returns, the link delivers no more posts.
func (l *link) close(why error) {
	l.delivering.Lock()
	l.cancel(why)
	l.delivering.Unlock()
	l.network.forget(l, context.Cause(l.ctx))
}

// failure says why a closed link closed.
func (l *link) failure() error { return unreachable(l.addr, context.Cause(l.ctx)) }

func (l *link) send(m message, f flow) error {
	if l.ctx.Err() != nil {
		return l.failure()
	}
	l.idleTicks.Store(0)
	return l.outbox.put(m, f)
}

// signal sends a message with no body, which fails only if the link has closed and the peer
// will learn as much from that.
func (l *link) signal(kind byte, id uint64, f flow) { _ = l.outbox.put(message{kind: kind, id: id}, f) }

// write empties the outbox into conn. A quiet link writes at once; a busy one waits out the
// pace, so that each write, and each packet, carries many messages.
func (l *link) write(conn io.Writer) error {
	pace := l.network.config.Pace
	var buffer []byte
	var due time.Time // when the next write would be, were all of them paced
	for {
		select {
		case <-l.ctx.Done():
			return ErrClosed
		case <-l.outbox.wake:
		}
		now := time.Now()
		if due.Before(now) {
			due = now
		}
		time.Sleep(due.Sub(now) - burstWrites*pace)
		for more := true; more; {
			if buffer, more = l.outbox.take(buffer); len(buffer) == 0 {
				break
			}
			if _, err := conn.Write(buffer); err != nil {
				return err
			}
			if !more {
				due = due.Add(pace)
			}
			l.muteTicks.Store(0)
			l.network.traffic.writes.Add(1)
			l.network.traffic.sentBytes.Add(uint64(len(buffer)))
		}
		if cap(buffer) > keptBufferBytes {
			buffer = nil
		}
	}
}

// listening notes each sign of life on a link, even one in the middle of a frame.
type listening struct {
	conn io.Reader
	link *link
}

func (r listening) Read(p []byte) (int, error) {
	n, err := r.conn.Read(p)
	r.link.silentTicks.Store(0)
	r.link.network.traffic.receivedBytes.Add(uint64(n))
	return n, err
}

// read dispatches messages until the link ends. Nothing that it calls may block.
func (l *link) read(reader *frameReader) error {
	for {
		m, err := reader.readMessage()
		if err != nil {
			return err
		}
		switch m.kind {
		case kindPing:
			continue
		case kindGoodbye:
			return errIdle
		case kindPost:
			l.deliverPost(m)
		case kindCall:
			l.serveCall(m)
		case kindCancel:
			l.cancelCall(m.id)
			l.outbox.withdraw(m.id)
		case kindAnswer, kindFailure:
			l.deliverAnswer(m)
		case kindRefusal: // calls and streams share one series of ids
			l.deliverAnswer(m)
			l.deliverToStream(m)
		case kindOpen:
			l.serveStream(m)
		case kindData, kindEnd:
			l.deliverToStream(m)
		default:
			return errMalformed
		}
		l.idleTicks.Store(0)
	}
}

func (n *Network) watchLinks() {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
			for _, l := range n.allLinks() {
				l.tick()
			}
		}
	}
}

func (l *link) tick() {
	switch {
	case l.silentTicks.Add(1) > maxSilentTicks:
		l.close(errSilent)
	case l.idleTicks.Add(1) > maxIdleTicks && l.unused():
		l.signal(kindGoodbye, 0, flow{})
	case l.muteTicks.Add(1) > 1:
		l.signal(kindPing, 0, flow{})
	}
}

func (l *link) unused() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.calls)+len(l.serving)+len(l.streams) == 0
}
