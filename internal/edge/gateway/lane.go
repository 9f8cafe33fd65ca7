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
type lane struct {
	places   rota
	perSpace int

	mu     sync.Mutex
	shares map[string]*share // of the spaces that have work here
	moving context.Context   // ends, and is replaced, when the shard does not answer in time
	stall  context.CancelFunc
}

// A share is the places of a lane that one space may hold or wait for.
type share struct {
	places rota
	users  int // guarded by lane.mu
}

func newLane(places, perSpace int) *lane {
	l := &lane{places: rota{free: places}, perSpace: perSpace, shares: map[string]*share{}}
	l.moving, l.stall = context.WithCancel(context.Background())
	return l
}

// inTurn runs f once it has a place.
func (l *lane) inTurn(ctx context.Context, space string, f func() error) error {
	own, moving := l.enter(space)
	defer l.leave(space, own)
	if err := own.places.take(ctx, moving, space); err != nil {
		return err
	}
	defer own.places.release()
	if err := l.places.take(ctx, moving, wire.Group(space), space); err != nil {
		return err
	}
	defer l.places.release()
	return f()
}

func (l *lane) enter(space string) (_ *share, moving context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.shares[space]
	if own == nil {
		own = &share{places: rota{free: l.perSpace}}
		l.shares[space] = own
	}
	own.users++
	return own, l.moving
}

func (l *lane) leave(space string, own *share) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own.users--; own.users == 0 {
		delete(l.shares, space)
	}
}

func (l *lane) dismiss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stall()
	l.moving, l.stall = context.WithCancel(context.Background())
}
