package seat

import (
	"encoding/binary"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// HeldRows is the kind of row in which package decide lists held edits. They stay behind in a move, so a seat's [Past] notes them.
var HeldRows = space.NewKind('G', "held edits")

// ChangerRows returns the prefix of those rows which go on with a program, and the position of its held edit that would change a record.
func ChangerRows(record lens.Key) string { return wire.Freeze(wire.AppendKey([]byte("p"), record)) }

// HeldPrograms returns the programs whose edits to a record a space holds.
func HeldPrograms(v *space.View, record lens.Key) (programs []uint64) {
	prefix := ChangerRows(record)
	for row := range v.Rows(HeldRows, prefix, "") {
		programs = append(programs, binary.BigEndian.Uint64([]byte(row[len(prefix):])))
	}
	return slices.Compact(programs)
}
