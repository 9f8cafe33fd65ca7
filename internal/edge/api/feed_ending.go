package api

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// Each shard is read at its own moments, so a record that moves may have been sent from both its spaces, or from neither. A stream that
// goes on mends that in a moment. One that is to end must first be level with every move. So it catches up past the last move that it
// has seen, stops sending, and lists every shard once more. If that shows no further move, it ends. Otherwise it goes round again, and
// for an admin it has moves held back meanwhile, as a backup does.

// endingTime is how long such a stream goes round before it gives up.
const endingTime = time.Minute

// An ending is how far a stream of records with [model.Feed.Once] has got. It is guarded by bigFeed.mu.
type ending struct {
	moveSteps map[string]uint64 // by space, as last listed
	lastMove  time.Time         // when one of those was last seen to change
	// began is when every space had first been sent, and paused when the stream stopped sending. Either may be zero.
	began, paused time.Time
	isStirred     bool      // a move has been seen since it began
	held          time.Time // when moves were last held back
}

// note takes in a space that has been listed. isKnownNew says that an earlier listing of its shard would have had it.
func (e *ending) note(space model.Space, isKnownNew bool) {
	steps, isKnown := e.moveSteps[space.Name]
	if e.moveSteps[space.Name] = space.MoveSteps; steps != space.MoveSteps && (isKnown || isKnownNew) {
		e.lastMove, e.paused, e.isStirred = time.Now(), time.Time{}, !e.began.IsZero()
	}
}

func (e *ending) isPaused() bool { return e != nil && !e.paused.IsZero() }

// isOver takes the next step, once every space has been sent.
func (e *ending) isOver(workers []*feedWorker) (bool, error) {
	if e.began.IsZero() {
		e.began = time.Now()
	}
	switch {
	case e.isPaused() && !slices.ContainsFunc(workers, func(w *feedWorker) bool { return w.publishedList.Before(e.paused) }):
		return true, nil
	case e.isStirred && time.Since(e.began) > endingTime:
		return true, model.Unavailable.With("records keep moving between spaces, so the stream cannot end with each in one: ask again, as an admin if you can")
	case !e.isPaused() && !slices.ContainsFunc(workers, func(w *feedWorker) bool { return w.wentRound.Before(e.lastMove) }):
		e.paused = time.Now()
	}
	return false, nil
}

// holdMoves keeps moves from beginning, if they have kept an admin's stream from ending.
func (f *bigFeed) holdMoves(ctx context.Context) {
	var isDue bool
	f.locked(func() {
		e := f.ending
		if isDue = e != nil && e.isStirred && f.call.grant.Admin && time.Since(e.held) > routing.HoldTime/4; isDue {
			e.held = time.Now()
		}
	})
	if isDue {
		f.setHold(ctx, true)
	}
}

// releaseMoves comes once the workers have stopped.
func (f *bigFeed) releaseMoves() {
	if f.ending != nil && !f.ending.held.IsZero() {
		f.setHold(context.WithoutCancel(f.call.ctx), false)
	}
}

func (f *bigFeed) setHold(ctx context.Context, hold bool) {
	ctx, cancel := context.WithTimeout(ctx, routing.HoldTime/4)
	defer cancel()
	_ = f.Shards.HoldMoves(ctx, hold) // a hold only hastens the end, and runs out by itself
}
