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

// Before reports whether r is earlier than another rank.
func (r Rank) Before(other Rank) bool { return r.Compare(other) < 0 }

// Compare orders two ranks. Positions rise along a record's life, so only a lost one needs its epoch.
func (r Rank) Compare(other Rank) int {
	if !r.IsLost && !other.IsLost {
		return cmp.Compare(r.Position, other.Position)
	}
	return compareCursors(r.Cursor, other.Cursor)
}

func compareCursors(a, b lens.Cursor) int {
	return cmp.Or(lens.CompareEpochs(a.Epoch, b.Epoch), cmp.Compare(a.Position, b.Position))
}

// Turn returns the op's place among the writes of a field. One that a restore has lost keeps its place even if it had to be retried.
func (a *Actor) Turn() Rank {
	if len(a.Former) > 0 && !a.First.IsLost && a.Kept.Position == 0 {
		return Rank{a.Former[0], true}
	}
	return a.Made()
}

// GivesWayTo reports whether an op must leave the changes of another standing. Ops return from a restore in any order, so the
// answer does not depend on which of two has arrived first.
func (a *Actor) GivesWayTo(other *Actor) bool {
	switch {
	case a.Op == other.Op || a.Follows(other) || a.mayRestOn(other):
		return false
	case other.mayRestOn(a):
		return true
	case a.Made().IsLost && a.Made().Before(other.Made()): // the other would have met this one, and a keep might have given way
		return !other.First.Before(a.Made())
	}
	return a.First.Before(other.Made())
}

// Follows reports whether a returning op came after another of its own writer. That may rank later, if its verdict was never heard.
func (a *Actor) Follows(other *Actor) bool {
	return len(a.Former) > 0 && a.Kept.Position == 0 && a.Op.Writer == other.Op.Writer && a.Op.Seq > other.Op.Seq
}

// mayGiveWay is false if the op gives way to none that has been applied.
func (a *Actor) mayGiveWay() bool { return a.IsLate() || a.CrossesRestore() }

// mayRestOn reports whether an op's author may have read another op in a lost history, although that ranks after all of that history.
// An op does so if its device never heard its verdict there, or has had to retry it since.
func (a *Actor) mayRestOn(other *Actor) bool {
	read := a.Seen.Cursor
	if !a.CrossesRestore() || a.Create || a.Kept.Position != 0 || lens.CompareEpochs(read.Epoch, other.Made().Epoch) >= 0 {
		return false
	}
	for _, at := range other.Former {
		if at.Epoch == read.Epoch {
			return at.Position <= read.Position
		}
	}
	return a.IsColleague(other) && other.CrossesRestore() && compareCursors(other.Seen.Cursor, read) < 0
}

// CrossesRestore reports whether the op was made in another epoch than that in which it is applied.
func (a *Actor) CrossesRestore() bool {
	return a.Seen.Cursor.Epoch != 0 && a.Seen.Cursor.Epoch != a.Epoch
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
