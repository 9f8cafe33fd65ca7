package resolve

import (
	"math"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A copy of a record has its values and not its history, so no amendment can repair it. Like a record whose ops have expired, it
// keeps what is needed to say so.

// A Use is a slot in which an op was resolved, with the revision of the catalog whose functions did that.
type Use struct {
	Slot     schema.Slot
	Revision uint64
}

// Copy returns the cells of a record, after any repair that is due, and the uses that they depend on. It does not change the record.
func (res *Resolver) Copy(key lens.Key, r *Record) (cells []lens.Cell, uses []Use) {
	copied := r.fork()
	if copied.index = nil; res.NeedsRepair(key.Table, copied) {
		copied, _ = res.repaired(key, copied, nil)
	}
	res.dropHistory(key.Table, copied, math.MaxUint64)
	for slot, revision := range copied.Outlived() {
		uses = append(uses, Use{slot, revision})
	}
	return copied.Cells, uses
}

// LedgerOfCopy returns the ledger with which a copy is to be put.
func (res *Resolver) LedgerOfCopy(table schema.Slot, copied *lens.Record, uses []Use) string {
	copied.Cells = res.t.Prune(table, copied.Cells)
	r, _ := Open(*copied, "") // an empty ledger is sound
	r.outlive(uses)
	return res.Pack(table, r)
}
