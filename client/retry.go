package client

import (
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Retry dismisses a rejected edit, and makes it again at the back of the queue. It merges as it would have the first time, and
// takes effect only once, even if an admin applies it too. To pass its [Edit.Ops] to [Space.Edit] would make a second change.
//
// An edit that was rejected as [lens.Forgotten] may have been applied long ago, so its retry replaces a sum.
func (c *Client) Retry(e *Edit) (again *Edit, err error) {
	defer c.session.Wake()
	err = c.update(func() error {
		if !slices.Contains(c.allRejected(), e) {
			return errors.New("the edit is not rejected, or has been dismissed or retried")
		}
		s, was, rejected := c.space(e.Space), e.entry, slices.Clone(c.rejected)
		ops, seen := s.opsAgain(e), e.seenSinceRestore()
		c.dismiss(e) // in the same commit
		again, err = c.commitEdit(s, ops, seen, entry{
			Version: e.Version, Fingerprint: was.Fingerprint, Saw: was.Saw, Unmade: was.Unmade, Erased: was.Erased,
			journey: journey{Left: was.Left, Gone: was.Gone, Identities: was.Identities},
		})
		if s.overlay = nil; err != nil {
			e.entry, c.rejected = was, rejected
			c.saveEdit(e)
		}
		return err
	})
	return again, err
}

// seenSinceRestore returns the cursor of a rejected edit, or 0 if that is of a history which the cluster has lost.
func (e *Edit) seenSinceRestore() uint64 {
	if e.entry.Outdated || e.isFromBefore() {
		return 0
	}
	return e.seen
}

// opsAgain returns the ops with which a rejected edit is made again.
func (s *Space) opsAgain(e *Edit) []lens.Op {
	c, first, ticket := s.client, e.unapplied(), lens.Ticket(e.Space, e.entry.Launch, e.entry.Seq, 0)
	if e.entry.Verdict.Code == lens.Forgotten {
		ticket = 0
	}
	// A launch that neither edit knows of may be that of a copy of the device.
	isOwn := func(write *lens.Stamp) bool {
		return c.hasWritten(write) && (write.Launch == e.entry.Launch || write.Launch == c.launch || e.wasBehind(write))
	}
	ops := c.translator.Again(first, e.Version, ticket)
	for i := range ops {
		op := &ops[i]
		for f := range first[i].Follows.All {
			if f.Launch != 0 && f == lens.Heard(e.Space, f.Launch, f.Seq) {
				followFirst(op, f)
			}
		}
		if e.entry.Seq > 1 {
			followFirst(op, lens.Followed{Launch: e.entry.Launch, Seq: e.entry.Seq - 1})
		}
		followFirst(op, slices.Collect(s.view().pending.follows(c.translator, op, c.launch).All)...)
		s.followLogged(op, e.seenSinceRestore(), isOwn)
		if c.canRead(e) {
			s.lessBrought(e, op)
		}
	}
	return ops
}

// lessBrought calls [lens.Translator.LessBrought] with what the device knows of an op's record. It has no proof after a restore,
// which may have lost the later write, or after a move.
func (s *Space) lessBrought(e *Edit, op *lens.Op) {
	c, t := s.client, s.client.translator
	if s.view().Record(op.Table, op.ID).Status() == lens.Missing && slices.Contains(c.identity.Left, s.hashOf(keyOf(op))) {
		isFound := false
		for _, other := range c.spaces {
			if other.view().Record(op.Table, op.ID).Status() == lens.Live {
				isFound = true
				t.LessBrought(op, other.view(), nil)
			}
		}
		if !isFound {
			t.DisputeAdditions(op, s.view())
		}
	} else if e.entry.Outdated || e.isFromBefore() {
		t.LessBrought(op, s.view(), nil)
	} else {
		t.LessBrought(op, s.view(), s.conflictsWon(keyOf(op)))
	}
}

// conflictsWon returns, each with all of its cells, the conflicts of a record that this device's writes have won.
func (s *Space) conflictsWon(key replica.Key) (won []lens.Conflict) {
	c := s.client
	for _, found := range c.conflicts {
		if found.space == s.name && found.Kind == lens.Overwrite && (replica.Key{Table: found.Table, ID: found.ID}) == key {
			won = append(won, found.Conflict)
		}
	}
	var chain lens.Chain
	for _, each := range c.sequenceTo(c.lastChained()[chainedRecord{s.name, key}]) {
		if found := c.conflicts[each].Conflict; chain.Read(&found) {
			found.Before = slices.Clone(chain.Whole(found).Before)
			won = append(won, found)
		}
	}
	return slices.DeleteFunc(won, func(found lens.Conflict) bool { return found.Won.Author != c.identity.Author })
}

// mayProve reports whether a retry may need a conflict: see [lens.Translator.LessBrought]. If it is dismissed, it is only hidden.
func (c *Client) mayProve(found *conflict) bool {
	return found.Kind == lens.Overwrite && found.Won.Base != "" && slices.ContainsFunc(c.allRejected(), found.isOfRecordIn)
}

func (c *conflict) isOfRecordIn(e *Edit) bool {
	return e.Space == c.space && slices.ContainsFunc(e.ops, func(op lens.Op) bool { return op.Table == c.Table && op.ID == c.ID })
}

// dropProofs forgets the dismissed conflicts that were kept for the sake of one edit.
func (c *Client) dropProofs(e *Edit) {
	for key, found := range c.conflicts {
		if found.Kind == lens.Overwrite && found.isOfRecordIn(e) && slices.Contains(c.settled, lastingName(c.translator, &found.Conflict)) && !c.mayProve(&found) {
			delete(c.conflicts, key)
			c.unsaved[key] = nil
		}
	}
}
