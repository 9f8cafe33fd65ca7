package peer

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"runtime/debug"
)

// maxServedPerLink bounds the calls and streams that one link may have running here.
const maxServedPerLink = 1 << 16

var errRefused = errors.New("no such method yet, or too many calls")

// A RemoteError is the text of an error that a handler returned.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// A Handler answers a call. It owns req. Its context ends when the caller gives up or the link
// breaks.
type Handler = func(ctx context.Context, req []byte) ([]byte, error)

// handler is whatever is registered under one method name.
type handler struct {
	call   Handler
	post   func(from string, body []byte)
	stream func(context.Context, *Stream)
	guests bool
}

// Handle registers the handler of a method. Each call runs in a goroutine of its own.
func (n *Network) Handle(method string, h Handler) { n.handlers.Store(method, handler{call: h}) }

// HandleGuest is Handle for a method that also serves, or is served by, a node with no cluster,
// or of another era.
func (n *Network) HandleGuest(method string, h Handler) {
	n.handlers.Store(method, handler{call: h, guests: true})
}

// HandlePost registers the receiver of a method's posts. It runs on the link's reading
// goroutine, so it must not block, and it must not keep body.
func (n *Network) HandlePost(method string, h func(from string, body []byte)) {
	n.handlers.Store(method, handler{post: h})
}

func (n *Network) handler(method string, guest bool) handler {
	if h, ok := n.handlers.Load(method); ok && (!guest || h.(handler).guests) {
		return h.(handler)
	}
	return handler{}
}

// Post sends body one way, and never blocks. Posts with the same nonzero order arrive in the
// order sent, if they arrive, while they travel on the same link.
func (n *Network) Post(addr, method string, order uint64, body []byte) error {
	return n.post(addr, method, order, body, false)
}

// PostSoon is Post for a message that can wait 20 ms to share a packet with another, or 100 ms on a crowded node.
func (n *Network) PostSoon(addr, method string, order uint64, body []byte) error {
	return n.post(addr, method, order, body, true)
}

// Hurry ends the wait of all that has been given to PostSoon for addr. So many posts can share one write.
func (n *Network) Hurry(addr string) {
	if l, err := n.linkTo(addr); err == nil {
		l.outbox.signal()
	}
}

func (n *Network) post(addr, method string, order uint64, body []byte, unhurried bool) error {
	if addr == n.Address() {
		if h := n.handler(method, false); h.post != nil {
			h.post(addr, body)
		}
		return nil
	}
	l, err := n.linkTo(addr)
	if err != nil {
		return err
	}
	return l.send(message{kind: kindPost, method: method, body: body, unhurried: unhurried}, flow{id: order})
}

func (l *link) deliverPost(m message) {
	h := l.network.handler(m.method, l.guest)
	l.delivering.Lock()
	defer l.delivering.Unlock()
	if h.post != nil && l.ctx.Err() == nil {
		h.post(l.addr, m.body)
	}
}

// Call runs a method on the node at addr and returns its answer. The error is a RemoteError if
// the handler failed, the context's if that ended, and otherwise wraps ErrUnreachable.
func (n *Network) Call(ctx context.Context, addr, method string, req []byte) ([]byte, error) {
	if addr == n.Address() {
		return n.callSelf(ctx, method, req)
	}
	l, err := n.linkTo(addr)
	if err != nil {
		return nil, err
	}
	return l.call(ctx, method, req)
}

// contain is deferred around a handler. A mistake such as a nil pointer then fails one call or stream, and does not stop
// the node. Any other panic was meant to.
func (n *Network) contain(err *error) {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		n.config.Logger.Error("a panic was contained", "panic", cause, "stack", string(debug.Stack()))
		*err = cause
	default:
		panic(cause)
	}
}

func (n *Network) answer(ctx context.Context, h handler, req []byte) (_ []byte, err error) {
	defer n.contain(&err)
	return h.call(ctx, req)
}

func (n *Network) callSelf(ctx context.Context, method string, req []byte) ([]byte, error) {
	h := n.handler(method, false)
	if h.call == nil {
		return nil, unreachable(n.Address(), errRefused)
	}
	answer, err := n.answer(ctx, h, bytes.Clone(req))
	switch {
	case err == nil:
		return answer, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	return nil, RemoteError(err.Error())
}

func (l *link) call(ctx context.Context, method string, req []byte) ([]byte, error) {
	answers := make(chan message, 1)
	l.mu.Lock()
	l.nextID += 2
	id := l.nextID
	l.calls[id] = answers
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		delete(l.calls, id)
		l.mu.Unlock()
	}()

	order := flow{stream: true, id: id} // a cancellation must not pass its request
	if err := l.send(message{kind: kindCall, id: id, method: method, body: req}, order); err == ErrOverflow {
		return nil, unreachable(l.addr, err)
	} else if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		l.signal(kindCancel, id, order)
		return nil, ctx.Err()
	case <-l.ctx.Done():
		return nil, l.failure()
	case m := <-answers:
		switch m.kind {
		case kindFailure:
			return nil, RemoteError(m.body)
		case kindRefusal:
			return nil, unreachable(l.addr, errRefused)
		}
		return m.body, nil
	}
}

func (l *link) deliverAnswer(m message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if answers := l.calls[m.id]; answers != nil {
		delete(l.calls, m.id)
		answers <- m
	}
}

func (l *link) serveCall(m message) {
	h := l.network.handler(m.method, l.guest)
	l.mu.Lock()
	defer l.mu.Unlock()
	if h.call == nil || len(l.serving) >= maxServedPerLink {
		l.signal(kindRefusal, m.id, flow{})
		return
	}
	ctx, cancel := context.WithCancel(l.ctx)
	l.serving[m.id] = cancel
	go func() {
		defer l.cancelCall(m.id)
		answer := message{kind: kindAnswer, id: m.id, answers: m.method}
		var err error
		if answer.body, err = l.network.answer(ctx, h, m.body); err != nil {
			answer.kind, answer.body = kindFailure, []byte(err.Error())
		}
		if ctx.Err() == nil && l.send(answer, flow{}) != nil {
			l.signal(kindRefusal, m.id, flow{})
		}
	}()
}

func (l *link) cancelCall(id uint64) {
	l.mu.Lock()
	cancel := l.serving[id]
	delete(l.serving, id)
	l.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}
