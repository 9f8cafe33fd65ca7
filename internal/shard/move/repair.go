package move

import (
	"maps"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An unsafe recovery may put each shard back to a moment of its own. A source that has lost a freeze then has a record which is also
// elsewhere, and a destination that has lost an accept leaves the record nowhere. But every space still has a part of one history,
// provided that none takes a transaction before the repair, and positions rise along a seat's life. So the highest position that any
// space knows for an arrival says where the seat last went:
//
//  1. If the space where a seat last went has lost it, the space that sent it there sends its copy again: [Copies] and [Revive].
//  2. Every other space that knows of the seat is made to point there, and drops any record that it has: [Yield].
//     It becomes a source of the files that it had sent along: [ExpectFiles].
//  3. Each unfinished move is thawed. Reads wait until then, so none shows a record that was about to yield.
//  4. The two ends of each route are made to agree: [Settle].
//
// Each step is safe to repeat, and the routes stay unsettled until the last.

// A Claim is what one space says of where a seat last went.
type Claim struct {
	// By is the space that says so, and In is that of the arrival.
	By, In  string
	Arrived uint64
	// Follows is that of the move.
	Follows bool
}

// ClaimOf returns the claim in a space's seat.
func ClaimOf(name string, s seat.Seat) Claim {
	if s.IsHere() {
		return Claim{name, name, s.Stay, s.Follows}
	}
	return Claim{name, s.Pointer, s.Arrived, s.Follows}
}

// Outranks reports whether a claim is about a later arrival than another, or is the destination's own about the same one.
func (c Claim) Outranks(other Claim) bool {
	return c.Arrived > other.Arrived || c.Arrived == other.Arrived && c.By == c.In
}

// Copies returns a parcel with the copies that a space has kept of the first of some seats which have left it. Their addresses name
// their homes. A seat whose copy has expired travels with no record, so that its edits at least get verdicts.
func Copies(v *space.View, addresses []lens.Address) *Parcel {
	parcel := newParcel(v, Move{Follows: true})
	for i := 0; i < min(len(addresses), MaxRecords) && parcel.Bytes < MaxBytes/2; i++ {
		a := seat.Rebase(addresses[i], "", v.Name())
		s, t := seat.Read(v, a.Key).Of(a.Home), Traveller{Address: addresses[i], Record: new(resolve.Record)}
		v.Decode(departedRows, copyRow+rowOf(a), t.read)
		t.Erased = t.Erased || s.Erased
		parcel.Number, parcel.Follows = max(parcel.Number, s.Arrived), parcel.Follows && s.Follows
		encoded := t.append(nil)
		parcel.addDoubts(v, &t, encoded)
		parcel.Travellers, parcel.Bytes = append(parcel.Travellers, t), parcel.Bytes+len(encoded)
	}
	return parcel
}

// Revive takes in copies of seats whose arrival here, at a position, has been lost. If it has any of them from an earlier stay, the copy replaces that.
func Revive(tx *lead.Tx, parcel *Parcel, arrived uint64) {
	wanted := parcel.Travellers[:0]
	for _, t := range parcel.Travellers {
		a := seat.Rebase(t.Address, "", tx.Name())
		if ClaimOf(tx.Name(), seat.Read(tx.View, a.Key).Of(a.Home)).Arrived < arrived {
			wanted = append(wanted, t)
		}
	}
	if parcel.Travellers = wanted; len(wanted) > 0 {
		arrive(tx, parcel)
	}
}

// Yield makes a space agree with a claim about each of some seats, unless it knows of a later arrival. Their addresses name their homes.
func Yield(tx *lead.Tx, addresses []lens.Address, claim Claim) {
	var here []lens.Address
	for _, a := range addresses {
		a = seat.Rebase(a, "", tx.Name())
		s := seat.Read(tx.View, a.Key).Of(a.Home)
		if own := ClaimOf(tx.Name(), s); own.Arrived >= claim.Arrived || claim.In == tx.Name() {
			continue
		} else if s.IsHere() {
			here = append(here, a)
		} else {
			// It keeps its own Arrived, so that a later repair does not prefer its copy to a newer one.
			s.Pointer, s.Follows = claim.In, s.Follows && claim.Follows
			seat.Put(tx, a.Key, s)
		}
	}
	if len(here) > 0 {
		depart(tx, Move{To: claim.In, Follows: claim.Follows}, here, claim.Arrived-1) // its copy is older than any that was sent there
	}
}

// FilesGiven returns the hashes of the files that may have followed some seats out of a space. Their addresses name their homes.
func FilesGiven(v *space.View, addresses []lens.Address) []string {
	mentions := files.Mentions{}
	for _, a := range addresses {
		stored, _ := v.Get(departedRows, copyRow+rowOf(seat.Rebase(a, "", v.Name())))
		mentions.Add(stored)
	}
	return slices.Collect(maps.Keys(mentions.AddLent(v)))
}

// ExpectFiles takes the [FilesGiven] of a space that some seats have left. It makes that a source of those which the seats' records name, and
// which this space has yet to copy. The spaces on the way may have lost their rows, which were the only link.
func ExpectFiles(tx *lead.Tx, addresses []lens.Address, from string, hashes []string) {
	wanted := files.Mentions{}
	for _, hash := range hashes {
		if f := files.Read(tx.View, hash); f.IsWanted() {
			wanted[hash] = false
		}
	}
	if len(wanted) == 0 {
		return
	}
	for i, a := range addresses {
		addresses[i] = seat.Rebase(a, "", tx.Name())
	}
	parcel := newParcel(tx.View, Move{})
	parcel.fill(tx.View, addresses, math.MaxInt)
	named := parcel.Files()
	maps.DeleteFunc(named, func(hash string, _ bool) bool {
		_, isWanted := wanted[hash]
		return !isWanted
	})
	files.Expect(tx, from, "", named)
}

// Settle makes a space's end of a route say that every move on it up to a number is over.
func Settle(tx *lead.Tx, route Route, number uint64) {
	other := route.To
	if other == tx.Name() {
		other = route.From
	}
	link := readLink(tx.View, other)
	if other == route.To && link.Begun <= number {
		link.Begun, link.Finished = number, number
	} else if other == route.From && link.Reply.Number < number {
		link.Reply = Reply{Number: number, Obstacle: Over}
	}
	link.save(tx, other)
}

// AppendSeats appends the seats of a space after a key, up to about so many bytes. It returns the last key if there may be more.
func AppendSeats(b []byte, v *space.View, after lens.Key, most int) (_ []byte, last lens.Key) {
	for key, seats := range seat.After(v, after) {
		for _, s := range seats {
			a, claim := seat.Rebase(lens.Address{Key: key, Home: s.Home}, v.Name(), ""), ClaimOf(v.Name(), s)
			b = wire.AppendBool(wire.AppendUint(wire.AppendString(wire.AppendAddress(&a, b), claim.In), claim.Arrived), claim.Follows)
		}
		if len(b) >= most {
			return b, key
		}
	}
	return b, lens.Key{}
}

// ReadSeats calls visit with each that [AppendSeats] wrote in a space.
func ReadSeats(encoded, name string, visit func(lens.Address, Claim)) error {
	r := wire.NewReader(encoded)
	for r.More() {
		visit(wire.ReadAddress(&r), Claim{name, r.Text(), r.Uint(), r.Bool()})
	}
	return r.Err()
}
