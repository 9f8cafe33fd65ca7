package notice

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A device with a part may know a conflict only by a notice, and is not sent the edit that closes it. So a space with scopes keeps
// an ending for each side. Those are stored as the notices of a name that no author has, since it is not text.
const endings = "\xff"

// KeepEnding notes that a conflict of a record has closed at a position.
func KeepEnding(tx *lead.Tx, position uint64, record lens.Address, c *lens.Conflict) {
	keep(tx, endings, position, record, c.Notice(false))
}

// EndingsBetween is [Between] for those.
func EndingsBetween(v *space.View, author string, after, through uint64) (effects []lens.Effect, last uint64) {
	return Between(v, endings+author, after, through)
}
