package api_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The backup has a move that the new space has accepted, and that the old one has yet to finish.
func TestARestoreNeverShowsARecordInTheSpaceThatItWasLeaving(t *testing.T) {
	t.Parallel()
	const from, to = "north:crew", "south:crew"
	old, restored := start(t), start(t, func(c *node.Config) { c.Migrations = nil })
	ctx, dir, quiet := t.Context(), t.TempDir(), func(backup.Progress) {}
	in := func(space string, work func(*lead.Tx)) {
		must.Do(t, old.node.Leader.Do(ctx, old.node.Shards.Of(space), space, func(tx *lead.Tx) error { work(tx); return nil }))
	}
	old.desk("ana", from).send(1, create("x", `{"title": "Pump"}`))
	key := lens.Key{Table: old.node.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "x"}
	var parcel *move.Parcel
	in(from, func(tx *lead.Tx) { parcel, _ = move.Freeze(tx, move.Move{To: to}, []lens.Address{{Key: key}}) })
	in(to, func(tx *lead.Tx) { move.Accept(tx, must.Get(move.DecodeParcel(parcel.Encode())), move.None) })
	must.Get(backup.Take(ctx, old.client(), dir, quiet))

	must.Do(t, must.Get(backup.Open(dir)).Restore(ctx, restored.client(), quiet))
	for space, want := range map[string]int{from: 0, to: 1} {
		if jobs := must.Get(restored.client().AllRecords(ctx, space, "inspections", 1)); len(jobs) != want {
			t.Errorf("%s has %v", space, jobs)
		}
	}
	// A read waits only while the record is frozen, so nothing may come between the freeze and the departure.
	for _, entry := range must.Get(restored.client().Log(ctx, from, 0)).Edits[1:] {
		if len(entry.Ops) > 0 && entry.Position != parcel.Number+1 {
			t.Errorf("the record was frozen at %d, and left at %d", parcel.Number, entry.Position)
		}
	}
}
