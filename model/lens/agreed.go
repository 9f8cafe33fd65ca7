package lens

import (
	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Ana and Bo each add the hazard "gas", and the merge keeps it once. If Bo then takes his back, unaware of hers, the only
// copy goes. So a cell that was merged at once notes what both sides added, in place of a base, and a write that removes
// any of that before it has seen both is a conflict.

// noteAgreed fills in the agreed additions of a write that has been merged with last, which its author had not wholly seen.
func (w *write) noteAgreed(rule Rule, last *Cell, base, ours any) {
	if rule != Text && rule != Members || w.slot.def.Type.Keyed {
		return
	} else if same(ours, base) {
		w.cell.Base = last.Base // it has that cell's value too
		return
	}
	theirs := last.Value.Decode()
	if last.Base == "" && same(theirs, base) {
		return
	}
	var noted any
	if last.Base != "" {
		noted = last.Base.Apply(last.Value).Decode()
	}
	merged := piecesOf(w.cell.Value.Decode())
	b, t, o, m, earlier := count(piecesOf(base)), count(piecesOf(theirs)), count(piecesOf(ours)), count(merged), count(piecesOf(noted))
	for key := range earlier {
		w.clashed = w.clashed || m[key] < t[key]
	}
	var agreed []any
	for _, p := range merged {
		stays := earlier[p.key] > 0 && m[p.key] >= t[p.key]
		addedOnce := min(t[p.key], o[p.key]) > b[p.key] && m[p.key] < t[p.key]+o[p.key]-b[p.key]
		if stays || addedOnce {
			agreed, earlier[p.key], o[p.key] = append(agreed, p.value), 0, 0
		}
	}
	if agreed != nil {
		raw, _ := value.Encode(agreed) // they are parts of a value
		w.cell.Base = value.MakeDiff(raw, w.cell.Value)
	}
}

// A piece is a word of a text, or a member of a set. Equal ones have the same key.
type piece struct {
	key   any
	value any
}

func piecesOf(v any) (pieces []piece) {
	for word := range threeway.ContentWords(text(v)) {
		pieces = append(pieces, piece{word, word})
	}
	members, _ := v.([]any)
	for _, member := range members {
		if word, ok := member.(string); ok {
			pieces = append(pieces, piece{word, word})
		} else {
			raw, _ := value.Encode(member) // it came from a cell
			pieces = append(pieces, piece{raw, member})
		}
	}
	return pieces
}

func count(pieces []piece) map[any]int {
	counts := make(map[any]int, len(pieces))
	for _, p := range pieces {
		counts[p.key]++
	}
	return counts
}
