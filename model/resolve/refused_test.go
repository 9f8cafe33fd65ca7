package resolve_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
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

func TestATextOnTopOfHeldEditsIsInDoubtUntilAllAreApplied(t *testing.T) {
	for name, spell := range map[string]func(string) values{
		"a text":     func(text string) values { return values{"text": text} },
		"two texts":  func(text string) values { return values{"text": text, "title": text} },
		"in an item": func(text string) values { return values{"rows": []any{map[string]any{"k": "seal", "text": text}}} },
	} {
		server := story.NewSpace(translator("{create: c, fields: {text: string, title: string, rows: {type: array, of: {k: string, text: string}}}}"))
		must.Get(server.NewDevice("office").Post(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: spell("open")}}))
		ana := server.NewDevice("ana")
		save := func(text string) *pending.Edit { return must.Get(ana.Edit(1, update("c", "r", spell(text)), false)) }
		held := []*pending.Edit{save("open approved"), save("open approved twice")}
		save("open approved twice today")
		for _, e := range held {
			ana.Send(e, lens.RuleUndecided)
		}
		ana.Sync()
		count := func() int { return len(server.Record(server.Keys()[0].Table, "r").Conflicts) }
		open := []int{count()}
		for _, e := range held {
			server.Release("ana", e)
			open = append(open, count())
		}
		if doc, _ := server.Public.Get(1, "c", "r"); !slices.Equal(open, []int{1, 1, 0}) || !strings.Contains(fmt.Sprint(doc), "open approved twice today") {
			t.Errorf("%s: it has had %v conflicts, and reads %v", name, open, doc)
		}
	}
}
