package upkeep

import (
	"slices"
	"time"
)

// On a busy node a sweep can take a minute, in which a hot space's tail grows by several intervals. Every download carries that tail. So a
// space with a long tail may pass the sweep. One does so at a time, and the next waits for as long as it took, so the sweep goes on too.

// passingBytes is the shortest tail that may pass. It adds about a second to a download on a good link.
const passingBytes = 6 << 20

type passing struct {
	// spaces are those whose tails have been long enough.
	spaces []*spaceState
	// current is nil unless one is being folded, since began. No other passes before next.
	current     *spaceState
	began, next time.Time
}

// The caller of each function below holds u.mu.

// note is called whenever a space has changed.
func (p *passing) note(s *spaceState) {
	if s.tailBytes() >= passingBytes && !slices.Contains(p.spaces, s) {
		p.spaces = append(p.spaces, s)
	}
}

// takePassing returns the space with the longest tail of those that may pass now, or nil.
func (u *Upkeep) takePassing(now time.Time) (longest *spaceState) {
	p := &u.passing
	p.spaces = slices.DeleteFunc(p.spaces, func(s *spaceState) bool { return s.tailBytes() < passingBytes || u.spaces[s.spaceID] != s })
	if p.current != nil || now.Before(p.next) {
		return nil
	}
	for _, s := range p.spaces {
		isLonger := longest == nil || s.tailBytes() > longest.tailBytes()
		if isLonger && u.foldIsDue(s) && u.mayWorkOn(s) && now.After(s.rested) && (!s.busy || slices.Contains(u.sweep, s)) {
			longest = s
		}
	}
	if longest != nil {
		u.sweep = slices.DeleteFunc(u.sweep, func(s *spaceState) bool { return s == longest })
		p.current, p.began, longest.busy = longest, now, true
	}
	return longest
}

// end is called when the work on any space has ended.
func (p *passing) end(s *spaceState, now time.Time) {
	if p.current == s {
		p.current, p.next = nil, now.Add(now.Sub(p.began))
	}
}
