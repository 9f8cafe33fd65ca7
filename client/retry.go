package client

import (
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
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
		for _, set := range op.Sets {
			if c.canRead(e) && s.addsAgain(op, set) {
				op.Dispute(set.Slot)
			}
		}
	}
	return ops
}

// addsAgain reports whether a write adds an item whose id the array has already, with other values. A later change to the item has
// then brought it along, and the write must not undo that change in silence.
func (s *Space) addsAgain(op *lens.Op, set lens.Set) bool {
	t, record := s.client.translator, s.view().Record(op.Table, op.ID)
	if set.Base == "" || record.Status() != lens.Live || !t.Catalog().Slot(set.Slot).Type.Keyed {
		return false
	}
	byID := func(array any) map[string]value.Raw {
		items, _ := array.([]any)
		found := map[string]value.Raw{}
		for _, item := range items {
			fields, _ := item.(map[string]any)
			id, _ := fields["id"].(string)
			found[id], _ = value.Encode(item) // it has been decoded or folded
		}
		return found
	}
	had, held := byID(set.Base.Apply(set.Value).Decode()), byID(t.Values(op.ID, record, s.view(), []schema.Slot{set.Slot})[0])
	for id, item := range byID(set.Value.Decode()) {
		if had[id] == "" && held[id] != "" && held[id] != item {
			return true
		}
	}
	return false
}
