package seat

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var pastRows = space.NewKind('K', "earlier spaces of seats") // an address -> a Past

// maxPast is how many of its last moves a seat remembers.
const maxPast = 32

// A Past is the spaces that a seat has left, oldest first. It travels with the seat.
type Past []exit

type exit struct {
	space    string
	position uint64
	// held has the programs whose edits to the record the space was holding.
	held []uint64
}

// Leaving returns the past of a seat that was frozen in a space at a position, and has left it.
func (p Past) Leaving(space string, frozen uint64, held []uint64) Past {
	return append(p[max(len(p)+1-maxPast, 0):len(p):len(p)], exit{space, frozen, held})
}

// SpaceAt returns where the seat was at a position, or "" if that is after its last move. Positions rise along a seat's life.
func (p Past) SpaceAt(position uint64) string {
	for _, e := range p {
		if position <= e.position {
			return e.space
		}
	}
	return ""
}

// Through returns the moves that the seat had made by a position.
func (p Past) Through(position uint64) Past {
	if i := slices.IndexFunc(p, func(e exit) bool { return position <= e.position }); i >= 0 {
		return p[:i]
	}
	return p
}

// Last returns the position at which the last move began, or 0.
func (p Past) Last() uint64 {
	if len(p) == 0 {
		return 0
	}
	return p[len(p)-1].position
}

// LastExit returns the position at which the seat last began to leave a space, or 0.
func (p Past) LastExit(space string) (position uint64) {
	for _, e := range p {
		if e.space == space {
			position = e.position
		}
	}
	return position
}

// Since returns the moves from the last by which the seat left a space. It is all of them if they no longer reach back to that.
func (p Past) Since(space string) Past {
	for i, e := range slices.Backward(p) {
		if e.space == space {
			return p[i:]
		}
	}
	if len(p) == maxPast {
		return p
	}
	return nil
}

// Equal reports whether two seats have made the same moves together.
func (p Past) Equal(other Past) bool {
	return slices.EqualFunc(p, other, func(a, b exit) bool { return a.space == b.space && a.position == b.position })
}

// HasLoop reports whether a seat that is now in a space has been in any twice.
func (p Past) HasLoop(here string) bool { return len(p.Spaces()) < len(p) || p.LastExit(here) != 0 }

// MayHaveLeft is false if the seat is known not to have left a space after a position.
func (p Past) MayHaveLeft(space string, after uint64) bool {
	return p.LastExit(space) > after || len(p) == maxPast && p[0].position > after
}

// Exits returns [Past.LastExit] for each space that the seat has left.
func (p Past) Exits() map[string]uint64 {
	exits := map[string]uint64{}
	for _, e := range p {
		exits[e.space] = e.position
	}
	return exits
}

// ExitsTo returns the positions at which the seat began to leave one space for another that it has left since.
func (p Past) ExitsTo(from, to string) (positions []uint64) {
	for i := 1; i < len(p); i++ {
		if p[i-1].space == from && p[i].space == to {
			positions = append(positions, p[i-1].position)
		}
	}
	return positions
}

// Spaces returns those that the seat has left, each once, oldest first.
func (p Past) Spaces() (spaces []string) {
	for _, e := range p {
		if !slices.Contains(spaces, e.space) {
			spaces = append(spaces, e.space)
		}
	}
	return spaces
}

// Holders returns the spaces that may still hold a program's edits to the record, oldest first.
func (p Past) Holders(program uint64) (spaces []string) {
	for _, e := range p {
		if slices.Contains(e.held, program) && !slices.Contains(spaces, e.space) {
			spaces = append(spaces, e.space)
		}
	}
	return spaces
}

// ForgetHolders notes that none of them does.
func (p Past) ForgetHolders(program uint64) {
	for i := range p {
		p[i].held = slices.DeleteFunc(p[i].held, func(other uint64) bool { return other == program })
	}
}

// AppendNumbers appends a list of numbers, such as those of programs.
func AppendNumbers(b []byte, programs []uint64) []byte {
	return wire.AppendList(b, programs, func(n *uint64, b []byte) []byte { return wire.AppendUint(b, *n) })
}

// ReadNumbers undoes [AppendNumbers].
func ReadNumbers(r *wire.Reader) []uint64 {
	return wire.ReadList(r, func(n *uint64, r *wire.Reader) { *n = r.Uint() })
}

// Append appends the past's bytes.
func (p Past) Append(b []byte) []byte {
	return wire.AppendList(b, p, func(e *exit, b []byte) []byte {
		return AppendNumbers(wire.AppendUint(wire.AppendString(b, e.space), e.position), e.held)
	})
}

// Read undoes Append.
func (p *Past) Read(r *wire.Reader) {
	*p = wire.ReadList(r, func(e *exit, r *wire.Reader) { *e = exit{r.Text(), r.Uint(), ReadNumbers(r)} })
}

// PastOf returns the past of a seat that is here.
func PastOf(v *space.View, a lens.Address) (p Past) {
	v.Decode(pastRows, wire.Freeze(receiptsOn(a)), p.Read)
	return p
}

// PutPast stores the past of a seat that has arrived.
func PutPast(tx *lead.Tx, a lens.Address, p Past) {
	tx.Put(pastRows, wire.Freeze(receiptsOn(a)), wire.Freeze(p.Append(nil)))
}

// DeletePast deletes that of one that has left.
func DeletePast(tx *lead.Tx, a lens.Address) { tx.Delete(pastRows, wire.Freeze(receiptsOn(a))) }
