package api

import (
	"context"
	"errors"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// quarantine sets a space aside, or releases it.
func (s *Server) quarantine(c *call) error {
	space, err := c.space()
	if err != nil {
		return err
	}
	in := model.Quarantine{Quarantined: true}
	if err := c.decode(&in); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	if err := s.Shards.QuarantineOnce(ctx, space, in.Quarantined, c.r.Header.Get(model.CommandHeader)); err != nil {
		return err
	}
	s.Logger.Info("an operator changed a quarantine", "space", space, "quarantined", in.Quarantined, "by", c.grant.Subject)
	return c.reply(in)
}

// reapply has a rejected edit decided again. Each of its ops counts only once, so the request is safe to send again.
func (s *Server) reapply(c *call) error {
	q, err := s.question(c, 0)
	if err != nil {
		return err
	}
	if q.After, err = strconv.ParseUint(c.r.PathValue("position"), 10, 53); err != nil {
		return model.BadRequest.With("a position is a whole number")
	}
	var in model.Reapply
	if err := c.decode(&in); err != nil {
		return err
	}
	for hasSubmitted := false; ; hasSubmitted = true {
		answer, err := askSpace(s, c, reads.Reapplication, q)
		if err != nil {
			return err
		} else if answer.Body.Reapplied != 0 && (hasSubmitted || !answer.Body.IsInDoubt) {
			return c.reply(model.Reapplied{Position: answer.Body.Reapplied})
		}
		if err := s.submitAgain(c, &q, &answer, in.Restore); err != nil && !errors.Is(err, routing.ErrNotKept) {
			return err
		}
	}
}

func (s *Server) submitAgain(c *call, q *reads.Question, answer *reads.Answer[reads.Again], restore bool) error {
	again := &answer.Body
	if !again.IsPossible {
		return model.Refused.With("the edit can never be applied as it is: %s; write a corrected one", again.Reason)
	}
	var restores []lens.Op
	for i := 0; restore && i < len(again.Restores); i++ {
		restores = append(restores, lens.Op{
			Address: again.Restores[i], Seen: lens.Sight{Cursor: lens.Cursor{Epoch: q.Epoch, Position: answer.Head.Position}},
			Writes: []lens.Write{{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.False}, Base: value.MakeDiff(lens.True, lens.False)}},
		})
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	verdict, err := s.Shards.Reapply(ctx, q.Space, q.After, c.grant.Claims, restores...)
	s.Logger.Info("an operator asked to apply a rejected edit", "space", q.Space, "position", q.After, "by", c.grant.Subject, "error", err)
	if err == nil && verdict.Code != "" {
		return model.Refused.With("the edit was rejected again: %s", verdict.Reason)
	}
	return err
}
