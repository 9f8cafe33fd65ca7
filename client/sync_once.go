package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/client/session"
)

// Left is what remains after [Client.SyncOnce].
type Left struct {
	// Done says that the device has sent all that it had, and received all that it had missed.
	Done bool `json:"done"`
	// Edits and Files are those of the user's that the server still lacks, with the edits that wait for access.
	Edits int `json:"edits"`
	Files int `json:"files"`
	// State is that of the connection at the end, and Reason is why that is so, if it is known.
	State  session.State `json:"state"`
	Reason string        `json:"reason,omitempty"`
	// Damage is the text of [Client.Damage], if there is any. Unsent edits may then have been lost, whatever Done says.
	Damage string `json:"damage,omitempty"`
}

// refusals are the states that only somebody else can end, so to wait would waste a background task's time.
var refusals = []session.State{session.NeedsAuth, session.Held, session.UpgradeRequired, session.DifferentCluster}

// SyncOnce is for a background task. It connects if need be, sends the edits, receives what was missed, uploads the files, and
// disconnects again unless the app has asked for a connection. It stops when ctx ends, or when the server refuses the device.
// Neither is an error, since all progress is stored as it is made. It fails only if the client is closed.
func (c *Client) SyncOnce(ctx context.Context) (Left, error) {
	defer c.borrowConnection()()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer panics.Catch()
		_ = c.await(ctx, func() bool { return c.stopped || slices.Contains(refusals, c.status.State) })
		cancel()
	}()
	err := c.Sync(ctx)
	// Once the edits have their verdicts, files can go whatever else has failed, and that may make room.
	isThrough := err == nil || errors.Is(err, errNotScrubbed) || len(c.Pending()) == 0
	if isThrough && ctx.Err() == nil && !errors.Is(err, ErrUserChanged) {
		unsent := c.Uploaded(ctx)
		if errors.Is(err, errNotScrubbed) {
			err = c.Sync(ctx)
		}
		err = cmp.Or(err, unsent)
	}
	if closed := context.Cause(c.closed); closed != nil {
		return Left{}, closed
	}
	status := c.Status()
	left := Left{Edits: len(c.Pending()) + c.countWaitingForAccess(), Files: len(c.Uploads()), State: status.State}
	if left.Done = err == nil && left.Edits+left.Files == 0; errors.Is(err, ctx.Err()) {
		err = nil
	}
	if err = cmp.Or(status.Err, err); err != nil {
		left.Reason = err.Error()
	}
	if damage := c.Damage(); damage != nil {
		left.Damage = damage.Error()
	}
	return left, nil
}

func (c *Client) countWaitingForAccess() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.editsWhere(func(e *Edit) bool { return c.own(e) && e.waitsForAccess() }))
}

// borrowConnection keeps the client connected until its result is called.
func (c *Client) borrowConnection() (giveBack func()) {
	c.control.Lock()
	defer c.control.Unlock()
	if c.Status().State != session.Online { // an old refusal may no longer stand, and the next try may be far off
		c.disconnect()
	}
	c.borrowers++
	c.setStopped(false)
	c.connect()
	return func() {
		c.control.Lock()
		defer c.control.Unlock()
		if c.borrowers--; c.borrowers == 0 && !c.staysConnected {
			c.disconnect()
		}
	}
}

func (c *Client) setStopped(is bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopped = is
	c.notify()
}

// await waits until something holds. It tests that with c.mu held.
func (c *Client) await(ctx context.Context, holds func() bool) error {
	for {
		c.mu.Lock()
		changed, isDone := c.changed, holds()
		if c.mu.Unlock(); isDone {
			return nil
		}
		select {
		case <-changed:
		case <-c.closed.Done():
			return context.Cause(c.closed)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
