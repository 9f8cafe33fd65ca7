package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	readBytes = 16 << 10 // the least room offered to each read
	// minPushWait keeps a device from spinning if a server leaves runs undecided and names no wait.
	minPushWait = 20 * time.Millisecond
)

// buffers are shared by all sessions, since a connection needs one only while a message arrives.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (c *connection) receive() error {
	for {
		_, reader, err := c.socket.Reader(context.Background())
		if err != nil {
			return err
		}
		buffer := buffers.Get().(*[]byte)
		if *buffer, err = c.read((*buffer)[:0], reader); err == nil {
			err = c.handleMessage(wire.Freeze(*buffer), false)
		}
		size := len(*buffer)
		buffers.Put(buffer)
		if err != nil {
			return err
		}
		c.mu.Lock()
		c.heardBytes += size
		if c.chasing && !c.welcomed.IsZero() {
			c.checkGoals()
		}
		if c.countBytes(size); !c.waiting() {
			c.inbox.Settled()
			c.route.quiet = 0
			if c.owesReport() {
				c.Wake()
			}
		}
		c.mu.Unlock()
	}
}

// read is io.ReadAll, but takes every part of a slow message as a sign of life.
func (c *connection) read(b []byte, reader io.Reader) ([]byte, error) {
	for {
		b = slices.Grow(b, readBytes)
		n, err := reader.Read(b[len(b):cap(b)])
		b = b[:len(b)+n]
		c.heard.Store(int64(time.Since(c.opened)))
		if end := c.endCheck.Swap(nil); end != nil {
			(*end)()
		}
		if err == io.EOF {
			return b, nil
		} else if err != nil {
			return b, err
		}
	}
}

// handleMessage lends out changes and parts, which are nearly all of the traffic, and copies other frames.
// A frame that was joined from parts is handled as a message of its own.
func (c *connection) handleMessage(message string, joined bool) error {
	for message != "" {
		if wire.IsSnapshot(message) {
			if err := c.saveGathered(); err != nil {
				c.useful = false
				return err
			}
		}
		if steps, rest := c.cutLastSteps(message); len(steps) > 1 {
			err := c.endDownloads(steps)
			if c.useful = err == nil; err != nil {
				return err
			}
			message = rest
			continue
		}
		var f wire.Frame = &c.change
		rest, err := wire.DecodeChange(message, &c.change)
		if frame := message[:len(message)-len(rest)]; err != nil && wire.IsPart(frame) { // which the inbox copies
			f, _, err = wire.NextFrame(frame)
		} else if err != nil {
			f, _, err = wire.NextFrame(strings.Clone(frame))
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrProtocol, err)
		}
		if f == &c.change && !joined {
			c.inbox.Remember(&c.change) // only this goroutine uses the ring
		}
		switch f.(type) {
		case *wire.Change, *wire.ShortChange, *wire.Echo:
			if c.changed.Swap(max(c.heard.Load(), 1)) == 0 {
				c.Wake()
			}
		}
		wasWelcome := !c.welcomed.IsZero()
		if err := c.handle(f); err != nil {
			_, closed := f.(*wire.Close)
			c.useful = c.useful && closed
			return err
		}
		c.useful = wasWelcome
		message = rest
	}
	c.change = wire.Change{} // or it would pin the buffer
	err := c.saveGathered()
	c.useful = c.useful && err == nil
	return err
}

func (c *connection) handle(f wire.Frame) error {
	switch f.(type) {
	case *wire.Change, *wire.ShortChange, *wire.Segment:
	default:
		if err := c.saveGathered(); err != nil {
			return err
		}
	}
	c.trace(false, f)
	if c.unsaved != nil {
		return c.finishPushes(f)
	}
	switch f := f.(type) {
	case *wire.Begin, *wire.Part:
		return c.part(f)
	case *wire.ShortChange:
		return c.shortChange(f)
	case *wire.Echo:
		return c.echo(f)
	case *wire.Ping, *wire.Pong, *wire.Holding:
		return c.steer(f)
	case *wire.Pace:
		c.pace(f)
		return nil
	case *wire.Behind:
		c.noteBehind(f)
		return nil
	case *wire.Change:
		if _, ok := c.device.(Joiner); ok && !c.savesSingly {
			return c.gather(*f)
		}
		return saveFeed(c, f.Space, f, (*feed).takeChange, c.deliverChange)
	case *wire.Segment:
		return f.EachChange(func(change *wire.Change) error { return c.handle(change) })
	case *wire.Snapshot:
		return saveFeed(c, f.Space, f, (*feed).takeSnapshot, Device.Snapshot)
	case *wire.Erased:
		c.erased(f)
		return nil
	case *wire.CaughtUp:
		c.mu.Lock()
		c.noteHead(f.Space, f.Cursor, f.Moving)
		c.mu.Unlock()
		return onFeed(c, f.Space, f, (*feed).takeCaughtUp, Device.CaughtUp)
	case *wire.Denied:
		return onFeed(c, f.Space, f, (*feed).takeDenied, Device.Denied)
	case *wire.Verdicts:
		c.proven = true
		return c.verdicts(f)
	case *wire.Welcome:
		return c.welcome(f)
	case *wire.Catalog:
		return c.device.Catalog(f.Entry)
	case *wire.Synced:
		c.synced(f)
		return nil
	case *wire.Close:
		return f
	case *wire.Unknown:
		return nil
	}
	return fmt.Errorf("%w: it sent a %T", ErrProtocol, f)
}

// part handles a frame once its last part has come.
func (c *connection) part(f wire.Frame) (err error) {
	var whole string
	if begin, ok := f.(*wire.Begin); ok {
		whole, err = c.inbox.Begin(begin)
	} else {
		whole, err = c.inbox.Part(f.(*wire.Part))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	return c.handleMessage(whole, true)
}

// saveFeed delivers a change or a step of a download. If the device cannot save it, the connection lasts until the pushes have their verdicts.
// A download that holds queued edits takes no room for them once they have those, and otherwise as much again.
func saveFeed[F any](c *connection, space string, frame F, take func(*feed, F) (bool, error), deliver func(Device, F) error) error {
	c.mu.Lock()
	f, before := c.feed(space), uint64(0)
	if f != nil {
		before = f.cursor
	}
	c.mu.Unlock()
	err := onFeed(c, space, frame, take, deliver)
	if err == nil || errors.Is(err, ErrProtocol) {
		return err
	}
	c.mu.Lock()
	if c.unsaved = err; f != nil {
		f.cursor = before // so that no Sync takes the frame for saved
	}
	c.mu.Unlock()
	return c.finishPushes(nil)
}

// finishPushes handles only what pushes need, and ends the connection once none is in flight.
func (c *connection) finishPushes(f wire.Frame) (err error) {
	switch f := f.(type) {
	case *wire.Begin, *wire.Part:
		err = c.part(f)
	case *wire.Ping, *wire.Pong, *wire.Holding:
		err = c.steer(f)
	case *wire.Verdicts:
		err = c.verdicts(f)
	case *wire.Close:
		err = f
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && len(c.pushes.flights) == 0 {
		return c.unsaved
	}
	return err
}

func (c *connection) shortChange(f *wire.ShortChange) (err error) {
	if c.change, err = c.inbox.Lengthen(f); err != nil {
		return fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	return c.handle(&c.change)
}

// echo gives the device its own edits as an ordinary change, from the run that the session has kept.
func (c *connection) echo(f *wire.Echo) error {
	c.mu.Lock()
	change, kept := c.inbox.Echoed(f)
	feed := c.feed(f.Space)
	needed := feed != nil && feed.open && f.Position > feed.cursor
	c.mu.Unlock()
	if !kept && needed {
		return fmt.Errorf("the run at %d of %s is no longer kept", f.Position, f.Space)
	} else if !kept {
		return nil
	}
	change.Epoch, change.Subject, change.Author = c.epoch, c.subject, c.author
	return c.handle(&change)
}

// steer handles the frames that say how the link is doing, each of which gives the sender work.
func (c *connection) steer(f wire.Frame) error {
	defer c.Wake()
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Since(c.opened)
	switch f := f.(type) {
	case *wire.Ping:
		c.pongs = append(c.pongs, &wire.Pong{At: uint64(now.Milliseconds())})
	case *wire.Holding:
		c.pushes.holding(f, c.node)
	case *wire.Pong:
		took, ok := c.window.Pong(f, now)
		if !ok {
			return fmt.Errorf("%w: a Pong answers no Ping", ErrProtocol)
		}
		c.proven = true
		c.route.measure(took)
		c.pushes.pong(c.node)
	}
	return nil
}

// onFeed checks a frame against its feed, and delivers it unless it is stale.
func onFeed[F any](c *connection, space string, frame F, take func(*feed, F) (bool, error),
	deliver func(Device, F) error,
) (err error) {
	fresh := false
	c.mu.Lock()
	if f := c.feed(space); f != nil && f.open {
		before := f.cursor
		fresh, err = take(f, frame)
		c.countEdits(f, frame, before)
		c.inbox.Reached(space, f.cursor)
	}
	c.mu.Unlock()
	if err != nil {
		return fmt.Errorf("%w in %s: %w", ErrProtocol, space, err)
	} else if !fresh {
		return nil
	}
	return deliver(c.device, frame)
}

// takeChange cuts off the edits that the device has already.
func (f *feed) takeChange(change *wire.Change) (bool, error) {
	if f.tail {
		f.tail, f.cursor = false, change.Previous()
	}
	if change.Previous() > f.cursor {
		return false, fmt.Errorf("a gap from %d to %d", f.cursor, change.Position)
	}
	if change.Edits.Count == 0 || change.Last() <= f.cursor {
		return false, nil
	}
	err := change.CutThrough(f.cursor)
	f.cursor = change.Last()
	return true, err
}

func (c *connection) deliverChange(device Device, change *wire.Change) (err error) {
	if !c.route.KeepPacked {
		if change.Edits, err = change.Edits.Unpack(); err != nil {
			return fmt.Errorf("%w in %s: %w", ErrProtocol, change.Space, err)
		}
	}
	return device.Change(change)
}

func (f *feed) takeSnapshot(page *wire.Snapshot) (bool, error) {
	if page.Resume != "" {
		return true, nil
	}
	if page.Cursor < f.cursor {
		return false, fmt.Errorf("a snapshot goes back from %d to %d", f.cursor, page.Cursor)
	}
	f.tail, f.cursor = false, page.Cursor
	return true, nil
}

func (f *feed) takeCaughtUp(at *wire.CaughtUp) (bool, error) {
	if f.tail {
		f.tail, f.cursor = false, at.Cursor
	}
	if at.Cursor > f.cursor {
		return false, fmt.Errorf("caught up at %d, with the log sent only through %d", at.Cursor, f.cursor)
	}
	f.caughtUp = true
	return true, nil
}

func (f *feed) takeDenied(*wire.Denied) (bool, error) {
	f.open, f.denied = false, true
	return true, nil
}

func (c *connection) welcome(f *wire.Welcome) error {
	if err := c.device.Welcome(f); err != nil {
		return err
	}
	c.mu.Lock()
	c.subject, c.node, c.epoch, c.refusal, c.can = f.Subject, f.Node, f.Epoch, f.Refusal, f.Can
	c.pushes.welcome(f.Can)
	first := c.welcomed.IsZero()
	if first {
		c.welcomed = time.Now()
	}
	if c.renewAt = (time.Time{}); f.ExpiresIn > 0 {
		c.renewAt = time.Now().Add(max(millis(f.ExpiresIn)/4*3, minRenewal))
	}
	for _, feed := range c.feeds {
		feed.denied = false
	}
	c.mu.Unlock()
	if first {
		c.device.Status(Status{State: Online})
		c.keepWelcomingNode()
	}
	c.Wake()
	return nil
}

func (c *connection) verdicts(f *wire.Verdicts) error {
	var runs []wire.Run
	c.mu.Lock()
	if len(c.pushes.flights) > 0 {
		runs = c.pushes.flights[0].runs
	}
	c.mu.Unlock()
	if len(runs) == 0 || len(f.Outcomes) > len(runs) {
		return fmt.Errorf("%w: verdicts on runs that were not sent", ErrProtocol)
	}
	decided, answered, last := 0, 0, wire.Decided
	for ; answered < len(f.Outcomes) && last == wire.Decided && f.Outcomes[answered].Status != wire.Incomplete; answered++ {
		if last = f.Outcomes[answered].Status; last == wire.Decided {
			decided++
		}
	}
	if err := c.deliverOutcomes(runs[:answered], f.Outcomes[:answered]); err != nil {
		c.mu.Lock()
		c.pushes.flights, c.pushAt = nil, time.Now().Add(maxPatience) // the connection ends first
		c.mu.Unlock()
		return err
	}
	c.showHeld(last == wire.Unpublished)
	wait := millis(f.Wait)
	if decided == 0 {
		wait = max(wait, minPushWait)
	}
	defer c.Wake()
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range runs[:decided] {
		c.inbox.Decided(&runs[i], f.Outcomes[i].Through())
		reached := uint64(math.MaxUint64)
		if feed := c.feed(runs[i].Space); feed != nil && feed.open {
			reached = feed.cursor
		}
		c.inbox.Reached(runs[i].Space, reached)
	}
	c.pushes.answered(f.Outcomes)
	if device, ok := c.device.(Asker); ok && len(f.Outcomes) == 0 && device.Postpone(&runs[0]) {
		c.pushes.forget()
	}
	c.pushAt = time.Now().Add(wait)
	if device, ok := c.device.(Deferrer); ok && decided == 0 {
		device.Stalled()
	}
	return nil
}

func (c *connection) showHeld(held bool) {
	if held && !c.held {
		c.device.Status(Status{State: Held})
	} else if c.held && !held {
		c.device.Status(Status{State: Online})
	}
	c.held = held
}

func (c *connection) synced(f *wire.Synced) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.early = slices.DeleteFunc(c.early, func(call *earlySync) bool {
		passed := call.id == f.ID || !f.Early && call.id != 0 && call.id < f.ID
		if passed {
			close(call.done)
		}
		return passed
	})
	if f.Early {
		return
	}
	c.savesSingly = false
	if c.syncAnswered = f.ID; f.ID >= c.coverID && c.covered > c.answered {
		c.answer(c.covered)
	}
	c.Wake()
}
