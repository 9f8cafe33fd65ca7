package gateway_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The other space may have acknowledged an edit to the record by now, so a device that has synced must not show it here (P2).
func TestASyncWaitsForAMoveThatIsUnderWay(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 5))
	d.push(run(crew, 1, 1, create("a", "moving")))
	record := lens.Address{Key: lens.Key{Table: s.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "a"}}
	must.Do(t, s.Leader.Do(t.Context(), s.Shards.Of(crew), crew, func(tx *lead.Tx) error { // the leader finishes it in its own time
		move.Freeze(tx, move.Move{To: "south:crew-1"}, []lens.Address{record})
		return nil
	}))
	d.send(&wire.Follow{Space: crew}, &wire.Sync{ID: 1})
	if await[*wire.Synced](d); d.cursors[crew] != 3 {
		t.Errorf("the device has synced at position %d, before the record has left", d.cursors[crew])
	}
}
