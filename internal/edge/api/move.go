package api

import (
	"context"
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// move moves a record to another space. The caller needs the right to write to both.
func (s *Server) move(c *call) error {
	q, err := s.question(c, atVersion)
	if err != nil {
		return err
	}
	var in model.Move
	if err := c.decode(&in); err != nil {
		return err
	}
	if err := wire.CheckSpace(in.To); err != nil {
		return model.BadRequest.With("to must name the space that the record moves to: %v", err)
	} else if in.To == q.Space {
		return model.BadRequest.With("the record would move to the space that it is in")
	}
	for _, name := range []string{q.Space, in.To} {
		if !c.grant.CanWrite(name) {
			problem := model.Forbidden.With("a move needs a token that may write to both spaces, and this does not allow %s", name)
			s.audit(signedIn, c, problem)
			return problem
		}
	}
	found, err := askSpace(s, c, reads.Movable, q)
	if err != nil {
		return err
	}
	c.w.Header().Del(model.CursorHeader) // it is from before the move
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	done, err := s.Shards.Move(ctx, routing.Move{
		From: q.Space, To: in.To, Record: found.Body, Seen: found.Head.Position, Key: c.query.Get("key"), CutOff: in.CutOff,
		Caller: decide.Caller{Subject: c.grant.Subject, Claims: c.grant.Claims, Admin: c.grant.Exempt()},
	}, c.tab.Account)
	if refusal, ok := errors.AsType[*lens.Error](err); ok && refusal.Code == lens.RuleRefused {
		return model.RuleRefused.With("%s", refusal.Reason)
	} else if ok {
		return model.RuleUndecided.With("%s", refusal.Reason)
	}
	for cause, kind := range moveProblems {
		if errors.Is(err, cause) {
			return kind.With("%s %.80q cannot move to %s: %v", q.Collection, q.ID, in.To, err)
		}
	}
	if err != nil {
		return err
	}
	cursor := func(name string, position uint64) model.Cursor {
		answer, err := routing.AskAbout(ctx, s.Shards, name, reads.CursorAt, reads.Question{Space: name, After: position, Epoch: q.Epoch})
		if err != nil || answer.Problem != nil { // the record has moved all the same
			return model.Cursor{Position: position, Epoch: q.Epoch}
		}
		return *answer.Body
	}
	return c.reply(model.Moved{From: q.Space, To: in.To, Left: cursor(q.Space, done.Left), Arrived: cursor(in.To, done.Arrived), CutOff: in.CutOff})
}

var moveProblems = map[error]model.Kind{
	routing.ErrNoRecord: model.NoRecord, routing.ErrHasParent: model.Refused, routing.ErrIDTaken: model.IDTaken,
	routing.ErrTooLarge: model.TooLarge, routing.ErrOverQuota: model.Refused,
}

// holdMoves holds moves back for a few seconds, so that a backup can catch up with them.
func (s *Server) holdMoves(c *call) error {
	var in model.Hold
	if err := c.decode(&in); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	if err := s.Shards.HoldMoves(ctx, in.Hold); err != nil {
		return err
	}
	return c.reply(in)
}
