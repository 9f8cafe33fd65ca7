package api

import (
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
)

var followingGate = cluster.Gate{Name: "a revert that follows moving records", Protocol: 22}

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
	if s.Cluster.Require(followingGate) != nil { // a caller that is given no departures names no record
		q.Revert.LeftAfter = nil
	}
	q.AfterKey = q.Revert.After
	answer, err := askSpace(s, c, reads.RevertPlan, q)
	if err != nil {
		return err
	}
	return c.reply(answer.Body)
}
