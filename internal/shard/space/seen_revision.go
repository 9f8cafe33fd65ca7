package space

import (
	"sort"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// RevisionAt returns the oldest revision of the catalog through which a read with a cursor can have been made, or 0 if the log cannot tell.
func (v *View) RevisionAt(cursor lens.Cursor, epoch uint64) uint64 {
	if cursor.Epoch == epoch && cursor.Position > v.Floor() {
		for change := range v.Log(cursor.Position - 1) {
			return change.Revision
		}
	}
	return 0
}

// RevisionBeforeRestore is [View.RevisionAt] for a cursor from an earlier epoch. Its reader had read all that the log has kept of that epoch,
// up to its position.
func (v *View) RevisionBeforeRestore(cursor lens.Cursor) (revision uint64) {
	floor := v.Floor()
	sort.Search(int(max(min(cursor.Position, v.Head()), floor)-floor), func(i int) bool {
		for change := range v.Log(floor + uint64(i)) {
			if change.Epoch == cursor.Epoch {
				revision = max(revision, change.Revision)
			}
			return lens.CompareEpochs(change.Epoch, cursor.Epoch) > 0
		}
		return true
	})
	return revision
}
