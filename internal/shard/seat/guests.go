package seat

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit that is decided outside the space to which it was sent is a guest. Its receipt goes on the seat of its first op's record,
// and travels with that. So a late edit takes one commit, and whoever carries it again finds its verdict. If it was applied, each other
// record that it wrote has the receipt too, which tells after a recovery whether that record has kept the edit.
var guestRows = space.NewKind('B', "receipts on seats") // an address, a subject, a writer, a number -> a verdict, and the edit's own space

// A Receipt is the verdict on a guest. It always names the space that gave it.
type Receipt struct {
	Subject string
	Writer  uint64
	wire.Verdict
	// Via is the space to which the edit was sent.
	Via string
}

// Append appends all but the subject and the writer.
func (receipt *Receipt) Append(b []byte) []byte {
	return wire.AppendString(receipt.Verdict.Append(b), receipt.Via)
}

// Read undoes Append.
func (receipt *Receipt) Read(r *wire.Reader) {
	receipt.Verdict.Read(r)
	receipt.Via = r.Text()
}

func receiptsOn(a lens.Address) []byte { return wire.AppendString(wire.AppendKey(nil, a.Key), a.Home) }

func receiptsOf(a lens.Address, subject string, writer uint64) string {
	return wire.Freeze(wire.AppendUint(wire.AppendString(receiptsOn(a), subject), writer))
}

// Via returns the space to which the edit with a stamp was sent, if it was a guest on a seat. Otherwise it returns "".
func Via(v *space.View, a lens.Address, stamp *lens.Stamp) string {
	if receipt, _ := Next(v, a, stamp.Subject, stamp.Op.Writer, stamp.Op.Seq); receipt.Seq == stamp.Op.Seq {
		return receipt.Via
	}
	return ""
}

// Next returns the first receipt on a seat that a writer has for a number or a later one.
func Next(v *space.View, a lens.Address, subject string, writer, seq uint64) (receipt Receipt, found bool) {
	prefix := receiptsOf(a, subject, writer)
	for _, stored := range v.Rows(guestRows, prefix, prefix+space.Number(seq)) {
		r := wire.NewReader(stored)
		receipt.Read(&r)
		v.Unreadable(r.End())
		return receipt, true
	}
	return receipt, false
}

// HasGuest reports whether a seat has any receipt of a subject's.
func HasGuest(v *space.View, a lens.Address, subject string) bool {
	for range v.Rows(guestRows, wire.Freeze(wire.AppendString(receiptsOn(a), subject)), "") {
		return true
	}
	return false
}

// Guests ranges over the subjects that have any receipt on a seat.
func Guests(v *space.View, a lens.Address) iter.Seq[string] {
	return func(yield func(string) bool) {
		const afterEveryWriter = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
		prefix := wire.Freeze(receiptsOn(a))
		next := func(from string) (subject string, found bool) {
			for row := range v.Rows(guestRows, prefix, from) {
				return new(wire.NewReader(row[len(prefix):])).Text(), true
			}
			return "", false
		}
		for from := ""; ; {
			subject, found := next(from)
			after := wire.Freeze(wire.AppendString(receiptsOn(a), subject)) + afterEveryWriter
			if !found || after <= from || !yield(subject) {
				return
			}
			from = after
		}
	}
}

// PutReceipt stores a receipt on a seat.
func PutReceipt(tx *lead.Tx, a lens.Address, receipt *Receipt) {
	tx.Put(guestRows, receiptsOf(a, receipt.Subject, receipt.Writer)+space.Number(receipt.Seq), wire.Freeze(receipt.Append(nil)))
}

// Receipts ranges over the receipts on a seat, which a move must take along.
func Receipts(v *space.View, a lens.Address) iter.Seq[*Receipt] {
	return func(yield func(*Receipt) bool) {
		prefix := wire.Freeze(receiptsOn(a))
		for row, stored := range v.Rows(guestRows, prefix, "") {
			key, r := wire.NewReader(row[len(prefix):]), wire.NewReader(stored)
			receipt := &Receipt{Subject: key.Text(), Writer: key.Uint()}
			receipt.Read(&r)
			if v.Unreadable(r.End()); v.Err() != nil || !yield(receipt) {
				return
			}
		}
	}
}

// DeleteReceipts deletes the receipts on a seat that has left.
func DeleteReceipts(tx *lead.Tx, a lens.Address) {
	for row := range tx.Rows(guestRows, wire.Freeze(receiptsOn(a)), "") {
		tx.Delete(guestRows, row)
	}
}
