package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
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
	if err := s.Shards.Quarantine(ctx, space, in.Quarantined); err != nil {
		return err
	}
	s.Logger.Info("an operator changed a quarantine", "space", space, "quarantined", in.Quarantined, "by", c.grant.Subject)
	return c.reply(in)
}

// reapply makes a new edit, under the admin's subject, with the content of a rejected one. The shard
// applies each only once, so the request is safe to send again.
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
	for {
		answer, err := askSpace(s, c, reads.Reapplication, q)
		if err != nil {
			return err
		}
		if answer.Body.Reapplied != 0 {
			return c.reply(model.Reapplied{Position: answer.Body.Reapplied})
		}
		if err := s.submitAgain(c, q.Space, &answer.Body, in.Restore); err != nil && !errors.Is(err, routing.ErrNotKept) {
			return err
		}
	}
}

// submitAgain keeps the cursor that the edit's author had seen, so that whatever it overwrites is a conflict.
func (s *Server) submitAgain(c *call, name string, again *reads.Again, restore bool) error {
	var edit wire.Edit
	if len(again.Body) == 0 || edit.Decode(wire.Freeze(again.Body)) != nil {
		return model.Refused.With("the edit can never be applied as it is: %s; write a corrected one", again.Reason)
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	if err := s.Shards.Learn(ctx, s.Shards.Of(name)); err != nil {
		return err
	}
	t := s.Shards.Translator()
	if edit.Ops = t.Again(edit.Ops, again.Version, again.Ticket); restore {
		edit.Ops = append(again.Restores, edit.Ops...)
	}
	catalog := t.Catalog()
	run := wire.Run{
		Space: name, Launch: 1 + rand.Uint64N(value.MaxSafeInt-1), Seq: 1, Version: again.Version,
		Fingerprint: catalog.Version(again.Version).Fingerprint, Edits: wire.MakeEdits(string(edit.Append(nil))),
	}
	outcomes, err := s.Shards.Submit(ctx, routing.Submission{
		Subject: c.grant.Subject, Author: space.Reapplier, Caller: catalog.Head(), Admin: true,
		Runs: []routing.Run{{Run: run, Again: again.Position}},
	})
	if err == nil && len(outcomes[0].Rejections) > 0 {
		return model.Refused.With("the edit was rejected again: %s", outcomes[0].Rejections[0].Reason)
	}
	return err
}
