package lens_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Launch 1 of a tablet writes a job as its edit 8 to one space, and the job moves. A copy of that tablet, as launch 2,
// then overwrites it. Only an op that was made in the job's first space can have been following that edit.
func TestAnOpFollowsOnlyTheEditsOfItsOwnSpace(t *testing.T) {
	translator := must.Get(lens.New(must.Get(migration.Catalog("../../examples/fernhollow/migrations/001-initial.yaml"))))
	write := func(op string) []lens.Op {
		return must.Get(translator.Resolve(1, []lens.NamedOp{{Op: op, Collection: "inspections", ID: "x", Set: map[string]any{"title": op}}}))
	}
	for _, c := range []struct {
		way       []string
		madeIn    string
		conflicts int
	}{
		{[]string{"a:a", "b:b"}, "a:a", 0}, {[]string{"a:a", "b:b"}, "b:b", 1},
		{[]string{"a:a", "b:b", "a:a"}, "a:a", 0}, {[]string{"a:a", "b:b", "a:a"}, "b:b", 1},
		{[]string{"b:b", "a:a", "c:c"}, "a:a", 1}, {[]string{"a:a", "b:b", "c:c"}, "b:b", 1},
	} {
		arrival, from := lens.Op{Kind: lens.Arrive, Carried: new(lens.Carried)}, lens.Origin{Stamp: lens.Stamp{Position: 5, Version: 1, Launch: 1, Seq: 8}}
		translator.Apply(&arrival.Carried.Record, &write("create")[0], 0, &from, nil)
		for i := range c.way[1:] {
			translator.Renumber([]lens.Op{arrival}, c.way[i], c.way[i+1], 100)
		}
		op := write("update")[0]
		op.Follows = lens.MakeFollows(lens.Followed{Launch: 1, Seq: 20}).Retag(c.madeIn, c.way[len(c.way)-1])
		from.Position, from.Launch = 200, 2
		if found := translator.Apply(&arrival.Carried.Record, &op, 0, &from, nil); len(found) != c.conflicts {
			t.Errorf("%+v: there are %d conflicts", c, len(found))
		}
	}
}

// A tablet holds a ticket in its old space and in its new one, and adds a part through each. The array has no rule, so the
// two writes merge only by the list that it has since become, and only if the second is known not to have seen the first.
func TestAWriteThroughOneCopyDoesNotReplaceOneThroughAnother(t *testing.T) {
	translator := must.Get(lens.New(must.Get(migration.Catalog("../../lab/audit/second/migrations"))))
	state, skus := lens.NewState(translator), func(names ...string) map[string]any {
		parts := []any{}
		for _, name := range names {
			parts = append(parts, map[string]any{"sku": name})
		}
		return map[string]any{"parts": parts}
	}
	created := skus("first")
	created["title"] = "ticket"
	for i, edit := range []struct {
		op        string
		set, base map[string]any
		sentTo    string
	}{
		{"create", created, nil, "new:crew"},
		{"update", skus("first", "old"), skus("first"), "old:crew"},
		{"update", skus("first", "new"), skus("first"), "new:crew"},
	} {
		ops := must.Get(translator.Resolve(3, []lens.NamedOp{{Op: edit.op, Collection: "tickets", ID: "x", Set: edit.set, Base: edit.base}}))
		stamp := lens.Stamp{Position: uint64(i + 1), Version: 3, Launch: 1, Seq: lens.Retag(1, uint64(i+1), edit.sentTo, "new:crew")}
		state.Apply(ops, &lens.Origin{Stamp: stamp, Seen: uint64(min(i, 1)), Revision: 4})
	}
	if got, _ := state.Get(3, "tickets", "x"); len(got["parts"].([]any)) != 3 {
		t.Errorf("the parts are %v", got["parts"])
	}

	// A write that has lost its base cannot merge, and so must be a conflict, through whichever copy it was made.
	for _, sentTo := range []string{"old:crew", "new:crew"} {
		ops := must.Get(translator.Resolve(3, []lens.NamedOp{{Op: "update", Collection: "tickets", ID: "x", Set: skus("last")}}))
		from := lens.Origin{Stamp: lens.Stamp{Position: 4, Version: 3, Launch: 1, Seq: lens.Retag(1, 4, sentTo, "new:crew")}, Seen: 1, Revision: 4}
		if found := translator.Apply(state.Record(ops[0].Table, "x").Clone(), &ops[0], 0, &from, nil); len(found) == 0 {
			t.Errorf("a write through %s has quietly replaced one through the other copy", sentTo)
		}
	}
}

// Some items stand where their creates put them, and others have been placed at or between those positions.
func TestAMoveKeepsTheOrderOfAList(t *testing.T) {
	translator := must.Get(lens.New(must.Get(migration.Catalog("../../examples/fernhollow/migrations/001-initial.yaml"))))
	order := translator.Catalog().Version(1).Table("inspections.photos").List.Order
	at := func(position, index uint64) uint64 { return position*lens.MaxOps + index }
	items := []struct {
		born uint64
		key  string
	}{
		{at(900, 0), "a0"}, {at(700, 1), ""}, {at(900, 1), lens.BornKey(at(700, 1)) + "V"}, {at(700, 2), ""},
		{at(900, 2), lens.BornKey(at(700, lens.MaxOps-1))}, {at(900, 3), lens.BornKey(at(750, 0))},
		{at(900, 4), lens.BornKey(at(760, 0))}, {at(800, 0), ""}, {at(900, 5), "z"},
	}
	var arrivals []lens.Op
	for _, item := range items {
		record := lens.Record{Born: item.born}
		if item.key != "" {
			record.Cells = []lens.Cell{{Stamp: lens.Stamp{Position: 900}, Set: lens.Set{Slot: order, Value: must.Get(value.Encode(item.key))}}}
		}
		arrivals = append(arrivals, lens.Op{Kind: lens.Arrive, Carried: &lens.Carried{Record: record}})
	}
	translator.Renumber(arrivals, "a:a", "b:b", 10)
	for i := range arrivals[1:] {
		if a, b := arrivals[i].Carried.Position(order), arrivals[i+1].Carried.Position(order); a >= b {
			t.Errorf("item %d is at %q, and the next at %q", i, a, b)
		}
	}
}

// Ana, Cy and Di each add a word and a member, unaware of each other. The record then moves twice, to spaces with shorter and longer logs.
// Bo, who is told what he would have been told at home, then takes back a rejected addition of Ana's word, or deletes the record.
func TestAMoveKeepsWhoAddedWhat(t *testing.T) {
	c := newCrew(map[string]any{"notes": "Pump.", "tags": []any{"old"}},
		"{create: c, fields: {notes: {type: string, merge: text}, tags: {type: array, of: string, merge: set}}}")
	for _, t := range []*tablet{c.tablet("ana", 1), c.tablet("cy", 1), c.tablet("di", 1)} {
		c.position += 100
		c.write(t, "update", map[string]any{"notes": "Pump. " + t.name, "tags": []any{"old", t.name}})
	}
	table := c.Translator().Catalog().Version(1).Tables[0].Slot
	undo := lens.NamedOp{Op: "update", Set: map[string]any{"notes": "Pump.", "tags": []any{"old"}}, Base: map[string]any{"notes": "Pump. ana", "tags": []any{"old", "ana"}}}
	for _, story := range []struct {
		op   lens.NamedOp
		seen uint64
		want string
	}{{undo, 101, "[ana ana]"}, {undo, 102, "[]"}, {lens.NamedOp{Op: "delete"}, 101, "[ana cy di]"}, {lens.NamedOp{Op: "delete"}, 102, "[cy di]"}} {
		for _, bases := range [][]uint64{nil, {5}, {5, 9000}} {
			arrival, seen := lens.Op{Kind: lens.Arrive, Carried: &lens.Carried{Record: *c.record().Clone()}}, story.seen
			for i, base := range bases {
				n := c.Translator().Renumber([]lens.Op{arrival}, fmt.Sprint("a:", i), fmt.Sprint("a:", i+1), base)
				seen = n.Position(seen)
			}
			s, moved := lens.NewState(c.Translator()), new(lens.Record)
			if err := wire.DecodeRecord(string(wire.AppendRecord(nil, &arrival.Carried.Record)), moved); err != nil {
				t.Fatal(err)
			}
			s.Put(table, "r", moved)
			story.op.Collection, story.op.ID = "c", "r"
			from := &lens.Origin{Seen: seen, Revision: 1, Stamp: lens.Stamp{Position: 10_000, Version: 1, Author: "bo", Launch: 1}}
			var told []string
			for _, conflict := range must.Get(s.Edit(must.Get(c.Translator().Resolve(1, []lens.NamedOp{story.op})), from)) {
				for loss := range c.Translator().Expand(conflict, s) {
					told = append(told, loss.Lost.Author)
				}
			}
			if fmt.Sprint(told) != story.want {
				t.Errorf("after moves to %v, an %s that saw %d tells %v, and not %s", bases, story.op.Op, story.seen, told, story.want)
			}
		}
	}
}

// A deleter makes a refused edit again where the record is now. The cursor of that edit's device is a position in the old space.
func TestAMoveTakesTheCursorFromRefusedWork(t *testing.T) {
	translator := must.Get(lens.New(must.Get(migration.Catalog("../../examples/fernhollow/migrations/001-initial.yaml"))))
	ticket := lens.Followed{Launch: 7}
	work := []lens.Op{{Kind: lens.Update, Follows: lens.MakeFollows(ticket, lens.AtCursor(900))}}
	carried := &lens.Carried{Conflicts: []lens.Conflict{{Kind: lens.Refusal, Work: work}}}
	translator.Renumber([]lens.Op{{Kind: lens.Arrive, Carried: carried}}, "a:a", "b:b", 5)
	if op := carried.Conflicts[0].Work[0]; op.Follows != lens.MakeFollows(ticket) {
		t.Errorf("the work follows %q, and has the cursor %d", op.Follows, op.Cursor())
	}
}
