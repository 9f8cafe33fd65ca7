package resolve

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// isOutOfTurn reports whether an op was held, or was first applied in a history that has been lost.
func isOutOfTurn(by *field.Actor) bool { return by.Turn() != field.RankOf(&by.Stamp) }

// A Creation says when a record was created. The zero Creation is that of a record whose history no longer has its create.
type Creation struct {
	by *field.Actor
}

// CreationOf returns the creation of a record that exists.
func (res *Resolver) CreationOf(table schema.Slot, r *Record) Creation {
	return Creation{res.claimsOf(table, r).birth}
}

// IsLate reports whether the record's turn came before the position at which it was created.
func (c Creation) IsLate() bool { return c.by != nil && isOutOfTurn(c.by) }

// Precedes reports whether the record is known to have had its turn before another.
func (c Creation) Precedes(other Creation) bool {
	return c.by != nil && other.by != nil && c.by.Turn().Before(other.by.Turn())
}

// WithBirth returns a copy of a record that has another Born. If it is an entry that nobody has placed, it gets a cell with the position
// that it has had so far, since others may have been placed around that. The cell has the stamp of the log's entry that has the copy.
func (res *Resolver) WithBirth(key lens.Key, r *Record, born uint64, stamp lens.Stamp) *Record {
	var placing lens.Effect
	for _, slot := range res.t.Slots(key.Table) {
		if slot.IsOrder() && r.Text(slot.ID) == "" {
			placing.Cells = append(placing.Cells, lens.Cell{Set: lens.Set{Slot: slot.ID, Value: encode(r.Position(slot.ID))}})
		}
	}
	changed := r.fork()
	Install(changed, &lens.Step{Key: key, Effect: &placing, Stamp: stamp}, res.revision, "")
	changed.Born, changed.FirstBorn = born, r.Birth()
	return changed
}
