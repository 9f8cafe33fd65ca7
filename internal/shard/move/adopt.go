package move

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// AdoptDeparture notes that a seat left at a position before an upgrade, so that it is cut off at the retention like any other.
func AdoptDeparture(tx *lead.Tx, a lens.Address, left uint64) {
	tx.Put(departedRows, departureRow+space.Number(left)+rowOf(a), "")
}

// AdoptMove freezes the seats of a move that began before an upgrade.
func AdoptMove(tx *lead.Tx, m Move, addresses []lens.Address) {
	announce(tx, m.Subject, 0, effectsOn(tx.View, addresses, lens.Effect{Kind: lens.Freeze}))
	begin(tx, m, addresses)
}

// The source of the last move before an upgrade may have yet to finish it. Only then does it know of the move, so that is in no [Link] yet.
var adoptedRows = space.NewKind('P', "moves from before the upgrade") // a source, the number of its move -> where that arrived

// AdoptArrival notes that the space took in a move before an upgrade.
func AdoptArrival(tx *lead.Tx, from string, number, arrived uint64) {
	tx.Put(adoptedRows, from+space.Number(number), wire.Freeze(wire.AppendUint(nil, arrived)))
}

// recallAdopted gives a link the reply to a parcel, if the space took that in before an upgrade.
func (l *Link) recallAdopted(tx *lead.Tx, parcel *Parcel) {
	tx.Decode(adoptedRows, parcel.From+space.Number(parcel.Number), func(r *wire.Reader) {
		if arrived := r.Uint(); l.Reply.Number < parcel.Number {
			l.Reply = Reply{Number: parcel.Number, Arrived: arrived}
			l.save(tx, parcel.From)
		}
	})
}
