package lens

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Cursor is a place in a space's log, in one epoch of the cluster's history. The zero Cursor is before everything.
type Cursor struct {
	Epoch, Position uint64
}

// CompareEpochs orders two epochs by when they began.
func CompareEpochs(a, b uint64) int { return cmp.Compare(dateOf(a), dateOf(b)) }

// dateOf returns when an epoch began, in Unix milliseconds. The first epoch of a cluster that release 0.1 founded is a random number
// of 53 bits instead, and is before all others.
func dateOf(epoch uint64) uint64 {
	const year2109 = 1 << 42
	if epoch >= year2109 {
		return 0
	}
	return epoch
}

// A Sight is what an op's author had seen. It had seen an earlier op that its own writer made, one that Mine
// names, and one that is at or before Cursor and the cursor of every exception that applies.
type Sight struct {
	Cursor Cursor
	// Mine has, for each other writer of the author's device, the last of its edits that was on show.
	Mine   []Numbered
	Except []Exception
}

// Numbered is one edit of a writer.
type Numbered struct {
	Writer, Seq uint64
}

// An Exception says that the author's view of something was older than the op's cursor, as it is where a
// pending write hides what arrives under it.
type Exception struct {
	// Record is zero for the op's own record. A delete also names descendants, and an item's move its destination.
	Record Key
	// Slot is 0 for every slot.
	Slot   schema.Slot
	Cursor Cursor
	// NoCursor says that only the write's base shows what the author had seen. It overrides every cursor.
	NoCursor bool
}
