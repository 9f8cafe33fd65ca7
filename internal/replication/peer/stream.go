package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
)

// maxUnreadBytes bounds what a stream holds for a receiver that does not keep up.
const maxUnreadBytes = 64 << 20

var (
	errBroken = errors.New("stream broken or refused by the peer")
	errEnded  = errors.New("stream closed by the peer")
)

// A Stream carries messages both ways, in order and without gaps, until one end closes it or it
// breaks. Send may be called from many goroutines, Recv from one at a time.
type Stream struct {
	// ctx is the handler's context. It ends with the stream, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// A stream has either a link or, if both ends are on this node, a twin.
	link *link
	id   uint64
	twin *Stream

	arrived     chan struct{}
	mu          sync.Mutex
	unread      [][]byte
	unreadBytes int
}

func newStream(parent context.Context, l *link, id uint64) *Stream {
	s := &Stream{link: l, id: id, arrived: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancelCause(parent)
	return s
}

// HandleStream registers the handler of a method's streams. Each runs in a goroutine of its own.
// Its context ends with the stream, and the stream is closed when it returns.
func (n *Network) HandleStream(method string, h func(context.Context, *Stream)) {
	n.handlers.Store(method, handler{stream: h})
}

// Open starts a stream to a method of the node at addr. It does not wait for the peer, so a
// failure to reach it may show only in Recv. The stream outlives ctx, and must be closed.
func (n *Network) Open(ctx context.Context, addr, method string) (*Stream, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if addr == n.Address() {
		return n.openSelf(method)
	}
	l, err := n.linkTo(addr)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	l.nextID += 2
	s := newStream(l.ctx, l, l.nextID)
	l.streams[s.id] = s
	l.mu.Unlock()
	if err := l.send(message{kind: kindOpen, id: s.id, method: method}, s.flow()); err != nil {
		return nil, err
	}
	return s, nil
}

func (n *Network) openSelf(method string) (*Stream, error) {
	h := n.handler(method, false)
	if h.stream == nil {
		return nil, unreachable(n.Address(), errRefused)
	}
	near, far := newStream(n.ctx, nil, 0), newStream(n.ctx, nil, 0)
	near.twin, far.twin = far, near
	go far.run(n, h)
	return near, nil
}

func (l *link) serveStream(m message) {
	h := l.network.handler(m.method, l.guest)
	l.mu.Lock()
	defer l.mu.Unlock()
	if h.stream == nil || len(l.streams) >= maxServedPerLink {
		l.signal(kindRefusal, m.id, flow{})
		return
	}
	s := newStream(l.ctx, l, m.id)
	l.streams[s.id] = s
	go s.run(l.network, h)
}

// run serves the stream. After a panic it breaks, so that what was sent is not taken for the whole.
func (s *Stream) run(n *Network, h handler) {
	why := ErrClosed
	defer func() { s.end(why) }()
	defer n.contain(&why)
	h.stream(s.ctx, s)
}

// Local reports whether both ends are on this node.
func (s *Stream) Local() bool { return s.twin != nil }

func (s *Stream) flow() flow { return flow{stream: true, id: s.id} }

// Send queues a copy of msg and never blocks. If the queue is over its limit, the stream breaks.
func (s *Stream) Send(msg []byte) error { return s.send(msg, false) }

// SendSoon is Send for a message that can wait to share a packet with another, as for [Network.PostSoon].
func (s *Stream) SendSoon(msg []byte) error { return s.send(msg, true) }

func (s *Stream) send(msg []byte, unhurried bool) error {
	if s.ctx.Err() != nil {
		return s.failure()
	}
	if s.twin != nil {
		s.twin.deliver(bytes.Clone(msg))
	} else if err := s.link.send(message{kind: kindData, id: s.id, body: msg, unhurried: unhurried}, s.flow()); err != nil {
		s.end(err)
		return err
	}
	return nil
}

// Recv returns the next message, which the caller owns. Messages that arrived before the stream
// ended come first; then comes io.EOF if the other end closed it, or why it broke.
func (s *Stream) Recv(ctx context.Context) ([]byte, error) {
	for {
		ended := s.ctx.Err() != nil
		if msg, ok := s.next(); ok {
			return msg, nil
		}
		if ended {
			return nil, s.failure()
		}
		select {
		case <-s.arrived:
		case <-s.ctx.Done():
		case <-ctx.Done():
			if s.ctx.Err() == nil {
				return nil, ctx.Err()
			}
		}
	}
}

// Close ends the stream in both directions. What was already sent is still delivered.
func (s *Stream) Close() error {
	s.end(ErrClosed)
	return nil
}

func (s *Stream) next() ([]byte, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unread) == 0 {
		return nil, false
	}
	msg := s.unread[0]
	s.unread[0] = nil
	s.unread = s.unread[1:]
	s.unreadBytes -= frameHeaderBytes + len(msg)
	return msg, true
}

func (s *Stream) deliver(msg []byte) {
	s.mu.Lock()
	full := s.unreadBytes > maxUnreadBytes
	if full {
		s.end(ErrOverflow)
	} else if s.ctx.Err() == nil {
		s.unread = append(s.unread, msg)
		s.unreadBytes += frameHeaderBytes + len(msg)
	}
	s.mu.Unlock()
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

// end ends the stream from this side, and tells the other.
func (s *Stream) end(why error) {
	if s.ctx.Err() != nil {
		return
	}
	s.cancel(why)
	kind, theirs := kindRefusal, errBroken
	if why == ErrClosed {
		kind, theirs = kindEnd, errEnded
	}
	if s.twin != nil {
		s.twin.cancel(theirs)
		return
	}
	s.link.takeStream(s.id)
	s.link.signal(kind, s.id, s.flow())
}

func (s *Stream) failure() error {
	why := context.Cause(s.ctx)
	if s.link != nil && (why == errBroken || why == context.Cause(s.link.ctx)) {
		// A link that ends in io.EOF must not pass for a stream that was closed in good order.
		return unreachable(s.link.addr, errors.New(why.Error()))
	}
	if why == errEnded {
		return io.EOF
	}
	return why
}

func (l *link) takeStream(id uint64) *Stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.streams[id]
	delete(l.streams, id)
	return s
}

func (l *link) deliverToStream(m message) {
	if m.kind == kindData {
		l.mu.Lock()
		s := l.streams[m.id]
		l.mu.Unlock()
		if s != nil {
			s.deliver(m.body)
		}
	} else if s := l.takeStream(m.id); s != nil && m.kind == kindEnd {
		s.cancel(errEnded)
	} else if s != nil {
		s.cancel(errBroken)
	}
}
