package routing

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// turnTime is for how long a submission goes on to further calls, before other submissions have a turn.
	turnTime = 50 * time.Millisecond
	// answerAfter is for how long it takes further turns before the runs that are decided are answered, or one of them waits for a move.
	answerAfter = 10 * time.Second
)

// ErrPartlyDecided says that nothing is wrong, and that the runs with no outcomes may be sent again at once.
var ErrPartlyDecided = errors.New("only the first runs have been decided so far")

var errStillMoving = errors.New("a record is moving to another space")

// A Turn waits until a submission may go on at the shard of a space, and then calls work with a deadline. isLate says that the work is on
// records that have moved or are moving. It then mostly waits, and perhaps for other shards.
type Turn func(space string, isLate bool, work func(context.Context) error) error

// SubmitInTurns is [Client.Submit] for a device's push, with no deadline for the whole. A submission may need any number of commits, and a run is answered
// only whole, so no deadline would do for every one. Most take one turn.
func (c *Client) SubmitInTurns(s Submission, turn Turn) ([]wire.Outcome, error) {
	if err := checkNumbers(s.Runs); err != nil {
		return nil, err
	}
	c.payBefore(context.Background(), &s)
	k := carrier{Client: c, Submission: &s, rest: s.Runs}
	err := k.takeTurn(turn, func() bool { return false })
	began, unhindered := time.Now(), time.Now()
	isDue := func() bool {
		return len(k.outcomes) > 0 && len(k.begun.Verdicts) == 0 && time.Since(began) > answerAfter
	}
	for err == nil && len(k.rest) > 0 {
		if isDue() {
			return k.outcomes, ErrPartlyDecided
		} else if k.waits == 0 {
			unhindered = time.Now()
		} else if time.Since(unhindered) > answerAfter {
			return k.outcomes, errStillMoving
		}
		err = k.takeTurn(turn, isDue)
	}
	return k.outcomes, err
}

// takeTurn takes steps until its time is over, an answer is due, or the next belongs in another queue.
func (k *carrier) takeTurn(turn Turn, isDue func() bool) error {
	first, isLate := k.rest[0].Space, k.hasMetMove
	isSameQueue := func() bool {
		next := k.rest[0].Space
		return isLate || !k.hasMetMove && (next == first || k.Of(next) == k.Of(first))
	}
	return turn(first, isLate, func(ctx context.Context) error {
		end := time.Now().Add(turnTime)
		return k.stepWhile(ctx, func() bool { return isSameQueue() && !isDue() && time.Now().Before(end) })
	})
}

// withPartOfTime returns a context that has one of so many parts of the time that ctx has left. It is for work that a submission can do without.
func withPartOfTime(ctx context.Context, parts time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		return context.WithTimeout(ctx, time.Until(deadline)/parts)
	}
	return ctx, func() {}
}
