package client

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/pending"
)

// A form's save leaves a note in its edit, by which a later save from the same Base is judged: see [pending.Note]. A note goes when
// its edit leaves the history, and release 0.3 made none. The device then remembers only the edit's writer.

// maxForgotten is how many such writers it remembers, once their edits have gone.
const maxForgotten = 1000

func (c *Client) past() pending.Past {
	past := pending.Past{Forgotten: map[uint64]bool{}, LacksWriters: !c.identity.KnowsWriters}
	for _, writer := range c.identity.Forgotten {
		past.Forgotten[writer] = true
	}
	for _, e := range c.editsWhere(func(e *Edit) bool { return c.own(e) && e.mayBeOfForm() }) {
		if e.edit.LacksNotes {
			past.Forgotten[e.edit.Writer] = true
			past.Unnoted = append(past.Unnoted, &e.edit)
		} else {
			past.Edits = append(past.Edits, &e.edit)
		}
	}
	return past
}

func (c *Client) keptEdit(space string, writer, seq uint64) *pending.Edit {
	if e := c.edits[stamp{space, writer, seq}]; e != nil {
		return &e.edit
	}
	return nil
}

func (e *Edit) mayBeOfForm() bool { return e.edit.LacksNotes || len(e.edit.Notes) > 0 }

// noteForgotten is told of each edit that leaves the storage. One that has had no effect matters only as the link to later saves of its form.
func (c *Client) noteForgotten(e *Edit) {
	all := c.identity.Forgotten
	if !e.mayBeOfForm() || slices.Contains(all, e.edit.Writer) {
		return
	}
	goesOn := func(later *Edit) bool { return later.edit.GoesOnFrom(&e.edit) }
	if e.isApplied() || e.verdict() != nil && len(c.editsWhere(goesOn)) > 0 {
		c.identity.Forgotten = append(all[max(0, len(all)+1-maxForgotten):], e.edit.Writer)
		c.identity.KnowsWriters = c.identity.KnowsWriters && len(all) < maxForgotten
		c.saveIdentity()
	}
}

// withWithheld returns a new edit, followed by those that it has withheld. They are rejected, and are sent only if the app retries them.
func (s *Space) withWithheld(e *Edit) []*Edit {
	all := []*Edit{e}
	for _, withheld := range e.edit.Withheld {
		listed := s.newEdit(len(all), e.Version, e.notes.Fingerprint)
		listed.edit = *withheld
		listed.promise.keep(*listed.verdict())
		s.flagProvisional(listed.edit.Ops)
		all = append(all, listed)
	}
	e.edit.Withheld = nil
	return all
}
