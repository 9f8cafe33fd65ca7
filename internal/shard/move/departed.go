package move

import (
	"encoding/binary"
	"iter"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// For the retention, a space keeps a copy of each seat as it left. A repair needs that if the destination has lost the seat.
var departedRows = space.NewKind('O', "departed seats")

// The rows of that kind.
const (
	copyRow      = "c" // an address -> a Traveller
	departureRow = "d" // the position at which it left, an address -> nothing
	cutRow       = "x" // an address that has come back, or whose cut-off has outlasted the retention -> its [LastCut]
)

func rowOf(a lens.Address) string { return wire.Freeze(wire.AppendAddress(&a, nil)) }

func keepCopy(tx *lead.Tx, a lens.Address, left uint64, t *Traveller) {
	tx.Put(departedRows, copyRow+rowOf(a), wire.Freeze(t.append(nil)))
	tx.Put(departedRows, departureRow+space.Number(left)+rowOf(a), "")
}

// Departed returns a record as it was when it left a space, or nil if the space has no such copy.
func Departed(v *space.View, a lens.Address) *lens.Record {
	return Copy(v, a).Public()
}

// LeftAt returns the records that left a space at a position, as they were then.
func LeftAt(v *space.View, left uint64) *lens.State {
	records := lens.NewState(v.Translator())
	for row := range v.Rows(departedRows, departureRow+space.Number(left), "") {
		a := addressIn(row)
		if record := Departed(v, a); record.Exists() {
			records.Put(a.Key, record)
		}
	}
	return records
}

// maxDepartedBytes bounds a search among the records that have left a space.
const maxDepartedBytes = 16 << 20

// AllDeparted returns the records that have left a space, as they were then, up to about [maxDepartedBytes].
func AllDeparted(v *space.View) *lens.State {
	records, most := lens.NewState(v.Translator()), maxDepartedBytes
	for key, record := range DepartedRecords(v) {
		if record.Exists() {
			records.Put(key, record.Public())
		}
		if most -= record.Weight() + record.LedgerBytes() + len(key.ID); most < 0 {
			break
		}
	}
	return records
}

// Forget drops the copy that a space has kept of a record which has left it. An erasure must call it.
func Forget(tx *lead.Tx, a lens.Address) {
	if _, found := tx.Get(departedRows, copyRow+rowOf(a)); found {
		tx.Delete(departedRows, copyRow+rowOf(a))
	}
}

// Copy returns that copy with its ledger, and it may be missing.
func Copy(v *space.View, a lens.Address) *resolve.Record {
	t := Traveller{Record: new(resolve.Record)}
	v.Decode(departedRows, copyRow+rowOf(a), t.read)
	return t.Record
}

// DepartedBytes ranges over the bytes of all such copies.
func DepartedBytes(v *space.View) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, stored := range v.Rows(departedRows, copyRow, "") {
			if !yield(stored) {
				return
			}
		}
	}
}

// DepartedKey returns the key of the record in one of those.
func DepartedKey(stored string) lens.Key {
	var t Traveller
	t.read(new(wire.NewReader(strings.Clone(stored))))
	return t.Key
}

// DepartedRecords ranges over the records in all such copies.
func DepartedRecords(v *space.View) iter.Seq2[lens.Key, *resolve.Record] {
	return func(yield func(lens.Key, *resolve.Record) bool) {
		for stored := range DepartedBytes(v) {
			var t Traveller
			r := wire.NewReader(stored)
			t.read(&r)
			if v.Unreadable(r.End()); v.Err() != nil || !yield(t.Key, t.Record) {
				return
			}
		}
	}
}

// EraseSlots takes the values of some fields out of all such copies, and returns the files that those named.
func EraseSlots(tx *lead.Tx, fields schema.Erasing) files.Mentions {
	lost := files.Mentions{}
	for row, stored := range tx.Rows(departedRows, copyRow, "") {
		var t Traveller
		r := wire.NewReader(stored)
		t.read(&r)
		if tx.Unreadable(r.End()); lost.EraseSlots(tx.Facts(), t.Table, t.Record, fields) {
			t.ledger = tx.Facts().Resolver.Pack(t.Table, t.Record)
			tx.Put(departedRows, row, wire.Freeze(t.append(nil)))
		}
	}
	return lost
}

// CutOff keeps those who may write only to this space from editing the records that left it at a position.
func CutOff(tx *lead.Tx, left uint64) {
	for row := range tx.Rows(departedRows, departureRow+space.Number(left), "") {
		cutOff(tx, row)
	}
}

// cutOff is CutOff for one row. It returns the pointer as it was, and reports false if the seat has come back since.
func cutOff(tx *lead.Tx, row string) (_ lens.Address, was seat.Seat, isGone bool) {
	a := addressIn(row)
	was = seat.Read(tx.View, a.Key).Of(a.Home)
	if isGone = !was.IsHere() && was.Left == leftAt(row); isGone && was.Follows {
		s := was
		s.Follows = false
		seat.Put(tx, a.Key, s)
	}
	return a, was, isGone
}

// HasExpired reports whether a space's pointer has been cut only because its move is older than the retention.
func HasExpired(v *space.View, a lens.Address, pointer seat.Seat) bool {
	_, isListed := v.Get(departedRows, departureRow+space.Number(pointer.Left)+rowOf(a))
	return pointer.Left != 0 && !isListed && LastCut(v, a) < max(pointer.Arrived, 1)
}

// LastCut returns where a seat arrived by the last move out of a space, or back to it, that has cut off its writers, or 0.
// It may leave out the move of the space's present pointer.
func LastCut(v *space.View, a lens.Address) (arrived uint64) {
	v.Decode(departedRows, cutRow+rowOf(a), func(r *wire.Reader) { arrived = r.Uint() })
	return arrived
}

// keepCut comes before a seat that has come back replaces the space's pointer, which may be all that tells of a cut-off.
func keepCut(tx *lead.Tx, a lens.Address, back seat.Seat) {
	pointer := seat.Read(tx.View, a.Key).Of(a.Home)
	if pointer.Arrived == 0 || pointer.Follows && back.Follows {
		return
	}
	arrived := pointer.Arrived
	if !back.Follows {
		arrived = back.Stay
	}
	putLastCut(tx, a, arrived)
}

func putLastCut(tx *lead.Tx, a lens.Address, arrived uint64) {
	tx.Put(departedRows, cutRow+rowOf(a), wire.Freeze(wire.AppendUint(nil, arrived)))
}

func addressIn(row string) lens.Address {
	return wire.ReadAddress(new(wire.NewReader(row[len(departureRow)+8:])))
}

func leftAt(row string) uint64 { return binary.BigEndian.Uint64([]byte(row[len(departureRow):][:8])) }

// Expire cuts off at most so many of the seats that left at or before a position, and drops their copies. It reports whether none is left.
func Expire(tx *lead.Tx, through uint64, most int) (isDone bool) {
	for row := range tx.Rows(departedRows, departureRow, "") {
		if leftAt(row) > through {
			break
		} else if most--; most < 0 {
			return false
		} else if a, was, isGone := cutOff(tx, row); isGone {
			if Forget(tx, a); !was.Follows {
				putLastCut(tx, a, was.Arrived)
			}
		}
		tx.Delete(departedRows, row)
	}
	return true
}
