package resolve_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A crowd is writers who each add the same member to a set, unseen by the others.
type crowd struct {
	*hotRecord
	writers uint64
}

func (c *crowd) write(subject string, isProgram bool, base, v []any) {
	c.writers++
	e := c.edit(1+c.writers, lens.Write{Set: lens.Set{Slot: c.table.Field("tags").Slot, Value: raw(v)}, Base: value.MakeDiff(raw(base), raw(v))})
	e.Stamp.Subject, e.Ops[0].Program = subject, isProgram
	c.apply(e)
}

func (c *crowd) add(count int, subject string, isProgram bool) {
	for range count {
		c.write(subject, isProgram, []any{}, []any{"gas"})
	}
}

// losers removes the member, and counts the conflicts of each subject.
func (c *crowd) losers() map[string]int {
	c.write("bo", false, []any{"gas"}, []any{})
	told := map[string]int{}
	for _, conflict := range c.record.Conflicts {
		told[conflict.Lost.Subject]++
	}
	return told
}

func TestEveryDeviceThatAddedAMemberIsToldOfItsLoss(t *testing.T) {
	for _, devices := range []int{100, 1100} {
		c := crowd{hotRecord: newHotRecord("tags", []any{})}
		c.add(devices, "crew", false)
		if told := c.losers(); told["crew"] != devices {
			t.Errorf("of %d devices, these are told: %v", devices, told)
		}
	}
}

func TestAProgramWithEverNewNamesDisplacesOnlyItself(t *testing.T) {
	c := crowd{hotRecord: newHotRecord("tags", []any{})}
	c.add(1, "ana", false)
	c.add(1, "depot", true)
	c.add(1, "office", false)
	c.add(1100, "office", true)
	if told := c.losers(); !maps.Equal(told, map[string]int{"ana": 1, "depot": 1, "office": 1022}) {
		t.Errorf("these are told: %v", told)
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
