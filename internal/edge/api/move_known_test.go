package api_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

// The SDK of release 0.2 orders a formula's children by birth alone, so at a tie it can disagree with the server.
func TestAMoveMakesNoTieOfBirths(t *testing.T) {
	t.Parallel()
	s, spaces := start(t, func(*node.Config) {}), crews(t)
	s.desk("ana", spaces[0]).send(1, create("moved", `{"title": "Pump"}`))
	s.desk("bo", spaces[1]).send(1, create("staying", `{"title": "Valve"}`))
	s.move("moved", spaces[0], spaces[1]).has(`{}`)
	table, isTied := s.node.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, false
	must.Do(t, s.node.Leader.Do(t.Context(), s.node.Shards.Of(spaces[1]), spaces[1], func(tx *lead.Tx) error {
		isTied = tx.Record(table, "moved").Born == tx.Record(table, "staying").Born
		return nil
	}))
	if isTied {
		must.KnownBug(t, "two records of one space have the same birth")
	}
}
