package lens

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Tie says that a device's copy from before a restore had one record below another. If the restore has lost the child, ties tell
// the server which erasure takes it.
type Tie struct {
	Child, Parent Address
	// Slot is the link, or the reference that cascades.
	Slot schema.Slot
	// At is how far the copy was current.
	At Cursor
}

// EpochsSeen returns the epochs from before a restore in which an op's record is known to have existed.
func (op *Op) EpochsSeen() (epochs []uint64) {
	for _, tie := range op.Ties {
		if tie.Child == op.Address {
			epochs = append(epochs, tie.At.Epoch)
		}
	}
	if op.Again != nil {
		for _, at := range op.Again.Former {
			epochs = append(epochs, at.Epoch)
		}
	}
	return epochs
}

// CompareCursors orders cursors by the dates of their epochs, and then by position.
func CompareCursors(a, b Cursor) int {
	return cmp.Or(CompareEpochs(a.Epoch, b.Epoch), cmp.Compare(a.Position, b.Position))
}
