package space

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnAdditionThatComesAfterItsRemovalIsAConflict(t *testing.T) {
	const set, text = "type: array, of: string, merge: set", "type: string, merge: text"
	type write struct {
		by       Writer
		from, to any
	}
	of := func(members ...any) []any { return append([]any{}, members...) }
	many := func(stem string) (members []any) {
		for i := range maxRemovedPieces + 1 {
			members = append(members, fmt.Sprint(stem, i))
		}
		return members
	}
	cy, di := Writer{"cy", "tablet-c", 1 << 41}, Writer{"di", "tablet-d", 1 << 42}
	for name, c := range map[string]struct {
		field     string
		start     any
		writes    []write
		want      any
		isClashed bool
	}{
		"a member":                     {set, of(), []write{{van, of("gas"), of()}, {cy, of(), of("gas")}}, of("gas"), true},
		"a word":                       {text, "Pump", []write{{van, "Pump leaks", "Pump"}, {cy, "Pump", "Pump leaks"}}, "Pump leaks", true},
		"after a third writer":         {set, of(), []write{{van, of("gas"), of()}, {di, of(), of("oil")}, {cy, of(), of("gas")}}, of("oil", "gas"), true},
		"after its author's own write": {set, of(), []write{{van, of("gas"), of()}, {cy, of(), of("oil")}, {cy, of("oil"), of("oil", "gas")}}, of("oil", "gas"), true},
		"too many to mark":             {set, of(), []write{{van, many("m"), of()}, {cy, of(), of("m7")}}, of("m7"), true},
		"too many to look for":         {set, of(), []write{{van, of("m7"), of()}, {cy, of(), many("m")}}, many("m"), true},
		"another member":               {set, of(), []write{{van, of("gas"), of()}, {cy, of(), of("oil")}}, of("oil"), false},
		"by the same device":           {set, of("gas"), []write{{van, of("gas"), of()}, {di, of("gas"), of("gas", "oil")}, {van, of(), of("gas")}}, of("oil", "gas"), false},
	} {
		for _, way := range []string{"at home", "in two versions", "after a move", "across a move"} {
			t.Run(name+" "+way, func(t *testing.T) {
				y := startYardOf(t, "{create: inspections, fields: {f: {"+c.field+"}}}", "{rename: inspections.f, to: g}")
				y.gets("", office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": c.start})))
				for _, w := range []Writer{van, cy, di} { // so that their edits follow the record
					y.gets("", w, crew, y.edit(crew, op("create", "inspections", w.Author, nil)))
				}
				y.gets("", office, otherCrew, y.edit(otherCrew, op("create", "inspections", "first", nil))) // so that no seen is 0 there
				home := crew
				for i, w := range c.writes {
					if way == "after a move" && i == 0 || way == "across a move" && i == len(c.writes)-1 {
						home = otherCrew
						y.tour("j", crew, home)
					}
					version, field := uint32(1), "f"
					if way == "in two versions" && w.by == van {
						version, field = 2, "g"
					}
					named := change("j", map[string]any{field: w.to})
					named.Base = map[string]any{field: w.from}
					edit := wire.Edit{Ops: lens.AfterRestore(must.Get(y.translator.Load().Resolve(version, []lens.NamedOp{named})))}
					y.sent[yardWriter{w.by, crew}]++
					run := Run{Space: crew, Seq: y.sent[yardWriter{w.by, crew}], Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}
					if outcome := y.follow(batchOf(w.by, run)); outcome.Status != wire.Decided || len(outcome.Rejections) > 0 {
						t.Fatalf("got %+v", outcome)
					}
				}
				y.view(home, func(v *View) {
					doc, _ := y.translator.Load().Get(1, "inspections", "j", v)
					told := y.translator.Load().Unmerged(slices.Collect(v.Conflicts(0))...)
					if fmt.Sprint(doc["f"]) != fmt.Sprint(c.want) || c.isClashed != (len(told) > 0) {
						t.Errorf("the field is %v, with %d conflicts", doc["f"], len(told))
					}
				})
			})
		}
	}
}
