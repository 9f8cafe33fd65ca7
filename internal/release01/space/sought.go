package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// A few HTTP edits can only be put into slots against the records that they name. If one of those has moved, the node
// fetches it from where it is now. This file says where to look, and only for a subject whose edit would be forwarded.

// A Sought is a record that has left one space, and where to look for it next.
type Sought struct {
	Record wire.Key
	Space  string
	// After is the position there after which it arrived, and Seen what the edit's author had seen, in that space's terms.
	After, Seen uint64
}

// Seek returns where a record went, if it has left and the space would forward a subject's edit after it.
// The subject is "" for an admin.
func (v *View) Seek(record wire.Key, subject string, seen uint64) (Sought, bool) {
	var known uint64
	if subject != "" && !v.reader.decode(v.movesKey(movesKnown).rest(subject), func(r *wire.Reader) { known = r.Uint() }) {
		return Sought{}, false
	}
	return v.Onward(Sought{Record: record, After: max(known, max(v.Departure(record).Left, 1)-1), Seen: seen})
}

// Onward returns where a record went from this space, if it has left since it arrived.
func (v *View) Onward(s Sought) (_ Sought, left bool) {
	var address numbers
	var went departure
	v.reader.decode(v.addressKey(s.Record), address.read)
	i, _ := slices.BinarySearch(address, s.After+1)
	if i == len(address) || !v.reader.decode(v.departureKey(address[i]), went.read) {
		return s, false
	}
	if s.Space, s.After = went.to, went.Base; s.Seen != 0 {
		s.Seen = max(went.Position(s.Seen), 1)
	}
	return s, true
}

// Departed ranges over the ids of the records of a table that have left the space, whether or not they have come back.
func (v *View) Departed(table schema.Slot) func(yield func(id string) bool) {
	prefix := v.addressKey(wire.Key{Table: table})
	return func(yield func(string) bool) {
		for k := range v.reader.scan(prefix, nil) {
			if !yield(string(k[len(prefix):])) {
				return
			}
		}
	}
}
