// Package socket is the server's end of a WebSocket, for a node whose connections are many and
// mostly idle. Package github.com/gobwas/ws does the handshake and the framing.
//
// It differs from the usual libraries in two ways, which journal/sockets.md measures:
//
//   - Sending never blocks. So one goroutine can write a change to thousands of devices in turn, where
//     blocking writes would need a goroutine, and so a wake-up, for each.
//   - An idle connection holds 256 bytes of buffer, and no goroutine but the one that waits to read.
//
// Messages are binary, and there are no extensions. It has no timeouts: its user closes a connection
// that has been silent or stuck for too long.
package socket

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/shapeshift-sync/shapeshift/internal/prefetch"
)

// ErrText says that the peer has sent a text message.
var ErrText = errors.New("messages must be binary")

// Users charge for messages and their bytes. Nobody pays for a control frame, an empty message or a tiny fragment, so after a
// burst those are read slowly. No honest peer sends many.
const (
	idleFrameGap   = time.Second / 16
	idleFrameBurst = 256
	tinyFragment   = 64 // bytes
)

// A Conn is one WebSocket. One goroutine may read from it, while any others send and close.
type Conn struct {
	transport *transport
	stream    io.ReadWriter // the transport, or TLS on top of it
	goodbye   atomic.Bool   // has been said

	// These belong to the goroutine that reads.
	frames wsutil.Reader
	ahead  []byte // taken from the stream, and not yet read
	peeked [1]byte
	paid   time.Time     // when the idle frames so far will have had their time
	gap    time.Duration // the time of each
}

// Accept upgrades a request, or answers it with an error. It does not check the request's origin.
func Accept(w http.ResponseWriter, r *http.Request) (*Conn, error) {
	stream, buffered, _, err := ws.UpgradeHTTP(r, w)
	if stream == nil {
		return nil, err
	}
	if direct, ok := stream.(directConn); ok {
		stream = direct.Conn
	}
	under := stream
	if secure, ok := stream.(*tls.Conn); ok {
		under = secure.NetConn()
	}
	t, listened := under.(*transport)
	if !listened {
		t = &transport{Conn: stream}
		stream = t
	}
	c := &t.socket
	c.transport, c.stream, c.gap = t, stream, idleFrameGap
	if err == nil {
		err = c.transport.upgrade()
	}
	if err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	if n := buffered.Reader.Buffered(); n > 0 {
		early, _ := buffered.Peek(n)
		c.ahead = bytes.Clone(early)
	}
	c.frames = wsutil.Reader{Source: (*source)(c), State: ws.StateServerSide, OnIntermediate: c.control}
	c.frames.OnContinuation = func(header ws.Header, _ io.Reader) error {
		c.pace(header)
		return nil
	}
	return c, nil
}

// Batched reports whether the stream under the WebSocket carries its bytes in batches, one to a round trip.
func (c *Conn) Batched() bool {
	_, batched := c.transport.Conn.(interface{ Batched() })
	return batched
}

// Next waits for a message to begin, and returns a reader that is good until the next call.
func (c *Conn) Next() (io.Reader, error) {
	for {
		if err := c.frames.Discard(); err != nil {
			return nil, err
		}
		// Waiting below TLS leaves little on the stack, so the garbage collector can shrink it.
		if !c.HasMore() {
			if err := c.transport.await(); err != nil {
				return nil, err
			}
		}
		header, err := c.frames.NextFrame()
		switch {
		case err != nil:
		case header.OpCode == ws.OpBinary:
			c.pace(header)
			return (*message)(c), nil
		case header.OpCode.IsControl():
			err = c.control(header, &c.frames)
		default:
			c.idle()
			err = ErrText
		}
		if err != nil {
			return nil, err
		}
	}
}

// pace is told of each frame of a message.
func (c *Conn) pace(header ws.Header) {
	if !header.Fin && header.Length < tinyFragment || header.OpCode == ws.OpBinary && header.Length == 0 {
		c.idle()
	}
}

// idle counts a frame that nobody pays for, and waits if there have been too many.
func (c *Conn) idle() {
	if now := time.Now(); c.paid.Before(now) {
		c.paid = now
	}
	c.paid = c.paid.Add(c.gap)
	time.Sleep(time.Until(c.paid) - idleFrameBurst*c.gap)
}

// HasMore reports whether a read would get a byte or an error without a system call. It is for the goroutine that reads.
func (c *Conn) HasMore() bool {
	if len(c.ahead) > 0 {
		return true
	}
	// TLS may be holding whole records, and the only way to ask it is to read.
	c.transport.polling = true
	n, err := c.stream.Read(c.peeked[:])
	c.transport.polling, c.ahead = false, c.peeked[:n]
	return n > 0 || !errors.Is(err, errWouldWait)
}

// A source is a connection as the reader of frames sees it.
type source Conn

func (s *source) Read(p []byte) (int, error) {
	if len(s.ahead) == 0 {
		return s.stream.Read(p)
	}
	n := copy(p, s.ahead)
	s.ahead = s.ahead[n:]
	return n, nil
}

// A message is a connection as the reader of a message sees it. It stays at its end once it has got there.
type message Conn

func (m *message) Read(p []byte) (int, error) {
	n, err := m.frames.Read(p)
	if err == wsutil.ErrNoFrameAdvance {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) control(header ws.Header, r io.Reader) error {
	c.idle()
	payload, err := io.ReadAll(r) // at most 125 bytes
	switch {
	case err != nil:
	case header.OpCode == ws.OpPing:
		err = c.write(ws.OpPong, payload)
	case header.OpCode == ws.OpClose:
		c.SayGoodbye()
		return cmp.Or(c.Close(), io.EOF)
	}
	return err
}

// Linger drops what arrives until the peer answers [Conn.SayGoodbye] or the connection is closed.
// Closing a socket that has unread bytes resets it, and the peer might then never read our last message.
func (c *Conn) Linger() {
	for {
		if _, err := c.Next(); err != nil && err != ErrText {
			_ = c.Close()
			return
		}
	}
}

// Send sends messages in one system call, and keeps none of their memory. If the kernel takes them all, left is nil.
// Otherwise the rest goes in the background, and left is closed when it has gone or cannot. No other
// message may be sent until then.
func (c *Conn) Send(messages ...[]byte) (left <-chan struct{}, err error) {
	gathered := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(gathered)
	c.transport.gather(gathered)
	for _, message := range messages {
		err = cmp.Or(err, c.write(ws.OpBinary, message))
	}
	left, failure := c.transport.sendGathered()
	return left, cmp.Or(err, failure)
}

// Prefetch asks the processor for the memory that Send touches.
func (c *Conn) Prefetch() {
	const before = unsafe.Offsetof(transport{}.socket) - unsafe.Offsetof(transport{}.in) // c lies inside its transport
	prefetch.Around(c, -int(before), int(unsafe.Offsetof(c.frames)))
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// write sends a frame in one call, so that it takes one packet and no other frame can split it.
func (c *Conn) write(op ws.OpCode, payload []byte) error {
	frame := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(frame)
	frame.Reset()
	frame.Write(appendHeader(frame.AvailableBuffer(), op, len(payload)))
	frame.Write(payload)
	_, err := c.stream.Write(frame.Bytes())
	return err
}

// appendHeader appends the header of a final frame with no mask (RFC 6455, section 5.2). The library would allocate one.
func appendHeader(b []byte, op ws.OpCode, size int) []byte {
	switch b = append(b, 0x80|byte(op)); {
	case size < 126:
		return append(b, byte(size))
	case size <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, 126), uint16(size))
	}
	return binary.BigEndian.AppendUint64(append(b, 127), uint64(size))
}

// SayGoodbye tells the peer that nothing more will be sent. The connection closes when it answers.
func (c *Conn) SayGoodbye() {
	if !c.goodbye.Swap(true) {
		_ = c.write(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, "")) // the reader sees any failure
	}
}

// Close closes the connection at once, and drops what has not been sent.
func (c *Conn) Close() error { return c.transport.Close() }
