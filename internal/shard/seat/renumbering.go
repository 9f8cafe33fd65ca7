package seat

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Renumbering is one move of release 0.1, which gave its records positions in the log of their new space.
// Entries of lists stand by such positions, so an edit that was made before the move places them by the old ones.
type Renumbering struct {
	To string
	// Old has every position that the records named, in ascending order. Old[i] became Base+1+i.
	Old  []uint64
	Base uint64
}

// The renumberings are among the traces, under the table 0, which no record has.
func renumberingRow(left uint64) string { return rowOf(lens.Key{ID: "r" + space.Number(left)}) }
func departuresRow(key lens.Key) string { return rowOf(lens.Key{ID: "d" + rowOf(key)}) }

// Put stores the renumbering of the records that left at a position.
func (n *Renumbering) Put(tx *lead.Tx, left uint64) {
	tx.Put(traceRows, renumberingRow(left), wire.Freeze(wire.AppendUint(AppendNumbers(wire.AppendString(nil, n.To), n.Old), n.Base)))
}

// PutDepartures stores the positions at which a record has left the space, in ascending order.
func PutDepartures(tx *lead.Tx, key lens.Key, left []uint64) {
	tx.Put(traceRows, departuresRow(key), wire.Freeze(AppendNumbers(nil, left)))
}

// Departures reads what [PutDepartures] stored.
func Departures(v *space.View, key lens.Key) (left []uint64) {
	v.Decode(traceRows, departuresRow(key), func(r *wire.Reader) { left = ReadNumbers(r) })
	return left
}

// RenumberingAfter returns that of a record's first departure after a position. It is zero if there was none.
func RenumberingAfter(v *space.View, key lens.Key, position uint64) (n Renumbering) {
	left := Departures(v, key)
	if next, _ := slices.BinarySearch(left, position+1); next < len(left) {
		v.Decode(traceRows, renumberingRow(left[next]), func(r *wire.Reader) { n = Renumbering{r.Text(), ReadNumbers(r), r.Uint()} })
	}
	return n
}

// Position returns the last new position whose old one is at most p, or else Base.
func (n *Renumbering) Position(p uint64) uint64 {
	rank, _ := slices.BinarySearch(n.Old, p+1)
	return n.Base + uint64(rank)
}

// OrderKey returns the key that stands among the moved entries of a list where one stood before the move.
func (n *Renumbering) OrderKey(key string) string {
	born, fraction, ok := lens.CutBornKey(key)
	if !ok {
		return key
	}
	const last = lens.MaxOps - 1
	start, index := n.Position(born/lens.MaxOps)*lens.MaxOps, born%lens.MaxOps
	if _, isNamed := slices.BinarySearch(n.Old, born/lens.MaxOps); isNamed && (index < last || fraction == "") {
		return lens.BornKey(start+index) + fraction
	}
	// It lies between two positions that are now neighbours. A fraction may not end in 0.
	return lens.BornKey(start+last) + lens.BornKey(born)[1:] + "V" + fraction
}
