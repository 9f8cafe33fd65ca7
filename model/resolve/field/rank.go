package field

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Rank is where an op was first applied or held. It decides which of two ops is the later.
type Rank struct {
	lens.Cursor
	// IsLost says that this was in a history which has been lost. A restored log goes on from its backup, so it uses such positions again.
	IsLost bool
}

// RankOf returns the rank of an op that was first applied with a stamp.
func RankOf(stamp *lens.Stamp) Rank {
	return Rank{Cursor: lens.Cursor{Epoch: stamp.Epoch, Position: stamp.Position}}
}

// Before reports whether r is earlier than another rank. Positions rise along a record's life, so only a lost one needs its epoch.
func (r Rank) Before(other Rank) bool {
	if !r.IsLost && !other.IsLost {
		return r.Position < other.Position
	}
	return cmp.Or(cmp.Compare(dateOf(r.Epoch), dateOf(other.Epoch)), cmp.Compare(r.Position, other.Position)) < 0
}

// dateOf returns when an epoch began, in Unix milliseconds. The first epoch of a cluster that release 0.1 founded is a random number
// of 53 bits instead, and is before all others.
func dateOf(epoch uint64) uint64 {
	const year2109 = 1 << 42
	if epoch >= year2109 {
		return 0
	}
	return epoch
}

// Later returns the later of two ranks.
func Later(a, b Rank) Rank {
	if a.Before(b) {
		return b
	}
	return a
}

// Append appends r, which takes one byte if it is zero.
func (r Rank) Append(b []byte) []byte {
	if b = wire.AppendUint(b, r.Position); r.Position == 0 {
		return b
	}
	return wire.AppendBool(wire.AppendUint(b, r.Epoch), r.IsLost)
}

// ReadRank reads what [Rank.Append] wrote.
func ReadRank(in *wire.Reader) (r Rank) {
	if r.Position = in.Uint(); r.Position != 0 {
		r.Epoch, r.IsLost = in.Uint(), in.Bool()
	}
	return r
}
