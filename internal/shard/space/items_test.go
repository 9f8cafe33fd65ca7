package space

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A depot is a yard whose inspections a, b and c have parts, which version 2 shows as a collection.
type depot struct{ *yard }

var ana, bo = Writer{"ana", "ana's tablet", 1 << 44}, Writer{"bo", "bo's tablet", 1 << 43}

func part(id, note string) any { return map[string]any{"id": id, "note": note} }

func startDepot(t *testing.T, parts ...any) depot {
	d := depot{startYardOf(t, "{create: inspections, fields: {parts: {type: array, of: {id: string, note: string}}}}", "{extract: inspections.parts, into: parts, parent: job}")}
	d.send(office, crew, d.edit(crew, op("create", "inspections", "a", map[string]any{"parts": parts}), op("create", "inspections", "b", nil), op("create", "inspections", "c", nil)))
	return d
}

// lowered makes an edit of version 2 from all that the space now has.
func (d depot) lowered(named ...lens.NamedOp) (edit wire.Edit) {
	d.view(crew, func(v *View) {
		state, table := lens.NewState(d.translator.Load()), d.inspection("").Table
		for id, record := range v.Scan(table, "") {
			state.Put(table, id, record)
		}
		edit = wire.Edit{Seen: v.head, Ops: must.Get(d.translator.Load().ResolveIn(2, named, state, true))}
		d.check(edit.Decode(string(edit.Append(nil)))) // so that it shares no memory with the read
	})
	return edit
}

func (d depot) sendNew(w Writer, edit wire.Edit) lens.Code {
	d.sent[yardWriter{w, crew}]++
	run := Run{Space: crew, Seq: d.sent[yardWriter{w, crew}], Version: 2, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	return append(d.follow(batchOf(w, run)).Rejections, wire.Rejection{})[0].Code
}

func moving(id, to string) lens.NamedOp { return op("update", "parts", id, map[string]any{"job": to}) }

func replacing(was []any, is ...any) lens.NamedOp {
	named := change("a", map[string]any{"parts": append([]any{}, is...)})
	named.Base = map[string]any{"parts": was}
	return named
}

// An old app changes a part, and receives its move before the verdict. So it shows the part in both records.
func TestAnItemThatADeviceShowsTwiceStaysOne(t *testing.T) {
	for want, next := range map[string][]any{"second": {part("p", "second")}, "first": nil} {
		d := startDepot(t, part("p", ""))
		first := d.edit(crew, replacing([]any{part("p", "")}, part("p", "first")))
		d.sendNew(ana, d.lowered(moving("p", "b")))
		second := onTopOf(1, d.edit(crew, replacing([]any{part("p", "first")}, next...)))
		d.gets("", van, crew, first)
		d.gets("", van, crew, second)
		d.holds(crew, "a", "parts", "[]")
		d.holds(crew, "b", "parts", "[map[id:p note:"+want+"]]")
	}
}

// What a replica notes of a move must not depend on whether it read the records from a page or from the log.
func TestReplicasAgreeOnWhereAnItemHasGone(t *testing.T) {
	var rows [2]string
	for i := range rows {
		d := startDepot(t, part("p", strings.Repeat("worn ", 1000))) // so that its page is compressed
		late := d.lowered(moving("p", "c"))
		d.sendNew(ana, d.lowered(moving("p", "b")))
		d.sendNew(ana, d.lowered(moving("p", "a")))
		if i == 1 {
			d.sealAll()
			d.foldAll()
			d.crash()
		}
		d.sendNew(bo, late)
		d.view(crew, func(v *View) {
			for _, row := range v.reader.scan(v.key(kindItems), nil) {
				rows[i] += fmt.Sprintf("%q\n", row)
			}
		})
	}
	if rows[0] != rows[1] {
		t.Errorf("one replica has\n%sand another\n%s", rows[0], rows[1])
	}
}

// Two people move one part of a large array. To follow it takes more than an edit may hold.
func TestASecondMoveThatCannotBeFollowedIsRejected(t *testing.T) {
	d := startDepot(t, part("p", ""), part("q", strings.Repeat("q", wire.MaxEditBytes*2/3)))
	d.sendNew(ana, d.lowered(op("create", "parts", "r", map[string]any{"job": "b", "note": strings.Repeat("r", wire.MaxEditBytes/2)})))
	late := d.lowered(moving("p", "c"))
	d.sendNew(ana, d.lowered(op("delete", "parts", "q", nil)))
	d.sendNew(ana, d.lowered(moving("p", "b")))
	if code := d.sendNew(bo, late); code != lens.TooLarge {
		t.Errorf("the verdict is %q", code)
	}
	d.holds(crew, "c", "parts", "<nil>")
}

// A small edit names a moved part again and again, and each time a large array would be read.
func TestToFollowItemsTakesBoundedWork(t *testing.T) {
	d := startDepot(t, part("p", ""))
	seen := d.head()
	var many []any
	for i := range 4000 {
		many = append(many, part(fmt.Sprint(i), ""))
	}
	d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": many})))
	d.sendNew(ana, d.lowered(moving("p", "b")))
	edit := d.edit(crew, slices.Repeat([]lens.NamedOp{replacing([]any{part("p", "")}, part("p", "x"))}, 1000)...)
	d.view(crew, func(v *View) {
		from := &lens.Origin{Seen: seen, Revision: d.catalog().Revision(), Stamp: lens.Stamp{Position: v.head + 1, Version: 1}}
		space := oneDeparture{v, lens.Departure{Item: "p", To: "b", Position: v.head}}
		if _, _, ok := d.translator.Load().Relocate(edit.Ops, from, space); ok {
			t.Error("it went through a large array a thousand times")
		}
	})
}

type oneDeparture struct {
	*View
	fromA lens.Departure
}

func (o oneDeparture) Departures(_ schema.Slot, id string) []lens.Departure {
	if id != "a" {
		return nil
	}
	return []lens.Departure{o.fromA}
}

// The bound on that work is far from what a crew does, even in one edit.
func TestHundredsOfItemsMoveInOneEdit(t *testing.T) {
	var parts []any
	var moves []lens.NamedOp
	for i := range 200 {
		parts, moves = append(parts, part(fmt.Sprint(i), "")), append(moves, moving(fmt.Sprint(i), "b"))
	}
	d := startDepot(t, parts...)
	edit := d.lowered(moves...)
	d.sendNew(bo, d.lowered(moving("7", "c")))
	if code := d.sendNew(ana, edit); code != "" {
		t.Fatalf("the verdict is %q", code)
	}
	d.holds(crew, "c", "parts", "[]")
}

// The same, but the first change is rejected.
func TestAnItemThatARejectedEditShowsTwiceStaysOne(t *testing.T) {
	d := startDepot(t, part("p", ""))
	first := d.edit(crew, replacing([]any{part("p", "")}, part("p", "first")), change("none", nil))
	d.sendNew(ana, d.lowered(moving("p", "b")))
	second := onTopOf(1, d.edit(crew, replacing([]any{part("p", "first")}, part("p", "second"))))
	d.gets(lens.RecordMissing, van, crew, first)
	d.gets("", van, crew, second)
	d.holds(crew, "a", "parts", "[]")
	d.holds(crew, "b", "parts", "[map[id:p note:second]]")
}
