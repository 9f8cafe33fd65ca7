package routing

import (
	"context"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// To follow a record takes a round trip for each of its moves, and so may take longer than any caller waits. A node therefore remembers
// the long routes that it has followed, or has begun to. The next search asks all of their spaces at once, and goes on from where the last
// one stopped. A route says only whom to ask, so no answer is older than its search.

const (
	// longRoute is the fewest waypoints that are worth remembering, and maxWaypoints bounds those of all routes.
	longRoute    = 16
	maxWaypoints = 1 << 17
)

// A waypoint is a question that a pursuit has asked: a space, and the encoded address that the record has there.
type waypoint struct{ space, address string }

func (p *pursuit) next() waypoint {
	return waypoint{p.place.Pointer, wire.Freeze(wire.AppendAddress(&p.address, nil))}
}

// routes are the long routes that a node remembers, each by its first waypoint.
type routes struct {
	mu        sync.Mutex
	all       map[waypoint][]waypoint
	waypoints int
}

func (r *routes) from(first waypoint) []waypoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all[first]
}

// note keeps a route, unless it is unfinished and a longer one is known.
func (r *routes) note(route []waypoint, isFinished bool) {
	if len(route) < longRoute {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	route[0].space = strings.Clone(route[0].space) // it may be part of a large push
	known := r.all[route[0]]
	if !isFinished && len(known) >= len(route) {
		return
	}
	if r.all == nil || r.waypoints > maxWaypoints {
		r.all, r.waypoints, known = map[waypoint][]waypoint{}, 0, nil
	}
	r.all[route[0]], r.waypoints = route, r.waypoints+len(route)-len(known)
}

// retrace takes some pursuits, which have made their first hop, as far as their known routes still lead. It takes only pointers from its
// answers. Those are not read in order, so a space that seems to have the seat may have been asked before that arrived.
func (s *lookup) retrace(ctx context.Context, open []*pursuit) {
	var spaces []string
	asked, pointers := map[string][]waypoint{}, map[waypoint]*Place{}
	lengths := make([]int, len(open))
	for i, p := range open {
		route := s.routes.from(p.route[0])
		lengths[i] = len(route)
		for _, w := range route[min(1, len(route)):] {
			if _, isListed := pointers[w]; isListed {
				continue
			} else if asked[w.space] == nil {
				spaces = append(spaces, w.space)
			}
			asked[w.space], pointers[w] = append(asked[w.space], w), nil
		}
	}
	answers := make([][]Place, len(spaces))
	s.eachAtOnce(len(spaces), func(i int) {
		answers[i], _ = s.ask(ctx, s.from, asked[spaces[i]]) // a pursuit that gets there meets the error itself
	})
	for i, name := range spaces {
		for j := range answers[i] {
			if !answers[i][j].IsHere() {
				pointers[asked[name][j]] = &answers[i][j]
			}
		}
	}
	for i, p := range open {
		for len(p.route) < lengths[i] && pointers[p.next()] != nil {
			p.advance(p.next(), *pointers[p.next()])
		}
	}
}
