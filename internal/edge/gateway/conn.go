package gateway

import (
	"container/list"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/contain"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/internal/prefetch"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// maxHelloBytes is all that is read from a device before its token has been checked.
	maxHelloBytes = auth.MaxTokenBytes + 1024
	// A device that sends frames faster than this is read more slowly.
	framesPerSecond = 2000
	frameBurst      = 2 * wire.MaxFollows
)

// A conn is one device's connection.
type conn struct {
	ctx     context.Context // ends when the connection starts to close
	cancel  context.CancelFunc
	arrival *list.Element // its place among the strangers; guarded by Gateway.mu
	reading heardReader   // of the message that is arriving

	// These are set by Hello, before any other goroutine has reason to read them.
	hello    wire.Hello
	subject  *subject
	readOnly bool   // the token in the Hello may write to no space
	tooOld   string // why its SDK may only deliver its queue, if that is so

	// What a change touches lies together, from here through feeds.
	gateway *Gateway
	socket  *socket.Conn
	pacer   *pacer
	opened  time.Time
	epoch   uint64 // the cluster's, when the connection was made

	mu       sync.Mutex
	revision uint64 // of the catalog, as far as it has been queued for the device
	tab
	outbox
	feeds
	grant     *auth.Grant // nil until the device is welcome
	heard     time.Time   // when a message last arrived
	sighted   time.Time   // when presence was last told of the device
	receiving bool        // part of a message has arrived
	asking    int         // how many questions about erasures have no answer yet
	cursorChecks
	pushQueue
	steering
	work       census.Work     // the device's last report
	closedFor  *wire.Close     // nil unless the node has closed it with a reason
	lastSynced time.Time       // when it last said that it was synced
	unfollowed map[string]bool // see [conn.noteUnfollowed]

	holdUp atomic.Pointer[wire.Close]     // why the last push must wait for an operator or the user, if it must
	denial atomic.Pointer[census.Refusal] // the last use of a space that its token did not allow
}

// prefetch asks the processor for the part of c that a change touches, which ends so many bytes into c.out.
func (c *conn) prefetch(outBytes uintptr) {
	const out = unsafe.Offsetof(c.outbox) + unsafe.Offsetof(c.outbox.out)
	prefetch.Around(c, int(unsafe.Offsetof(c.gateway)), int(out+outBytes))
}

func newConn(g *Gateway, socket *socket.Conn) *conn {
	now := time.Now()
	c := &conn{gateway: g, socket: socket, opened: now, epoch: g.Cluster.Identity().Epoch, heard: now}
	c.tempo.answered, c.out.Names = now, &g.names
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.roomy.L, c.pacer = &c.mu, g.pacers[rand.N(len(g.pacers))]
	return c
}

// guard runs some of the connection's work, on any goroutine. A bug in it ends the connection, and not the node. The device
// keeps all that has no verdict, and connects again. The caller does not hold c.mu, and work unlocks that by a deferred call.
func (c *conn) guard(work func()) (ok bool) {
	if contain.Run(c.gateway.Logger, func() error { work(); return nil }) == nil {
		return true
	}
	c.locked(func() { c.refused = true })
	c.abort()
	return false
}

func (c *conn) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// unlocked runs f without c.mu, which the caller holds.
func (c *conn) unlocked(f func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	f()
}

// serve goes on from what readFirst returned, and reads from the device until the connection ends.
func (c *conn) serve(rest string, err error) {
	c.guard(func() { err = c.readAll(rest, err) })
	if refusal, ok := errors.AsType[*wire.Close](err); ok {
		c.close(refusal)
	} else if c.ctx.Err() == nil { // or else it is closing already, and the reason may be on its way
		c.abort()
	}
	c.guard(func() { c.sightAgain(0) })
	c.leaveAll()
	c.awaitPushes()
	c.gateway.subjects.release(c.subject)
}

func (c *conn) readAll(message string, err error) error {
	limiter := rate.NewLimiter(framesPerSecond, frameBurst)
	for ; err == nil; message, err = c.readNext() {
		for message != "" {
			var frame wire.Frame
			before := len(message)
			if frame, message, err = wire.NextDeviceFrame(message); err != nil {
				return malformed("%v", err)
			}
			if !setsUpFeeds(frame) {
				c.startFeeds()
			}
			if !limiter.Allow() {
				_ = limiter.Wait(c.ctx)
			}
			c.subject.pace(c.ctx, frame, before-len(message))
			if err := errors.Join(c.ctx.Err(), c.handle(frame)); err != nil {
				return err
			} else if _, isFollow := frame.(*wire.Follow); isFollow {
				c.endFollows(message)
			}
		}
		c.startFeeds()
	}
	return err
}

// readFirst handles the Hello that starts the first message, and returns the rest of it.
func (c *conn) readFirst() (string, error) {
	r, err := c.nextMessage()
	if err != nil {
		return "", err
	}
	front, err := new(subject).readUpTo(c.ctx, r, maxHelloBytes)
	if err != nil {
		return "", err
	}
	frame, rest, err := wire.NextDeviceFrame(front)
	hello, ok := frame.(*wire.Hello)
	if err != nil || !ok {
		return "", malformed("the first frame must be a Hello")
	}
	rest, ticket := c.readPreamble(rest)
	if ticket {
		if hello.Token = c.gateway.tickets.redeem(c.ctx, hello.Token); hello.Token == "" {
			return "", &wire.Close{Cause: wire.Busy, Reason: "unknown ticket"} // with no wait, and short enough to be heard
		}
	}
	if err := c.greet(hello); err != nil || len(front) < maxHelloBytes {
		return rest, err
	}
	back, err := c.subject.read(c.ctx, r, wire.MaxDeviceMessageBytes-len(front))
	return rest + back, err
}

// readPreamble handles the Brief, the Report and the Holdings behind a Hello. They must be known before anything is sent, since
// the catalog follows Welcome at once, and the device may hold the start of an entry.
func (c *conn) readPreamble(message string) (_ string, ticket bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for wire.IsPreamble(message) {
		frame, rest, err := wire.NextDeviceFrame(message)
		if err != nil {
			break
		}
		switch frame := frame.(type) {
		case *wire.Brief:
			c.out.SetBrief()
			ticket = frame.Ticket
		case *wire.Report:
			c.work = census.Work{Time: time.Now(), Report: *frame}
		case *wire.Holding:
			c.out.Holding(frame)
		}
		message = rest
	}
	return message, ticket
}

func (c *conn) readNext() (string, error) {
	c.subject.message.Settle()
	r, err := c.nextMessage()
	if err != nil {
		return "", err
	}
	return c.subject.read(c.ctx, r, wire.MaxDeviceMessageBytes)
}

func (c *conn) nextMessage() (io.Reader, error) {
	r, err := c.socket.Next()
	if errors.Is(err, socket.ErrText) {
		err = malformed("%v", err)
	}
	c.reading = heardReader{r, c}
	return &c.reading, err
}

// A heardReader notes that the device is alive as its bytes arrive, so that a large push on a slow
// link is not taken for silence.
type heardReader struct {
	io.Reader
	conn *conn
}

func (r heardReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	r.conn.receiving = err == nil
	if n > 0 && r.conn.grant != nil {
		r.conn.heard = time.Now()
	}
	return n, err
}

func (c *conn) handle(frame wire.Frame) error {
	switch frame.(type) {
	case *wire.Follow, *wire.Sync:
		if c.tooOld != "" {
			return nil
		}
	}
	switch frame := frame.(type) {
	case *wire.Push:
		return c.push(frame)
	case *wire.Follow:
		return c.follow(frame)
	case *wire.Cursor:
		return c.cursor(frame)
	case *wire.Erased:
		return c.erased(frame, 1)
	case *wire.Questions:
		return c.questions(frame)
	case *wire.Leave:
		c.leave(frame.Space)
		c.locked(func() { c.noteUnfollowed(frame.Space, true) })
	case *wire.Sync:
		return c.sync(frame)
	case *wire.Token:
		return c.renew(frame.Token)
	case *wire.Report:
		c.report(frame)
	case *wire.Rewind:
		c.rewind()
	case *wire.Begin:
		return c.begin(frame)
	case *wire.Part:
		return c.part(frame.Data)
	case *wire.Drop:
		c.gateway.uploads.drop(c.uploadKey(frame.Name))
	case *wire.Ping, *wire.Pong, *wire.Holding, *wire.Kept:
		return c.steerLink(frame)
	case *wire.Unknown:
	default:
		return malformed("a device may not send a %T here", frame)
	}
	return nil
}

func (c *conn) checkTimeouts(now time.Time) {
	c.mu.Lock()
	grant, silence, stuck := c.grant, now.Sub(c.heard), c.writing && now.Sub(c.writeBegan) > writeTimeout
	c.mu.Unlock()
	switch {
	case stuck || silence > silenceTimeout || grant == nil && silence > helloTimeout+shardTimeout:
		c.abort()
	case grant != nil && lapse(grant, now) != nil:
		c.close(lapse(grant, now))
	case grant != nil && c.outdated() != nil:
		c.close(c.outdated())
	}
}
