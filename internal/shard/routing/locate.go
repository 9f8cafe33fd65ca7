package routing

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Place is where the seat of an address was found.
type Place struct {
	Space string
	seat.Seat
	// Exists says that the address has a record, deleted or not.
	Exists bool
	// Origin is that of its erasure, if it is erased.
	Origin erase.Origin `json:",omitzero"`
	// IsCutOff says that some move on the way there has cut off the writers of the space that it left, or that the first
	// was before that space met the subject who is looking.
	IsCutOff bool `json:",omitempty"`
	// IsRenumbered says that some space on the way there has a [seat.Renumbering] of it.
	IsRenumbered bool `json:",omitempty"`
	// Held is what the spaces on the way there hold of the writes of the program that asked: see [decide.HeldElsewhere].
	Held []byte `json:",omitempty"`
	// Holders are the spaces that were holding such writes when the record left them. They need not be on the way.
	Holders []string `json:",omitempty"`
	// Detours is the result of [detours], if the seat is not in the space that was asked first.
	Detours []byte `json:",omitempty"`
	// HasExpired says that the seat left the space that was asked first longer ago than the retention, and with no cut-off.
	HasExpired bool `json:",omitempty"`
	// LastCut is the [move.LastCut] of the space that has answered.
	LastCut uint64 `json:",omitempty"`
	// Skipped are the spaces that the seat has been in since it left the one that was asked first, and that no pointer from there leads to.
	Skipped []string `json:",omitempty"`

	key lens.Key
	// leftFirst is the position at which the seat left the space that was asked first, or 0. arrivedFirst is where it then arrived.
	leftFirst, arrivedFirst uint64
}

// addressOf returns the address of the seat, with its home.
func (p *Place) addressOf(key lens.Key) lens.Address {
	return seat.Rebase(lens.Address{Key: key, Home: p.Home}, p.Space, "")
}

// cutsOff reports whether a space's answer tells of a cut-off that is later than the move by which the seat arrived at a position.
// Positions rise along a seat's life.
func (p *Place) cutsOff(arrived uint64) bool {
	return arrived != 0 && (p.LastCut > arrived || !p.IsHere() && !p.Follows && p.Arrived > arrived)
}

type seatQuestion struct {
	Space string
	// Addresses name their homes. They travel as bytes, since a rejected edit's ids need not be text.
	Addresses []byte
	// Subject, unless it is empty, has sent an edit to this space.
	Subject string `json:",omitempty"`
	// From is the space whose pointers have led here. It is empty in the first question, which is to that space.
	From string `json:",omitempty"`
	// Program is the [decide.ProgramOf] for which the question is asked, or 0.
	Program uint64 `json:",omitempty"`
}

var readSeats = query.Read[seatQuestion, []Place]{
	Name: "seats",
	Only: func(q seatQuestion) string { return q.Space },
	Run: func(r *space.Reader, q seatQuestion) (places []Place, _ error) {
		v, in := r.Space(q.Space), wire.NewReader(string(q.Addresses))
		for in.More() {
			a := seat.Rebase(wire.ReadAddress(&in), "", q.Space)
			if q.From != "" {
				a = seat.Renamed(v, a, q.From)
			}
			place := Place{Space: q.Space, Seat: seat.Read(v, a.Key).Of(a.Home)}
			if place.IsHere() {
				record := v.Record(a.Table, a.ID)
				place.Exists = record.Exists() && record.Home == a.Home
				if place.Exists && q.From != "" && q.From != q.Space {
					place.Detours = detours(v, a, q.From)
					if way := seat.PastOf(v, a).Since(q.From); way.HasLoop(q.Space) {
						place.Skipped = way.Spaces()
					}
				}
				if place.Erased {
					place.Origin = erase.OriginOf(v, a)
				}
				if q.Program != 0 {
					place.Holders = seat.PastOf(v, a).Holders(q.Program)
				}
			} else if q.Program != 0 && place.Bound {
				place.Held = decide.EncodeHeld(v, q.Program, a.Key)
			}
			place.IsCutOff = !place.IsHere() && (!place.Follows || q.Subject != "" && !decide.HadMet(v, q.Subject, place.Left))
			place.HasExpired = q.From == "" && !place.IsHere() && !place.Follows && move.HasExpired(v, a, place.Seat)
			if q.From != "" && place.Moved {
				place.LastCut = move.LastCut(v, a)
			}
			place.IsRenumbered = seat.IsConverted(a.Home) && len(seat.Departures(v, a.Key)) > 0
			places = append(places, place)
		}
		return places, in.Err()
	},
}

// maxHops is how many of one record's pointers a search follows one after another. The next search goes on from there.
const maxHops = 1 << 10

var errTooManyHops = fmt.Errorf("a record is still not found after %d spaces", maxHops)

// Locate follows pointers from a space to the seats of some addresses, which name their homes.
func (c *Client) Locate(ctx context.Context, account *budget.Account, from string, addresses ...lens.Address) ([]Place, error) {
	return c.locate(ctx, account, from, "", 0, addresses)
}

// A lookup is one call's following of pointers from a space.
type lookup struct {
	*Client
	account       *budget.Account
	from, subject string
	program       uint64
}

// A pursuit is how far the pointers of one address have been followed.
type pursuit struct {
	address lens.Address
	place   Place
	route   []waypoint // those that have answered
	hops    int        // that it has made one after another
	err     error
}

// locate asks several spaces at a time, and always those of the first addresses that it has yet to find. Even with an error it returns
// a place for each address. That of one which it has not found has no space.
func (c *Client) locate(ctx context.Context, account *budget.Account, from, subject string, program uint64, addresses []lens.Address) (places []Place, err error) {
	s := lookup{c, account, from, subject, program}
	all, open := make([]pursuit, len(addresses)), make([]*pursuit, len(addresses))
	for i := range all {
		all[i].address, all[i].place.Pointer, open[i] = addresses[i], from, &all[i]
	}
	for origin := ""; len(open) > 0; origin = from {
		groups := byNextSpace(open, c.CallsAtOnce)
		c.eachAtOnce(len(groups), func(i int) { s.hop(ctx, origin, groups[i]) })
		open = slices.DeleteFunc(open, func(p *pursuit) bool { return p.err != nil || p.place.IsHere() })
		if origin == "" && len(open) > 0 {
			s.retrace(ctx, open)
		}
		if ctx.Err() != nil {
			for _, p := range open {
				p.err = ctx.Err()
			}
			break
		}
	}
	places = make([]Place, len(all))
	for i := range all {
		c.routes.note(all[i].route, all[i].err == nil)
		if err = cmp.Or(err, all[i].err); all[i].err == nil {
			places[i] = all[i].place
		}
	}
	return places, err
}

// byNextSpace groups some pursuits by the space that they must ask, for the first so many spaces.
func byNextSpace(open []*pursuit, most int) (groups [][]*pursuit) {
	indexOf := map[string]int{}
	for _, p := range open {
		if i, isListed := indexOf[p.place.Pointer]; isListed {
			groups[i] = append(groups[i], p)
		} else if len(groups) < most {
			indexOf[p.place.Pointer], groups = len(groups), append(groups, []*pursuit{p})
		}
	}
	return groups
}

// hop asks one space about some pursuits, and takes each a step further or gives it an error.
func (s *lookup) hop(ctx context.Context, origin string, group []*pursuit) {
	asked := make([]waypoint, len(group))
	for i, p := range group {
		asked[i] = p.next()
	}
	answers, err := s.ask(ctx, origin, asked)
	for i, p := range group {
		if p.err = err; err != nil {
			continue
		}
		p.advance(asked[i], answers[i])
		if p.hops++; p.hops > maxHops && !p.place.IsHere() {
			p.err = errTooManyHops
		}
	}
}

// ask returns the answers at some waypoints, which are all of one space. origin is [seatQuestion.From].
func (s *lookup) ask(ctx context.Context, origin string, asked []waypoint) ([]Place, error) {
	q := seatQuestion{Space: asked[0].space, From: origin, Program: s.program}
	if q.Space == s.from {
		q.Subject = s.subject
	}
	for _, w := range asked {
		q.Addresses = append(q.Addresses, w.address...)
	}
	if err := s.account.Pace(ctx, budget.Query+budget.Ops(len(asked))); err != nil {
		return nil, err
	}
	return AskAbout(ctx, s.Client, q.Space, readSeats, q)
}

// advance takes in the answer at the pursuit's next waypoint.
func (p *pursuit) advance(at waypoint, next Place) {
	next.IsCutOff, next.IsRenumbered = p.place.IsCutOff || next.IsCutOff, p.place.IsRenumbered || next.IsRenumbered
	next.Held, next.HasExpired = append(p.place.Held, next.Held...), p.place.HasExpired || next.HasExpired
	next.key, next.leftFirst, next.arrivedFirst = p.address.Key, p.place.leftFirst, p.place.arrivedFirst
	if len(p.route) == 0 && !next.IsHere() {
		next.leftFirst, next.arrivedFirst = next.Left, next.Arrived
	}
	next.IsCutOff = next.IsCutOff || next.cutsOff(next.arrivedFirst)
	p.route = append(p.route, at)
	next.Skipped = slices.DeleteFunc(slices.Clone(next.Skipped), func(name string) bool {
		return slices.ContainsFunc(p.route, func(w waypoint) bool { return w.space == name })
	})
	p.place, p.address = next, next.addressOf(p.address.Key)
}
