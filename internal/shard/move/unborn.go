package move

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The seat of a new child goes to its parent's space before the create is decided, so its home keeps the id for it.
// If the create is rejected, the seat is unborn, and another record may have the id. The seat then travels with that record, which
// proves to each space that the id is free.

// Seats returns the keys of all the seats, whether or not they have records.
func (p *Parcel) Seats() (keys []lens.Key) {
	for _, t := range p.Travellers {
		keys = append(keys, t.Key)
	}
	return keys
}

// keepsID reports whether a space keeps the id of a seat that is leaving it. An unborn seat that has only passed through has no right to
// its id here: the space's programs would mean that address by it, and so create their own records in another space.
func keepsID(v *space.View, a lens.Address) bool {
	s := seat.Read(v, a.Key).Of(a.Home)
	return MayHave(v, a) && (a.Home == "" || s.Bound || s.Moved || s.Erased || v.Record(a.Table, a.ID).Exists())
}

// withUnbornNamesakes adds to some addresses the unborn seats here that have the id of any of their records.
func withUnbornNamesakes(v *space.View, addresses []lens.Address) []lens.Address {
	all := slices.Clip(addresses)
	for _, a := range addresses {
		for _, s := range seat.Read(v, a.Key) {
			if s.Home == a.Home || !s.IsHere() || s.Moved || s.Erased {
				continue
			} else if r := v.Record(a.Table, a.ID); r.Exists() && r.Home == a.Home {
				all = append(all, lens.Address{Key: a.Key, Home: s.Home})
			}
		}
	}
	return all
}

// unbornNamesakes returns the travellers that [withUnbornNamesakes] has added.
func (p *Parcel) unbornNamesakes() map[lens.Address]bool {
	unborn, hasRecord := map[lens.Address]bool{}, map[lens.Key]bool{}
	for _, t := range p.Travellers {
		hasRecord[t.Key] = hasRecord[t.Key] || t.Record.Exists()
	}
	for _, t := range p.Travellers {
		if hasRecord[t.Key] && !t.Record.Exists() && !t.Moved && !t.Erased {
			unborn[t.Address] = true
		}
	}
	return unborn
}

// mayTake is [MayHave] for an address that names its home, given that some others have never had a record.
func mayTake(v *space.View, a lens.Address, unborn map[lens.Address]bool) bool {
	owner, _ := seat.Read(v, a.Key).Owner()
	isReserved := owner.Bound && !owner.Erased && unborn[seat.Rebase(lens.Address{Key: a.Key, Home: owner.Home}, v.Name(), "")]
	return isReserved && !v.Record(a.Table, a.ID).Exists() || MayHave(v, seat.Rebase(a, "", v.Name()))
}
