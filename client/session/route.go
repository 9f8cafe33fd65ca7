package session

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	firstBackoff = 200 * time.Millisecond
	maxBackoff   = 10 * time.Second
	// A server may say nothing for four times as long as answers have lately taken, within these limits.
	minPatience, maxPatience = 3 * time.Second, time.Minute
	// minDoubt is the least silence after which a device tries another node as well.
	minDoubt = 500 * time.Millisecond
	// stayFor is how long a device declines to move after a move has failed.
	stayFor = 10 * time.Minute
)

// Start connects, and connects again whenever the connection ends, until ctx is done or stop is
// called. Once stop has returned, the session no longer calls its device.
func (s *Session) Start(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.run(ctx)
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func (s *Session) run(ctx context.Context) {
	s.device.Status(Status{State: Connecting})
	defer s.device.Status(Status{State: Offline})
	for {
		c := &connection{Session: s}
		err := c.run(ctx)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errSilent) && !c.proven {
			s.route.measure(s.route.patience() / 2) // which doubles it, in case the link is only slow
		}
		closed := new(wire.Close)
		if errors.As(err, &closed) && closed.Cause == wire.Restored {
			err = errors.Join(err, s.device.Restored(closed.Epoch))
		}
		if closed.Cause == wire.Restored || closed.Cause == wire.DifferentCluster {
			s.forgetPushes() // the device may rewrite its queue
		}
		s.device.Status(Status{State: stateAfter(closed.Cause), Err: err})
		select {
		case <-time.After(s.route.ended(!c.welcomed.IsZero(), c.useful, closed)):
		case <-ctx.Done():
			return
		}
	}
}

func stateAfter(cause wire.Cause) State {
	switch cause {
	case wire.NeedsAuth:
		return NeedsAuth
	case wire.Held:
		return Held
	case wire.UpgradeRequired:
		return UpgradeRequired
	case wire.DifferentCluster:
		return DifferentCluster
	}
	return Connecting
}

// A route decides where the next connection goes, and when.
type route struct {
	Network
	brevity   brevity
	own       int           // index of the device's own URL
	movedTo   string        // used in its place, for one connection
	stayUntil time.Time     // no offer to move before then
	waited    time.Duration // between attempts, since the last useful connection
	slowest   time.Duration // of the link's recent answers; during a connection, guarded by Session.mu
}

// url returns where the first, the second or a later attempt at the next connection goes.
func (r *route) url(attempt int) string {
	return cmp.Or(r.movedTo, r.URLs[(r.own+attempt)%len(r.URLs)])
}

// following returns the index of the URL that the device will go to, if it loses this connection.
func (r *route) following() int {
	next := (r.own + 1) % len(r.URLs)
	if r.URLs[next] == r.movedTo {
		next = (next + 1) % len(r.URLs)
	}
	return next
}

// alternative returns that URL, or "" if it is the present one.
func (r *route) alternative() string {
	if url := r.URLs[r.following()]; url != r.url(0) {
		return url
	}
	return ""
}

func (r *route) home() string {
	if r.movedTo != "" || !r.mayMove() {
		return ""
	}
	return r.Home
}

func (r *route) mayMove() bool { return r.Home != "" && !time.Now().Before(r.stayUntil) }

// measure takes note of how long an answer took. A slow one counts at once, and is forgotten gradually.
func (r *route) measure(took time.Duration) { r.slowest = max(took, (3*r.slowest+took)/4) }

// patience is how long a server that owes an answer may say nothing.
func (r *route) patience() time.Duration {
	return max(min(4*r.slowest, maxPatience), minPatience, r.Patience)
}

// doubt is how long a node may say nothing before another is tried as well. That gives nothing up, so it can be far sooner
// than patience allows.
func (r *route) doubt() time.Duration { return max(2*r.slowest, minDoubt, r.Patience/2) }

// ended takes note of how a connection ended, and returns how long to wait. The Close is empty if there
// was none. The wait is up to half as long as the outage has lasted, so a short gap is noticed promptly.
func (r *route) ended(welcomed, useful bool, closed *wire.Close) time.Duration {
	wasMoved, wasSecure, following := r.movedTo != "", wire.IsSecure(r.url(0)), r.following()
	moves := closed.Cause == wire.Moved && closed.URL != "" && r.mayMove()
	r.movedTo = ""
	switch {
	case wasMoved && !welcomed && closed.Cause != wire.Busy: // a busy node has at least been reached
		r.stayUntil = time.Now().Add(stayFor)
	case moves && wasSecure && !wire.IsSecure(closed.URL):
		r.stayUntil = time.Now().Add(stayFor) // the token would travel in the clear
		return 0
	case moves:
		r.movedTo = closed.URL
		return 0
	default:
		r.own = following
	}
	if useful {
		r.waited = 0
	}
	if closed.Wait > 0 {
		return millis(closed.Wait)
	}
	wait := rand.N(min(max(r.waited/2, firstBackoff), maxBackoff))
	r.waited += wait
	return wait
}

// millis converts a time that a server gave, which may be absurd.
func millis(n uint64) time.Duration {
	const year = 365 * 24 * 60 * 60 * 1000
	return time.Duration(min(n, year)) * time.Millisecond
}
