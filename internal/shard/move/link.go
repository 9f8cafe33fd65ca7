package move

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// LinkRows is the kind of row that a space has once it has taken part in a move.
var LinkRows = space.NewKind('N', "moves between two spaces") // another space -> a Link

// A Link is how far a space has got with the moves between it and another.
type Link struct {
	// Begun and Finished are the numbers of its last moves to the other that have taken those steps.
	Begun, Finished uint64
	// Reply is to the other's last move here.
	Reply Reply
}

func (l *Link) read(r *wire.Reader) {
	*l = Link{r.Uint(), r.Uint(), Reply{r.Uint(), Obstacle(r.Uint32()), r.Uint()}}
}

func readLink(v *space.View, other string) (l Link) {
	v.Decode(LinkRows, other, l.read)
	return l
}

func (l *Link) save(tx *lead.Tx, other string) {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, l.Begun), l.Finished), l.Reply.Number)
	tx.Put(LinkRows, other, wire.Freeze(wire.AppendUint(wire.AppendUint(b, l.Reply.Obstacle), l.Reply.Arrived)))
}

// Links ranges over a space's links, by the other space.
func Links(v *space.View) iter.Seq2[string, Link] {
	return func(yield func(string, Link) bool) {
		for other, stored := range v.Rows(LinkRows, "", "") {
			var l Link
			r := wire.NewReader(stored)
			l.read(&r)
			if v.Unreadable(r.End()); v.Err() != nil || !yield(other, l) {
				return
			}
		}
	}
}

// A Route is a source and a destination.
type Route struct{ From, To string }

// Progress has the number of the last move on a route that has taken each step. If the two spaces were read at one moment, each is at
// most the one before.
type Progress struct{ Begun, Decided, Finished uint64 }

// IsSettled reports whether every move on the route has taken all of its steps.
func (p Progress) IsSettled() bool { return p.Begun == p.Decided && p.Decided == p.Finished }

// A Survey has the progress of every route, from spaces that may have been read at different moments.
type Survey map[Route]Progress

// Add takes in a space's link to another.
func (s Survey) Add(name, other string, l Link) {
	out, in := s[Route{name, other}], s[Route{other, name}]
	out.Begun, out.Finished, in.Decided = l.Begun, l.Finished, l.Reply.Number
	s[Route{name, other}], s[Route{other, name}] = out, in
}

// Behind returns the spaces that lack a step of a move whose next step another space has.
func (s Survey) Behind() (names []string) {
	for route, p := range s {
		if p.Decided > p.Begun {
			names = append(names, route.From)
		} else if p.Finished > p.Decided {
			names = append(names, route.To)
		}
	}
	return names
}

// LinkIn returns the link that an item of a backup holds, if it holds one.
func LinkIn(item command.Item) (other string, l Link, ok bool) {
	if other, ok = LinkRows.Of(item); ok {
		l.read(new(wire.NewReader(item.Value)))
	}
	return other, l, ok
}

// Steps returns a number that grows whenever a move to or from a space takes a step there.
func Steps(v *space.View) (steps uint64) {
	for _, l := range Links(v) {
		steps += l.Begun + l.Finished + l.Reply.Number
	}
	return steps
}
