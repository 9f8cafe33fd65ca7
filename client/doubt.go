package client

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// doubt has every user's edits keep the figures that they show, just before some records come or go whole: see [pending.Device.Doubt].
// The copies that those records hide stay hidden.
func (c *Client) doubt(isReplaced func(record lens.Key, in string) bool) {
	c.shown.NotePlaces(isReplaced)
	byUser := map[string][]*pending.Edit{}
	for _, e := range c.editsWhere(func(e *Edit) bool { return !e.isAbsorbed && !e.notes.Aside && !e.isReturned() && c.canRead(e) }) {
		byUser[e.notes.User] = append(byUser[e.notes.User], &e.edit)
	}
	for _, edits := range byUser {
		c.shown.Doubt(edits, isReplaced)
	}
}

// doubtMoved comes before a change, which may move records into a space or out of it.
func (c *Client) doubtMoved(s *Space, change *wire.Change) {
	if change.Author != "" {
		return
	}
	moved := map[lens.Key]bool{}
	_ = change.Each(nil, new(wire.Entry), func(entry *wire.Entry) error { // the replica reports a change that cannot be read
		for _, e := range entry.Effects {
			old := s.replica.Record(e.Record.Table, e.Record.ID)
			if e.Kind == lens.Drop || e.Kind == lens.Put && (old == nil || old.Arrived != e.Whole.Arrived) {
				moved[e.Record.Key] = true
			}
		}
		return nil
	})
	if len(moved) > 0 {
		c.doubt(func(record lens.Key, _ string) bool { return moved[record] })
	}
}
