package client

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Reapplied reports whether an admin has applied the edit since it was rejected. It stays in [Client.Rejected] until it is dismissed,
// and a retry adds nothing.
func (e *Edit) Reapplied() bool { return locked(e.client, &e.notes.Reapplied) }

// Rejection returns the verdict of an edit in [Client.Rejected], without waiting. It returns nil for any other,
// and for one that was reapplied and has been sent again since a restore.
func (e *Edit) Rejection() *Verdict {
	e.client.mu.Lock()
	defer e.client.mu.Unlock()
	if !e.isRejected() {
		return nil
	}
	return new(*e.verdict())
}

func (e *Edit) isListedAsRejected() bool { return e.isRejected() || e.notes.Reapplied }

// isFinallyRejected leaves out a held edit, which the server applies unasked.
func (e *Edit) isFinallyRejected() bool {
	return e.isRejected() && !lens.IsHold(e.verdict().Code, e.verdict().Reason)
}

func (c *Client) setReapplied(e *Edit, is bool) {
	if e.notes.Reapplied != is {
		e.notes.Reapplied = is
		c.saveEdit(e)
	}
}

// findReapplied marks the rejected edits that a space's records hold. It is for copies that have come whole, and ops that are logged under another number.
func (c *Client) findReapplied(s *Space) {
	for _, e := range c.edits {
		c.markIfApplied(e, s)
	}
}

// markIfApplied marks a rejected edit if a space has one of its ops.
func (c *Client) markIfApplied(e *Edit, s *Space) {
	if e.isFinallyRejected() && s.repeatedOps(e) > 0 {
		c.setReapplied(e, true)
	}
}

// repeatedOps counts the ops of an edit that the space's records hold as repeats. A copy from before a restore proves nothing.
func (s *Space) repeatedOps(e *Edit) (count int) {
	for i := 0; i < len(e.edit.Ops) && s.former == nil; i++ {
		if r := s.replica.Record(e.edit.Ops[i].Table, e.edit.Ops[i].ID); r != nil && r.Writers.HasRepeated(e.edit.Key(i)) {
			count++
		}
	}
	return count
}

// dismissReapplied leaves an edit that is no longer rejected in the queue or the history, if it is there, in case of a restore.
func (c *Client) dismissReapplied(e *Edit) {
	if c.setReapplied(e, false); e.isAbsorbed && !slices.Contains(c.space(e.Space).history, e) {
		c.forget(e)
	}
}
