package api_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
)

func (s *server) historyIn(space string) answer {
	return s.get("/v1/spaces/" + space + "/records/inspections/x/history?version=1&departed=true")
}

func TestAMovedRecordsHistoryIsCalledTrimmedOnlyWhereItsEditsAreGone(t *testing.T) {
	t.Parallel()
	steps := withSteps(`{create: inspections, fields: {title: string}}, {create: jobs, fields: {place: string, notes: string}}`)
	s, spaces := start(t, steps, func(c *node.Config) { c.LogBytes = 1 }), crews(t)
	ana, bo := s.desk("ana", spaces[0]), s.desk("bo", spaces[1])
	ana.send(1, create("x", `{"title": "Pump"}`))
	bo.send(1, create("y", `{}`), update("y", `{"title": "Valve"}`))
	s.trimLog(spaces[1])
	s.tour("x", spaces[0], spaces[1]) // a log always keeps its last entry
	s.historyIn(spaces[1]).has(`{"complete": false}`).omits("trimmed")

	ana.send(1, create("z", `{}`))
	s.trimLog(spaces[0])
	s.historyIn(spaces[0]).has(`{"complete": false, "trimmed": true, "movedTo": "` + spaces[1] + `"}`)
}

func TestAFormerSpaceHasItsPartOfAHistoryOnceItsCopyHasExpired(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	s.desk("ana", spaces[0]).send(1, create("x", `{"title": "Pump"}`), update("x", `{"title": "Valve"}`))
	s.tour("x", spaces[0], spaces[1])
	must.Do(t, s.node.Leader.Do(t.Context(), s.node.Shards.Of(spaces[0]), spaces[0], func(tx *lead.Tx) error {
		move.Expire(tx, tx.Head(), move.MaxRecords)
		return nil
	}))
	s.historyIn(spaces[0]).has(`{"complete": false, "history": [{}, {"previous": {"title": "Pump"}}, {"movedTo": "` + spaces[1] + `"}]}`)
}
