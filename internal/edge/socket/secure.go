package socket

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

// Secure is [tls.NewListener] for an HTTP server that also serves HTTP/1.1 under another name, direct, in TLS's negotiation of protocols.
// It adds that name and HTTP's own to config.
//
// Such a server ends any connection whose protocol it does not know. So this listener makes each handshake itself, in at most
// timeout, and passes a direct connection on as one of plain HTTP/1.1.
func Secure(plain net.Listener, config *tls.Config, direct string, timeout time.Duration) net.Listener {
	config.NextProtos = []string{direct, "h2", "http/1.1"}
	l := &secureListener{Listener: plain, config: config.Clone(), timeout: timeout, accepted: make(chan acceptance)}
	l.closed, l.close = context.WithCancel(context.Background())
	return l
}

type secureListener struct {
	net.Listener
	config   *tls.Config
	timeout  time.Duration
	begin    sync.Once
	accepted chan acceptance
	closed   context.Context
	close    context.CancelFunc
}

type acceptance struct {
	conn net.Conn
	err  error
}

// A directConn hides the type of a connection from the HTTP server.
type directConn struct{ *tls.Conn }

func (l *secureListener) Accept() (net.Conn, error) {
	l.begin.Do(func() { go l.acceptAll() })
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

// acceptAll leaves it to the caller of Accept to pause after an error.
func (l *secureListener) acceptAll() {
	for l.closed.Err() == nil {
		if conn, err := l.Listener.Accept(); err != nil {
			l.pass(acceptance{err: err})
		} else {
			go l.shakeHands(tls.Server(conn, l.config))
		}
	}
}

// shakeHands passes on a connection that has failed too. It keeps its error, which the server then answers and logs.
func (l *secureListener) shakeHands(conn *tls.Conn) {
	_ = conn.SetDeadline(time.Now().Add(l.timeout)) // if this fails, so does the handshake
	var ready net.Conn = conn
	if conn.Handshake() == nil && conn.ConnectionState().NegotiatedProtocol == l.config.NextProtos[0] {
		ready = directConn{conn}
	}
	_ = conn.SetDeadline(time.Time{})
	if !l.pass(acceptance{conn: ready}) {
		_ = conn.NetConn().Close()
	}
}

func (l *secureListener) pass(a acceptance) bool {
	select {
	case l.accepted <- a:
		return true
	case <-l.closed.Done():
		return false
	}
}

func (l *secureListener) Close() error {
	l.close()
	return l.Listener.Close()
}
