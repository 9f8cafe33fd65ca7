package gateway

import (
	"context"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A lane is the queue of work for one shard. Groups take turns in it, and so do the spaces of each group, so that a
// busy group or space mostly delays only itself. Waiting work has no deadline as long as the queue is moving.
//
// If the wait counted towards a deadline, then in a long queue all work would begin just before it timed out. The
// shard would do the work, nobody would take the answer, and the device would send it again.
//
// Turns alone do not contain a space whose work is slow, since it would come to hold every place. So each space may hold only a few.
// Likewise a subject may hold only half of them, since its costly pushes keep their places while they wait for each other at the leader (P17).
type lane struct {
	places               rota
	perSpace, perSubject int

	mu     sync.Mutex
	shares map[holder]*share // of those that have work here
	moving context.Context   // ends, and is replaced, when the shard does not answer in time
	stall  context.CancelFunc
}

// A holder is either a space or a subject.
type holder struct{ space, subject string }

// A share is the places of a lane that one holder may hold or wait for.
type share struct {
	places rota
	users  int // guarded by lane.mu
}

func newLane(places, perSpace int) *lane {
	l := &lane{places: rota{free: places}, perSpace: perSpace, perSubject: places / 2, shares: map[holder]*share{}}
	l.moving, l.stall = context.WithCancel(context.Background())
	return l
}

// inTurn runs f once it has a place. The subject is empty if it has no limit.
func (l *lane) inTurn(ctx context.Context, subject, space string, f func() error) error {
	l.mu.Lock()
	moving := l.moving
	l.mu.Unlock()
	inPlace := func() error {
		if err := l.places.take(ctx, moving, wire.Group(space), space); err != nil {
			return err
		}
		defer l.places.release()
		return f()
	}
	return l.inShare(ctx, moving, holder{space: space}, l.perSpace, func() error {
		if subject == "" {
			return inPlace()
		}
		return l.inShare(ctx, moving, holder{subject: subject}, l.perSubject, inPlace)
	})
}

// inShare runs f once it has one of a holder's so many places.
func (l *lane) inShare(ctx, moving context.Context, h holder, places int, f func() error) error {
	own := l.enter(h, places)
	defer l.leave(h, own)
	if err := own.places.take(ctx, moving); err != nil {
		return err
	}
	defer own.places.release()
	return f()
}

func (l *lane) enter(h holder, places int) *share {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.shares[h]
	if own == nil {
		own = &share{places: rota{free: places}}
		l.shares[h] = own
	}
	own.users++
	return own
}

func (l *lane) leave(h holder, own *share) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own.users--; own.users == 0 {
		delete(l.shares, h)
	}
}

func (l *lane) dismiss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stall()
	l.moving, l.stall = context.WithCancel(context.Background())
}
