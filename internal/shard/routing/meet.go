package routing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
)

const (
	// meetingWait is how long a first read waits for its space to meet its subject, and meetingTimeout how long one try may take.
	meetingWait, meetingTimeout = time.Second, time.Minute
)

// A Note tells a space of a reader. It has one of these.
type Note struct {
	Meeting *decide.Meeting `json:",omitempty"`
	Renewal *decide.Renewal `json:",omitempty"`
}

// A reader is a subject in a space.
type reader struct{ space, subject string }

func (n Note) reader() reader {
	if n.Meeting != nil {
		return reader{n.Meeting.Space, n.Meeting.Subject}
	}
	return reader{n.Renewal.Space, n.Renewal.Subject}
}

// key is the same for notes that differ only in when they were made.
func (n Note) key() string {
	if n.Meeting != nil {
		return fmt.Sprintf("%q", n.reader())
	}
	return fmt.Sprintf("%q %x", n.reader(), n.Renewal.Keys)
}

// Meet has a space note a subject that may write to it, and has read it for the first time. That subject's edits
// will follow the records that leave later. A failure is no reason to refuse a read: the node then owes the space that note.
func (c *Client) Meet(ctx context.Context, m decide.Meeting) (isNoted bool) {
	if c.Revision() == 0 { // a restore may yet bring the space, and records that left it long ago
		return false
	}
	return c.noteReader(ctx, Note{Meeting: &m})
}

// noteReader stores a note, or else has the node owe it.
func (c *Client) noteReader(ctx context.Context, note Note) (isNoted bool) {
	isNoted, err := c.deliver(ctx, c.owed.earliest(note))
	if err != nil && ctx.Err() == nil { // otherwise nothing has been read
		c.owed.add(note)
	}
	return isNoted
}

var errNotAwaited = errors.New("the shard's leader may be of a release that gives no leases")

// deliver makes one call for all who have a note with the same key meanwhile, and waits a short time for it.
// A leader of release 0.4 answers a renewal as if it were busy. So while there may be one, nobody waits for that, and it is tried only briefly.
func (c *Client) deliver(ctx context.Context, note Note) (isNoted bool, _ error) {
	timeout, isAwaited := meetingTimeout, note.Renewal == nil || c.MayLease == nil || c.MayLease()
	if !isAwaited {
		timeout = meetingWait
	}
	done := c.meeting.DoChan(note.key(), func() (_ any, err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		var isNoted bool
		if note.Meeting != nil {
			isNoted, err = Call(ctx, c, note.Meeting.Space, decide.MeetMethod, *note.Meeting)
		} else {
			isNoted, err = Call(ctx, c, note.Renewal.Space, decide.LeaseMethod, *note.Renewal)
		}
		if err == nil {
			c.owed.remove(note)
		}
		return isNoted, err
	})
	if !isAwaited {
		return false, errNotAwaited
	}
	select {
	case result := <-done:
		return result.Err == nil && result.Val.(bool), result.Err
	case <-time.After(meetingWait):
		return false, context.DeadlineExceeded
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
