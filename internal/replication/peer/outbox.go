package peer

import (
	"bytes"
	"slices"
	"sync"
	"time"
)

const (
	// maxLinkQueueBytes bounds the large answers of one method that wait to be written to a link, and likewise all else that waits.
	maxLinkQueueBytes = 256 << 20
	// maxFlowQueueBytes bounds the large messages of one flow that wait to be written.
	maxFlowQueueBytes = 64 << 20
	// slowBytesPerWrite bounds how much of the slow queue one write takes, and so how long a
	// small message waits behind large ones.
	slowBytesPerWrite = 256 << 10
	// rideWait is how long an unhurried message waits for another to share a write with. On a crowded node it waits as long as
	// Raft's heartbeats are apart, so that it seldom needs a write of its own.
	rideWait, crowdedRideWait = 20 * time.Millisecond, 100 * time.Millisecond
)

// A flow is a sequence of messages that must stay in order. The zero flow has no order.
type flow struct {
	stream bool
	id     uint64
}

// An outbox holds what a link has yet to write. Small messages are framed at once into the fast
// buffer. Large ones, and any that must follow one, wait in the slow queue.
//
// The large answers of each method join that queue one at a time. When thousands of devices want downloads, Raft's
// entries and the answers of other methods must neither wait behind them all nor find the link full.
type outbox struct {
	wake      chan struct{}
	isCrowded func() bool // or nil

	mu           sync.Mutex
	fast         []byte
	slow         []waiting
	slowBytes    int
	lines        map[string]*line // for each method that has an answer in slow
	sent         int              // bytes of slow[0]'s body already taken
	flowBytes    map[flow]int     // what each flow has in the slow queue
	ride         *time.Timer      // wakes the writer for the unhurried messages in fast
	waitsForRide bool
}

// A line is the large answers of one method that have yet to join the slow queue.
type line struct {
	answers []waiting
	bytes   int
}

type waiting struct {
	message
	flow flow
}

func (w waiting) cost() int { return frameHeaderBytes + len(w.body) }

// put queues a copy of m. A message with no body is never refused, so that a call or a stream
// can always be ended.
func (o *outbox) put(m message, f flow) error {
	if len(m.body) > MaxMessageBytes {
		return ErrOverflow
	}
	large := len(m.body) > pieceBytes
	if large {
		m.body = bytes.Clone(m.body)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	ahead := o.flowBytes[f]
	if len(m.body) > 0 && (len(o.fast)+o.slowBytes > maxLinkQueueBytes || ahead > maxFlowQueueBytes) {
		return ErrOverflow
	}
	switch w, l := (waiting{m, f}), o.lines[m.answers]; {
	case !large && ahead == 0:
		o.fast = appendFrame(o.fast, m)
	case m.kind == kindAnswer && l == nil:
		o.lines[m.answers] = new(line)
		o.queue(w)
	case m.kind == kindAnswer && l.bytes > maxLinkQueueBytes:
		return ErrOverflow
	case m.kind == kindAnswer:
		l.answers, l.bytes = append(l.answers, w), l.bytes+w.cost()
	default:
		if !large {
			w.body = bytes.Clone(m.body)
		}
		o.queue(w)
	}
	if !m.unhurried || len(o.slow) > 0 || len(o.fast) > pieceBytes {
		o.signal()
	} else if !o.waitsForRide {
		o.waitsForRide = true
		o.ride.Reset(o.rideWait())
	}
	return nil
}

func (o *outbox) rideWait() time.Duration {
	if o.isCrowded != nil && o.isCrowded() {
		return crowdedRideWait
	}
	return rideWait
}

func (o *outbox) queue(w waiting) {
	o.slow = append(o.slow, w)
	o.slowBytes += w.cost()
	if w.flow != (flow{}) {
		o.flowBytes[w.flow] += w.cost()
	}
}

// admitAnswer queues the next answer of a method, once the one before it has been written.
func (o *outbox) admitAnswer(method string) {
	l := o.lines[method]
	if len(l.answers) == 0 {
		delete(o.lines, method)
		return
	}
	w := l.answers[0]
	l.answers[0], l.answers, l.bytes = waiting{}, l.answers[1:], l.bytes-w.cost()
	o.queue(w)
}

// withdraw drops the answer to a call that has been cancelled, unless it is on its way. Otherwise a link that is
// behind could spend all its time on answers that nobody waits for.
func (o *outbox) withdraw(id uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lines {
		if i := slices.IndexFunc(l.answers, func(w waiting) bool { return w.id == id }); i >= 0 {
			l.bytes -= l.answers[i].cost()
			l.answers = slices.Delete(l.answers, i, i+1)
		}
	}
}

func (o *outbox) signal() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// take returns the bytes of the next write, and whether more are waiting. It keeps spare.
func (o *outbox) take(spare []byte) (b []byte, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	b, o.fast = o.fast, spare[:0]
	if o.waitsForRide {
		o.waitsForRide = false
		o.ride.Stop()
	}
	for limit := len(b) + slowBytesPerWrite; len(o.slow) > 0 && len(b) < limit; {
		b = o.appendSlow(b)
	}
	return b, len(o.slow) > 0
}

// appendSlow appends the next frame of the slow queue.
func (o *outbox) appendSlow(b []byte) []byte {
	w := o.slow[0]
	if len(w.body) <= pieceBytes {
		b = appendFrame(b, w.message)
	} else {
		if o.sent == 0 {
			b = appendAnnouncement(b, w.message)
		}
		piece := w.body[o.sent:min(o.sent+pieceBytes, len(w.body))]
		b = appendFrame(b, message{kind: kindPiece, body: piece})
		if o.sent += len(piece); o.sent < len(w.body) {
			return b
		}
	}
	o.slow[0] = waiting{}
	o.slow, o.sent = o.slow[1:], 0
	o.slowBytes -= w.cost()
	if o.flowBytes[w.flow] -= w.cost(); o.flowBytes[w.flow] <= 0 {
		delete(o.flowBytes, w.flow)
	}
	if w.kind == kindAnswer {
		o.admitAnswer(w.answers)
	}
	return b
}
