package space

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests show bugs that are still open. See the known issues in the README.

// Each write of the copy takes a quarter of an hour, in which all that has been sent changes (P18).
func TestACopyOfAShardThatChangesFasterThanItIsSentKeepsNoErasedValues(t *testing.T) {
	if longest := everyRowKeepsChanging(t); longest > 3 {
		must.KnownBug(t, "the copy keeps erased values for as long as it takes to send the changes twice")
	}
}

// An admin uploads a file, and will name it in an edit tomorrow. Mallory knows its hash.
func TestALateEditSparesAFileThatAnAdminUploadedLongAgo(t *testing.T) {
	if lateEditErasesAdminsFile(t, 31*time.Minute) {
		must.KnownBug(t, "the file is erased")
	}
}

// A job and a site both end in one space, the job by way of a third. A late edit gives the site's reading to that job (P16).
func TestALateEditMayLinkTwoRecordsThatMovedByDifferentWays(t *testing.T) {
	y := startWithAReading(t)
	y.gets("", office, crew, y.edit(crew, op("create", "sites", "s2", nil), op("create", "readings", "r2", map[string]any{"site": "s2"})))
	late := y.edit(crew, op("update", "readings", "r2", map[string]any{"job": "right"}))
	y.tour("right", crew, thirdCrew, otherCrew)
	y.carry(y.begin(&Move{From: crew, To: otherCrew, Record: wire.Key{Table: y.catalog().Version(1).Table("sites").Slot, ID: "s2"}}))
	if verdict := y.send(van, crew, late); verdict.Code != "" {
		must.KnownBug(t, "the edit is rejected as %s", verdict.Code)
	}
}

// The van has seen the first job leave, and has made a second. A start on an old disk brings the first back, and leaves no restore point.
func TestACreateThatIsSentAfterAStartOnAnOldDiskChangesNoEarlierRecordWithItsID(t *testing.T) {
	y := startYard(t, "j")
	old := y.restoredBy(t, func(item Item) []Item { return []Item{item} })
	y.tour("j", crew, otherCrew)
	if old.send(van, crew, y.naming(pendingAs(7).WithBefore(9), createJobWith("Second"))); old.field(crew, "j", "notes") == "Second" {
		must.KnownBug(t, "the first job has the second one's notes")
	}
}

// The office's job had left, and the van, which never had it, made a second. Neither heard its verdict before the restore.
func TestASuccessorWhoseAuthorNeverHadTheFirstRecordStaysApartFromIt(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.naming(pendingAs(7).WithReadIn(1).WithBefore(1), createJob))
	if y.send(van, crew, y.naming(pendingAs(8).WithReadIn(1).WithBefore(4), createJobWith("Second"))); y.field(crew, "j", "notes") == "Second" {
		must.KnownBug(t, "the first job has the second one's notes")
	}
}

func TestACreateStaysApartFromARecordThatItsAuthorSawLeaveAndThatHasComeBack(t *testing.T) {
	if y, verdict := meetReturned(t, crew); verdict.Code == "" && y.field(crew, "j", "notes") == "Second" {
		must.KnownBug(t, "the first job has the second one's notes")
	}
}

func TestACreateIsAConflictWithARecordThatHasComeBackMoreOftenThanTheSpaceRemembers(t *testing.T) {
	way := []string{crew}
	for range maxAddresses {
		way = append(way, otherCrew, crew)
	}
	if y, verdict := meetReturned(t, way...); verdict.Code == "" && len(y.conflictsIn(crew)) == 0 {
		must.KnownBug(t, "the first job's notes have been replaced, and nobody is told")
	}
}

func TestAWideCreateIsAConflictWithEveryValueOfARecordThatHasComeBack(t *testing.T) {
	fields, first, second := "", map[string]any{}, map[string]any{}
	for i := range lens.MaxFollows + 1 {
		name := fmt.Sprint("f", i)
		fields, first[name], second[name] = fields+name+": int, ", 1, 2
	}
	y := startYardOf(t, "{create: inspections, fields: {"+fields+"notes: string}}")
	createAs := func(identity uint64, set map[string]any) wire.Edit {
		edit := y.edit(crew, op("create", "inspections", "j", set))
		edit.Ops[0].Meant = pendingAs(identity)
		return edit
	}
	y.gets("", van, crew, createAs(7, first))
	y.tour("j", crew, otherCrew)
	late := createAs(8, second)
	y.tour("j", otherCrew, crew)
	if y.send(van, crew, late).Code == "" && len(y.conflictsIn(crew)) < len(second) {
		must.KnownBug(t, "a value of the first job has been replaced, and nobody is told")
	}
}

// One backup is restored twice, and the van reads the first of those histories. The office makes the same job in the second, whose own
// backup is then restored.
func TestACreateMergesWithOneFromAnotherHistoryThatBeganAtTheSameBackup(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.createAs(crew, 8))
	if y = y.restored(t); y.send(van, crew, y.naming(pendingAs(7).WithBegan(1).WithBefore(9), createJob)).Code == lens.IDTaken {
		must.KnownBug(t, "the create is rejected, although its author has never seen that job")
	}
}

// The held edit replaces one word, and the next edit replaces its neighbour.
func TestAHeldEditThatMergesRightlyAfterAMoveIsNoConflict(t *testing.T) {
	y := holdFirst(t, mergedText, "valve on main", "valve in main", "valve in spare")
	isTold := toldAfterAMove(t, y)
	if y.holds(otherCrew, "j", "f", "valve in spare"); isTold {
		must.KnownBug(t, "the text is right, and is a conflict")
	}
}

// On top of a rejected addition, the van cuts the word before it and types that again after it. The two edits leave the text as it was.
func TestARetriedWordKeepsItsPlaceThoughAnotherHasBeenMovedPastIt(t *testing.T) {
	y := retryFirst(t, false, "the seal", "the very seal", "very seal", "very the seal")
	if got := y.field(crew, "j", "f"); got != "very the seal" && len(y.conflictsIn(crew)) == 0 {
		must.KnownBug(t, "the text is %q", got)
	}
}

// The van's removal of two tags comes first after a restore, and then four others add a tag each. Ana's two additions come last.
func TestARemoverIsToldOfEachAdditionAlthoughManyHaveWrittenTheField(t *testing.T) {
	if told := additionsToldAfter(t, 1); told != 2 {
		t.Errorf("after one other write the van is told of %d additions", told)
	} else if told = additionsToldAfter(t, 4); told != 2 {
		must.KnownBug(t, "the van is told of %d additions, want 2", told)
	}
}

// A rule can read these fifty parts in job a, and could in job b if none of their moves were restated.
func TestARuleCanReadAllThePartsThatHaveMovedToAnArrayThatWasWrittenAfresh(t *testing.T) {
	t.Parallel()
	var parts []any
	for n := range 50 {
		parts = append(parts, map[string]any{"id": fmt.Sprint(n), "mm": 200})
	}
	d := startMeasuredDepot(t, parts...)
	d.publishRules(`{name: count, collection: inspections, on: update, allow: "size(after.parts) <= 100"}`)
	for n := range parts {
		if code := d.sendNew(ana, d.lowered(moving(fmt.Sprint(n), "b"))); code == lens.RuleUndecided && n > 40 {
			must.KnownBug(t, "move %d is held", n+1)
			return
		} else if code != "" {
			t.Fatalf("the verdict on move %d is %q", n+1, code)
		}
	}
}

// A device erases its own copy of a rejected edit only if the erasure lists the identity that the edit names (P18).
func TestADeviceIsToldToEraseAnEditThatWasRejectedBeforeItsRecordWasRemade(t *testing.T) {
	y := eraseAfterALateRemaking(t)
	y.view(crew, func(v *View) {
		if v.historyOf(y.inspection("j")).stays.Find(7) == 0 {
			must.KnownBug(t, "the erasure does not list the lost job's identity")
		}
	})
}

func sawIn(qty int, bin string) any {
	return []any{map[string]any{"id": "saw", "qty": qty, "bin": bin}}
}

// The office and the van both write a quantity of 7. The van's is rejected, and it reads the log only as far as the office's.
func TestAnItemComesBackWithAQuantityThatAColleagueHadWrittenToo(t *testing.T) {
	if got := bringBackAfterReading(t, map[string]any{"f": sawIn(7, "A")}); got != fmt.Sprint(sawIn(7, "B")) {
		must.KnownBug(t, "the parts are %s", got)
	}
}

// Ana deletes a customer whose only order she has seen. She has missed just one edit, which is an order of somebody else's (P3).
func TestADeleteOfAnEntityIsAppliedAmongManyOrders(t *testing.T) {
	d, _ := startWithManyOrders(t)
	deletion := d.madeAt(2, op("delete", "customers", "Wile", nil))
	d.takeOrder("y", "Acme")
	if code := d.sendNew(ana, deletion); code != "" {
		must.KnownBug(t, "the edit is rejected as %s", code)
	}
}

// A late edit adds a part with a new id to a job that has moved. The search of the new space has room for only one of its jobs (P16).
func TestALateEditAddsAnItemInAVeryLargeSpace(t *testing.T) {
	d := startPartsYard(t)
	d.send(office, crew, d.edit(crew, op("create", "inspections", "a", nil), op("create", "inspections", "b", nil)))
	d.sendNew(office, d.lowered(partOf("0", "a"), partOf("1", "b")))
	d.send(office, otherCrew, d.edit(otherCrew, op("create", "inspections", "x", nil)))
	d.tour("x", otherCrew, crew)
	b := batchOf(ana, Run{Space: crew, Seq: 1, Version: 2, Edits: wire.MakeEdits(string(new(d.lowered(partOf("2", "x"))).Append(nil)))})
	b.Forwarded = Forwarded{Via: otherCrew, From: otherCrew, Path: 1, Came: passage{from: otherCrew, began: 2}}
	var refused []wire.Rejection
	d.view(crew, func(v *View) { d.machine.store.config.searchedBytes = v.Record(d.inspection("a").Table, "a").Weight() })
	d.view(crew, func(v *View) { refused = must.Get(ReadClaims.Run(v.reader, ClaimQuestion{Batch: b.Command()})) })
	if len(refused) > 0 {
		must.KnownBug(t, "the edit is rejected as %s", refused[0].Code)
	}
}

// During a paced copy, an admin erases one record after another, each of which has the shard rewrite a part of its history (P14).
func TestEditsHaveATurnDuringAPacedCopyThoughErasuresGoOn(t *testing.T) {
	const records, sentPerErasure = 20, 16 << 10
	y := startYard(t, "j")
	for i := range records {
		y.gets("", office, crew, y.edit(crew, op("create", "inspections", fmt.Sprint(i), map[string]any{"notes": noise(uint64(i), 20_000)})))
	}
	y.foldAll()
	snapshot := must.Get(y.Snapshot()).(*transfer)
	defer snapshot.Close()
	link := &pace{Writer: io.Discard, changed: &y.changed}
	link.allowed.Store(y.changed.Load())
	snapshot.pace.Store(link)
	for i := range records / 2 {
		y.eraseInRounds(y.inspection(fmt.Sprint(i)))
		if must.Get(link.Write(make([]byte, sentPerErasure))); !snapshot.IsOutpaced() {
			return
		}
	}
	must.KnownBug(t, "edits are held back all the time, although none has been made")
}

// The van changes a first name in an edit that is rejected, and corrects it. The office has made the same change, and the record then moves.
func TestACorrectionThatFollowsItsRecordTellsWhoeverWroteTheRejectedValue(t *testing.T) {
	y := startYardOf(t, "{create: inspections, fields: {f: string, rest: string}}", `{merge: inspections, from: [f, rest], into: whole, separator: " "}`)
	y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": "Ada", "rest": "Byron"})))
	first := y.edit(crew, rewriting("Ada", "Anne"), change("missing", map[string]any{"f": "Anne"}))
	second := onTopOf(1, y.edit(crew, rewriting("Anne", "Augusta")))
	theirs := y.edit(crew)
	theirs.Ops = must.Get(y.translator.Load().Resolve(2, []lens.NamedOp{change("j", map[string]any{"whole": "Anne King"})}))
	y.follow(batchOf(Writer{"bo", "desk", 1}, Run{Space: crew, Seq: 1, Version: 2, Edits: wire.MakeEdits(string(theirs.Append(nil)))}))
	y.gets(lens.RecordMissing, van, crew, first)
	y.tour("j", crew, otherCrew)
	y.gets("", van, crew, second)
	if y.holds(otherCrew, "j", "f", "Augusta"); len(y.translator.Load().Unmerged(y.conflictsIn(otherCrew)...)) == 0 {
		must.KnownBug(t, "the office's first name is replaced with no conflict")
	}
}

// The van makes a reading, sees it leave with its job, and creates it again in that job. The job comes back before that is sent.
func TestACreateBelowAParentThatHadLeftIsNoConflictWithItsAuthor(t *testing.T) {
	y := startYardOf(t, twoParents)
	createAs := func(identity uint64) wire.Edit {
		edit := y.edit(crew, reading("create", map[string]any{"job": "j"}))
		edit.Ops[0].Meant = pendingAs(identity)
		return edit
	}
	y.gets("", office, crew, y.edit(crew, create("j")))
	y.gets("", van, crew, createAs(7))
	y.tour("j", crew, otherCrew)
	second := createAs(8)
	y.tour("j", otherCrew, crew)
	y.gets("", van, crew, second)
	if all := y.conflictsIn(crew); len(all) != 0 {
		must.KnownBug(t, "the conflicts are %+v", all)
	}
}
