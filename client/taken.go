package client

import (
	"hash/crc32"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A create is rejected if a record on the other side of a partition has its id, and so are the edits that were made on top of it.
// A later edit to that other record says that it is not one of those, since after a restore its seen cannot: see [lens.Heard].

// maxTaken is how many such creates are remembered, unless the last edit had more.
const maxTaken = 1000

// A takenCreate names one. It holds no id, since no erasure reaches it.
type takenCreate struct {
	Record uint32 `json:"record"` // a hash of its space and its id
	Launch uint64 `json:"launch"`
	Seq    uint64 `json:"seq"`
}

func hashOfID(space, id string) uint32 { return crc32.ChecksumIEEE([]byte(space + " " + id)) }

// noteTaken is for an edit that has just been rejected.
func (c *Client) noteTaken(e *Edit) {
	if e.entry.Verdict.Code != lens.IDTaken {
		return
	}
	all := c.identity.Taken
	for _, op := range e.ops {
		if op.Kind == lens.Create {
			all = append(all, takenCreate{hashOfID(e.Space, op.ID), e.entry.Launch, e.entry.Seq})
		}
	}
	c.identity.Taken = all[max(len(all)-max(maxTaken, len(e.ops)), 0):]
	c.saveIdentity()
}

// noteUncreated has the edits that were made on top of a rejected one say which of their records it has failed to create. The server
// knows that too, but a restore can make it forget.
func (c *Client) noteUncreated(rejected *Edit, taken []wire.Key) {
	marks := map[string][]lens.Followed{}
	for _, record := range taken {
		marks[record.ID] = append(marks[record.ID], lens.Uncreated(rejected.Space, record.Table, record.ID))
	}
	for _, e := range c.queue {
		isOnTop := e.id > rejected.id && (!rejected.entry.Logged || e.seen < rejected.entry.ShownUntil)
		if len(marks) == 0 || !isOnTop || e.Space != rejected.Space || e.entry.User != rejected.entry.User {
			continue
		}
		ops, changed := slices.Clone(e.ops), false
		for i := range ops {
			needed := slices.Clone(marks[ops[i].ID])
			for _, set := range ops[i].Sets {
				needed = append(needed, marks[set.Value.Text()]...)
			}
			for _, mark := range needed {
				if follows := slices.Collect(ops[i].Follows.All); len(follows) < lens.MaxFollows && !slices.Contains(follows, mark) {
					ops[i].Follows, changed = lens.MakeFollows(mark)+ops[i].Follows, true
				}
			}
		}
		if changed {
			e.ops, e.entry.Body = ops, (&wire.Edit{Seen: e.seen, Time: e.time, Ops: ops}).Fitted(c.translator)
			c.saveEdit(e)
		}
	}
}

// followTaken has each op follow the last rejected create of its record, and of any that it refers to.
func (s *Space) followTaken(ops []lens.Op) {
	all := s.client.identity.Taken
	for i := 0; i < len(ops) && len(all) > 0; i++ {
		op := &ops[i]
		records := map[uint32]bool{hashOfID(s.name, op.ID): op.Kind != lens.Create}
		for _, set := range op.Sets {
			if id := set.Value.Text(); lens.IsID(id) {
				records[hashOfID(s.name, id)] = true
			}
		}
		for _, taken := range slices.Backward(all) {
			if records[taken.Record] && len(slices.Collect(op.Follows.All)) < lens.MaxFollows-1 {
				op.Follows, records[taken.Record] = lens.MakeFollows(lens.Heard(s.name, taken.Launch, taken.Seq))+op.Follows, false
			}
		}
	}
}
