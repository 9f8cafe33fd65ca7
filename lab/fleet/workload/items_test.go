package workload

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

const national = "../../scenarios/national.yaml"

func TestEachVersionEditsOneItemOfWhatItShows(t *testing.T) {
	m := must.Get(modelOf(national, "data.crew_records=5", "edits={items: 1, create: 0, delete: 0}"))
	server, memory, e := seeded(t, m), NewMemory(m, story.SpaceName, m.SeedEdits(), nil), NewEditor()
	for _, version := range []uint32{1, 4, 3, 5} {
		hand, did := Hand{Model: m, Gone: neverGone, Memory: memory}, map[[3]bool]bool{}
		hand.Launch(version, uint64(version)+1)
		for seq := range 200 {
			hand.See(server.Head(), func(uint64) int { return seq })
			edit := &pending.Edit{Writer: hand.last.Writer, Seq: uint64(seq + 1), Version: version, Ops: copyOf(e.Next(&hand))}
			op := edit.Ops[0]
			w, s := op.Writes[0], m.translator.Slot(op.Writes[0].Slot)
			base, shown := w.Base.Apply(w.Value), m.translator.FoldField(s, server.Public.Record(op.Table, op.ID).Cells)[s.Index].Value
			changes := items.Cut(s.Def.Type, base.Decode(), w.Value.Decode())
			if base != encode(shown) || len(changes) == 0 || len(changes) > 1 && w.Items == nil || version >= 4 && w.Items != nil {
				t.Fatalf("version %d showed %v, and wrote %s", version, shown, spell(&op))
			} else if v := server.Submit(fmt.Sprint(version), edit, ""); v.Code != "" {
				t.Fatal(v.Reason)
			}
			did[[3]bool{changes[0].Old == nil, changes[0].New == nil, changes[0].Reordered}] = true
			must.Do(t, memory.Advance(&server.Log[len(server.Log)-1].Change))
		}
		if len(did) != 4 {
			t.Errorf("version %d did not add, remove, reorder and change items: %v", version, did)
		}
	}
}
