package space

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// catalogOf returns a catalog with a version for each list of steps.
func catalogOf(versions ...string) *schema.Catalog {
	var files []migration.File
	for i, steps := range versions {
		files = append(files, must.Get(migration.Parse("m.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	return must.Get(catalog, err)
}

const sumsAndNotes = `{create: inspections, fields: {title: string, notes: string, risk: int, used: {type: int, merge: sum},
	photos: {type: list, of: {url: string}}}}`

// These two rules stop a write to the notes. The first cannot judge it while the risk is 0, so the edit is held.
const (
	riskyNotes  = `{name: risky, collection: inspections, on: update, fields: [notes], allow: 100 / after.risk > 1}`
	closedNotes = `{name: closed, collection: inspections, on: update, fields: [notes], allow: "false"}`
)

// A yard is a rig whose writers send edits to several spaces, and whose inspections have a sum.
type yard struct {
	*rig
	sent map[yardWriter]uint64
}

type yardWriter struct {
	Writer
	space string
}

func startYardOf(t *testing.T, versions ...string) *yard {
	y := &yard{newRig(t, catalogOf(versions...), Config{Reads: []Runner{PlanErasure}, CacheBytes: 64 << 20}), map[yardWriter]uint64{}}
	t.Cleanup(y.close)
	y.execute(MeetCommand(crew, van.Subject, Quotas{}, 0))
	return y
}

// startYard begins with some inspections in crew, each of which has used 10.
func startYard(t *testing.T, ids ...string) *yard {
	y := startYardOf(t, sumsAndNotes)
	for _, id := range ids {
		y.send(office, crew, y.edit(crew, op("create", "inspections", id, map[string]any{"used": 10, "risk": 0})))
	}
	return y
}

func change(id string, set map[string]any) lens.NamedOp { return op("update", "inspections", id, set) }

// add changes the sum from one value to another, and sets some other fields, which are given as names and values.
func add(id string, from, to int, others ...any) lens.NamedOp {
	named := change(id, map[string]any{"used": to})
	for pair := range slices.Chunk(others, 2) {
		named.Set[pair[0].(string)] = pair[1]
	}
	named.Base = map[string]any{"used": from}
	return named
}

// edit makes an edit whose author has seen all that a space now has.
func (y *yard) edit(space string, ops ...lens.NamedOp) (edit wire.Edit) {
	y.view(space, func(v *View) { edit.Seen = v.head })
	edit.Ops = must.Get(y.translator.Load().Resolve(1, ops))
	return edit
}

// send returns the verdict on a writer's next edit to a space. It has no code if the edit was applied.
func (y *yard) send(w Writer, space string, edit wire.Edit) wire.Rejection {
	y.sent[yardWriter{w, space}]++
	run := Run{Space: space, Seq: y.sent[yardWriter{w, space}], Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	outcome := y.follow(batchOf(w, run))
	if outcome.Status != wire.Decided {
		y.t.Fatalf("got %+v", outcome)
	}
	return append(outcome.Rejections, wire.Rejection{Seq: run.Seq})[0]
}

func (y *yard) gets(want lens.Code, w Writer, space string, edit wire.Edit) wire.Rejection {
	y.t.Helper()
	verdict := y.send(w, space, edit)
	if verdict.Code != want {
		y.t.Fatalf("got %+v, want the code %q", verdict, want)
	}
	return verdict
}

// retried returns a rejected edit as its device makes it again.
func (y *yard) retried(w Writer, space string, verdict wire.Rejection, edit wire.Edit) wire.Edit {
	edit.Ops = y.translator.Load().Again(edit.Ops, 1, lens.Ticket(space, w.Launch, verdict.Seq, 0))
	return edit
}

func (y *yard) keptIn(space string) (all []*Kept) {
	y.view(space, func(v *View) { all = slices.Collect(v.KeptAfter(0)) })
	return all
}

// reapply does what an admin's request does.
func (y *yard) reapply(space string, kept *Kept) []wire.Rejection {
	var edit wire.Edit
	y.check(edit.Decode(kept.Body))
	edit.Ops = y.translator.Load().Again(edit.Ops, 1, kept.Ticket(space))
	run := Run{Space: space, Seq: 1, Version: 1, Again: kept.Position, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	b := batchOf(Writer{"ops", "reapplied", uint64(len(y.log))}, run)
	b.Writer.Admin = true
	return y.follow(b).Rejections
}

// mend publishes some rules, and does what a leader then does with the held edits.
func (y *yard) mend(rules ...string) {
	y.publishRules(rules...)
	y.retryHeld()
}

func (y *yard) retryHeld() {
	for {
		held := must.Get(ReadHeld.Answer(must.Get(y.Query(must.Get(ReadHeld.Query(HeldQuestion{}))))))
		if len(held.Edits) == 0 {
			return
		}
		for _, e := range held.Edits {
			run := Run{Space: e.Space, Launch: RetryLaunch, Seq: 1, Version: e.Version, Again: e.Position, Overtaken: e.Overtaken, Edits: wire.MakeEdits(string(e.Body))}
			y.follow(Batch{Subject: e.Subject, Author: e.Author, Caller: 1, Runs: []Run{run}, Retry: held.Revision})
		}
	}
}

// field returns what a field of an inspection holds in a space, as text.
func (y *yard) field(space, id, name string) string { return y.fieldAt(1, space, id, name) }

func (y *yard) fieldAt(version uint32, space, id, name string) (text string) {
	table := y.catalog().Version(version).Table("inspections")
	slot := table.Fields[slices.IndexFunc(table.Fields, func(f schema.Field) bool { return f.Path == name })].Slot
	y.view(space, func(v *View) {
		text = fmt.Sprint(y.translator.Load().Values(id, v.Record(table.Slot, id).Clone(), nil, []schema.Slot{slot})[0])
	})
	return text
}

func (y *yard) holds(space, id, name, want string) {
	y.t.Helper()
	if got := y.field(space, id, name); got != want {
		y.t.Fatalf("in %s, %s has %s for %s, want %s", space, id, got, name, want)
	}
}

// onTopOf says that an edit's bases include what the same launch's edit with some number wrote.
func onTopOf(seq uint64, edit wire.Edit) wire.Edit {
	for i := range edit.Ops {
		edit.Ops[i].Follows = lens.MakeFollows(lens.Followed{Seq: seq, Shown: true})
	}
	return edit
}

var van = Writer{"tom", "van", 1 << 45}

func TestAnAdditionOnTopOfARejectedOneCountsAlone(t *testing.T) {
	y := startYard(t, "j")
	first := y.edit(crew, add("j", 10, 110), note("later", "n"))
	second := onTopOf(1, y.edit(crew, add("j", 110, 111)))
	y.gets("", office, crew, y.edit(crew, add("j", 10, 15)))
	verdict := y.gets(lens.RecordMissing, van, crew, first)
	y.gets("", van, crew, second)
	y.holds(crew, "j", "used", "16")
	y.gets("", office, crew, y.edit(crew, create("later")))
	y.gets("", van, crew, y.retried(van, crew, verdict, first))
	y.holds(crew, "j", "used", "116")
}

func TestAHeldAdditionCountsOnceThoughTheNextWasMadeOnTopOfIt(t *testing.T) {
	y := startYard(t, "j")
	y.publishRules(riskyNotes)
	second := onTopOf(1, y.edit(crew, add("j", 15, 18)))
	y.gets(lens.RuleUndecided, van, crew, y.edit(crew, add("j", 10, 15, "notes", "5 more")))
	y.gets("", van, crew, second)
	y.mend()
	y.holds(crew, "j", "used", "18")
}

// Both edits are the launch's first to their spaces, and write the same.
func TestTheTicketsOfTwoSpacesAreNotConfused(t *testing.T) {
	y := startYard(t, "j")
	for i, space := range []string{crew, otherCrew} {
		y.publishRules(`{name: closed, collection: inspections, on: update, allow: "false"}`)
		edit := y.edit(space, add("j", 0, 1))
		verdict := y.gets(lens.RuleRefused, van, space, edit)
		y.publishRules()
		y.gets("", van, space, y.retried(van, space, verdict, edit))
		y.holds(space, "j", "used", fmt.Sprint(11+i))
		y.tour("j", space, []string{otherCrew, thirdCrew}[i])
	}
}

func TestALateEditThatIsRetriedAndAppliedAgainCountsOnce(t *testing.T) {
	y := startYard(t, "j")
	y.publishRules(closedNotes)
	edit := y.edit(crew, add("j", 10, 15, "notes", "late"))
	y.tour("j", crew, otherCrew)
	verdict := y.gets(lens.RuleRefused, van, crew, edit)
	y.publishRules()
	y.reapply(otherCrew, y.keptIn(otherCrew)[0])
	y.tour("j", otherCrew, thirdCrew)
	y.gets("", van, crew, y.retried(van, crew, verdict, edit))
	y.holds(thirdCrew, "j", "used", "15")
}

func TestAHeldEditAndItsRetryCountOnceThoughOneHasLostAField(t *testing.T) {
	y := startYard(t, "j")
	y.publishRules(riskyNotes)
	edit := y.edit(crew, add("j", 10, 15, "notes", "n", "title", "Pmup"))
	verdict := y.gets(lens.RuleUndecided, van, crew, edit)
	y.gets("", van, crew, y.edit(crew, change("j", map[string]any{"title": "Pump"})))
	y.gets(lens.RuleUndecided, van, crew, y.retried(van, crew, verdict, edit))
	y.mend()
	y.holds(crew, "j", "used", "15")
}

func TestARetryCountsOnceAfterItsHeldEditWasAppliedWithoutAField(t *testing.T) {
	y := startYard(t, "j")
	y.publishRules(riskyNotes)
	edit := y.edit(crew, add("j", 10, 15, "notes", "n", "title", "Pmup"))
	verdict := y.gets(lens.RuleUndecided, van, crew, edit)
	y.gets("", van, crew, y.edit(crew, change("j", map[string]any{"title": "Pump"})))
	y.mend()
	y.holds(crew, "j", "title", "Pump")
	y.gets("", van, crew, y.retried(van, crew, verdict, edit))
	y.holds(crew, "j", "used", "15")
}

// Mallory names the held edit's ticket in writes that change nothing, and that the rule therefore allows.
func TestAForgedTicketStopsNoOtherWrite(t *testing.T) {
	y := startYard(t, "j")
	y.gets("", office, crew, y.edit(crew, note("j", "open")))
	y.publishRules(riskyNotes)
	verdict := y.gets(lens.RuleUndecided, van, crew, y.edit(crew, add("j", 10, 15, "notes", "done")))
	y.gets("", Writer{"mallory", "laptop", 2}, crew, y.retried(van, crew, verdict, y.edit(crew, add("j", 15, 15, "notes", "open"))))
	y.mend()
	y.holds(crew, "j", "notes", "done")
	y.holds(crew, "j", "used", "15")
}

func TestAHeldEditYieldsOnlyToTheLaterWritesOfItsDevice(t *testing.T) {
	write := func(w Writer, space, notes string) func(*yard) {
		return func(y *yard) {
			y.gets("", w, space, y.edit(space, change("j", map[string]any{"risk": 5, "notes": notes})))
		}
	}
	tour := func(spaces ...string) func(*yard) { return func(y *yard) { y.tour("j", spaces...) } }
	namesake := func(y *yard) {
		y.gets("", van, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 5, "notes": "other"})))
	}
	for name, c := range map[string]struct {
		steps        []func(*yard)
		space, notes string
	}{
		"the record goes and comes back":  {[]func(*yard){tour(crew, otherCrew, crew)}, crew, "held"},
		"a later write, and a move":       {[]func(*yard){write(van, crew, "new"), tour(crew, otherCrew)}, otherCrew, "new"},
		"a move, and a later write":       {[]func(*yard){tour(crew, otherCrew), write(van, otherCrew, "new")}, otherCrew, "new"},
		"a later write that is replaced":  {[]func(*yard){write(van, crew, "new"), write(office, crew, "newest")}, crew, "newest"},
		"only somebody else has written":  {[]func(*yard){write(office, crew, "theirs")}, crew, "held"},
		"a write to a record of the name": {[]func(*yard){tour(crew, otherCrew), namesake}, otherCrew, "held"},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYard(t, "j")
			y.gets("", van, crew, y.edit(crew, note("j", "first")))
			y.publishRules(riskyNotes)
			y.gets(lens.RuleUndecided, van, crew, y.edit(crew, note("j", "held")))
			for _, step := range c.steps {
				step(y)
			}
			y.crash()
			y.mend()
			y.holds(c.space, "j", "notes", c.notes)
		})
	}
}

// The van's app is upgraded while its edit is held, and then writes the city alone.
func TestAHeldWriteToAWholeFieldLeavesThePartThatItsDeviceHasWrittenSince(t *testing.T) {
	for name, spaces := range map[string][]string{"where it was": {crew}, "after a move": {crew, otherCrew}} {
		t.Run(name, func(t *testing.T) {
			catalog := catalogOf(`{create: inspections, fields: {address: string, notes: string, risk: int}}`,
				`{split: inspections.address, into: [street, city], separator: ", "}`)
			y, end := &yard{newRig(t, catalog, Config{}), map[yardWriter]uint64{}}, spaces[len(spaces)-1]
			t.Cleanup(y.close)
			y.gets("", van, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"address": "12 Elm, Dover", "risk": 0})))
			y.publishRules(riskyNotes)
			whole := change("j", map[string]any{"address": "14 Elm, Hull", "notes": "held"})
			whole.Base = map[string]any{"address": "12 Elm, Dover"}
			y.gets(lens.RuleUndecided, van, crew, y.edit(crew, whole))
			y.tour("j", spaces...)
			part := y.edit(end)
			part.Ops = must.Get(y.translator.Load().Resolve(2, []lens.NamedOp{change("j", map[string]any{"city": "York"})}))
			y.follow(batchOf(Writer{van.Subject, van.Author, 7}, Run{Space: end, Seq: 1, Version: 2, Edits: wire.MakeEdits(string(part.Append(nil)))}))
			y.mend()
			y.holds(end, "j", "address", "14 Elm, York")
			y.holds(end, "j", "notes", "held")
		})
	}
}

func TestAHeldLateEditIsStillALateEdit(t *testing.T) {
	y := startYard(t, "j", "k")
	y.publishRules(riskyNotes)
	onward, taking := y.edit(crew, note("j", "late")), y.edit(crew, note("k", "late"), photoOf("p", "k"))
	y.tour("j", crew, otherCrew)
	y.tour("k", crew, otherCrew)
	y.gets(lens.RuleUndecided, van, crew, onward)
	y.gets(lens.RuleUndecided, van, crew, taking)
	y.tour("j", otherCrew, thirdCrew)
	y.gets("", office, otherCrew, y.edit(otherCrew, create("ours"), photoOf("p", "ours")))
	y.mend()
	y.holds(thirdCrew, "j", "notes", "late")
	y.view(otherCrew, func(v *View) {
		if kept := slices.Collect(v.KeptAfter(0)); kept[1].Code != lens.Forbidden || v.Knows(van.Subject) {
			t.Errorf("the edit that takes the crew's photo is %s, and the space knows its author: %v", kept[1].Code, v.Knows(van.Subject))
		}
	})
}

func TestAnEditIsListedAsReappliedOnlyOnceItsNewSpaceHasAppliedIt(t *testing.T) {
	y := startYard(t, "j")
	y.publishRules(closedNotes)
	y.gets(lens.RuleRefused, van, crew, y.edit(crew, add("j", 10, 15, "notes", "n")))
	y.publishRules()
	y.tour("j", crew, otherCrew)
	for _, step := range []lens.NamedOp{remove("j"), restore("j")} {
		y.gets("", office, otherCrew, y.edit(otherCrew, step))
		rejections := y.reapply(crew, y.keptIn(crew)[0])
		if listed := y.keptIn(crew)[0].Reapplied != 0; listed != (step.Op == "restore") || listed != (len(rejections) == 0) {
			t.Errorf("after a %s the rejections are %v, and the edit is listed as reapplied: %v", step.Op, rejections, listed)
		}
	}
	y.holds(otherCrew, "j", "used", "15")
}

func TestAnAdminCanApplyAnEditAgainLongAfterTheLastTime(t *testing.T) {
	y := startYard(t)
	for _, id := range []string{"j", "k"} {
		y.gets(lens.RecordMissing, Writer{"clerk", "script", 0}, crew, wire.Edit{Ops: y.edit(crew, note(id, "n")).Ops})
		y.gets("", Writer{"bo", id, 1}, crew, y.edit(crew, create(id)))
		if rejections := y.reapply(crew, y.keptIn(crew)[0]); len(rejections) > 0 {
			t.Errorf("%s: %v", id, rejections)
		}
		y.runPastRetention()
	}
}

func TestAnEditThatIsRejectedInPartSaysWhichPart(t *testing.T) {
	y := startYard(t, "stays", "goes", "goes too")
	edits := []wire.Edit{
		y.edit(crew, add("stays", 10, 11), add("goes", 10, 11), note("goes", "n")),
		y.edit(crew, add("goes too", 10, 11), add("goes", 10, 11)),
	}
	y.tour("goes", crew, otherCrew, thirdCrew)
	y.tour("goes too", crew, otherCrew)
	y.gets("", office, thirdCrew, y.edit(thirdCrew, remove("goes")))
	want := []wire.RejectedPart{{Key: y.moveOf("goes", "", "").Record, Code: lens.RecordDeleted}}
	for _, edit := range edits {
		verdict := y.gets(lens.PartlyApplied, van, crew, edit)
		y.crash()
		y.sent[yardWriter{van, crew}]--
		if repeat := y.send(van, crew, edit); !slices.Equal(verdict.Parts, want) || fmt.Sprint(repeat) != fmt.Sprint(verdict) {
			t.Errorf("the verdict is %+v, and that on a repeat %+v", verdict, repeat)
		}
	}
	y.holds(crew, "stays", "used", "11")
	y.holds(otherCrew, "goes too", "used", "11")
}

func TestARepeatCannotFetchMoreIDsThanItCouldHaveSent(t *testing.T) {
	y := startYard(t, "stays", "goes")
	ops := []lens.NamedOp{note("stays", "n")}
	for i := range 3500 {
		ops = append(ops, photoOf(fmt.Sprintf("%0256d", i), "goes"))
	}
	edit := y.edit(crew, ops...)
	y.tour("goes", crew, otherCrew)
	y.gets("", office, otherCrew, y.edit(otherCrew, remove("goes")))
	for range 3 {
		y.gets(lens.PartlyApplied, van, crew, edit)
	}
	expect(t, y.submit(van, y.run(1, 1, create("a"), create("b"))), "next 4; 1 partly_applied; 2 partly_applied")
	expect(t, y.submit(van, y.run(1, 1, create("a"), create("b"), create("c"))), "next 4; spent")
}

// The rest of its delivery waits for longer than the retention, so the first part is brought again.
func TestAForwardedEditIsAppliedOnceHoweverLongItsDeliveryTakes(t *testing.T) {
	y := startYard(t, "j")
	late := batchOf(office, Run{Space: crew, Seq: 2, Version: 1, Edits: wire.MakeEdits(string(new(y.edit(crew, add("j", 10, 15))).Append(nil)))})
	y.tour("j", crew, otherCrew)
	y.execute(late.Command())
	d, pin := y.findWay(late)
	d.Pinned(y.execute(pin))
	y.execute(d.Batches[0].Command())
	y.runPastRetention()
	y.follow(late)
	y.holds(otherCrew, "j", "used", "15")
}

// The retry of a large edit leaves more marks than a move has room for.
func TestARecordMovesHoweverManyOfItsWritesHaveBeenRetried(t *testing.T) {
	y := startYard(t, "j")
	ops := []lens.NamedOp{add("j", 10, 15, "notes", "n")}
	for i := range 3000 {
		ops = append(ops, photoOf(fmt.Sprintf("%0250d", i), "j"))
		ops[i+1].Set = map[string]any{"url": "u"}
	}
	y.publishRules(closedNotes)
	edit := y.edit(crew, ops...)
	verdict := y.gets(lens.RuleRefused, van, crew, edit)
	y.publishRules()
	y.gets("", van, crew, y.retried(van, crew, verdict, edit))
	for i := range 2 { // and so do those of two more
		for j := range ops[1:] {
			ops[j+1] = op("update", "inspections.photos", ops[j+1].ID, map[string]any{"url": fmt.Sprint(i)})
		}
		y.gets("", van, crew, y.retried(van, crew, wire.Rejection{Seq: uint64(100 + i)}, y.edit(crew, ops[1:]...)))
	}
	if y.tour("j", crew, otherCrew); !slices.Equal(y.holders(y.moveOf("j", "", "")), []string{otherCrew}) {
		t.Fatal("the move is refused")
	}
	y.reapply(crew, y.keptIn(crew)[0])
	y.holds(otherCrew, "j", "used", "15")
	y.view(otherCrew, func(v *View) {
		for id, photo := range v.Scan(edit.Ops[1].Table, "") {
			if slices.ContainsFunc(photo.Cells, func(c lens.Cell) bool { return c.Value.Text() == "u" }) {
				t.Fatalf("the first edit has been applied again to photo %s", id)
			}
		}
	})
}

// A held edit adds two things to a field, and the next, which is made before its device knows that, takes one of them out again.
// If the two change different fields of an item, both changes stay.
func TestAHeldEditLeavesOutWhatItsDeviceHasTakenBack(t *testing.T) {
	item := func(id string, a, b int) any {
		if id == "" {
			return map[string]any{"name": "seal", "a": a, "b": b}
		}
		return map[string]any{"id": id, "a": a, "b": b}
	}
	for def, c := range map[string]struct {
		values [3]any
		want   string
	}{
		"type: array, of: string":                         {[3]any{[]any{"a"}, []any{"a", "b", "c"}, []any{"a", "c"}}, "[a c]"},
		"type: array, of: string, merge: set":             {[3]any{[]any{"a"}, []any{"a", "b", "c"}, []any{"a", "c"}}, "[a c]"},
		"type: array, of: {id: string, a: int, b: int}":   {[3]any{[]any{item("p", 1, 1)}, []any{item("p", 2, 1)}, []any{item("p", 2, 3)}}, "[map[a:2 b:3 id:p]]"},
		"type: array, of: {name: string, a: int, b: int}": {[3]any{[]any{item("", 1, 1)}, []any{item("", 2, 1)}, []any{item("", 2, 3)}}, "[map[a:2 b:3 name:seal]]"},
		"type: map, of: {name: string, a: int, b: int}": {
			[3]any{map[string]any{"p": item("", 1, 1)}, map[string]any{"p": item("", 2, 1)}, map[string]any{"p": item("", 2, 3)}}, "map[p:map[a:2 b:3 name:seal]]",
		},
		"type: array, of: {id: string, b: int, a: int}": {[3]any{[]any{}, []any{item("p", 1, 1)}, []any{item("p", 1, 3)}}, "[map[a:1 b:3 id:p]]"},
		"type: map, of: int":                            {[3]any{map[string]any{}, map[string]any{"b": 1, "c": 2}, map[string]any{"c": 2}}, "map[c:2]"},
		"type: string, merge: text":                     {[3]any{"Pump", "Pump not worn", "Pump worn"}, "Pump worn"},
	} {
		t.Run(def, func(t *testing.T) {
			y := startYardOf(t, "{create: inspections, fields: {notes: string, risk: int, f: {"+def+"}}}")
			y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 0, "f": c.values[0]})))
			y.publishRules(riskyNotes)
			first, second := change("j", map[string]any{"f": c.values[1], "notes": "held"}), change("j", map[string]any{"f": c.values[2]})
			first.Base, second.Base = map[string]any{"f": c.values[0]}, map[string]any{"f": c.values[1]}
			onTop := onTopOf(1, y.edit(crew, second))
			y.gets(lens.RuleUndecided, van, crew, y.edit(crew, first))
			y.gets("", van, crew, onTop)
			y.mend()
			y.holds(crew, "j", "f", c.want)
		})
	}
}

// An HTTP writer's edit goes by its position, which a move renumbers if a conflict has it. The first move is refused, once its marks have gone ahead.
func TestAnHTTPEditCountsOnceThoughItsMarksHaveGoneAhead(t *testing.T) {
	for _, code := range []lens.Code{lens.RuleRefused, lens.RecordDeleted} {
		y, clerk := startYard(t, "j"), Writer{"clerk", "http", 0}
		edit := y.edit(crew, add("j", 10, 15, "notes", "n"))
		if y.publishRules(closedNotes); code == lens.RecordDeleted {
			y.gets("", office, crew, y.edit(crew, remove("j")))
		}
		y.gets(code, clerk, crew, edit)
		y.publishRules()
		y.gets("", office, crew, y.edit(crew, restore("j")))
		again := y.edit(crew)
		again.Ops = y.translator.Load().Again(edit.Ops, 1, y.keptIn(crew)[0].Ticket(crew))
		y.gets("", office, crew, again)
		for i := range 3 {
			var ops []lens.NamedOp
			for j := range 3000 {
				ops = append(ops, photoOf(fmt.Sprintf("%0250d", j), "j"))
				ops[j].Set = map[string]any{"url": fmt.Sprint(i)}
			}
			y.gets("", van, crew, y.retried(van, crew, wire.Rejection{Seq: uint64(100 + i)}, y.edit(crew, ops...)))
		}
		refused := y.begin(y.moveOf("j", crew, otherCrew))
		if !refused.marksAhead {
			t.Fatal("the marks fit")
		}
		must.Get(refused.SendMarks(func(q MarksQuestion) (MarksPage, error) {
			return ReadMarks.Answer(must.Get(y.Query(must.Get(ReadMarks.Query(q)))))
		}, func(command []byte) (Result, error) { return y.execute(command), nil }, 0))
		y.execute(refused.Finish(must.Get(DecodeReply(y.execute(refused.Arrive(OverQuota, 0)))), 0))
		y.holds(crew, "j", "used", "15")
		y.tour("j", crew, otherCrew)
		y.reapply(crew, y.keptIn(crew)[0])
		y.holds(otherCrew, "j", "used", "15")
	}
}
