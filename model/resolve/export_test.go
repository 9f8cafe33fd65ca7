package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// AllClaims returns the bytes of everything that a record derives from its history.
func (res *Resolver) AllClaims(table schema.Slot, r *Record) string {
	all := *res.claimsOf(table, r)
	all.offset = 0 // it depends on when the record was pruned
	return all.encode()
}

// ReunitedClaims is AllClaims for records whose fields may have been derived apart.
func (res *Resolver) ReunitedClaims(table schema.Slot, r *Record) string {
	all := *res.claimsOf(table, r)
	all.offset = 0
	return all.encodeWith(&field.Encoder{Reunites: true})
}

// RepairBothWays returns a record as the replay of its whole history leaves it, and as that of the amended fields and some others does.
// isSplit says that the second was not left to the first.
func (res *Resolver) RepairBothWays(key lens.Key, r *Record, others ...schema.Slot) (whole, split *Record, isSplit bool) {
	fields := res.amendedPart(key.Table, r)
	for _, slot := range others {
		fields.add(slot)
	}
	stored := func(fresh *Record) *Record {
		ledger := res.packRepaired(key.Table, fresh)
		return must.Get(Open(fresh.Record, ledger))
	}
	whole, _ = res.repaired(key, r, nil)
	split, isSplit = res.repaired(key, r, fields)
	return stored(whole), stored(split), isSplit
}

// HasStepsOf reports whether two records have the same steps in their histories.
func (r *Record) HasStepsOf(other *Record) bool { return slices.Equal(r.rawSteps(), other.rawSteps()) }

// WithoutClaims returns a copy of a record that has derived nothing.
func (r *Record) WithoutClaims() *Record {
	fork := r.fork()
	fork.claims, fork.index, fork.history = nil, nil, slices.Clone(r.history)
	return fork
}
