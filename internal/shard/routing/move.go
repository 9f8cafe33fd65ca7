package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Reasons for a record not to move.
var (
	ErrNoRecord  = errors.New("the record does not exist, is deleted, or has moved elsewhere")
	ErrHasParent = errors.New("the record belongs to another: move that one")
	ErrIDTaken   = errors.New("the other space has had another record with the id of this one, of a child or of a child's other parent; even a delete does not free an id, so move it to another space, or leave it here")
	ErrTooLarge  = errors.New("a move carries at most 65,536 records, which may take 32 MiB, or 64 MiB with their histories and conflicts")
	ErrOverQuota = errors.New("the other space is full, or the subject has written its quota for today")
)

var obstacles = map[move.Obstacle]error{
	move.IDTaken: ErrIDTaken, move.TooLarge: ErrTooLarge, move.OverQuota: ErrOverQuota, move.Quarantined: space.ErrQuarantined,
}

// A Move asks for a record to go to another space, with all below it.
type Move struct {
	From, To string
	Record   lens.Key
	// Seen is a position of From at which the caller found the record. One that has arrived since is not moved.
	Seen uint64
	// Key, unless it is empty, is the same in each repeat of the request, and in no other.
	Key string
	// CutOff keeps those who may write to From, and not to the record's space, from editing it. It also works after the move.
	CutOff bool
	decide.Caller
}

// A Departure says where a record left one log, and where it arrived in the other.
type Departure struct{ Left, Arrived uint64 }

// Move returns once both spaces show a move. A refusal is one of the errors above, or a [*lens.Error] from the rules. After any other
// error the move may yet happen. To ask again is safe: a record that has already gone there is a success.
func (c *Client) Move(ctx context.Context, m Move, account *budget.Account) (Departure, error) {
	var key uint64
	if m.Key != "" {
		key = decide.ProgramOf(m.Subject, fmt.Sprintf("move %q %q %q", m.From, m.To, m.Key))
	}
	answer, err := c.order(ctx, account, moveOrder{
		From: m.From, To: m.To, Seen: m.Seen, Key: key, CutOff: m.CutOff, Subject: m.Subject, Claims: []byte(m.Claims), Admin: m.Admin,
		Addresses: wire.AppendList(nil, []lens.Address{{Key: m.Record}}, wire.AppendAddress),
	})
	switch {
	case err != nil:
	case answer.Refusal != nil:
		err = answer.Refusal
	case answer.IsMissing:
		err = ErrNoRecord
	case answer.HasParent:
		err = ErrHasParent
	default:
		err = obstacles[answer.Obstacle]
	}
	return answer.Departure, err
}

// fetch moves the seats of records that are yet to be created to the space of their parent. Any of them may have gone, or been created.
// They go straight there, since a space that the parent has left may be unable to take them.
func (k *carrier) fetch(ctx context.Context, children []lens.Address, parent lens.Address, from, to string) error {
	answer, err := k.order(ctx, k.Account, moveOrder{
		From: from, To: to, Subject: k.Subject, IsFetch: true,
		Addresses: wire.AppendList(nil, slices.Concat([]lens.Address{parent}, children), wire.AppendAddress),
	})
	if err != nil {
		return err
	}
	return obstacles[answer.Obstacle]
}

// A way leads from one space to another.
type way struct{ from, to string }

// fetchAll is fetch for the children of several parents, in one move. It may leave some behind. Every node must be of release 0.4.
func (k *carrier) fetchAll(ctx context.Context, w way, births []decide.Birth) error {
	answer, err := k.order(ctx, k.Account, moveOrder{
		From: w.from, To: w.to, Subject: k.Subject, IsFetch: true, HasPairs: true,
		Addresses: wire.AppendList(nil, pairsOf(births), wire.AppendAddress),
	})
	return cmp.Or(err, obstacles[answer.Obstacle])
}

func pairsOf(births []decide.Birth) (pairs []lens.Address) {
	for _, birth := range births {
		pairs = append(pairs, birth.Parent, birth.Child)
	}
	return pairs
}

// order has the leader of the source carry out a move.
func (c *Client) order(ctx context.Context, account *budget.Account, order moveOrder) (answer moveAnswer, _ error) {
	done, err := account.Turn(ctx, budget.Moves(), budget.Move(1, 0))
	if err != nil {
		return answer, err
	}
	defer done()
	// Nothing is frozen for a destination that is known not to answer.
	if _, err := AskAbout(ctx, c, order.To, readSeats, seatQuestion{Space: order.To}); err != nil {
		return answer, fmt.Errorf("the shard of %s does not answer: %w", order.To, err)
	}
	ctx, cancel := untilPaid(ctx, account)
	defer cancel()
	order.Metered = account.Subject() != ""
	answer, err = Call(ctx, c, order.From, moveMethod, order)
	account.Spend(budget.Move(answer.Records, answer.Bytes))
	return answer, err
}

// HoldTime is how long [Client.HoldMoves] holds moves back.
const HoldTime = 5 * time.Second

// HoldMoves keeps moves from beginning for [HoldTime], or lets them go on. It only helps a backup to catch up, so a new leader may forget it.
func (c *Client) HoldMoves(ctx context.Context, hold bool) error {
	return c.everyShard(ctx, func(ctx context.Context, shard uint32) error {
		_, err := holdMethod.Call(ctx, c.leader, shard, hold)
		return err
	})
}
