package gateway

import (
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A silence is a run of this node's pulls of one shard that have brought no page. It outlasts connections, each of
// which may be too brief to learn by itself that the shard is down.
type silence struct {
	mu sync.Mutex
	// When the first of those pulls began, and when the last ended. Both are zero once one has brought a page.
	began, ended time.Time
}

// note takes the outcome of a pull that has just ended.
func (s *silence) note(began time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || space.Is(err, space.ErrQuarantined) {
		s.began, s.ended = time.Time{}, time.Time{}
		return
	}
	if s.began.IsZero() {
		s.began = began
	}
	s.ended = time.Now()
}

// length does not grow while nobody asks the shard, so one pull that was cut off does not make it seem down.
func (s *silence) length() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ended.Sub(s.began)
}
