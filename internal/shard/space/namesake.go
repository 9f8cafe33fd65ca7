package space

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Suppose that pump-7 moves away, and that the crew then creates another pump-7, its namesake. An edit whose author had
// not seen the first one leave is for the first. To erase the namesake must not take that edit's values, whether the edit is
// on a device, kept here or still to come. Nor may it go back to the spaces that the first had come from.
//
// So when a space creates a namesake, it notes the departure that freed the id. It drops that note if a record with the id
// arrives, since that may be the first one again; and when the first one is erased too.

func (s spaceKeys) namesakeKey(record wire.Key) key { return s.movesKey(movesNamesake).record(record) }

// namesakeSince returns the position of the last departure that is known to be another record's, or 0.
func (s *state) namesakeSince(record wire.Key) (departure uint64) {
	if s.moves.departed != 0 {
		s.err = cmp.Or(s.err, s.machine.recall(s.namesakeKey(record), func(r *wire.Reader) { departure = r.Uint() }))
	}
	return departure
}

func (v *View) namesakeSince(record wire.Key) (departure uint64) {
	v.reader.decode(v.namesakeKey(record), func(r *wire.Reader) { departure = r.Uint() })
	return departure
}

func (s *state) forgetNamesake(record wire.Key) {
	if s.namesakeSince(record) != 0 {
		s.machine.forget(s.namesakeKey(record))
	}
}

// noteNamesakes comes before the space takes in the ops of an applied edit.
func (d *decision) noteNamesakes(ops []lens.Op) {
	s := d.space
	for i := 0; i < len(ops) && s.moves.departed != 0; i++ {
		if record := recordOf(&ops[i]); ops[i].Kind != lens.Create || s.has(record) {
			continue
		} else if d.isLate() { // it has come from another space, as a record that arrives does
			s.forgetNamesake(record)
		} else if address := s.address(record); len(address) > 0 {
			d.remember(s.namesakeKey(record), wire.AppendUint(nil, address[len(address)-1]))
		}
	}
}

// isForEarlier reports whether an edit is for a record that left before its namesake was created. since is what
// [state.namesakeSince] returns.
func isForEarlier(edit *wire.Edit, since uint64) bool { return edit.Seen != 0 && edit.Seen < since }

// isEarliersTurn reports whether an erasure of an id is for the record that had it before a namesake. That is so if the
// erasure has not found its root here, and the namesake has been erased already, or has expired without leaving.
func (s *state) isEarliersTurn(record wire.Key, absent bool) bool {
	since := s.namesakeSince(record)
	if since == 0 || !absent || s.has(record) {
		return false
	}
	address := s.address(record)
	return s.isErased(record) || len(address) == 0 || address[len(address)-1] <= since
}
