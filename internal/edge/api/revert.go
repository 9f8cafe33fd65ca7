package api

import (
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
)

// planRevert answers with the edits that would undo a subject's work. It changes nothing.
func (s *Server) planRevert(c *call) error {
	q, err := s.question(c, 0)
	if err != nil {
		return err
	}
	q.Revert = new(model.Revert)
	if err := c.decode(q.Revert); err != nil {
		return err
	} else if err := q.Revert.Check(); err != nil {
		return err
	}
	q.AfterKey = q.Revert.After
	answer, err := askSpace(s, c, reads.RevertPlan, q)
	if err != nil {
		return err
	}
	return c.reply(answer.Body)
}
