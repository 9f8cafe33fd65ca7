package client

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// noteMoved comes before a change, which may move records into a space or out of it, or erase them. The copies that those hide stay hidden.
func (c *Client) noteMoved(s *Space, change *wire.Change) {
	if change.Author != "" {
		return
	}
	moved := map[lens.Key]bool{}
	_ = change.Each(nil, new(wire.Entry), func(entry *wire.Entry) error { // the replica reports a change that cannot be read
		for _, e := range entry.Effects {
			old := s.replica.Record(e.Record.Table, e.Record.ID)
			if e.Kind == lens.Drop || e.Kind == lens.Erase || e.Kind == lens.Put && (old == nil || old.Arrived != e.Whole.Arrived) {
				moved[e.Record.Key] = true
			}
		}
		return nil
	})
	if len(moved) > 0 {
		c.shown.NotePlaces(func(record lens.Key, _ string) bool { return moved[record] })
	}
}
