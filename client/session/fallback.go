package session

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
)

const (
	// Each connection that reaches a host and hears nothing from a node adds to a doubt. At blocked, the next is made of requests.
	// A node that is busy, or a balancer that has none, says little about WebSockets, and a fleet must not return from an outage by requests.
	blocked, doubtIfSilent, doubtIfBusy = 16, 8, 1
	// While it uses requests, a device tries a WebSocket after the first of these waits, and then after each of the second.
	firstProbe, probePause = 2 * time.Second, time.Minute
)

// A Fallback decides when a network's WebSockets are carried by requests. Its zero value is ready, and one is for one device.
type Fallback struct {
	mu    sync.Mutex
	polls bool
	doubt int
	added int // what the present connection adds, unless a node is heard on it
}

func (f *Fallback) with(change func()) {
	if f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		change()
	}
}

func (f *Fallback) isOn() (polls bool) {
	f.with(func() { polls = f.polls })
	return polls
}

func (f *Fallback) noteReached() { f.with(func() { f.added = max(f.added, doubtIfSilent) }) }

// noteHandshake is told of each, with any answer.
func (f *Fallback) noteHandshake(answer *http.Response) {
	if answer == nil {
		return
	}
	f.with(func() {
		switch answer.StatusCode {
		case http.StatusSwitchingProtocols:
		case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
			f.added = doubtIfBusy
		default:
			f.added = blocked
		}
	})
}

// ended is told of each of a session's connections, and whether a node was heard on it. If requests fail too, it goes back to WebSockets.
func (f *Fallback) ended(wasHeard bool) {
	f.with(func() {
		if wasHeard || f.polls {
			f.polls, f.doubt = f.polls && wasHeard, 0
		} else {
			f.doubt += f.added
			f.polls = f.doubt >= blocked
		}
		f.added = 0
	})
}

// openByRequests returns a connection that ends once a WebSocket works again.
func (n *Network) openByRequests(ctx context.Context, node, path string) (*websocket.Conn, net.Conn, error) {
	socket, raw, ended, err := n.openPolling(ctx, node+path)
	if err != nil || path != n.syncPath(node) {
		return socket, raw, err
	}
	direct := *n
	direct.Fallback = nil
	go func() {
		defer panics.Catch()
		for wait := firstProbe; ; wait = probePause {
			select {
			case <-ended:
				return
			case <-time.After(wait):
			}
			if direct.carriesWebSockets(node, path) {
				n.Fallback.with(func() { n.Fallback.polls = false })
				_ = raw.Close()
			}
		}
	}()
	return socket, raw, nil
}

// carriesWebSockets sends an empty message, which a node answers with a Close.
func (n *Network) carriesWebSockets(node, path string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*minPatience)
	defer cancel()
	socket, _, err := n.Open(ctx, node, path)
	if err != nil {
		return false
	}
	defer socket.CloseNow()
	if err = socket.Write(ctx, websocket.MessageBinary, nil); err == nil {
		_, _, err = socket.Read(ctx)
	}
	return err == nil
}

// Transport returns one for ordinary requests to the nodes.
func (n *Network) Transport() *http.Transport {
	return &http.Transport{DialContext: n.dial, TLSClientConfig: n.TLS, Proxy: n.Proxy}
}

// proxyOf returns the proxy through which a transport makes a request, or nil.
func proxyOf(t *http.Transport, request *http.Request) (*url.URL, error) {
	if t.Proxy == nil {
		return nil, nil
	}
	return t.Proxy(request)
}
