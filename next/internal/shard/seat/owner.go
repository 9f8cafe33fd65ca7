package seat

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/next/internal/shard/space"
)

// Owner returns the seat of the address to which an id belongs. If no row says that it belongs to any, that is the one at home.
func (all Seats) Owner() (_ Seat, isTaken bool) {
	if i := slices.IndexFunc(all, func(s Seat) bool { return s.Bound }); i >= 0 {
		return all[i], true
	}
	own := all.Of("")
	return own, own.Moved || own.Erased
}

// Leaving returns the position at which the oldest unfinished move out of a space began, or 0 if there is none.
func Leaving(v *space.View) (began uint64) {
	for _, seats := range All(v) {
		for _, s := range seats {
			if s.Frozen != 0 && s.IsHere() && (began == 0 || s.Frozen < began) {
				began = s.Frozen
			}
		}
	}
	return began
}
