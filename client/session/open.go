package session

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// maxAttempts is how many sockets race to open one connection.
	maxAttempts = 3
	// maxHeadStart bounds how long the first has to itself. The bound doubles for each later one.
	maxHeadStart = 4 * time.Second
	// openRoundTrips is how many it takes at most to open a WebSocket over TLS.
	openRoundTrips = 4
)

// An attempt is one try at opening a WebSocket.
type attempt struct {
	index  int
	socket *websocket.Conn
	raw    net.Conn
	took   time.Duration
	err    error
}

// open returns a WebSocket, and the connection under it. If a node is slow to answer, it tries the next as
// well and takes whichever opens first. So a frozen node costs little, and a slow link is not given up on.
func (r *route) open(ctx context.Context) (*websocket.Conn, net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan attempt)
	began, due := time.Now(), time.Duration(0)
	headStart, running := min(r.patience()/2, maxHeadStart), 0
	// The second attempt starts early if the link is known to be quick: from earlier answers, or from TCP's own handshake.
	reached := make(chan time.Duration, 1)
	if r.slowest > 0 {
		reached <- 0
	}
	network := r.Network
	network.Dial = func(ctx context.Context, kind, address string) (net.Conn, error) {
		raw, err := r.dial(ctx, kind, address)
		select {
		case reached <- time.Since(began):
		default:
		}
		return raw, err
	}
	for started, next := 0, time.After(0); ; {
		select {
		case <-next:
			if started == maxAttempts {
				return nil, nil, fmt.Errorf("%s does not answer", r.url(0))
			}
			go network.race(ctx, started, r.url(started), ended)
			due += headStart << started
			next = time.After(due - time.Since(began))
			started, running = started+1, running+1
		case roundTrip := <-reached:
			if started == 1 && r.url(1) != r.url(0) {
				next = time.After(min(max(openRoundTrips*roundTrip, r.doubt()), due) - time.Since(began))
			}
		case a := <-ended:
			if running--; a.err == nil {
				r.own = (r.own + a.index) % len(r.URLs)
				r.measure(a.took)
			}
			if a.err == nil || running == 0 {
				return a.socket, a.raw, a.err
			}
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
	}
}

// race makes one attempt, and closes its socket if the race is over by then.
func (n *Network) race(ctx context.Context, index int, url string, ended chan<- attempt) {
	a, began := attempt{index: index}, time.Now()
	a.socket, a.raw, a.err = n.Open(ctx, url, n.syncPath(url))
	a.took = time.Since(began)
	select {
	case ended <- a:
	case <-ctx.Done():
		if a.err == nil {
			a.socket.CloseNow()
		}
	}
}

// syncPath tells the node which URL was dialled, if the device may offer to move.
func (n *Network) syncPath(dialled string) string {
	if n.Home == "" {
		return wire.Path
	}
	return wire.Path + "?" + url.Values{wire.DialledParameter: {dialled}}.Encode()
}

// Open opens a WebSocket at one node. It keeps the connection under the WebSocket, since deadlines on that cost far less than a context for
// each message.
func (n *Network) Open(ctx context.Context, url, path string) (*websocket.Conn, net.Conn, error) {
	dialed := make(chan net.Conn, 1)
	transport := &http.Transport{
		TLSClientConfig: n.TLS,
		// A transport lets a dial outlive its request, so this uses ours and not its context.
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			raw, err := n.dial(ctx, network, address)
			select {
			case dialed <- raw:
			default:
			}
			return raw, err
		},
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, CheckRedirect: refuseRedirect}
	url = strings.TrimSuffix(url, "/") + path
	socket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: client})
	if err != nil {
		return nil, nil, fmt.Errorf("connect to %s: %w", url, err)
	}
	socket.SetReadLimit(wire.MaxServerMessageBytes)
	return socket, <-dialed, nil
}

func (n *Network) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if n.Dial == nil {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return n.Dial(ctx, network, address)
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// lastTicket offers each node the last TLS ticket that any node gave, since they all accept each other's.
// Package tls still checks that the ticket's certificate is good for the node's name.
type lastTicket struct {
	state atomic.Pointer[tls.ClientSessionState]
}

func (t *lastTicket) Get(string) (*tls.ClientSessionState, bool) {
	state := t.state.Load()
	return state, state != nil
}

func (t *lastTicket) Put(_ string, state *tls.ClientSessionState) { t.state.Store(state) }
