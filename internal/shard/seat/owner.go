package seat

import "slices"

// Owner returns the seat of the address to which an id belongs. If no row says that it belongs to any, that is the one at home.
func (all Seats) Owner() (_ Seat, isTaken bool) {
	if i := slices.IndexFunc(all, func(s Seat) bool { return s.Bound }); i >= 0 {
		return all[i], true
	}
	own := all.Of("")
	return own, own.Moved || own.Erased
}
