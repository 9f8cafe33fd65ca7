package api

import (
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
)

var (
	importedGate = cluster.Gate{Name: "reading what imports have written", Protocol: 21}
	// An upsert reads its own bases before it sends an edit, so this also guards what it sends: see lens.Said and [model.Edit.Compared].
	ownBaseGate = cluster.Gate{Name: "reading what one subject's imports have written", Protocol: 22}
)

// imported tells an importer what imports have written to some records.
func (s *Server) imported(c *call) error {
	q, err := s.question(c, atVersion)
	if err != nil {
		return err
	}
	var in model.AskImported
	if err := c.decode(&in); err != nil {
		return err
	}
	gate := importedGate
	if in.Own {
		gate, q.Importer = ownBaseGate, &c.grant.Subject
	}
	if err := s.Cluster.Require(gate); err != nil {
		return refused(err)
	} else if len(in.IDs)+len(in.Marks) > model.MaxIDs {
		return model.TooLarge.With("a request may ask about %d ids", model.MaxIDs)
	}
	q.IDs, q.Marks = in.IDs, in.Marks
	answer, err := askSpace(s, c, reads.Imported, q)
	if err != nil {
		return err
	}
	return c.reply(answer.Body)
}
