package gateway

import (
	"bytes"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// roomyBytes is how much may wait for a device before its feeds stop. A slow device then falls
	// behind, and pulls the log at its own pace.
	roomyBytes = 1 << 20
	// maxQueuedBytes is how much may wait before the connection is dropped. Only a device that keeps
	// asking and never reads can get there.
	maxQueuedBytes = wire.MaxServerMessageBytes
)

// An outbox is the frames that wait for a device, and the state of writing them. [flow.Outbox] decides
// which go next. It is guarded by conn.mu.
type outbox struct {
	queued     int       // bytes that wait or are being written
	roomy      sync.Cond // signalled when a feed that waits to pull may be able to
	writing    bool
	writeBegan time.Time
	lingering  bool        // it has a turn coming from the pacer
	lastTurn   time.Time   // when it had the one before
	closing    bool        // nothing more may be queued
	farewell   *wire.Close // until it has been written
	refused    bool        // this node, and not the link, ended the connection
	out        flow.Outbox
}

func encode(frame wire.Frame) string {
	return wire.Freeze(wire.AppendFrame(make([]byte, 0, 32), frame))
}

// enqueue queues frames behind all the others, and lets no later change pass them. Like the methods that
// follow, it never blocks, and the caller holds c.mu.
func (c *conn) enqueue(frames string) {
	if c.admit(frames) {
		c.out.Ordered(frames)
		c.startWriting()
	}
}

// enqueueBulk is enqueue for frames that other spaces' changes may pass. It returns their end.
func (c *conn) enqueueBulk(frames string) (end flow.Mark) {
	if c.admit(frames) {
		end = c.out.Bulk(frames)
		c.startWriting()
	}
	return end
}

// enqueueUrgent queues a frame ahead of all bulk data.
func (c *conn) enqueueUrgent(frame string) {
	if c.admit(frame) {
		c.out.Urgent(frame)
		c.startWriting()
	}
}

// enqueueControl queues a frame that is about the link itself, ahead of all else.
func (c *conn) enqueueControl(f wire.Frame) {
	if frame := encode(f); c.admit(frame) {
		c.out.Control(frame)
		c.startWriting()
	}
}

// admit counts frames as queued, and reports whether they may be. Frames that were made after the epoch
// changed may tell of another history than the device's, so it checks that last of all.
func (c *conn) admit(frames string) bool {
	if refusal := c.outdated(); refusal != nil {
		c.closeLocked(refusal)
	}
	if c.closing || frames == "" {
		return false
	}
	if c.queued > maxQueuedBytes {
		go c.abort()
		return false
	}
	c.queued += len(frames)
	return true
}

// steerLink handles the frames in which a device says how its link is doing, and what it need not be sent.
func (c *conn) steerLink(frame wire.Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch frame := frame.(type) {
	case *wire.Ping:
		if pong := encode(&wire.Pong{At: uint64(time.Since(c.opened).Milliseconds())}); c.admit(pong) {
			c.out.Control(pong)
			c.adviseQuiet()
			c.writeAfterReading()
		}
	case *wire.Pong:
		if !c.out.Pong(frame, time.Since(c.opened)) {
			return malformed("a Pong must answer a Ping")
		}
		if c.out.Bytes() > 0 {
			c.writeAfterReading()
		}
	case *wire.Holding:
		c.out.Holding(frame)
	case *wire.Kept:
		for _, digest := range frame.Digests {
			c.out.Keeps(digest)
		}
	}
	return nil
}

// startWriting has another goroutine write, so that what the caller queues next can share the message.
func (c *conn) startWriting() {
	if c.claimWriting() {
		go c.guard(c.flush)
	}
}

// writeNow saves that goroutine, for a caller that has nothing more to queue. It releases c.mu meanwhile.
func (c *conn) writeNow() {
	if c.claimWriting() {
		c.unlocked(c.flush)
	}
}

// writeAfterReading is for the goroutine that reads. If more has arrived already, the answers to that may share the write.
func (c *conn) writeAfterReading() {
	if c.socket.HasMore() {
		c.startWriting()
	} else {
		c.writeNow()
	}
}

func (c *conn) claimWriting() bool {
	if c.writing {
		return false
	}
	c.writing, c.writeBegan = true, time.Now()
	return true
}

// flush writes until nothing more may go. It never waits: if the socket is full, it leaves a goroutine to go on.
func (c *conn) flush() {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	for {
		more, closing := c.refill(b)
		if !more && closing {
			c.socket.SayGoodbye()
		}
		if !more {
			return
		}
		if left, err := c.socket.Send(b.messages...); err != nil {
			c.abort()
			return
		} else if left != nil {
			go func() {
				<-left
				c.guard(c.flush)
			}()
			return
		}
	}
}

// A batch is the messages that share one write to a socket. Each is small, so that a slow link that drops loses little.
type batch struct {
	messages [][]byte
	bytes    bytes.Buffer // backs them
}

// batchBytes is the size at which a batch takes no more messages.
const batchBytes = 32 << 10

var batches = sync.Pool{New: func() any { return new(batch) }}

// add keeps a message, which may have been built in the free part of b.bytes. It reports false for an empty one.
func (b *batch) add(message []byte) bool {
	if len(message) > 0 {
		b.bytes.Write(message)
		b.messages = append(b.messages, b.bytes.Bytes()[b.bytes.Len()-len(message):])
	}
	return len(message) > 0
}

// refill replaces the messages that have been written with the next, if any may go now. A Close does not wait
// for what the window holds back: the device's cursors say where its next connection must start.
func (c *conn) refill(b *batch) (more, closing bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queued = c.out.Bytes()
	c.settle()
	c.roomy.Broadcast()
	b.bytes.Reset()
	b.messages = b.messages[:0]
	if c.queued > 0 || c.farewell != nil {
		c.writeBegan = time.Now()
	}
	for c.out.Bytes() > 0 && b.bytes.Len() < batchBytes && b.add(c.out.Next(b.bytes.AvailableBuffer(), c.writeBegan.Sub(c.opened))) {
	}
	if len(b.messages) == 0 && c.farewell != nil {
		b.add(wire.AppendFrame(nil, c.farewell))
		c.farewell, c.out = nil, flow.Outbox{}
	}
	c.writing = len(b.messages) > 0
	return c.writing, c.closing
}

// close sends the reason after what may be sent now, and then closes the socket.
func (c *conn) close(reason *wire.Close) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked(reason)
}

func (c *conn) closeLocked(reason *wire.Close) {
	if c.closing {
		return
	}
	c.gateway.metrics.closes.WithLabelValues(string(reason.Cause)).Inc()
	c.farewell, c.closedFor, c.refused = reason, reason, true
	c.startWriting()
	c.stop()
	// The connection may leave the gateway's sweep now, and the device may never read.
	time.AfterFunc(closeTimeout, c.abort)
}

// abort closes the socket at once.
func (c *conn) abort() {
	c.mu.Lock()
	c.stop()
	c.aborted = true
	c.settle()
	c.mu.Unlock()
	_ = c.socket.Close()
}

func (c *conn) stop() {
	c.closing = true
	c.roomy.Broadcast()
	c.cancel()
}
