package machine_test

import (
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The whole node waits while a large slice is copied into a larger one (P17).
func TestARecordWithALongTailIsReadWithoutCopyingItAgainAndAgain(t *testing.T) {
	const edits = 16
	w, f := newWorld(t, 1, shardtest.Config{}), fernhollow()
	op := lens.Op{Create: true, Writes: []lens.Write{{Set: lens.Set{Slot: f.texts[0], Value: text("t")}}}}
	op.Key = lens.Key{Table: f.inspections, ID: "a"}
	body := string((&wire.Edit{Ops: slices.Repeat([]lens.Op{op}, lens.MaxOps)}).Append(nil))
	w.Do(w.name, func(tx *lead.Tx) {
		tx.Append(&wire.Change{
			Position: 1, Epoch: shardtest.FirstEpoch, Time: 1, Author: "ana", Writer: 9, Seq: 1, Version: 1,
			Edits: wire.MakeEdits(slices.Repeat([]string{body}, edits)...),
		})
	})
	w.View(w.name, func(v *space.View) {
		var before, after runtime.MemStats
		v.Record(op.Table, op.ID) // which indexes the tail
		runtime.ReadMemStats(&before)
		record := v.Record(op.Table, op.ID)
		runtime.ReadMemStats(&after)
		if each := (after.TotalAlloc - before.TotalAlloc) / (edits * lens.MaxOps); record == nil || each > 3*uint64(unsafe.Sizeof(lens.Cell{})) {
			t.Errorf("it takes %d bytes for each op to read %+v", each, record)
		}
	})
}
