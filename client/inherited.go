package client

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit that was made with no user is inherited by the next one. But the storage may be a backup, and the device may have sent that
// edit under another name since. The server remembers each subject's edits apart, so the device first looks in the records.

// maxInheritedWaits is on how many connections of a launch such an edit waits for its feed.
const maxInheritedWaits = 3

// inherit gives the user what the device has from launches with none.
func (c *Client) inherit() error {
	c.adoptCopies()
	c.adoptEdits()
	return nil
}

// adoptEdits gives the user the edits that were made with none. Under another subject the server would apply one a second time.
func (c *Client) adoptEdits() {
	theirs, hasConnected := c.identity.Subjects[""]
	if own := c.identity.Subjects[c.config.User]; c.config.User == "" || hasConnected && (own == "" || own != theirs) {
		return
	}
	edits := c.editsWhere(func(e *Edit) bool { return e.notes.User == "" })
	for _, e := range edits {
		e.notes.User, e.notes.Inherited = c.config.User, !hasConnected
		c.saveEdit(e)
	}
	if len(edits) > 0 {
		c.requeues++
		c.showEdits()
	}
}

// awaitsFeed reports whether an edit must not be sent yet. One that has a verdict, as a held one does, has already gone as this user's.
func (c *Client) awaitsFeed(e *Edit) bool {
	if !e.notes.Inherited || e.edit.Verdict != nil || c.welcomes > maxInheritedWaits {
		return false
	}
	s := c.space(e.Space)
	return s.hasFeed && s.denied == "" && !c.defers(s)
}

func (c *Client) inherited(space string) (edits []*Edit) {
	for _, e := range c.queue {
		if e.notes.Inherited && e.Space == space {
			edits = append(edits, e)
		}
	}
	return edits
}

// settleInherited comes once a space's feed has caught up.
func (c *Client) settleInherited(s *Space) error {
	for _, e := range c.inherited(s.name) {
		isListed := func(op lens.Op) bool {
			r := s.replica.Record(op.Table, op.ID)
			return r != nil && r.Writers.HasPassed(lens.Numbered{Writer: e.edit.Writer, Seq: e.edit.Seq})
		}
		// If this user has sent it, it is safe to send again, and only the server can say whether it was applied or refused.
		wasSentByUser := func(op lens.Op) bool {
			r := s.replica.Record(op.Table, op.ID)
			return r != nil && slices.ContainsFunc(r.Cells, func(cell lens.Cell) bool {
				return cell.Subject == c.shown.Subject && cell.Op.Writer == e.edit.Writer && cell.Op.Seq >= e.edit.Seq
			})
		}
		e.notes.Inherited = false
		if c.saveEdit(e); slices.ContainsFunc(e.edit.Ops, isListed) && !slices.ContainsFunc(e.edit.Ops, wasSentByUser) {
			c.decide(e, wire.Verdict{At: s.cursor(), Inexact: true})
		}
	}
	return nil
}
