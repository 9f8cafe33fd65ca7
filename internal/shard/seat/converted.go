package seat

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An upgrade converts each space alone, and each device offline. So none of them knows all that became of a record which release 0.1
// had moved. These functions let them find out afterwards. journal/records-that-had-moved.md has the reasons.

var traceRows = space.NewKind('Y', "traces of moves from before the upgrade") // a key -> its trace

// A Trace is what one space knew, at the upgrade, of the records with one key.
type Trace struct {
	// Onward are the spaces to which they went.
	Onward []string
	// Applied are the edits that followed them here before they left.
	Applied []Followed
	// Born are those whose creates followed a parent to this space, or through it.
	Born []Birth
}

// A Followed edit was sent to the space Via, and applied At a place in this one.
type Followed struct {
	Via string
	lens.Numbered
	At lens.Cursor
}

// A Birth gives the Home by which this space knows a record that was created through the space Via.
// Via is empty if no other record with that key has come here.
type Birth struct{ Via, Home string }

// Put stores the trace.
func (t *Trace) Put(tx *lead.Tx, key lens.Key) {
	b := wire.AppendList(nil, t.Onward, func(name *string, b []byte) []byte { return wire.AppendString(b, *name) })
	b = wire.AppendList(b, t.Applied, func(f *Followed, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendString(b, f.Via), f.Writer), f.Seq), f.At.Epoch), f.At.Position)
	})
	b = wire.AppendList(b, t.Born, func(birth *Birth, b []byte) []byte {
		return wire.AppendString(wire.AppendString(b, birth.Via), birth.Home)
	})
	tx.Put(traceRows, rowOf(key), wire.Freeze(b))
}

// ReadTrace returns that of a key, which is usually empty.
func ReadTrace(v *space.View, key lens.Key) (t Trace) {
	v.Decode(traceRows, rowOf(key), func(r *wire.Reader) {
		t.Onward = wire.ReadList(r, func(name *string, r *wire.Reader) { *name = r.Text() })
		t.Applied = wire.ReadList(r, func(f *Followed, r *wire.Reader) {
			f.Via, f.Writer, f.Seq, f.At.Epoch, f.At.Position = r.Text(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
		})
		t.Born = wire.ReadList(r, func(birth *Birth, r *wire.Reader) { *birth = Birth{r.Text(), r.Text()} })
	})
	return t
}

// IsConverted reports whether a home is that of a record which release 0.1 has moved.
func IsConverted(home string) bool { return strings.HasPrefix(home, lens.ConvertedHome) }

// Renamed returns this space's address for one whose pointers have led here from another space. The two differ only for a child
// that was created after its parent had left, to which each space on its way has given a home of its own.
func Renamed(v *space.View, a lens.Address, from string) lens.Address {
	if !IsConverted(a.Home) || Read(v, a.Key).Has(a.Home) {
		return a
	}
	for _, birth := range ReadTrace(v, a.Key).Born {
		if birth.Via == "" || birth.Via == from {
			a.Home = birth.Home
		}
	}
	return a
}

// homeSeen returns the home of the record that had the id at a position, if release 0.1 ever moved it.
// With hasMoved, the record is known to be such a one.
func (all Seats) homeSeen(position uint64, hasMoved bool) string {
	var next, last Seat // the first to leave after the position, and the last of all
	for _, s := range slices.DeleteFunc(slices.Clone(all), func(s Seat) bool { return !IsConverted(s.Home) }) {
		if position != 0 && s.Left > position && (next.Left == 0 || s.Left < next.Left) {
			next = s
		}
		if s.Left > last.Left {
			last = s
		}
	}
	if owner, _ := all.Owner(); next.Left == 0 && IsConverted(owner.Home) {
		return owner.Home
	} else if next.Left == 0 && hasMoved {
		return last.Home
	}
	return next.Home
}

// HomeMeant returns the home of the record that a provisional op means, given its cursor's position. A device can only guess the home
// of a record that it knows to have moved. If a restore has undone that move, the record has an ordinary home once it is moved again.
func (all Seats) HomeMeant(named string, position uint64, isRestored bool) string {
	if named != "" && (!IsConverted(named) || all.Of(named).Moved) {
		return named
	} else if home := all.homeSeen(position, named != ""); home != "" {
		return home
	} else if owner, _ := all.Owner(); isRestored && named != "" && owner.Moved {
		return owner.Home
	}
	return named
}

// HomeAsked returns the home that a device asks about, which may end with [lens.SeenAt] and a position.
func (all Seats) HomeAsked(home string) string {
	named, digits, isProvisional := strings.Cut(home, lens.SeenAt)
	if position, err := strconv.ParseUint(digits, 10, 64); isProvisional && err == nil {
		return all.HomeMeant(named, position, false)
	}
	return home
}
