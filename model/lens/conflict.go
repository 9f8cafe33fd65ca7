package lens

import "github.com/shapeshift-sync/shapeshift/model/value"

// ConflictKind says what went wrong. Devices show a kind that they do not know as an overwrite.
type ConflictKind uint8

// The kinds of conflict.
const (
	// Overwrite is a value that an op replaced without having seen it, or a figure of a sum that is in doubt.
	Overwrite ConflictKind = iota
	// Hidden is work that a delete, or the removal of an item, hides although neither had seen the other.
	Hidden
	// Guess is a guess at an item that could matter. Its lost side is the item as it was before the winning op.
	Guess
	// Stray is a change to an item that the record does not have.
	Stray
	// Relisted is a change to which items a plain array has, or to their order, that a later one undid.
	Relisted
)

// A ConflictID tells a conflict from the others of its record. It stays the same through moves, amendments and restores.
type ConflictID struct {
	Kind ConflictKind
	// Lost and Won are the same op if the conflict is a doubt about that op alone.
	Lost, Won OpKey
	// Item is the hidden id of the item that the conflict is about, or empty.
	Item string
}

// A Conflict is a doubt that stays open until somebody settles it. It holds values of its own record only.
type Conflict struct {
	Kind      ConflictKind
	Item      string
	Lost, Won Side
	// Below is the descendant on which the lost op was, if a delete hides work below the record. Otherwise it is zero.
	Below Key
	// LeftFor is the record to which the item of a stray had moved, if the server knew that. Its home is spelled out.
	LeftFor Address
	// Unapplied says that the work which a delete hides was rejected, as release 0.1 did. Keeping it then writes its Sets too.
	Unapplied bool
	// Settled says, in a notice, that somebody else has kept the winner. Without it, the conflict is open in another space.
	Settled bool
	// Digest is set by [Conflict.SetDigest]. It differs if a restore or an amendment gives the same two ops more or less to differ in.
	Digest uint32
	// Repaired is the position of the repair or the move that opened it, or of the repair that changed its digest, or 0.
	Repaired uint64
	// Extra is for later releases. Readers keep it and ignore it.
	Extra string
}

// A Side is one of the two ops of a conflict.
type Side struct {
	Stamp
	// Sets are for display. Read as cells after the record's own, they show it as that side would have it.
	// In a conflict about an item, an array has only that item, and only the fields in question.
	Sets []Set
	// Omitted says that the side has values which are not given.
	Omitted bool
}

// ID returns what a [Settlement] names the conflict by.
func (c *Conflict) ID() ConflictID { return ConflictID{c.Kind, c.Lost.Op, c.Won.Op, c.Item} }

// Settlement returns what keeps a side of the conflict as it now is.
func (c *Conflict) Settlement(lost bool) *Settlement {
	return &Settlement{Conflict: c.ID(), Digest: c.Digest, Lost: lost}
}

// Position returns that of the later side.
func (c *Conflict) Position() uint64 { return max(c.Lost.Position, c.Won.Position) }

// Since returns the position from which the conflict has been open as it now is.
func (c *Conflict) Since() uint64 { return max(c.Position(), c.Repaired) }

// Concerns reports whether a device made either side.
func (c *Conflict) Concerns(author string) bool {
	return c.Lost.Author == author || c.Won.Author == author
}

// Notice returns what tells the sides of a conflict that its space no longer has. It names the slots, and has none of their values,
// so no erasure need look for it.
func (c *Conflict) Notice(settled bool) Conflict {
	bare := func(side Side) Side {
		sets := side.Sets
		side.Sets = nil
		for _, set := range sets {
			if set.Slot != DeletedSlot {
				set.Value, side.Omitted = value.Null, true
			}
			side.Sets = append(side.Sets, set)
		}
		return side
	}
	return Conflict{Kind: c.Kind, Item: c.Item, Lost: bare(c.Lost), Won: bare(c.Won), Below: c.Below, Unapplied: c.Unapplied, Settled: settled, Digest: c.Digest}
}
