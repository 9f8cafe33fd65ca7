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
var guestRows = space.NewKind('B', "receipts on seats") // an address, a subject, a writer, a number -> a verdict, the edit's own space, and perhaps its time

// A Receipt is the verdict on a guest. It always names the space that gave it.
type Receipt struct {
	Subject string
	Writer  uint64
	wire.Verdict
	// Via is the space to which the edit was sent.
	Via string
	// Made is unknown in the receipts of release 0.3, which cannot read one that has it.
	Made EditTime
}

// An EditTime is the time that an edit gives for itself, which is 0 if it gives none. A program's edit has none, so a digest of it stands in.
type EditTime struct {
	Time    uint64
	IsKnown bool
}

// Append appends the time, known or not.
func (t *EditTime) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendBool(b, t.IsKnown), t.Time)
}

// Read undoes Append.
func (t *EditTime) Read(r *wire.Reader) { t.IsKnown, t.Time = r.Bool(), r.Uint() }

// IsOfOther reports whether the receipt is known to be about another edit than a program's that has a mark, which may be 0 for any.
// A program gives a number to a second edit if its own space has lost the first.
func (receipt *Receipt) IsOfOther(mark uint64) bool {
	return mark != 0 && receipt.Made.Time != 0 && receipt.Made.Time != mark
}

// Append appends all but the subject, the writer and the time.
func (receipt *Receipt) Append(b []byte) []byte {
	return wire.AppendString(receipt.Verdict.Append(b), receipt.Via)
}

// Read undoes Append.
func (receipt *Receipt) Read(r *wire.Reader) {
	receipt.Verdict.Read(r)
	receipt.Via = r.Text()
}

// row returns what a seat stores of the receipt.
func (receipt *Receipt) row() string {
	b := receipt.Append(nil)
	if receipt.Made.IsKnown {
		b = receipt.Made.Append(b)
	}
	return wire.Freeze(b)
}

// readRow undoes row.
func (receipt *Receipt) readRow(stored string) error {
	r := wire.NewReader(stored)
	if receipt.Read(&r); r.More() {
		receipt.Made.Read(&r)
	}
	return r.End()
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
		v.Unreadable(receipt.readRow(stored))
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
	tx.Put(guestRows, receiptsOf(a, receipt.Subject, receipt.Writer)+space.Number(receipt.Seq), receipt.row())
}

// Receipts ranges over the receipts on a seat, which a move must take along.
func Receipts(v *space.View, a lens.Address) iter.Seq[*Receipt] {
	return func(yield func(*Receipt) bool) {
		prefix := wire.Freeze(receiptsOn(a))
		for row, stored := range v.Rows(guestRows, prefix, "") {
			key := wire.NewReader(row[len(prefix):])
			receipt := &Receipt{Subject: key.Text(), Writer: key.Uint()}
			if v.Unreadable(receipt.readRow(stored)); v.Err() != nil || !yield(receipt) {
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
