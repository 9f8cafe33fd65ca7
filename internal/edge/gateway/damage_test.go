package gateway_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestADeviceWaitsIfItsShardCannotReadARow(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 1))
	d.push(run(crew, 1, 1, create("a", "Pump")))
	must.Do(t, s.Leader.Do(t.Context(), s.Shards.Of(crew), crew, func(tx *lead.Tx) error {
		for row := range tx.Rows(decide.WriterRows, "", "") {
			tx.Put(decide.WriterRows, row, "\xff")
		}
		return nil
	}))
	d.send(pushOf(run(crew, 2, 1, create("b", "Pump"))))
	if verdicts := await[*wire.Verdicts](d); verdicts.Wait == 0 {
		t.Errorf("the answer is %+v", verdicts)
	}
}
