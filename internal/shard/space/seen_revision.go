package space

import (
	"sort"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// RevisionAt returns the oldest revision of the catalog through which a read with a cursor can have been made, or 0 if the log cannot tell.
func (v *View) RevisionAt(cursor lens.Cursor, epoch uint64) uint64 {
	if cursor.Epoch == epoch && cursor.Position > v.Floor() {
		for change := range v.Log(cursor.Position - 1) {
			return change.Revision
		}
	}
	return v.trimmedRevisionAt(cursor)
}

// amendmentRow is the row of [floorRow]'s kind that has a [firstSeen].
const amendmentRow = "a"

// A firstSeen is the first entry that was logged after an amendment, and its revision. It is stored once the log has lost that entry.
type firstSeen struct {
	at       lens.Cursor
	revision uint64
}

func (v *View) trimmedAmendment() (first firstSeen) {
	v.Decode(floorRow, amendmentRow, func(r *wire.Reader) { first = firstSeen{wire.ReadCursor(r), r.Uint()} })
	return first
}

// trimmedRevisionAt returns the revision of that entry if a cursor has reached it, and otherwise 0.
func (v *View) trimmedRevisionAt(cursor lens.Cursor) uint64 {
	first := v.trimmedAmendment()
	if !field.Lineage(v.Facts().Epochs).Reaches(cursor, &lens.Stamp{Epoch: first.at.Epoch, Position: first.at.Position}) {
		return 0
	}
	return first.revision
}

// noteAmendmentIn comes before an entry is trimmed, so that a cursor behind the floor still shows that its reader had the last amendment.
func (tx *Tx) noteAmendmentIn(e *command.Entry) {
	amendment := tx.Facts().Resolver.LastAmendment()
	if amendment == 0 || tx.trimmedAmendment().revision >= amendment {
		return
	}
	for _, change := range tx.open(e) {
		if change.Revision >= amendment {
			at := wire.AppendCursor(&lens.Cursor{Epoch: change.Epoch, Position: change.Position}, nil)
			tx.Put(floorRow, amendmentRow, wire.Freeze(wire.AppendUint(at, change.Revision)))
			return
		}
	}
}

// RevisionBeforeRestore is [View.RevisionAt] for a cursor from an earlier epoch. Its reader had read all that the log has kept of that epoch,
// up to its position.
func (v *View) RevisionBeforeRestore(cursor lens.Cursor) (revision uint64) {
	floor, revision := v.Floor(), v.trimmedRevisionAt(cursor)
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
