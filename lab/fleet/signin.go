package fleet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// A signIn gives out one user's tokens as the app of docs/sign-in.md does: the same one, until it is nearly spent.
type signIn struct {
	subject string

	mu      sync.Mutex
	held    string
	expires time.Time
	// nextLife, unless it is 0, is what is left of the next token.
	nextLife time.Duration
}

// token returns the one that is held, or else one that sign makes.
func (s *signIn) token(now time.Time, life time.Duration, sign func(life time.Duration) (string, error)) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.expires.Sub(now) > life/12 {
		return s.held, nil
	}
	if s.nextLife > 0 {
		life, s.nextLife = s.nextLife, 0
	}
	token, err := sign(life)
	if err == nil {
		s.held, s.expires = token, now.Add(life)
	}
	return token, err
}

// lapse has the token run out, as it does during an absence.
func (s *signIn) lapse() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held, s.expires = "", time.Time{}
}

// age has the next token be part spent, so that a fleet which has just connected renews as often as one that has worked all day.
// A client asks when a quarter of what was left remains, and so asks twice in 15/16 of a life. A token of 5/8 lasts for one such gap.
func (s *signIn) age(life time.Duration, rng *rand.Rand) {
	const least = 10 * time.Second // in which to connect
	s.lapse()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextLife = min(life, least+time.Duration(rng.Float64()*float64(life)*5/8))
}
