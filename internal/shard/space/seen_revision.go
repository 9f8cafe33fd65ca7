package space

import "github.com/shapeshift-sync/shapeshift/model/lens"

// RevisionAt returns the oldest revision of the catalog through which a read with a cursor can have been made, or 0 if the log cannot tell.
func (v *View) RevisionAt(cursor lens.Cursor, epoch uint64) uint64 {
	if cursor.Epoch == epoch && cursor.Position > v.Floor() {
		for change := range v.Log(cursor.Position - 1) {
			return change.Revision
		}
	}
	return 0
}
