package files

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// An erasure spares a file that something else names. A recovery may lose that, and then repeat the erasure before a device has
// sent it again. So the list of erasures has the spared files, and each is held while the erasures are repeated.

const held = "held"

// Spare notes that an erasure has spared a file. A new one ends the hold, since it may have taken what the file was held for.
func Spare(tx *lead.Tx, d Doom) { Hold(tx, d.Hash, IsHeld(tx.View, d.Hash) && !d.IsNew) }

// Hold notes the same, and says whether repeated erasures are to spare the file for now. It does nothing if the space lacks the file.
func Hold(tx *lead.Tx, hash string, isHeld bool) {
	if Read(tx.View, hash).Generation == 0 {
		return
	} else if isHeld {
		tx.Put(Rows, sparedRow+hash, held)
	} else {
		tx.Put(Rows, sparedRow+hash, "")
	}
}

// IsHeld reports what [Hold] last said.
func IsHeld(v *space.View, hash string) bool {
	stored, _ := v.Get(Rows, sparedRow+hash)
	return stored == held
}

// Spared ranges over the hashes of the spared files that the space still has.
func Spared(v *space.View) iter.Seq[string] {
	return func(yield func(string) bool) {
		for row := range v.Rows(Rows, sparedRow, "") {
			if !yield(row[len(sparedRow):]) {
				return
			}
		}
	}
}
