package routing

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// lateTurn is for how long edits to records that have moved are carried, before other submissions have a turn.
	lateTurn = 100 * time.Millisecond
	// answerAfter is for how long they are carried before the runs that are decided are answered, or one of them waits for a move.
	answerAfter = 10 * time.Second
)

// ErrPartlyDecided says that nothing is wrong, and that the runs with no outcomes may be sent again at once.
var ErrPartlyDecided = errors.New("only the first runs have been decided so far")

var errStillMoving = errors.New("a record is moving to another space")

// A Turn waits until a submission may go on, and then calls work with a deadline. isLate says that the work is on records that
// have moved or are moving. It then mostly waits, and perhaps for other shards than the submission's own.
type Turn func(isLate bool, work func(context.Context) error) error

// SubmitInTurns is [Client.Submit] with no deadline for the whole. Late edits are decided one after another, and a run is answered
// only whole, so no deadline would do for every run. A submission with no late edit takes one turn.
func (c *Client) SubmitInTurns(s Submission, turn Turn) ([]wire.Outcome, error) {
	k := carrier{Client: c, Submission: &s, rest: s.Runs}
	err := turn(false, func(ctx context.Context) error {
		return k.stepWhile(ctx, func() bool { return !k.hasMetMove })
	})
	for began, unhindered := time.Now(), time.Now(); err == nil && len(k.rest) > 0; {
		isDue := func() bool {
			return len(k.outcomes) > 0 && len(k.begun.Verdicts) == 0 && time.Since(began) > answerAfter
		}
		if isDue() {
			return k.outcomes, ErrPartlyDecided
		} else if k.waits == 0 {
			unhindered = time.Now()
		} else if time.Since(unhindered) > answerAfter {
			return k.outcomes, errStillMoving
		}
		err = turn(true, func(ctx context.Context) error {
			end := time.Now().Add(lateTurn)
			return k.stepWhile(ctx, func() bool { return !isDue() && time.Now().Before(end) })
		})
	}
	return k.outcomes, err
}
