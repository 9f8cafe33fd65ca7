package rig

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"sync"
	"time"
)

const (
	chunkBytes = 32 << 10
	// windowChunks is how many reads one direction of a link holds, as a socket's buffers would.
	windowChunks = 128
)

// A Link is the state of the way to one peer, as the side that dials sees it.
type Link struct {
	// A direction that is cut holds its bytes, and gives no sign of it. As with TCP, they arrive
	// late if it heals before either side has given up.
	CutOut, CutIn bool
	Delay         time.Duration // each way
	// To, if set, is where the peer's address leads instead. A connection that was made to somewhere else is cut.
	To string
}

// Dial connects to another node.
func (r *Rig) Dial(ctx context.Context, addr string) (net.Conn, error) {
	to := r.conditions.Load().Links[addr].To
	return Dial(ctx, cmp.Or(to, addr), func() Link {
		if link := r.conditions.Load().Links[addr]; link.To == to {
			return link
		}
		return Link{CutOut: true, CutIn: true}
	})
}

// Dial makes a TCP connection that is subject, from moment to moment, to what state returns.
func Dial(ctx context.Context, addr string, state func() Link) (net.Conn, error) {
	far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	caller, near := net.Pipe()
	hungUp := make(chan struct{})
	hangUp := sync.OnceFunc(func() {
		close(hungUp)
		near.Close()
		far.Close()
	})
	go relay(far, near, hungUp, hangUp, func() (bool, time.Duration) { l := state(); return l.CutOut, l.Delay })
	go relay(near, far, hungUp, hangUp, func() (bool, time.Duration) { l := state(); return l.CutIn, l.Delay })
	return caller, nil
}

type chunk struct {
	data []byte // nil for the end of the stream, which a cut holds back too
	sent time.Time
}

// relay carries one direction of a connection.
func relay(to, from net.Conn, hungUp <-chan struct{}, hangUp func(), state func() (cut bool, delay time.Duration)) {
	defer hangUp()
	chunks := make(chan chunk, windowChunks)
	go func() {
		buffer := make([]byte, chunkBytes)
		for err := error(nil); err == nil; {
			var n int
			c := chunk{}
			if n, err = from.Read(buffer); err == nil {
				c.data = bytes.Clone(buffer[:n])
			}
			c.sent = time.Now()
			select {
			case chunks <- c:
			case <-hungUp:
				close(chunks)
				return
			}
		}
	}()
	for c := range chunks {
		for cut, delay := state(); cut || time.Since(c.sent) < delay; cut, delay = state() {
			wait := pollInterval / 4
			if !cut {
				wait = min(wait, delay-time.Since(c.sent))
			}
			select {
			case <-hungUp:
				return
			case <-time.After(wait):
			}
		}
		if c.data == nil {
			return
		}
		if _, err := to.Write(c.data); err != nil {
			return
		}
	}
}
