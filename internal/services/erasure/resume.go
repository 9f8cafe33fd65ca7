package erasure

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Resume takes the first step for some addresses, and all below them, whose erasure was under way at an upgrade. None may be moving out.
func Resume(tx *lead.Tx, subject string, addresses []lens.Address, items []string) {
	mark(tx, cause{subject: subject}, familyOf(tx.View, addresses), items)
}
