package decide

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// returned is what a space's log says of lost histories, as far as it has been read.
type returned struct {
	through uint64
	// kept has, by epoch, the last position that the log still has from it.
	kept map[uint64]uint64
	// places are those from which edits have come back.
	places map[lens.Cursor]bool
}

// Bytes implements [lead.Sized].
func (r *returned) Bytes() int { return 32 * len(r.places) }

// isAllBack reports whether the space has every edit that a reader had read up to a cursor. It is false if the log cannot show that.
// A position at which an edit was rejected, or a record moved, never comes back.
func (w *work) isAllBack(cursor lens.Cursor) bool {
	if cursor.Epoch == w.tx.Epoch() || cursor.Position == 0 {
		return true
	}
	w.flush()
	r := lead.Memo(w.tx, func() *returned { return &returned{kept: map[uint64]uint64{}, places: map[lens.Cursor]bool{}} })
	var entry wire.Entry
	for change := range w.tx.Log(max(r.through, w.tx.Floor())) {
		if r.through, r.kept[change.Epoch] = change.Last(), change.Last(); change.Epoch != w.tx.Epoch() {
			continue
		}
		w.tx.Unreadable(change.Each(nil, &entry, func(e *wire.Entry) error {
			for i := range e.Ops {
				for j := 0; e.Ops[i].Again != nil && j < len(e.Ops[i].Again.Former); j++ {
					r.places[e.Ops[i].Again.Former[j]] = true
				}
			}
			return nil
		}))
	}
	for ; cursor.Position > r.kept[cursor.Epoch]; cursor.Position-- {
		if !r.places[cursor] {
			return false
		}
	}
	return true
}
