package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Release 0.1 noted that Cy had added "safe", and not that he had cut "worn".
func TestRivalWordsAreAConflictAcrossTheUpgrade(t *testing.T) {
	server := story.NewSpace(translator("{create: c, fields: {notes: {type: string, merge: text}}}"))
	must.Get(server.NewDevice("office").Post(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{"notes": "Valve is worn"}}}))
	bo, cy := server.NewDevice("bo"), server.NewDevice("cy")
	added := must.Get(cy.Edit(1, update("c", "r", values{"notes": "Valve is safe"}), false)).Ops[0].Writes[0]
	cy.Sync()

	table, rest := server.Keys()[0].Table, lens.Set{Slot: added.Slot, Value: must.Get(value.Encode("Valve is"))}
	r := server.Record(table, "r")
	added.Base = value.MakeDiff(rest.Value, added.Value)
	server.Resolver().Attribute(table, r, []resolve.Attribution{{
		Slot: added.Slot, Undone: []lens.Cell{{Set: rest}}, Steps: []lens.Step{{Op: &lens.Op{Writes: []lens.Write{added}}, Stamp: r.Last(added.Slot).Stamp}},
	}})

	must.Get(bo.Edit(1, update("c", "r", values{"notes": "Valve is unsafe"}), false)).Ops[0].Provisional = true
	bo.Sync()
	if conflicts := server.Record(table, "r").Conflicts; len(conflicts) != 1 || conflicts[0].Lost.Author != "cy" {
		t.Errorf("the conflicts are %v", conflicts)
	}
}
