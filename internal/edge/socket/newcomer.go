package socket

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// maxNewcomerWait is how long a new connection waits for its turn before it is closed.
	maxNewcomerWait = 10 * time.Second
	// A client whose connection has waited for impatience may have given it up.
	impatience = 100 * time.Millisecond
	// tlsHandshakeRecord is the first byte that a client of TLS sends.
	tlsHandshakeRecord = 22
)

// newcomers paces the work that new connections begin with, which is a TLS handshake above all. Thousands arrive together when another
// node dies. The newest goes first: in a long queue, every other would be served just as its client gave up.
//
// They may take about a seventh of a busy node. A device that is kept waiting dials other nodes, and is then served from afar,
// which costs far more than its handshake. journal/homing.md has the measurements.
var newcomers = pause.Turnstile{Slice: 3 * time.Millisecond, PerCore: 2, PerSecond: 300}

// readFirst is the first read of a connection. It returns once the node has time for what has arrived.
func (t *transport) readFirst(p []byte) (int, error) {
	n, err := t.Conn.Read(p)
	if t.isNew = n == 0; err != nil {
		return n, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxNewcomerWait)
	defer cancel()
	began := time.Now()
	if newcomers.Pass(ctx, -pause.Arrival()) != nil {
		return 0, io.EOF
	}
	// A plain client may close its end and still want an answer. One that begins TLS cannot, and may have waited before we saw it.
	isTLS := n > 0 && p[0] == tlsHandshakeRecord
	if (isTLS || time.Since(began) > impatience) && t.isGivenUp() {
		return 0, io.EOF
	}
	return n, nil
}

func (t *transport) isGivenUp() (is bool) {
	raw, err := t.Conn.(*net.TCPConn).SyscallConn()
	return err != nil || raw.Control(func(fd uintptr) { is = isHungUp(int(fd)) }) != nil || is
}
