package space

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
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

// Two people move one part, each to a large array. To follow it takes more than an edit may hold.
func TestASecondMoveThatCannotBeFollowedIsRejected(t *testing.T) {
	d := startDepot(t, part("p", ""))
	d.sendNew(ana, d.lowered(op("create", "parts", "q", map[string]any{"job": "c", "note": strings.Repeat("q", wire.MaxEditBytes*2/3)})))
	d.sendNew(ana, d.lowered(op("create", "parts", "r", map[string]any{"job": "b", "note": strings.Repeat("r", wire.MaxEditBytes/2)})))
	late := d.lowered(moving("p", "c"))
	d.sendNew(ana, d.lowered(op("delete", "parts", "q", nil)))
	d.sendNew(ana, d.lowered(moving("p", "b")))
	if code := d.sendNew(bo, late); code != lens.TooLarge {
		t.Errorf("the verdict is %q", code)
	}
	d.holds(crew, "c", "parts", "[]")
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
		if _, _, ok := d.translator.Load().ItemEdit(edit.Ops, from, space).Relocate(space); ok {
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

// numbered returns some parts, which have one note.
func numbered(n int, note string) (parts []any) {
	for i := range n {
		parts = append(parts, part(fmt.Sprint(i), note))
	}
	return parts
}

func movingAll(n int, to string) (moves []lens.NamedOp) {
	for i := range n {
		moves = append(moves, moving(fmt.Sprint(i), to))
	}
	return moves
}

// Each of these edits held its shard for seconds, and made 15 million allocations or more. One takes about 150 ns, with the work around it.
func TestNoEditOfMovedItemsHoldsItsShardForLong(t *testing.T) {
	const limit = 1_200_000
	changeP := replacing([]any{part("p", "")}, part("p", "x"))
	fillB := func(d depot, n int) {
		d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": numbered(n, "")})))
	}
	for name, prepare := range map[string]func(d depot) (send func()){
		"it names a moved part again and again": func(d depot) func() {
			edit := d.edit(crew, slices.Repeat([]lens.NamedOp{changeP}, 1000)...)
			fillB(d, 1000)
			d.sendNew(ana, d.lowered(moving("p", "b")))
			return func() { d.gets("", van, crew, edit) }
		},
		"its part has gone to a large array into which many small writes merge": func(d depot) func() {
			edit := d.edit(crew, changeP)
			var small []wire.Edit
			for i := range 100 {
				small = append(small, d.lowered(op("create", "parts", fmt.Sprint("n", i), map[string]any{"job": "b"})))
			}
			fillB(d, 4000)
			d.sendNew(ana, d.lowered(moving("p", "b")))
			for _, edit := range small {
				d.sendNew(bo, edit)
			}
			return func() { d.gets("", van, crew, edit) }
		},
		"it changes every part of a large array, and is rejected": func(d depot) func() {
			edit := d.edit(crew, replacing(numbered(25000, ""), numbered(25000, "x")...), change("none", nil))
			d.sendNew(ana, d.lowered(moving("p", "b")))
			return func() { d.gets(lens.RecordMissing, van, crew, edit) }
		},
		"it moves hundreds of parts, and the last has moved already": func(d depot) func() {
			fillB(d, 200)
			edit := d.lowered(movingAll(200, "c")...)
			d.sendNew(bo, d.lowered(moving("199", "a")))
			return func() {
				if code := d.sendNew(ana, edit); code != "" {
					d.t.Fatalf("the verdict is %q", code)
				}
				d.holds(crew, "a", "parts", "[map[id:p note:]]")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var before, after runtime.MemStats
			send := prepare(startDepot(t, part("p", "")))
			runtime.ReadMemStats(&before)
			send()
			if runtime.ReadMemStats(&after); after.Mallocs-before.Mallocs > limit {
				t.Errorf("it made %d allocations", after.Mallocs-before.Mallocs)
			}
		})
	}
}

// Each edit of a backlog moves one part, and so reads and writes a full row of departures.
func TestAProposalStopsAfterItHasRewrittenManyRowsOfDepartures(t *testing.T) {
	const edits = 200
	d := startDepot(t, part("p", ""))
	all, none := must.Get(value.Encode(numbered(3000, ""))), must.Get(value.Encode([]any{}))
	fill := d.lowered(moving("p", "c"))
	fill.Ops[0].Sets[0].Value, fill.Ops[0].Sets[0].Base = none, value.MakeDiff(all, none)
	fill.Ops[1].Sets[0].Value, fill.Ops[1].Sets[0].Base = all, value.MakeDiff(none, all)
	edit := d.lowered(moving("p", "b"))
	d.sendNew(ana, fill)
	var bodies []string
	for edit.Seen = d.head(); len(bodies) < edits; edit.Seen++ {
		bodies = append(bodies, string(edit.Append(nil)))
	}
	batch := batchOf(bo, Run{Space: crew, Seq: 1, Version: 2, Edits: wire.MakeEdits(bodies...)})
	if result := d.execute(batch.Command()); result.Refusal != Costly || result.Outcomes[0].Next < 2 || result.Outcomes[0].Next > edits/4 {
		t.Errorf("got %+v", result)
	}
}

// In a large edit, each part that a colleague has changed is still found.
func TestHundredsOfMovesMeetEveryUnseenChange(t *testing.T) {
	d := startDepot(t, numbered(200, "")...)
	edit := d.lowered(movingAll(200, "b")...)
	d.sendNew(bo, d.lowered(op("update", "parts", "198", map[string]any{"note": "worn"})))
	if code := d.sendNew(ana, edit); code != "" {
		t.Fatalf("the verdict is %q", code)
	}
	d.holds(crew, "a", "parts", "[]")
	d.holds(crew, "b", "parts", fmt.Sprint(append(numbered(198, ""), part("198", "worn"), part("199", ""))))
}

// Bo removes a part of an array that is too large to follow. As it was sent, Ana's move would bring it back and tell nobody.
func TestAMoveThatCannotBeFollowedNeverRevivesAnItem(t *testing.T) {
	for want, unseen := range map[lens.Code]lens.NamedOp{lens.TooLarge: op("delete", "parts", "7", nil), "": op("create", "parts", "r", map[string]any{"job": "c"})} {
		d := startDepot(t, numbered(30000, "")...)
		edit := d.lowered(moving("7", "b"))
		d.sendNew(bo, d.lowered(unseen))
		if code := d.sendNew(ana, edit); code != want {
			t.Errorf("after an unseen %s the verdict is %q", unseen.Op, code)
		}
	}
}

// Two jobs each have a part p, so that of job a is called p@a, and keeps that id when it is moved.
func TestALateEditFollowsAnItemThatItsMoveHasRenamed(t *testing.T) {
	for _, c := range []struct {
		late   lens.NamedOp
		onward bool
		b, c   string
	}{
		{op("update", "parts", "p", map[string]any{"note": "late"}), false, "[map[id:p note:other] map[id:p@a note:late]]", "<nil>"},
		{op("update", "parts", "p", map[string]any{"note": "late"}), true, "[map[id:p note:other]]", "[map[id:p@a note:late]]"},
		{moving("p", "c"), false, "[map[id:p note:other]]", "[map[id:p@a note:mine]]"},
		{op("delete", "parts", "p", nil), true, "[map[id:p note:other]]", "[]"},
	} {
		d := startDepot(t, part("p", "mine"))
		c.late.Base = map[string]any{"note": "mine"}
		late := d.lowered(c.late)
		d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": []any{part("p", "other")}})))
		if d.sendNew(ana, d.lowered(moving("p@a", "b"))); c.onward {
			d.sendNew(ana, d.lowered(moving("p@a", "c")))
		}
		d.sendNew(bo, late)
		d.holds(crew, "a", "parts", "[]")
		d.holds(crew, "b", "parts", c.b)
		d.holds(crew, "c", "parts", c.c)
	}
}

// An old app sees the ids, and its late change must not reach the other part p either.
func TestAnOldAppsLateEditSparesTheNamesakeOfARenamedItem(t *testing.T) {
	d := startDepot(t, part("p", "mine"))
	late := d.edit(crew, replacing([]any{part("p", "mine")}, part("p", "late")))
	d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": []any{part("p", "other")}})))
	d.sendNew(ana, d.lowered(moving("p@a", "b")))
	d.gets("", van, crew, late)
	d.holds(crew, "a", "parts", "[]")
	d.holds(crew, "b", "parts", "[map[id:p note:other] map[id:p@a note:late]]")
}

// The rows stay for good, and can be many times the size of the edit that makes them.
func TestTheRowsOfMovedItemsCountAgainstTheirMoversQuota(t *testing.T) {
	var parts []any
	for i := range 200 {
		parts = append(parts, part(fmt.Sprint(i), ""))
	}
	d, far := startDepot(t, parts...), strings.Repeat("x", 100)
	d.send(office, crew, d.edit(crew, op("create", "inspections", far, nil)))
	write := func(id string, was, is []any) lens.NamedOp {
		return lens.NamedOp{Op: "update", Collection: "parts.source", ID: id, Set: map[string]any{"items": is}, Base: map[string]any{"items": was}}
	}
	if code := d.sendNew(ana, d.lowered(write("a", parts, []any{}), write(far, []any{}, parts))); code != "" {
		t.Fatal(code)
	}
	stored := 0
	d.view(crew, func(v *View) {
		for k, row := range v.reader.scan(v.erasureKey(erasureHolders), nil) {
			stored += len(k) + len(row)
		}
	})
	if counted := must.Get(d.standingOf(ana.Subject, 0)).written; stored == 0 || counted < uint64(stored) {
		t.Errorf("the rows take %d bytes, and she has been charged %d", stored, counted)
	}
}

func TestAFormerHolderThatHasExpiredIsToldFromItsNamesake(t *testing.T) {
	d := startDepot(t, part("p", ""))
	d.machine.store.config.keptDeletes = 1
	d.sendNew(ana, d.lowered(moving("p", "b")))
	expect := func(reused bool) {
		t.Helper()
		d.view(crew, func(v *View) {
			if a := must.Get(FindHolder.Run(v.reader, HolderQuestion{Space: crew, Root: d.inspection("b")})); a.Holder.ID != "a" || a.Reused != reused {
				t.Errorf("got %+v", a)
			}
		})
	}
	expect(false)
	d.gets("", office, crew, d.edit(crew, op("delete", "inspections", "a", nil)))
	d.gets("", office, crew, d.edit(crew, op("delete", "inspections", "c", nil)))
	d.runPastRetention()
	d.gets("", bo, crew, d.edit(crew, op("create", "inspections", "a", nil)))
	expect(true)
}

// Twenty colleagues have changed other parts of a large array, which is then too costly to fold.
func TestAnOrdinaryMoveOutOfABusyArrayIsApplied(t *testing.T) {
	d := startDepot(t, numbered(1000, "")...)
	move := d.lowered(moving("0", "b"))
	var changes []wire.Edit
	for n := range 24 {
		changes = append(changes, d.lowered(op("update", "parts", fmt.Sprint(n+1), map[string]any{"note": "worn"})))
	}
	d.send(office, crew, d.edit(crew, replacing(numbered(1000, ""), numbered(999, "")...)))
	for n, change := range changes {
		d.sendNew(Writer{"bo", fmt.Sprint("tablet ", n), 1 << 43}, change)
	}
	if code := d.sendNew(ana, move); code != "" {
		t.Fatalf("the verdict is %q", code)
	}
	d.holds(crew, "b", "parts", "[map[id:0 note:]]")
	if parts := d.field(crew, "a", "parts"); strings.Contains(parts, "id:0 ") || strings.Count(parts, "worn") != len(changes) {
		t.Errorf("it leaves %.200s", parts)
	}
}

// Jobs a and b each have a part p. Ana moves the second away, which is rejected, and then the first into its place.
func TestAMoveOntoANamesakeIsRejected(t *testing.T) {
	d := startDepot(t, part("p", "mine"))
	move := onTopOf(1, d.lowered(moving("p", "b")))
	d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": []any{part("p", "other")}})))
	away := d.lowered(moving("p@b", "c"))
	away.Ops, move.Seen = append(away.Ops, d.edit(crew, change("none", nil)).Ops...), d.head()
	if first, second := d.sendNew(ana, away), d.sendNew(ana, move); first == "" || second != lens.IDTaken {
		t.Errorf("the verdicts are %q and %q", first, second)
	}
	d.holds(crew, "a", "parts", "[map[id:p note:mine]]")
	d.holds(crew, "b", "parts", "[map[id:p note:other]]")
}

// startMeasuredDepot has a version 2 that also shows the parts in centimetres, so that a move is restated.
func startMeasuredDepot(t *testing.T, parts ...any) depot {
	d := depot{startYardOf(t, "{create: inspections, fields: {parts: {type: array, of: {id: string, note: string, mm: int}}}}",
		"{convert: inspections.parts, from: [mm], to: {cm: number}, up: double(mm) / 10.0, down: int(cm * 10.0)}, {extract: inspections.parts, into: parts, parent: job}")}
	d.send(office, crew, d.edit(crew, op("create", "inspections", "a", map[string]any{"parts": parts}), op("create", "inspections", "b", nil)))
	return d
}

// The work that a refusal keeps must be such that its version could write it again.
func TestTheWorkOfARefusedMoveHasNoRestatement(t *testing.T) {
	d := startMeasuredDepot(t, map[string]any{"id": "p", "mm": 200})
	d.send(office, crew, d.edit(crew, op("create", "inspections", "c", nil)))
	move := d.lowered(moving("p", "b"), op("create", "parts", "q", map[string]any{"job": "c"}))
	d.send(office, crew, d.edit(crew, op("delete", "inspections", "c", nil)))
	if code := d.sendNew(ana, move); code != lens.RecordDeleted {
		t.Fatalf("the verdict is %q", code)
	}
	if work := d.refusalsIn(crew)[0].Work; len(work) != len(move.Ops) {
		t.Errorf("it keeps %d ops of %d", len(work), len(move.Ops))
	}
}

// With its restatement, the edit would be too large. It must still take the part from where a colleague has moved it.
func TestAMoveWithNoRoomForItsRestatementIsStillRelocated(t *testing.T) {
	d := startMeasuredDepot(t, map[string]any{"id": "p", "mm": 200})
	d.send(office, crew, d.edit(crew, op("create", "inspections", "c", nil), op("create", "inspections", "e", nil)))
	late := d.lowered(moving("p", "c"))
	late.Ops = append(late.Ops, slices.Repeat(d.edit(crew, change("e", nil)).Ops, lens.MaxOps-3)...)
	d.sendNew(ana, d.lowered(moving("p", "b")))
	if code := d.sendNew(bo, late); code != "" {
		t.Fatalf("the verdict is %q", code)
	}
	d.holds(crew, "b", "parts", "[]")
	d.holds(crew, "c", "parts", "[map[id:p mm:200]]")
}

// Each update must change the number of parts. Both halves of a move do, but its restatement does not.
func TestARuleDoesNotJudgeARestatement(t *testing.T) {
	d := startMeasuredDepot(t, map[string]any{"id": "p", "mm": 200})
	d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": []any{}})))
	d.publishRules(`{name: count, collection: inspections, on: update, allow: "size(after.parts) != size(before.parts)"}`)
	if code := d.sendNew(ana, d.lowered(moving("p", "b"))); code != "" {
		t.Errorf("the verdict on the move is %q", code)
	}
	if code := d.sendNew(ana, d.lowered(op("update", "parts", "p", map[string]any{"cm": 3}))); code != lens.RuleRefused {
		t.Errorf("the verdict on a change is %q", code)
	}
}

// Ana moves so many parts that job b is written afresh. No rule judges that, and Bo's late changes still merge or clash.
func TestAnArrayThatIsWrittenAfreshStillMerges(t *testing.T) {
	var parts []any
	for n := range 20 {
		parts = append(parts, map[string]any{"id": fmt.Sprint(n), "mm": 200})
	}
	d := startMeasuredDepot(t, parts...)
	d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": []any{part("own", "")}})))
	noting := func(note string) lens.NamedOp {
		named := op("update", "parts", "own", map[string]any{"note": note})
		named.Base = map[string]any{"note": ""}
		return named
	}
	merging, clashing := d.lowered(op("create", "parts", "new", map[string]any{"job": "b"})), d.lowered(noting("his"))
	d.sendNew(ana, d.lowered(noting("hers")))
	d.publishRules(`{name: count, collection: inspections, on: update, allow: "size(after.parts) <= size(before.parts) + 1"}`)
	for n := range parts {
		if code := d.sendNew(ana, d.lowered(moving(fmt.Sprint(n), "b"))); code != "" {
			t.Fatalf("the verdict on move %d is %q: %s", n, code, d.keptIn(crew)[0].Reason)
		}
	}
	d.view(crew, func(v *View) {
		if cells := len(v.Record(d.inspection("b").Table, "b").Cells); cells >= 2*len(parts) {
			t.Errorf("job b has %d cells", cells)
		}
	})
	if d.sendNew(bo, merging); d.isTold() || strings.Count(d.field(crew, "b", "parts"), "id:") != len(parts)+2 {
		t.Errorf("told is %v, and the parts are %s", d.isTold(), d.field(crew, "b", "parts"))
	}
	if d.sendNew(bo, clashing); !d.isTold() {
		t.Error("nobody is told of the clash")
	}
}

// Ana has missed Bo's write to job b, which therefore cannot be written afresh. Her moves must not make it too large for a rule.
func TestRestatementsLeaveRoomForARuleToReadTheirArray(t *testing.T) {
	var parts []any
	for n := range 20 {
		parts = append(parts, map[string]any{"id": fmt.Sprint(n), "mm": 200})
	}
	d := startMeasuredDepot(t, parts...)
	d.publishRules(`{name: count, collection: inspections, on: update, allow: "size(after.parts) <= 100"}`)
	seen := d.lowered(moving("0", "b")).Seen
	d.sendNew(bo, d.lowered(op("create", "parts", "his", map[string]any{"job": "b"})))
	for n := range parts {
		move := d.lowered(moving(fmt.Sprint(n), "b"))
		move.Seen = seen
		if code := d.sendNew(ana, move); code != "" {
			t.Fatalf("the verdict on move %d is %q: %s", n, code, d.keptIn(crew)[0].Reason)
		}
	}
}

// Job b may be written afresh, but comes to have so many parts that a rule could not read it on both sides of the lens.
func TestAnArrayThatIsWrittenAfreshLeavesRoomForARuleToReadIt(t *testing.T) {
	t.Parallel()
	var parts []any
	for n := range 38 {
		parts = append(parts, map[string]any{"id": fmt.Sprint(n), "mm": 200})
	}
	d := startMeasuredDepot(t, parts...)
	d.publishRules(`{name: count, collection: inspections, on: update, allow: "size(after.parts) <= 100"}`)
	for n := range parts {
		if code := d.sendNew(ana, d.lowered(moving(fmt.Sprint(n), "b"))); code != "" {
			t.Fatalf("the verdict on move %d is %q: %s", n, code, d.keptIn(crew)[0].Reason)
		}
	}
}

// Bo has moved the part first. Ana's move then takes it from his job, and has nothing left to write in its first.
func TestARuleDoesNotJudgeAWriteThatARelocationHasEmptied(t *testing.T) {
	d := startDepot(t, part("p", ""))
	d.send(office, crew, d.edit(crew, change("b", map[string]any{"parts": []any{}}), change("c", map[string]any{"parts": []any{}})))
	d.publishRules(`{name: count, collection: inspections, on: update, allow: "size(after.parts) != size(before.parts)"}`)
	late := d.lowered(moving("p", "b"))
	d.sendNew(bo, d.lowered(moving("p", "c")))
	if code := d.sendNew(ana, late); code != "" || d.holding() != "b" {
		t.Errorf("the verdict is %q, and %q have the part", code, d.holding())
	}
}

// Two parts that differ in nothing have had the id p in job a, and a late change is for one of them.
func TestAChangeThatMayBeForEitherOfTwoNamesakesIsRejected(t *testing.T) {
	for other, want := range map[string]lens.Code{"mine": lens.IDTaken, "other": ""} {
		d := startDepot(t, part("p", "mine"))
		late := d.edit(crew, replacing([]any{part("p", "mine")}, part("p", "late")))
		d.sendNew(ana, d.lowered(moving("p", "b")))
		d.send(office, crew, d.edit(crew, replacing([]any{}, part("p", other))))
		d.gets(want, van, crew, late)
		d.holds(crew, "a", "parts", "[map[id:p note:"+other+"]]")
	}
}

// The old app's parts are plain strings, which have no fields to compare.
func TestNamesakesThatArePlainValuesAreToldApart(t *testing.T) {
	for other, want := range map[string]lens.Code{"mine": lens.IDTaken, "other": ""} {
		d := depot{startYardOf(t, "{create: inspections, fields: {parts: {type: array, of: string}}}", "{extract: inspections.parts, into: parts, parent: job}")}
		d.send(office, crew, d.edit(crew, op("create", "inspections", "a", nil), op("create", "inspections", "b", nil)))
		namesake := d.lowered(op("create", "parts", "p", map[string]any{"job": "a", "value": other}))
		namesake.Ops[0].Sets[0].Base = ""
		d.sendNew(ana, d.lowered(op("create", "parts", "p", map[string]any{"job": "a", "value": "mine"})))
		late := d.edit(crew, replacing([]any{"mine"}))
		d.sendNew(ana, d.lowered(moving("p", "b")))
		d.sendNew(bo, namesake)
		d.gets(want, van, crew, late)
		d.holds(crew, "a", "parts", "["+other+"]")
	}
}
