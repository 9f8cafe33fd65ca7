// Package notice keeps the notices that a space has logged for the two sides of conflicts, so that a download can bring those which
// a device has missed. They hold no values.
package notice

import (
	"encoding/binary"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var rows = space.NewKind('L', "notices of conflicts") // a side's author, the position, an address, the conflict's id -> an effect

// Enough is how many notices are read or carried at once.
const Enough = 256

func rowsOf(author string) string { return wire.Freeze(wire.AppendString(nil, author)) }

func positionOf(row string) uint64 {
	r := wire.NewReader(row)
	r.Text()
	return binary.BigEndian.Uint64([]byte(r.Rest()))
}

// Keep stores the notices about a record that the log has at a position.
func Keep(tx *lead.Tx, position uint64, record lens.Address, notices []lens.Conflict) {
	for _, c := range notices {
		keep(tx, "", position, record, c)
	}
}

// keep stores a notice under each of its authors, with a prefix.
func keep(tx *lead.Tx, prefix string, position uint64, record lens.Address, c lens.Conflict) {
	about := wire.AppendConflictID(new(c.ID()), wire.AppendAddress(&record, nil))
	effect := wire.AppendEffect(&lens.Effect{Record: record, Notices: []lens.Conflict{c}}, nil)
	for _, author := range []string{c.Lost.Author, c.Won.Author} {
		if author != "" {
			tx.Put(rows, rowsOf(prefix+author)+space.Number(position)+string(about), wire.Freeze(effect))
		}
	}
}

// Between returns, as effects, an author's first notices after one position and up to another. They are all that there are up to last.
func Between(v *space.View, author string, after, through uint64) (effects []lens.Effect, last uint64) {
	for row, stored := range v.Rows(rows, rowsOf(author), rowsOf(author)+space.Number(after+1)) {
		position := positionOf(row)
		if position > through || len(effects) >= Enough && position != last {
			break
		}
		r := wire.NewReader(strings.Clone(stored))
		effects, last = append(effects, lens.Effect{}), position
		wire.ReadEffect(&effects[len(effects)-1], &r)
		v.Unreadable(r.End())
	}
	return effects, last
}

// Expire drops at most so many of the notices at or before a position, and reports whether none is left.
func Expire(tx *lead.Tx, through uint64, most int) (isDone bool) {
	if through == 0 {
		return true
	}
	for row := range tx.Rows(rows, "", "") {
		if positionOf(row) > through {
			continue
		} else if most--; most < 0 {
			return false
		}
		tx.Delete(rows, row)
	}
	return true
}
