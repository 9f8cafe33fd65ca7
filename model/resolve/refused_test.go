package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func TestATextOnTopOfARefusedOneIsInDoubtUnlessItCorrectsThat(t *testing.T) {
	for _, c := range []struct {
		field                string
		first, refused, next any
		conflicts            int
	}{
		{"text", "open", "open approved", "open approved today", 1},
		{"text", "0113 496 0000", "020 7946 095", "020 7946 0958", 0},
		{"text", nil, "Leak", "Leak at the valve", 0},
		{"n", 10, 500, 501, 0},
		{"n", 10, 2100, 1200, 0},
		{"n", nil, 2100, 1200, 0},
	} {
		server := story.NewSpace(translator("{create: c, fields: {text: string, n: int}}"))
		must.Get(server.NewDevice("office").Post(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{c.field: c.first}}}))
		ana := server.NewDevice("ana")
		refused := must.Get(ana.Edit(1, update("c", "r", values{c.field: c.refused}), false))
		must.Get(ana.Edit(1, update("c", "r", values{c.field: c.next}), false))
		ana.Send(refused, lens.RuleRefused)
		ana.Sync()
		if got := len(server.Record(server.Keys()[0].Table, "r").Conflicts); got != c.conflicts {
			t.Errorf("%v, a refused %v and then %v have %d conflicts", c.first, c.refused, c.next, got)
		}
	}
}
