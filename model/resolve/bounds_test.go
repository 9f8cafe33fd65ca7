package resolve_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

func TestAllWhoAddedAMemberAreToldOfItsLossUpToABound(t *testing.T) {
	for adders, told := range map[uint64]int{100: 99, 1100: 1023} {
		h := newHotRecord("tags", []any{})
		write := func(writer uint64, base, v []any) {
			h.apply(h.edit(writer, lens.Write{Set: lens.Set{Slot: h.table.Field("tags").Slot, Value: raw(v)}, Base: value.MakeDiff(raw(base), raw(v))}))
		}
		for writer := range adders {
			write(2+writer, []any{}, []any{"gas"})
		}
		write(adders+1, []any{"gas"}, []any{})
		if got := len(h.record.Conflicts); got != told {
			t.Errorf("the last adder has %d conflicts with the others", got)
		}
	}
}

func TestAFieldKeepsFewCellsWhenEachDependsOnTheLast(t *testing.T) {
	server := story.NewSpace(translator(`{create: c, fields: {a: string, b: string}}`,
		`{merge: c, from: [a, b], into: w, separator: ","}`, `{split: c.w, into: [c, d], separator: " "}`))
	d := server.NewDevice("ana")
	must.Get(d.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: map[string]any{"a": "p q", "b": "r s"}}}, false))
	for i := range 40 {
		must.Get(d.Edit(1, update("c", "r", map[string]any{"a": fmt.Sprint("p q", i)}), false))
		must.Get(d.Edit(3, update("c", "r", map[string]any{"c": fmt.Sprint("p", i)}), false))
		d.Sync()
	}
	table := server.Keys()[0].Table
	if cells := server.Translator().Prune(table, slices.Clone(server.Record(table, "r").Cells)); len(cells) > 16 {
		t.Errorf("the field has %d cells", len(cells))
	}
}
