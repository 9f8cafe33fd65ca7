package files

import (
	"iter"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ReceiptLife is how long a [Receipt] stays.
const ReceiptLife = 10 * time.Minute

// A Receipt says that another space has passed a [Doom] to this one. It outlasts the doom, so whoever reads the shards one after
// another can tell that a doom has gone by between two readings.
type Receipt struct {
	Hash, Sender string
	// Time is in Unix milliseconds, and Stamp differs each time that the receipt is stored.
	Time, Stamp uint64
}

func (r *Receipt) row() string { return heardRow + r.Hash + r.Sender }

// PutReceipt stores one for a doom.
func PutReceipt(tx *lead.Tx, d Doom) {
	r := Receipt{Hash: d.Hash, Sender: d.Sender}
	tx.Put(ChoreRows, r.row(), wire.Freeze(wire.AppendUint(wire.AppendUint(nil, now()), uint64(rand.Uint32()))))
}

// Receipts ranges over those of a space.
func Receipts(v *space.View) iter.Seq[Receipt] {
	return func(yield func(Receipt) bool) {
		for row, stored := range v.Rows(ChoreRows, heardRow, "") {
			name, r := strings.Clone(row[len(heardRow):]), wire.NewReader(stored)
			if !yield(Receipt{name[:schema.HashDigits], name[schema.HashDigits:], r.Uint(), r.Uint()}) {
				return
			}
		}
	}
}

// OldReceipts returns those that have outlived [ReceiptLife].
func OldReceipts(v *space.View) (old []Receipt) {
	for r := range Receipts(v) {
		if time.Since(time.UnixMilli(int64(r.Time))) > ReceiptLife {
			old = append(old, r)
		}
	}
	return old
}

// ForgetOldReceipts deletes them.
func ForgetOldReceipts(tx *lead.Tx) {
	for _, r := range OldReceipts(tx.View) {
		tx.Delete(ChoreRows, r.row())
	}
}
