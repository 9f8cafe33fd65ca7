// Package seat keeps, in each space, what it knows of addresses that have moved, are moving or are erased.
//
// A seat is the right to decide the edits of one address. One space has it at a time, even before the record exists. It starts at the
// address's home, and only a move takes it elsewhere. A space that it leaves keeps a pointer for ever. An address that has stayed at
// home needs no row, so most spaces have none.
//
// An id in a space belongs to one address for ever: that of the record which the space has under the id, or else the one that is Bound.
package seat

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var seatRows = space.NewKind('A', "seats") // a key -> the seats of all addresses that have it

// A Seat is what one space knows of one address.
type Seat struct {
	// Home is that of the address. It is empty if it is this space.
	Home string
	// Pointer is the space to ask next. It is empty if the seat is here.
	Pointer string
	// Stay is the position at which the seat last arrived here, or 0 if it never has.
	Stay uint64
	// Frozen is the position at which it began to move out, or 0. Edits that name it wait.
	Frozen uint64
	// Bound says that the id belongs to this address, whether or not the record is here.
	Bound bool
	// Moved says that the record has been in another space, so it cannot be created again.
	Moved bool
	// Follows says, of a seat that has left, that the writers whom this space had met by then may still edit the record. Of one that
	// is here, it says the same of the space from which it came.
	Follows bool
	Erased  bool
	// Left is the position at which the seat left, and Arrived that at which it arrived in the space of its Pointer.
	Left, Arrived uint64
}

// IsHere reports whether the space may decide the address's edits, once it is not frozen.
func (s *Seat) IsHere() bool { return s.Pointer == "" }

func (s *Seat) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendString(wire.AppendString(b, s.Home), s.Pointer), s.Stay), s.Frozen)
	for _, flag := range [...]bool{s.Bound, s.Moved, s.Follows, s.Erased} {
		b = wire.AppendBool(b, flag)
	}
	return wire.AppendUint(wire.AppendUint(b, s.Left), s.Arrived)
}

func (s *Seat) read(r *wire.Reader) {
	*s = Seat{r.Text(), r.Text(), r.Uint(), r.Uint(), r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Uint(), r.Uint()}
}

// Seats are those of all the addresses with one table and id.
type Seats []Seat

// Of returns the seat of the address with a home. If there is no row for it, the seat is at that home.
func (all Seats) Of(home string) Seat {
	if i := slices.IndexFunc(all, func(s Seat) bool { return s.Home == home }); i >= 0 {
		return all[i]
	}
	return Seat{Home: home, Pointer: home}
}

// Has reports whether there is a row for the address with a home.
func (all Seats) Has(home string) bool {
	return slices.ContainsFunc(all, func(s Seat) bool { return s.Home == home })
}

// BoundToOther reports whether the id belongs to an address with another home. Release 0.1 freed the id of a record that left,
// so among the records that it has moved, one may still take the place of another.
func (all Seats) BoundToOther(home string) bool {
	isConverted := func(home string) bool { return strings.HasPrefix(home, lens.ConvertedHome) }
	return slices.ContainsFunc(all, func(s Seat) bool {
		return s.Bound && s.Home != home && (s.IsHere() || !isConverted(s.Home) || !isConverted(home))
	})
}

func (all *Seats) read(r *wire.Reader) { *all = wire.ReadList(r, (*Seat).read) }

func rowOf(key lens.Key) string { return wire.Freeze(wire.AppendKey(nil, key)) }

// Read returns the seats with a key.
func Read(v *space.View, key lens.Key) (all Seats) {
	v.Decode(seatRows, rowOf(key), all.read)
	return all
}

// All ranges over every key that has seats.
func All(v *space.View) iter.Seq2[lens.Key, Seats] { return After(v, lens.Key{}) }

// After is [All] for the keys that it gives after one.
func After(v *space.View, last lens.Key) iter.Seq2[lens.Key, Seats] {
	return func(yield func(lens.Key, Seats) bool) {
		for row, stored := range v.Rows(seatRows, "", rowOf(last)+"\x00") {
			var all Seats
			r := wire.NewReader(row + stored)
			key := wire.ReadKey(&r)
			all.read(&r)
			if v.Unreadable(r.End()); v.Err() != nil || !yield(key, all) {
				return
			}
		}
	}
}

// Spaces ranges over the spaces of a shard that have any seats, in no useful order.
func Spaces(r *space.Reader) iter.Seq[string] { return r.SpacesWith(seatRows) }

// Put stores a seat, in place of any with its home.
func Put(tx *lead.Tx, key lens.Key, s Seat) {
	index := IndexOf(tx)
	all := append(slices.DeleteFunc(index.Read(tx.View, key), func(old Seat) bool { return old.Home == s.Home }), s)
	for i := 0; i < len(all)-1 && s.Bound; i++ {
		all[i].Bound = false
	}
	tx.Put(seatRows, rowOf(key), wire.Freeze(wire.AppendList(nil, all, (*Seat).append)))
	index.add(key)
}

// An Index knows which keys have seats, so that the leader reads no row for any other.
type Index struct {
	keys  map[lens.Key]struct{}
	bytes int
}

// IndexOf returns the index of a transaction's space.
func IndexOf(tx *lead.Tx) *Index {
	return lead.Memo(tx, func() *Index {
		index := &Index{keys: map[lens.Key]struct{}{}}
		for key := range All(tx.View) {
			index.add(key)
		}
		return index
	})
}

func (x *Index) add(key lens.Key) {
	const perKey = 64
	if _, ok := x.keys[key]; !ok {
		x.keys[lens.Key{Table: key.Table, ID: strings.Clone(key.ID)}], x.bytes = struct{}{}, x.bytes+perKey+len(key.ID)
	}
}

// Bytes implements [lead.Sized].
func (x *Index) Bytes() int { return x.bytes }

// IsEmpty reports whether every address is at its home, as far as the space knows.
func (x *Index) IsEmpty() bool { return len(x.keys) == 0 }

// Has reports whether the space has a seat under a key.
func (x *Index) Has(key lens.Key) bool {
	_, ok := x.keys[key]
	return ok
}

// Read is [Read] for the index's space.
func (x *Index) Read(v *space.View, key lens.Key) Seats {
	if !x.Has(key) {
		return nil
	}
	return Read(v, key)
}

// IsSound reports whether a record could have an address. That of an invalid edit may be anything.
func IsSound(v *space.View, a lens.Address) bool {
	version := v.Translator().Catalog().Version(a.Table.Version())
	return version != nil && version.TableBySlot(a.Table) != nil && a.ID != "" && len(a.ID) <= lens.MaxIDBytes &&
		utf8.ValidString(a.ID) && (a.Home == "" || wire.CheckSpace(a.Home) == nil)
}

// Rebase returns an address that is relative to one space as it is relative to another. With "" for either, it names its home.
func Rebase(a lens.Address, from, to string) lens.Address {
	if a.Home == "" {
		a.Home = from
	}
	if a.Home == to {
		a.Home = ""
	}
	return a
}
