package space

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

// A transaction can begin ahead of another that is still being committed. It reads that one's writes as if they were its own, on a
// snapshot from before them. So they reach no cache that readers share, just as its own do not, and it may be installed meanwhile.

// inherited is what a transaction has taken over from the one before it, and so leaves out of its own proposal.
type inherited struct {
	rows      store.Overlay
	entries   int
	layout    Layout
	revisions uint64
}

// Inherit has a transaction that has done nothing yet go on from the state that another will leave. Unless both have begun on the same state
// and neither seals the log, it reports false, and the transaction must then only be closed.
//
// The replicas check only the number of a revision. So the caller must not propose this transaction until it knows that the other,
// and no rival of that, has been installed.
func (tx *Tx) Inherit(earlier *command.Transaction) bool {
	if tx.Basis() != earlier.Basis || len(earlier.Sealed) > 0 || tx.isDueToSeal() {
		return false
	} else if earlier.IsEmpty() {
		return true
	} else if !tx.rows.TryPin() {
		return false
	}
	layout, err := DecodeLayout(cmp.Or(earlier.Layout, tx.rows.Layout))
	tx.Fail(err)
	tx.layout, tx.inherited = layout, inherited{entries: len(earlier.Entries), layout: layout, revisions: 1}
	for _, row := range earlier.Rows {
		tx.written.Write(row)
		tx.inherited.rows.Write(row)
	}
	if tx.appended = slices.Clip(earlier.Entries); len(tx.appended) > 0 {
		last := &tx.appended[len(tx.appended)-1]
		tx.head, tx.end = last.Last, last.End
	}
	return true
}

var errSealAhead = fmt.Errorf("%w: a transaction that has begun ahead of another cannot seal the log", ErrFault)

// ownRows returns the rows that the transaction has changed.
func (tx *Tx) ownRows() []command.Row {
	rows := make([]command.Row, 0, tx.written.Len())
	for row := range tx.written.All {
		if earlier, ok := tx.inherited.rows.Get(row.Key); !ok || earlier != row {
			rows = append(rows, row)
		}
	}
	return rows
}
