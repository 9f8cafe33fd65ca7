package lens

import (
	"hash/crc32"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An edit's seen says which of the records that have had an id it is for. A restore makes seen 0, since the positions after the
// backup are given out again. So an op from before a restore says which record its author meant, and which parents.

// Meant is a record as a device knew it before a restore.
type Meant struct {
	Position uint64 // at which it had the id in the edit's space
	Identity uint64 // see [Record.Identity]; it is 0 if the device does not know
}

// meantEntries returns the entries that hold those two numbers. Each has the space's own tag, and a number that no edit reaches.
func meantEntries(space string, table schema.Slot, id string, m Meant) (position, identity Followed) {
	name := (uint64(crc32.ChecksumIEEE([]byte(id))) + uint64(table)) % (1 << 30)
	return Heard(space, m.Position, 2<<30+name), Heard(space, m.Identity, 3<<30+name)
}

// Meant returns what an op to a space says of a record. The result has no position if it says nothing.
func (op *Op) Meant(space string, table schema.Slot, id string) (m Meant) {
	position, identity := meantEntries(space, table, id, m)
	for e := range op.Follows.All {
		if e.Seq == position.Seq {
			m.Position = e.Launch
		} else if e.Seq == identity.Seq {
			m.Identity = e.Launch
		}
	}
	return m
}

// SetMeant has an op say which record it means, unless it does already.
func (op *Op) SetMeant(space string, table schema.Slot, id string, m Meant) {
	if m.Position == 0 || op.Meant(space, table, id).Position != 0 || len(slices.Collect(op.Follows.All)) > MaxFollows-3 {
		return
	}
	position, identity := meantEntries(space, table, id, m)
	if m.Identity != 0 {
		op.Follows = MakeFollows(identity) + op.Follows
	}
	op.Follows = MakeFollows(position) + op.Follows
}

// CreatedIn returns the position at which the record was created, if that was in a space, and otherwise 0. An identity has only
// the low bits of that, so it is the last position that fits them.
func (m Meant) CreatedIn(space string) uint64 {
	age := (m.Position - m.Identity/MaxOps) % (seqSpan / MaxOps)
	if m.Identity/seqSpan != tagOf(space) || age > m.Position {
		return 0
	}
	return m.Position - age
}

// HasHomeOf reports whether two records were created in the same space.
func (m Meant) HasHomeOf(other Meant) bool { return m.Identity/seqSpan == other.Identity/seqSpan }
