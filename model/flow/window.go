// Package flow decides what goes on a device's link next, so that a slow link that keeps dropping
// still makes progress (P13), and a small frame never waits long behind a large one.
//
// Suppose that a tablet has a megabyte to receive at 128 kbit. If the server wrote it all to the socket,
// the verdict on the tablet's next edit would wait a minute in buffers that nobody controls, and a lost
// connection would lose the whole frame. So each end keeps only a [Window] of bytes unacknowledged, which
// is about what the link carries in a round trip and 100 ms more. A frame that is large for the window goes
// in parts, and other frames pass between them. The receiver keeps the parts of an unfinished frame under
// its name, and the next connection continues from there.
//
// The server's side of this is an [Outbox], and the device's is an [Inbox]. Uploads are in package session
// and in the gateway. Nothing here has a clock or a socket: the caller says what time it is.
package flow

import (
	"cmp"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// targetDelay is how long a queue the window allows to form on the link.
	targetDelay = 100 * time.Millisecond
	// maxSlack bounds what a batched connection adds to that, since on a slow link no round trip is free of queues.
	maxSlack = 600 * time.Millisecond
	// firstWindow is a little under what TCP itself sends before it hears anything.
	firstWindow = 12 << 10
	// liveWindow takes its place once the device is at work. At 256 kbit the first would be a queue of 375 ms.
	liveWindow = 4 << 10
	// A part is a quarter of the window, within these limits. Only a brief connection cuts a frame smaller than MinPart.
	MinPart = 1 << 10
	maxPart = 256 << 10

	// briefPart is the size of the first parts on a connection that may be brief.
	briefPart = 64

	minWindow, maxWindow = 2 * MinPart, 16 * maxPart
	// trickleTime is how long bytes count towards the next Ping. So ordinary live edits never cause one.
	trickleTime = time.Second
)

// A Window limits the bytes that one end has sent and the other has not acknowledged. It follows the delay
// in one direction, as LEDBAT does (RFC 6817), so a queue in the other direction does not shrink it. The
// zero Window is that of a new connection.
type Window struct {
	// Brief says that the connection may carry only a few bytes. See [Window.Cut].
	Brief bool
	// Batched says that the connection is made of requests. Bytes then wait up to a round trip for the next one,
	// however idle the link is, so that much delay is not taken for a queue.
	Batched bool
	sent    int // bytes

	size     int // what the link has been seen to carry; 0 until the first Pong
	live     bool
	pings    []ping
	inFlight int // bytes before a Ping that has no Pong

	loose      int // bytes since the last Ping
	looseSince time.Duration

	// baseDelay is the one-way delay with no queue, plus whatever the two clocks differ by.
	baseDelay time.Duration
	slack     time.Duration // if it is Batched, the shortest round trip since it was last at its smallest
	based     bool          // it has been measured
	filled    bool          // a queue has once been longer than the target
	// isNear says that the last Pong came within targetDelay. Half of the window is then enough to keep the link busy.
	isNear bool
}

type ping struct {
	sentAt time.Duration
	bytes  int  // that it acknowledges
	ahead  int  // that were on the link in front of it
	alone  bool // no other Ping was
}

// Size returns how many bytes may be in flight.
func (w *Window) Size() int {
	switch {
	case w.filled:
		return w.size
	case w.live:
		return max(w.size, liveWindow)
	}
	return max(w.size, firstWindow)
}

// Open reports whether more bulk data may be sent now.
func (w *Window) Open() bool { return w.inFlight < w.Size() }

// Part returns how many bytes go between two Pings. Until the first Pong the link may be as slow as any, and
// a part that is cut short is lost, so parts are small.
func (w *Window) Part() int {
	if w.size == 0 {
		return MinPart
	}
	return min(max(MinPart, w.Size()/4), maxPart)
}

// Cut returns how many bytes the next message should have. That is a part, but on a brief connection no more than half
// of what has gone before. So wherever the connection ends, most of what it has carried is in whole messages.
func (w *Window) Cut() int {
	if w.Brief {
		return min(max(briefPart, w.sent/2), w.Part())
	}
	return w.Part()
}

// Pings returns how many Pings have no Pong.
func (w *Window) Pings() int { return len(w.pings) }

// Seal counts a message that is about to be sent, and appends a Ping if a part's worth has gone without one.
func (w *Window) Seal(message []byte, now time.Duration) []byte {
	if w.count(message, now); w.loose < w.Part() {
		return message
	}
	return w.Ping(message, now)
}

// sealSparingly is Seal for the server, to which each Pong costs a read and most often a write. So many bytes wait behind the message.
func (w *Window) sealSparingly(message []byte, waiting int, now time.Duration) []byte {
	w.count(message, now)
	isTrickle := w.live && len(w.pings) == 0 && w.loose+waiting < w.Size()
	switch {
	case w.loose < w.Part():
		return message
	case w.Brief || w.Batched:
	case isTrickle: // nothing would wait for the Pong
		return message
	case w.isNear && w.loose < w.Size()/2:
		return message
	}
	return w.Ping(message, now)
}

func (w *Window) count(message []byte, now time.Duration) {
	if now-w.looseSince > trickleTime {
		w.loose, w.looseSince = 0, now
	}
	w.sent, w.loose = w.sent+len(message), w.loose+len(message)
}

// Ping appends a Ping to a message that has been sealed, or to an empty one.
func (w *Window) Ping(message []byte, now time.Duration) []byte {
	w.pings = append(w.pings, ping{now, w.loose, w.inFlight + len(message), len(w.pings) == 0})
	w.inFlight += w.loose
	w.loose, w.looseSince = 0, now
	return wire.AppendFrame(message, &wire.Ping{})
}

// Pong takes the answer to the oldest Ping, and returns how long it took. It fails if there is no such Ping.
func (w *Window) Pong(f *wire.Pong, now time.Duration) (took time.Duration, ok bool) {
	if len(w.pings) == 0 {
		return 0, false
	}
	p := w.pings[0]
	if w.pings, w.inFlight = w.pings[1:], w.inFlight-p.bytes; len(w.pings) == 0 {
		w.pings = nil
	}
	took = max(now-p.sentAt, time.Millisecond)
	w.isNear = took < targetDelay
	// A Ping that had the link to itself measures the base afresh, so drifting clocks and new routes do no harm. But it
	// waited for its own message to be sent, so a small rise is not believed. It would lengthen the queue by as much.
	delay := time.Duration(uint32(f.At))*time.Millisecond - p.sentAt
	if !w.based || delay < w.baseDelay {
		w.baseDelay, w.based = delay, true
	} else if p.alone {
		w.baseDelay = max(w.baseDelay, delay-targetDelay/2)
	}
	if w.Batched {
		if w.size == minWindow && p.ahead < 2*minWindow {
			w.slack = 0 // a delay that the smallest window has not cured is not its queue: requests have become slower
		}
		w.slack = min(took, cmp.Or(w.slack, maxSlack))
	}
	if p.ahead > 0 {
		w.resize(p.ahead, took, min(max(delay-w.baseDelay-w.slack, 0), took))
	}
	return took, true
}

// resize takes the news that some bytes crossed the link in some time, part of which they spent in a queue.
// The link is at least that fast, so the window that follows from it does not overshoot.
func (w *Window) resize(bytes int, took, queued time.Duration) {
	size := int(float64(bytes) * float64(took-queued+targetDelay) / float64(took))
	// On a long link that grows more slowly than TCP does, so it doubles while there is little queue. A new
	// connection's own bursts make one, and it is allowed more until it has first filled the link.
	little := targetDelay / 4
	if w.filled = w.filled || queued > targetDelay; !w.filled {
		little = max(little, (took-queued)/2)
	}
	if queued < little && took > 2*targetDelay {
		size = max(size, 2*bytes)
	}
	if queued <= targetDelay {
		size = max(size, w.size) // the sender may simply have had little to send
	}
	w.size = min(max(size, minWindow), maxWindow)
}

// A Transfer is a frame that is being sent in parts.
type Transfer struct {
	Frame string
	Name  wire.Name
	Sent  int // bytes
}

// NewTransfer names a frame.
func NewTransfer(frame string) *Transfer { return &Transfer{Frame: frame, Name: wire.NameOf(frame)} }

// Done reports whether the whole frame has been sent.
func (t *Transfer) Done() bool { return t.Sent == len(t.Frame) }

// AppendBegin appends the frame that must come before the next part, unless the last part was of t too.
func (t *Transfer) AppendBegin(message []byte, holder uint64) []byte {
	return wire.AppendFrame(message, &wire.Begin{Name: t.Name, Size: uint64(len(t.Frame)), Offset: uint64(t.Sent), Holder: holder})
}

// AppendPart appends up to so many more bytes of the frame, if any are left.
func (t *Transfer) AppendPart(message []byte, bytes int) []byte {
	part := wire.Part{Data: t.Frame[t.Sent:min(t.Sent+bytes, len(t.Frame))]}
	if t.Sent += len(part.Data); part.Data == "" {
		return message
	}
	return wire.AppendFrame(message, &part)
}
