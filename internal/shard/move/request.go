package move

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A request for a move may be repeated after its record has come back, and must not move that again. So a request with a key leaves
// a receipt on the record's seat, as a guest's edit does.

// A Request identifies one call that asks for a move. Its Key is 0 if the caller gave none.
type Request struct {
	Subject, To string
	Key         uint64
}

// Note leaves the request's receipt on a seat that is about to be frozen.
func (q Request) Note(tx *lead.Tx, a lens.Address) {
	if q.Key != 0 {
		began := wire.Verdict{Seq: 1, Count: 1, At: lens.Cursor{Epoch: tx.Epoch(), Position: tx.Head() + 1}}
		seat.PutReceipt(tx, a, &seat.Receipt{Subject: q.Subject, Writer: q.Key, Verdict: began, Via: tx.Name()})
	}
}

// WasUndone reports whether a seat that is here has left for the request, and has come back since.
// The receipt alone does not say so, since the move may have been refused.
func (q Request) WasUndone(v *space.View, key lens.Key, s seat.Seat) bool {
	if q.Key == 0 {
		return false
	}
	a := lens.Address{Key: key, Home: s.Home}
	receipt, isFound := seat.Next(v, a, q.Subject, q.Key, 1)
	return isFound && seat.PastOf(v, a).MayHaveLeft(q.To, receipt.At.Position)
}
