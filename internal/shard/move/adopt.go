package move

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// AdoptDeparture notes that a seat left at a position before an upgrade, so that it is cut off at the retention like any other.
func AdoptDeparture(tx *lead.Tx, a lens.Address, left uint64) {
	tx.Put(departedRows, departureRow+space.Number(left)+rowOf(a), "")
}
