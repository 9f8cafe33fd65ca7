package space

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Suppose that Mallory may write only to the space that a job has left. She sends a late edit that creates a step of
// that job, with the id of a step that the new crew has under a job of its own. To create a record that exists is to
// update it, so she would overwrite that step, and take it. The old space cannot know that.
//
// So a space notes each record that comes to it from another, which is then a guest from there. A forwarded edit may
// touch, and put records under, only such guests and what is below them. It may also create new records, which become guests.

// guestKey is followed by the name of the space from which the record came.
func (s spaceKeys) guestKey(record wire.Key) key {
	return s.movesKey(movesGuest).slot(record.Table).text(record.ID)
}

// addGuest notes that a record has come from another space, by the move that began at a position of that space's log.
func (s *state) addGuest(from string, record wire.Key, move uint64) {
	k := s.guestKey(record).rest(from)
	var all visits
	s.err = cmp.Or(s.err, s.machine.recall(k, all.read))
	if i, found := slices.BinarySearch(all, move); !found {
		all = slices.Insert(all, i, move)
		s.machine.remember(k, numbers(all[max(len(all)-maxAddresses, 0):]).append(nil))
	}
}

// visits are the last moves that have brought records with one id from one space, in order.
type visits numbers

func (all *visits) read(r *wire.Reader) { (*numbers)(all).read(r) }

// claim returns the move that gives some edits a claim on the id, or 0. As a rule they have one on whatever has come from the same
// space since their own records reached it. But if their author has no right to that space, a later move may have brought a
// namesake. What they change must then have come by their very passage, which is what exact asks for.
func (all visits) claim(came *passage, exact bool) uint64 {
	switch {
	case len(all) == 0 || all[len(all)-1] <= came.known:
		return 0
	case !exact:
		return all[len(all)-1]
	case slices.Contains(all, came.began):
		return came.began
	}
	return 0
}

// forgetGuest ends every claim on an id whose record has gone for good, since the space may now use it for one of its own.
func (e *expiry) forgetGuest(record wire.Key) {
	for k := range e.reader.scan(e.guestKey(record), nil) {
		e.machine.forget(k)
	}
}

// meetsNamesake reports whether the edit just decoded would reach a record that the space has made with a guest's id,
// rather than follow the guest. A guest's row stays when the guest has left or passed through, and gives no claim on that.
func (d *decision) meetsNamesake(record wire.Key) bool {
	return d.space.hasMadeNamesake(record) && d.space.has(record) && d.onwardRoute(record) == 0
}

// trespass returns why the edit just decoded may not be applied, if it is forwarded and reaches beyond what has moved.
func (d *decision) trespass() (reason string) {
	if !d.isLate() {
		return ""
	}
	exact := d.came.from != d.sentTo()
	for i := range d.edit.Ops {
		op := &d.edit.Ops[i]
		record, parents := recordOf(op), d.links.Load().parentsIn(op)
		isGuest := d.moveOf(record, exact) != 0
		mayTouch := isGuest || d.isFree(record)
		for _, parent := range parents {
			parentsMove := d.moveOf(parent, false)
			if parentsMove == 0 && !d.isFree(parent) && !d.isAtHome(parent) && !(isGuest && d.isBelow(record, parent)) || d.hasLostTrack(parent) {
				return trespassOn(parent)
			} else if parentsMove != 0 && !isGuest {
				// Somebody here may have made the same child, which has since left with its parent.
				mayTouch = mayTouch || d.leftBy(parent, d.onwardRoute(record))
			}
		}
		if !mayTouch || d.hasLostTrack(record) {
			return trespassOn(record)
		} else if op.Kind == lens.Create {
			if d.guests == nil {
				d.guests = map[wire.Key]uint64{}
			}
			d.guests[record] = d.came.began
		}
	}
	return ""
}

// hasLostTrack reports whether the space has forgotten the departure that the edit just decoded should follow, and the oldest that
// it remembers was that of a namesake, of the record or of the one with which it went.
func (d *decision) hasLostTrack(record wire.Key) bool {
	address := d.space.address(record)
	if len(address) < maxAddresses || d.onwardRoute(record) != address[0] {
		return false
	}
	return slices.ContainsFunc([]wire.Key{record, d.departureAt(address[0]).root}, func(each wire.Key) bool {
		all := d.space.tenuresOf(each)
		meant := all.meantBy(d.came.base + 1)
		return meant != nil && !areOfOneRecord(meant, all.at(address[0]-1))
	})
}

// admitGuests stores the guests that the edit just applied has created, here or further on its way. An edit that is
// rejected, or an op that is dropped, claims no id.
func (d *decision) admitGuests(applied []lens.Op) {
	if d.guests == nil {
		return
	} else if d.forwarding.diverted() {
		applied = slices.Concat(applied, d.forwarding.away)
	}
	for i := range applied {
		if record := recordOf(&applied[i]); applied[i].Kind == lens.Create && d.guests[record] != 0 {
			d.space.addGuest(d.came.from, record, d.guests[record])
		}
	}
}

func trespassOn(record wire.Key) string {
	return fmt.Sprintf("%.80q is the id of a record of the new space, which did not come with the one that moved", record.ID)
}

// moveOf returns the position of the move that brought a record, or one above it, from the space by which the
// run's records came. It returns 0 if there was none that the run has a claim on: see [visits.claim].
// A record that has left was below the one with which it went.
func (d *decision) moveOf(record wire.Key, exact bool) uint64 {
	s, found := d.space, []wire.Key{record}
	for i := 0; i < min(len(found), maxAncestors); i++ {
		isNamesake := i > 0 && d.isNamesake(found[i]) // what is above a record is here, whichever the edit would follow
		if move := d.guestsMove(found[i], exact); move != 0 && !isNamesake && !d.meetsNamesake(found[i]) {
			return move
		} else if s.Status(found[i].Table, found[i].ID) == lens.Missing {
			continue
		}
		for _, parent := range s.parentsOf(found[i], d.links.Load().binding) {
			if !slices.Contains(found, parent) {
				found = append(found, parent)
			}
		}
	}
	if route := d.onwardRoute(record); route != 0 {
		if root := d.departureAt(route).root; d.leftBy(root, route) {
			return d.guestsMove(root, exact)
		}
	}
	return 0
}

// isNamesake reports whether a record that is here, having been made here or moved in, is not the one that the edit just
// decoded would follow.
func (d *decision) isNamesake(record wire.Key) bool {
	if d.space.hasMadeNamesake(record) {
		return true
	}
	route, all := d.onwardRoute(record), d.space.tenuresOf(record)
	return route != 0 && !areOfOneRecord(all.at(route-1), all.present())
}

func areOfOneRecord(a, b *tenure) bool {
	return a == b || a != nil && b != nil && a.identity == b.identity
}

// guestsMove is [decision.moveOf] for a record by itself.
func (d *decision) guestsMove(record wire.Key, exact bool) uint64 {
	var all visits
	d.space.err = cmp.Or(d.space.err, d.recall(d.space.guestKey(record).rest(d.came.from), all.read))
	if exact && len(all) == maxAddresses && d.came.began < all[0] && !d.mayBeOfNamesake(record) {
		return d.came.began // so many moves have overtaken the edit that its own is forgotten
	}
	return max(all.claim(&d.came, exact), d.guests[record])
}

// mayBeOfNamesake reports whether the id of a record, of one above it, or of the one with which it went, has changed hands here.
func (d *decision) mayBeOfNamesake(record wire.Key) bool {
	s, found := d.space, []wire.Key{record}
	if route := d.onwardRoute(record); route != 0 {
		found = append(found, d.departureAt(route).root)
	}
	for i := 0; i < min(len(found), maxAncestors); i++ {
		if s.has(found[i]) {
			found = append(found, s.parentsOf(found[i], d.links.Load().binding)...)
		}
	}
	return slices.ContainsFunc(found, s.hasChangedHands)
}

// leftBy reports whether the record that the edit just decoded would follow, and not a namesake, went with a departure.
func (d *decision) leftBy(record wire.Key, route uint64) bool {
	if !slices.Contains(d.space.address(record), route) {
		return false
	}
	all := d.space.tenuresOf(record)
	return areOfOneRecord(all.at(d.onwardRoute(record)-1), all.at(route-1))
}

// sentTo returns the space to which the author of the run's late edits sent them.
func (d *decision) sentTo() string {
	if d.of.Via == "" && d.again != nil {
		return d.again.via
	}
	return d.of.Via
}

// isAtHome reports whether the run's edits have come back to the space that their author sent them to, and so may write,
// and a record stays there.
func (d *decision) isAtHome(record wire.Key) bool {
	return d.of.Via == d.run.Space && d.onwardRoute(record) == 0
}

// isBelow reports whether a record is here and has a parent already, so that to name that parent again attaches nothing.
func (d *decision) isBelow(record, parent wire.Key) bool {
	return d.space.has(record) && d.onwardRoute(record) == 0 && slices.Contains(d.space.parentsOf(record, d.links.Load().binding), parent)
}

// isFree reports whether an id names no record: neither one that is here, nor one that the edit would follow.
func (d *decision) isFree(record wire.Key) bool {
	status := d.space.Status(record.Table, record.ID)
	return status != lens.Live && status != lens.Deleted && d.onwardRoute(record) == 0
}

func (d *decision) onwardRoute(record wire.Key) uint64 {
	d.beginForwarding()
	return d.routeOf(record, true)
}
