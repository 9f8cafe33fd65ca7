package client

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The server decides held edits anew soon after its catalog has changed. But the feeds bring no refusal, and nothing of a space that
// the client does not follow. So it asks again, after waits that grow fourfold.
const firstHeldWait, longestHeldWait = time.Second, 5 * time.Minute

func (c *Client) heldEdits() []*Edit {
	return c.editsWhere(func(e *Edit) bool {
		return c.own(e) && e.edit.Verdict != nil && lens.IsHold(e.edit.Verdict.Code, e.edit.Verdict.Reason)
	})
}

// askAboutHeld does so for as long as the catalog has a revision, and some edit is held or may yet be.
func (c *Client) askAboutHeld(revision uint64, wait time.Duration) {
	time.AfterFunc(wait, func() {
		defer panics.Catch()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.closed.Err() != nil || c.catalog.Revision() != revision {
			return
		} else if c.askAboutHeldNow(); 4*wait <= longestHeldWait && len(c.held)+len(c.queue) > 0 {
			c.askAboutHeld(revision, 4*wait)
		}
	})
}

func (c *Client) askAboutHeldNow() {
	if c.held = c.heldEdits(); len(c.held) > 0 {
		c.session.Wake()
	}
}

// askAboutHeldIn asks about the held edits whose records a download has brought, since its pages do not say which edits they hold.
// It leaves the others alone, since Sync would wait for one whose space does not answer.
func (c *Client) askAboutHeldIn(s *Space) {
	isOpen, isHere := lens.SetOf(c.held), func(op lens.Op) bool { return s.replica.Record(op.Table, op.ID) != nil }
	c.held = slices.DeleteFunc(c.heldEdits(), func(e *Edit) bool { return !isOpen[e] && !slices.ContainsFunc(e.edit.Ops, isHere) })
	if len(c.held) > 0 {
		c.session.Wake()
	}
}

// askAboutReleasedIn asks about the held edits that a part of a space shows as applied. Its feed has whole records, and no edits.
func (c *Client) askAboutReleasedIn(s *Space) {
	isOpen := lens.SetOf(c.held)
	c.held = slices.DeleteFunc(c.heldEdits(), func(e *Edit) bool { return !isOpen[e] && s.repeatedOps(e) < len(e.edit.Ops) })
	if len(c.held) > 0 {
		c.session.Wake()
	}
}

// Postpone keeps a question that cannot be answered, as in a quarantine, from holding up the queue.
func (d *device) Postpone(run *wire.Run) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	e := d.edits[stamp{run.Space, run.Writer, run.Seq}]
	isQuestion := e == nil || e.edit.Verdict != nil // it may have been dismissed or retried meanwhile
	d.queueFirst = d.queueFirst || isQuestion
	return isQuestion
}

// dueQuestions returns the held edits that go ahead of the queue.
func (c *Client) dueQuestions() []*Edit {
	if c.queueFirst = c.queueFirst && slices.ContainsFunc(c.queue, c.isSendable); c.queueFirst {
		return nil
	}
	return c.held
}

// awaitHeld waits until the client has heard about each held edit that it is asking about.
func (c *Client) awaitHeld(ctx context.Context) error {
	c.mu.Lock()
	for asked := slices.Clone(c.held); ; {
		changed, isOpen := c.changed, lens.SetOf(c.held)
		asked = slices.DeleteFunc(asked, func(e *Edit) bool { return !isOpen[e] || !c.has(e) || !c.isSendable(e) })
		if c.mu.Unlock(); len(asked) == 0 {
			return nil
		}
		select {
		case <-changed:
			c.mu.Lock()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// unlessReleased returns a verdict, unless it is a hold that a download has overtaken. The edit was then applied by that copy's cursor.
func (c *Client) unlessReleased(e *Edit, v wire.Verdict) wire.Verdict {
	if !lens.IsHold(v.Code, v.Reason) {
		return v
	}
	for _, s := range c.spaces {
		if n := s.repeatedOps(e); n > 0 && n == len(e.edit.Ops) {
			if v = (wire.Verdict{At: s.cursor(), Inexact: true}); s.name != e.Space {
				v.Space = s.name
			}
			break
		}
	}
	return v
}
