package client

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// withMeant returns an edit's ops, each saying which record and which parents it means: see [lens.Meant].
// The space must still hold its records from before the restore.
func (s *Space) withMeant(e *Edit) []lens.Op {
	ops := slices.Clone(e.ops)
	for i := range ops {
		op := &ops[i]
		for _, key := range s.client.neededBy(e, op) {
			meant := lens.Meant{Position: e.reached()}
			if i := slices.Index(e.entry.Gone, key); i >= 0 {
				meant.Identity = e.entry.Identities[i]
			} else if record := s.stored(key); record != nil && (key == keyOf(op) || !e.entry.Left || record.Born/lens.MaxOps <= e.reached()) {
				meant = lens.Meant{Position: record.Born / lens.MaxOps, Identity: record.Identity(s.name)}
			}
			op.SetMeant(s.name, key.Table, key.ID, meant)
		}
	}
	if len((&wire.Edit{Time: e.time, Ops: ops}).Append(nil)) > wire.MaxEditBytes {
		return e.ops
	}
	return ops
}

// meantAt returns a position at which an id stood for the record that an edit from before a restore means, or 0.
func (e *Edit) meantAt(key replica.Key) uint64 {
	for i := range e.ops {
		if meant := e.ops[i].Meant(e.Space, key.Table, key.ID); meant.Position != 0 {
			return meant.Position
		}
	}
	return 0
}

// noteNamesakes follows a download, and keeps queued edits off the namesakes that a restore has brought. A record may have been lost
// in the last restore before its position, if there is one, and any that came after that may be the same one made again.
func (c *Client) noteNamesakes(s *Space, restored []uint64) {
	for _, e := range c.queue {
		for i := 0; i < len(e.ops) && e.Space == s.name && len(restored) > 0; i++ {
			for _, key := range c.neededBy(e, &e.ops[i]) {
				meant, record := e.ops[i].Meant(s.name, key.Table, key.ID), s.stored(key)
				n, _ := slices.BinarySearch(restored, meant.Position)
				if meant.Identity != 0 && record != nil && record.Identity(s.name) != meant.Identity && (n == 0 || record.Born/lens.MaxOps <= restored[n-1]) {
					e.entry.leave(key, meant.Identity)
					c.saveEdit(e)
				}
			}
		}
	}
}

// neededBy returns the records that an op takes to exist.
func (c *Client) neededBy(e *Edit, op *lens.Op) []replica.Key {
	keys := slices.DeleteFunc(c.parentsIn(e, op), func(parent replica.Key) bool { return parent.ID == "" })
	if op.Kind != lens.Create {
		keys = append(keys, keyOf(op))
	}
	return keys
}
