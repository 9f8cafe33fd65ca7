package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// This is step 2 of a move that a device has queued: see decide/transfer.go.

// A queuedMove is what a [moveOrder] has besides, if an edit asks for it.
type queuedMove struct {
	// Edit must have no verdict, or a slow twin of its carrier could move the record after its device was told otherwise.
	// It is zero if the edit was kept, and is decided again.
	Edit lens.Numbered
	// Obstacle, unless it is nil, refuses the move unless that has happened already.
	Obstacle *lens.Error
	// Tried, unless it is 0, is the position after which the rules allowed the edit's fields.
	Tried uint64 `json:",omitempty"`
	// Request is empty unless the edit travels with its record. Births then has each record that it creates, after that one's parent.
	Request, Births []byte `json:",omitempty"`
	// Body is then that of the edit, whose files the old space must lend.
	Body []byte `json:",omitempty"`
}

// maxTransferTries bounds how often an edit is tried again because its record has changed. One that never rests must move too.
const maxTransferTries = 32

// maxTravels bounds how often a move is tried with its edit, which the new space may be unable to decide at once. It then goes alone.
const maxTravels = 2 * maxTransferTries

// withBirths adds to a family the seats of the records that the edit creates below it.
func (q *queuedMove) withBirths(v *space.View, family []lens.Address) []lens.Address {
	if q == nil || len(q.Births) == 0 {
		return family
	}
	isMoving := lens.SetOf(family)
	for pairs := move.ReadAddresses(new(wire.NewReader(string(q.Births)))); len(pairs) >= 2; pairs = pairs[2:] {
		for _, child := range unborn(v, pairs[0], pairs[1:2], new(move.Move)) {
			if isMoving[seat.Rebase(pairs[0], "", v.Name())] && !isMoving[child] {
				family, isMoving[child] = append(family, child), true
			}
		}
	}
	return family
}

// isStale reports whether any of the records that are to move has changed since the edit was tried.
func (q *queuedMove) isStale(v *space.View, family []lens.Address) bool {
	return q != nil && q.Tried != 0 && v.Head() > q.Tried && slices.ContainsFunc(family, func(a lens.Address) bool {
		record := v.Whole(a.Key)
		return record != nil && record.LastChange() > q.Tried
	})
}

// isStopped reports whether a move that has yet to happen must not begin, and says why in the answer.
func (q *queuedMove) isStopped(v *space.View, order *moveOrder, key lens.Key, s seat.Seat, answer *moveAnswer) bool {
	if q.Obstacle != nil {
		answer.Refusal = q.Obstacle
	} else {
		answer.IsOutdated = !s.IsHere() || q.Edit.Writer != 0 && decide.HasVerdict(v, lens.Address{Key: key, Home: s.Home}, order.Subject, q.Edit)
	}
	return q.Obstacle != nil || answer.IsOutdated
}

var transferCodes = map[move.Obstacle]lens.Code{move.IDTaken: lens.IDTaken, move.TooLarge: lens.TooLarge, move.OverQuota: lens.QuotaExceeded}

// transfer has the record of the next edit moved, and notes how that has ended. It notes nothing if the edit must be tried again.
func (k *carrier) transfer(ctx context.Context, trial *decide.Reply) error {
	run, record := &k.rest[0], trial.Search.Named[0]
	op, moved, err := k.untriedMove()
	if err != nil {
		return err
	}
	places, err := k.locate(ctx, k.Account, run.Space, "", 0, []lens.Address{record})
	if err != nil {
		return err
	}
	k.hasMetMove, k.found = true, nil
	delete(k.itineraries, run.Space) // its visits to the record are about to fail
	order := k.orderFor(run, op, places[0].Space)
	if k.waits < maxTransferTries {
		order.Queued.Tried = trial.Tried
	}
	if err := k.attachEdit(order.Queued, &trial.Search, moved); err != nil {
		return err
	}
	end := func(refusal lens.Error) {
		moved.Refusal, moved.IsUntried = refusal, false
		k.moved = moved
	}
	if order.From == order.To { // it has never left, or has come back
		end(lens.Error{})
		return nil
	} else if problem := k.mayMove(order.To, run.Space); problem != nil {
		end(*problem)
		return nil
	}
	answer, err := k.order(ctx, k.Account, order)
	if err != nil {
		return err
	} else if answer.IsOutdated || answer.Obstacle == move.EditRefused && answer.Refusal == nil {
		return k.awaitMove(ctx)
	} else if answer.Obstacle == move.Quarantined {
		return obstacles[answer.Obstacle]
	}
	end(refusalOf(&answer))
	return nil
}

// attachEdit has the next edit travel with its record, if it can. The search is that of its trial.
func (k *carrier) attachEdit(q *queuedMove, search *decide.Search, moved decide.Moved) error {
	run, err := k.rest[0].Slice(0, 1)
	if err != nil || run.Redo != nil || len(search.Named) == 1 || k.waits >= maxTravels {
		return err
	}
	var edit wire.Edit
	body := new(wire.NewReader(run.Edits.Joined())).Text()
	if err := edit.Decode(body); err != nil || len(edit.Ops) == 1 || isProvisional(&run) {
		return err
	}
	request := k.request([]Run{run}, &decide.Visit{Named: search.Named[1:], Allowed: true, IsNewWriter: k.begun.Next <= 1})
	request.Moved = decide.Moved{Numbered: moved.Numbered, Digest: moved.Digest}
	var pairs []lens.Address
	for _, birth := range search.Births {
		pairs = append(pairs, birth.Parent, birth.Child)
	}
	q.Request, q.Births, q.Body = request.Encode(), wire.AppendList(nil, pairs, wire.AppendAddress), []byte(body)
	return nil
}

// untriedMove returns the last op of the next edit, and what can be said of its move before that is tried.
func (k *carrier) untriedMove() (*lens.Op, decide.Moved, error) {
	run := &k.rest[0]
	op, body, err := transferOp(run)
	if err != nil {
		return nil, decide.Moved{}, err
	}
	mayWait := k.mayMove(run.Space, op.Transfer.To) == nil && k.mayMove(op.Transfer.After...) == nil
	return op, decide.Moved{Numbered: lens.Numbered{Writer: run.Writer, Seq: run.Seq}, Digest: decide.DigestOf(run, body), MayWait: mayWait, IsUntried: true}, nil
}

// transferOp returns the last op of a run's first edit, and that edit's body.
func transferOp(run *Run) (_ *lens.Op, body string, _ error) {
	bodies, err := run.Edits.After(0)
	var edit wire.Edit
	if err == nil {
		body = new(wire.NewReader(bodies.Joined())).Text()
		err = edit.Decode(body)
	}
	if err == nil && (len(edit.Ops) == 0 || edit.Ops[len(edit.Ops)-1].Transfer == nil) {
		err = errors.New("a shard wants a move for an edit that asks for none")
	}
	if err != nil {
		return nil, "", err
	}
	return &edit.Ops[len(edit.Ops)-1], body, nil
}

// orderFor returns the order for the first edit of a run, whose record has been found in a space.
func (k *carrier) orderFor(run *Run, op *lens.Op, found string) moveOrder {
	transfer, key := op.Transfer, lens.OpKey{Writer: run.Writer, Seq: run.Seq}
	if op.Again != nil {
		key = op.Again.Key
	}
	order := moveOrder{
		From: found, To: transfer.To, Seen: math.MaxUint64, CutOff: transfer.CutOff, Subject: k.Subject, Claims: []byte(k.Claims), Admin: k.Admin,
		Key:       decide.ProgramOf(k.Subject, fmt.Sprintf("queued move %d %d", key.Writer, key.Seq)),
		Addresses: wire.AppendList(nil, []lens.Address{{Key: op.Key}}, wire.AppendAddress), Queued: &queuedMove{},
	}
	sentTo := run.Space
	if run.Redo == nil {
		order.Queued.Edit = lens.Numbered{Writer: run.Writer, Seq: run.Seq}
	} else if run.Redo.Held {
		sentTo = cmp.Or(run.Redo.Via, sentTo)
	}
	switch {
	case found == transfer.To: // all that may be left is to cut off the space that it has come from
		order.From = sentTo
		order.Queued.Obstacle = &lens.Error{Code: lens.RecordMissing, Reason: "the record has come by way of another space, so nobody has been cut off"}
	case found != sentTo && !slices.Contains(transfer.After, found):
		order.Queued.Obstacle = &lens.Error{Code: lens.RecordMissing, Reason: "the record has meanwhile been moved to another space"}
	default:
		order.Queued.Obstacle = k.mayMove(found)
	}
	order.CutOff = order.CutOff && (found == transfer.To || order.Queued.Obstacle == nil)
	return order
}

// mayMove returns nil if the token may write to the whole of each of some spaces.
func (k *carrier) mayMove(spaces ...string) *lens.Error {
	if k.hasLostToken {
		return &lens.Error{Code: lens.Forbidden, Reason: "the token that asked for the move was revoked while that was held"}
	}
	for _, name := range spaces {
		if k.CanMove == nil || !k.CanMove(name) {
			return &lens.Error{Code: lens.Forbidden, Reason: "a move needs a token that may write to the whole of both spaces, and this does not allow " + name}
		}
	}
	return nil
}

// refusalOf returns the rejection of an edit whose move has had an answer. It has no code if the record has moved.
func refusalOf(answer *moveAnswer) lens.Error {
	switch {
	case answer.Refusal != nil:
		return *answer.Refusal
	case answer.IsMissing:
		return lens.Error{Code: lens.RecordMissing, Reason: "the record cannot move, since it has been deleted"}
	case answer.HasParent:
		return lens.Error{Code: lens.Invalid, Reason: ErrHasParent.Error()}
	case obstacles[answer.Obstacle] != nil:
		return lens.Error{Code: transferCodes[answer.Obstacle], Reason: "the record cannot move: " + obstacles[answer.Obstacle].Error()}
	}
	return lens.Error{}
}
