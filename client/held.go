package client

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The server decides held edits anew soon after its catalog has changed. But the feeds bring no refusal, and nothing of a space that
// the client does not follow. So it asks again, after waits that grow fourfold.
const firstHeldWait, longestHeldWait = time.Second, 5 * time.Minute

func (c *Client) heldEdits() []*Edit {
	return c.editsWhere(func(e *Edit) bool {
		return c.own(e) && e.edit.Verdict != nil && lens.IsHold(e.edit.Verdict.Code, e.edit.Verdict.Reason)
	})
}

// askAboutHeld does so for as long as the catalog has a revision, and some edit is held.
func (c *Client) askAboutHeld(revision uint64, wait time.Duration) {
	time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.closed.Err() != nil || c.catalog.Revision() != revision {
			return
		} else if c.held = c.heldEdits(); len(c.held) == 0 {
			return
		}
		if c.session.Wake(); 4*wait <= longestHeldWait {
			c.askAboutHeld(revision, 4*wait)
		}
	})
}
