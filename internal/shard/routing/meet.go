package routing

import (
	"context"
	"fmt"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
)

const (
	// meetingWait is how long a first read waits for its space to meet its subject, and meetingTimeout how long that is then still tried.
	meetingWait, meetingTimeout = time.Second, time.Minute
)

// Meet has a space note a subject that may write to it, and has read it for the first time. That subject's edits
// will follow the records that leave later. A failure is no reason to refuse a read, and the subject's next read or edit mends it.
func (c *Client) Meet(ctx context.Context, m decide.Meeting) (isNoted bool) {
	if c.Revision() == 0 { // a restore may yet bring the space, and records that left it long ago
		return false
	}
	return c.noteReader(ctx, fmt.Sprintf("%q %q", m.Space, m.Subject), func(ctx context.Context) (bool, error) {
		return Call(ctx, c, m.Space, decide.MeetMethod, m)
	})
}

// renewLeases has a space note the labels under which a subject downloads it. If that fails, the subject's next download mends it.
func (c *Client) renewLeases(ctx context.Context, r decide.Renewal) {
	c.noteReader(ctx, fmt.Sprintf("%q %q %x", r.Space, r.Subject, r.Keys), func(ctx context.Context) (bool, error) {
		return Call(ctx, c, r.Space, decide.LeaseMethod, r)
	})
}

// noteReader makes a call once for all who ask under its key meanwhile, and waits a short time for it.
func (c *Client) noteReader(ctx context.Context, key string, call func(context.Context) (bool, error)) (isNoted bool) {
	done := c.meeting.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), meetingTimeout)
		defer cancel()
		return call(ctx)
	})
	select {
	case result := <-done:
		return result.Err == nil && result.Val.(bool)
	case <-time.After(meetingWait):
	case <-ctx.Done():
	}
	return false
}
