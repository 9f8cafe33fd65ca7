package routing

import (
	"context"
	"fmt"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

const (
	// meetingWait is how long a first read waits for its space to meet its subject, and meetingTimeout how long that is then still tried.
	meetingWait, meetingTimeout = time.Second, time.Minute
)

type meeting struct {
	Space, Subject string
	Head           uint64
}

var meet = lead.Method[meeting, struct{}]{Name: "meet"}

// Meet has a space note a subject that may write to it, and has read it for the first time, as far as head. That subject's edits
// will follow the records that leave later. A failure is no reason to refuse a read, and the subject's next read or edit mends it.
func (c *Client) Meet(ctx context.Context, name, subject string, head uint64) (isNoted bool) {
	if head == 0 { // a read must not bring a space into being
		return false
	}
	done := c.meeting.DoChan(fmt.Sprintf("%q %q", name, subject), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), meetingTimeout)
		defer cancel()
		return Call(ctx, c, name, meet, meeting{name, subject, head})
	})
	select {
	case result := <-done:
		return result.Err == nil
	case <-time.After(meetingWait):
	case <-ctx.Done():
	}
	return false
}

func (c *Client) noteMeeting(ctx context.Context, shard uint32, m meeting) (struct{}, error) {
	return struct{}{}, c.leader.DoRegardless(ctx, shard, m.Space, func(tx *lead.Tx) error {
		decide.Meet(tx, m.Subject, min(m.Head, tx.Head()))
		return nil
	})
}
