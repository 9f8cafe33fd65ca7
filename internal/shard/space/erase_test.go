package space

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// erase takes the crew's space through the first two commands of an erasure.
func (r *rig) erase(root wire.Key) { r.eraseIn(ErasureQuestion{Space: crew, Root: root}) }

func (r *rig) evolveBy(entry schema.Entry, _ bool, err error) {
	r.check(err)
	r.execute(must.Get(CatalogCommand(entry)))
}

// A redaction that is too large for one commit takes many, and a crash can come after any.
func TestTheDigestIsTheSameAtEveryStepOfARedaction(t *testing.T) {
	r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure}, pageBytes: 512, rewriteBytes: 1024})
	t.Cleanup(r.close)
	for i := range 60 {
		fields := map[string]any{"title": noise(uint64(i), 40), "fax": fmt.Sprint("secret ", i)}
		r.submit(tablet, r.run(uint64(i+1), 1, op("create", "inspections", fmt.Sprint(i), fields)))
		if i == 40 {
			r.foldAll()
		}
	}
	r.evolveBy(migration.Retire(r.catalog(), 1))
	r.evolveBy(migration.Retire(r.catalog(), 2))
	r.evolveBy(migration.Erase(r.catalog(), 1, "inspections.fax"))
	r.erase(wire.Key{})
	r.erase(wire.Key{Table: r.catalog().Version(1).Table("inspections").Slot, ID: "7"})

	digest := func() (d uint64) {
		r.view(crew, func(v *View) { d = v.Digest() })
		return d
	}
	want, steps := digest(), 0
	for ; must.Get(r.store.Step()); steps++ {
		if r.check(r.Sync()); digest() != want {
			t.Fatalf("step %d has changed the digest", steps)
		}
		r.crash()
	}
	r.view(crew, func(v *View) {
		if v.redacted != v.head || v.Count() != 59 || v.floor != 0 || steps < 5 {
			t.Errorf("after %d steps there are %d records, and the header is %+v", steps, v.Count(), v.header)
		}
		for _, record := range v.Scan(r.catalog().Version(1).Table("inspections").Slot, "") {
			if body := string(wire.AppendRecord(nil, record)); strings.Contains(body, "secret") {
				t.Errorf("a record still holds %q", body)
			}
		}
	})
}

func TestAnErasureFindsTheFilesThatOnlyTheTrimmedLogNamed(t *testing.T) {
	r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure}})
	t.Cleanup(r.close)
	hash := func(digit string) string { return strings.Repeat(digit, schema.HashDigits) }
	r.submit(tablet, r.run(1, 1, op("create", "inspections", "gone", map[string]any{"title": fileRef("a")})))
	r.submit(tablet, r.run(2, 1, op("create", "inspections", "stays", map[string]any{"title": fileRef("b"), "fax": fileRef("c")})))
	r.submit(tablet, r.run(3, 1, op("update", "inspections", "gone", map[string]any{"title": "none"})))
	r.submit(tablet, r.run(4, 1, op("update", "inspections", "stays", map[string]any{"title": "none", "fax": "none"})))
	r.foldAll()
	r.submit(tablet, r.run(5, 1, create("last")))
	r.foldAll()
	if floor := r.tend(crew, func(w *rewrite) { w.trim(1, 1) }).floor; floor != 4 {
		t.Fatalf("the log is trimmed through %d", floor)
	}
	r.check(r.Sync())
	r.crash()

	erases := func(root wire.Key, want string) {
		r.erase(root)
		query := must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: root}))
		if files := must.Get(PlanErasure.Answer(must.Get(r.Query(query)))).Open.Files; !slices.Equal(files, []string{want}) {
			t.Errorf("erasing %v takes the files %v", root, files)
		}
	}
	erases(wire.Key{Table: r.catalog().Version(1).Table("inspections").Slot, ID: "gone"}, hash("a"))
	r.evolveBy(migration.Retire(r.catalog(), 1))
	r.evolveBy(migration.Retire(r.catalog(), 2))
	r.evolveBy(migration.Erase(r.catalog(), 1, "inspections.fax"))
	erases(wire.Key{}, hash("c"))
	for must.Get(r.store.Step()) {
	}
	r.view(crew, func(v *View) {
		if left := slices.Collect(v.mentions()); len(left) != 1 || left[0].hash != hash("b") {
			t.Errorf("the mentions that are left are %v", left)
		}
	})
	var backup bytes.Buffer
	r.check(r.store.Backup(r.shard, 0, &backup))
	r.check(ReadBackup(&backup, func(Item) error { return nil }))
}

func TestNoLaterVersionBringsAnErasedFieldBack(t *testing.T) {
	r := startRig(t, fernhollow())
	r.evolveBy(migration.Retire(r.catalog(), 1))
	r.evolveBy(migration.Retire(r.catalog(), 2))
	sixth := must.Get(migration.Parse("006.yaml", []byte("version: 6\nsteps:\n  - restore: inspections.fax\n")))
	if _, _, err := migration.Plan(r.catalog(), []migration.File{sixth}); err != nil {
		t.Fatal(err)
	}
	r.evolveBy(migration.Erase(r.catalog(), 1, "inspections.fax"))
	if _, _, err := migration.Plan(r.catalog(), []migration.File{sixth}); err == nil || !strings.Contains(err.Error(), "erased") {
		t.Errorf("restoring the field gives %v", err)
	}
}

// The node that was asked and the shard's leader can both carry out an erasure. One may add what the other has announced.
func TestAnErasureThatIsAnnouncedTwiceIsListedOnce(t *testing.T) {
	r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure, ListErasures}})
	t.Cleanup(r.close)
	r.submit(tablet, r.run(1, 1, create("x")))
	root := wire.Key{Table: r.catalog().Version(1).Table("inspections").Slot, ID: "x"}
	late := must.Get(PlanErasure.Answer(must.Get(r.Query(must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: root}))))))
	r.erase(root)
	r.execute(late.Add(crew, "ops", 2))
	r.erase(root)
	if list := must.Get(ListErasures.Answer(must.Get(r.Query(must.Get(ListErasures.Query(nil)))))); len(list.Erasures) != 1 {
		t.Errorf("the list is %+v", list.Erasures)
	}
}

// An erasure of the photo follows it from space to space, while its inspection keeps moving.
func TestAnErasureKeepsUpWithARecordThatIsMoving(t *testing.T) {
	r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure}})
	t.Cleanup(r.close)
	plan := func(q ErasureQuestion) ErasurePlan {
		q.Root = wire.Key{Table: r.catalog().Version(1).Table("inspections.photos").Slot, ID: "p"}
		q.Records = []wire.Key{q.Root}
		return must.Get(PlanErasure.Answer(must.Get(r.Query(must.Get(PlanErasure.Query(q))))))
	}
	r.write(office, create("x"), photoOf("p", "x"))
	d := r.begin(r.moveOf("x", crew, otherCrew))
	r.execute(d.Arrive(NoObstacle, 0))
	if p := plan(ErasureQuestion{Space: crew, Next: otherCrew}); !p.Busy {
		t.Errorf("the old space has yet to finish the move, and has nothing to wait for: %+v", p)
	}
	r.carry(d)
	again := ErasureQuestion{Space: crew, After: plan(ErasureQuestion{Space: crew}).Moved.Left}
	if p := plan(again); p.Moved.To != "" || p.More.IsEmpty() {
		t.Errorf("it follows one address twice: %+v", p)
	}
	r.carry(r.begin(r.moveOf("x", otherCrew, crew)))
	r.carry(r.begin(r.moveOf("x", crew, "north:third")))
	if p := plan(again); p.Moved.To != "north:third" || !p.More.IsEmpty() {
		t.Errorf("it does not follow the newer address: %+v", p)
	}
}

func (y *yard) inspection(id string) wire.Key { return y.moveOf(id, "", "").Record }

// eraseIn takes one space through the first two commands of an erasure.
func (r *rig) eraseIn(q ErasureQuestion) {
	for {
		plan := must.Get(PlanErasure.Answer(must.Get(r.Query(must.Get(PlanErasure.Query(q))))))
		if plan.More.IsEmpty() {
			r.execute(plan.Announce(q.Space, 1))
			return
		}
		r.execute(plan.Add(q.Space, "ops", 1))
	}
}

// mentions reports whether any row that the replica would send to another has some text.
func (r *rig) mentions(text string) bool {
	return slices.ContainsFunc(r.itemsOfSpaces(), func(item Item) bool { return strings.Contains(item.Value, text) })
}

func TestALateEditFollowsItsRecordPastAnErasedNamesake(t *testing.T) {
	y := startYard(t, "j")
	late := y.edit(crew, note("j", "gas smell"))
	y.tour("j", crew, otherCrew)
	y.gets("", office, crew, y.edit(crew, create("j")))
	toNamesake := y.edit(crew, note("j", "SECRET"))
	y.erase(y.inspection("j"))
	y.gets("", van, crew, late)
	y.gets(lens.RecordErased, van, crew, toNamesake)
	y.holds(otherCrew, "j", "notes", "gas smell")
}

func TestToEraseANamesakeSparesTheRejectedEditsOfTheEarlierRecord(t *testing.T) {
	y := startYard(t, "j")
	y.gets(lens.RecordMissing, van, crew, y.edit(crew, note("j", "EARLY"), note("nobody", "")))
	late := y.edit(crew, note("j", "LATE"), note("nobody", ""))
	y.tour("j", crew, otherCrew)
	y.gets("", office, crew, y.edit(crew, create("j")))
	y.gets(lens.RecordMissing, van, crew, y.edit(crew, note("j", "SECRET"), note("nobody", "")))
	y.erase(y.inspection("j"))
	y.gets(lens.RecordMissing, van, crew, late)
	kept := func() (values string) {
		for _, edit := range y.keptIn(crew) {
			values += regexp.MustCompile("EARLY|LATE|SECRET").FindString(edit.Body)
		}
		return values
	}
	if kept() != "EARLYLATE" {
		t.Errorf("the space keeps %q", kept())
	}

	back := ErasureQuestion{Space: crew, Root: y.inspection("j"), Next: otherCrew, Records: []wire.Key{y.inspection("j")}}
	y.execute(new(must.Get(PlanErasure.Answer(must.Get(y.Query(must.Get(PlanErasure.Query(back)))))).Open).Close(crew))
	y.eraseIn(ErasureQuestion{Space: otherCrew, Root: y.inspection("j")})
	if y.eraseIn(back); kept() != "" {
		t.Errorf("once the earlier record is erased too, the space keeps %q", kept())
	}
}

// The first job had come from a third space, where the erasure of its namesake has no business.
func TestToEraseANamesakeThatHasMovedInSparesTheEarlierRecord(t *testing.T) {
	y := startYard(t)
	for _, space := range []string{thirdCrew, otherCrew} {
		y.gets("", van, space, y.edit(space, create("j")))
	}
	y.gets(lens.RecordMissing, van, thirdCrew, y.edit(thirdCrew, note("j", "FIRST"), note("nobody", "")))
	y.tour("j", thirdCrew, crew)
	y.gets(lens.RecordMissing, van, crew, y.edit(crew, note("j", "EARLY"), note("nobody", "")))
	late := y.edit(crew, note("j", "LATE"), note("nobody", ""))
	y.tour("j", crew, "north:far")
	y.gets(lens.RecordMissing, van, otherCrew, y.edit(otherCrew, note("j", "SECRET"), note("nobody", "")))
	y.tour("j", otherCrew, crew)
	y.gets(lens.RecordMissing, van, crew, y.edit(crew, note("j", "SECRET"), note("nobody", "")))
	(&game{yard: y}).eraseBack(ErasureQuestion{Space: crew, Root: y.inspection("j")})
	y.gets(lens.RecordMissing, van, crew, late)
	var kept string
	for _, edit := range slices.Concat(y.keptIn(thirdCrew), y.keptIn(crew), y.keptIn(otherCrew)) {
		kept += regexp.MustCompile("FIRST|EARLY|LATE|SECRET").FindString(edit.Body)
	}
	if kept != "FIRSTEARLYLATE" {
		t.Errorf("the spaces keep %q", kept)
	}
	y.view(crew, func(v *View) {
		if !v.spared(y.inspection("j")).Has(late.Seen) {
			t.Error("a device is told to empty its edit to the first job")
		}
	})
}

func TestAnEditFromBeforeAForgottenMoveNeverReachesANamesake(t *testing.T) {
	y := startYard(t, "j", "returns", "new")
	edits := []wire.Edit{y.edit(crew, note("j", "late")), y.edit(crew, photoOf("p", "j")), y.edit(crew, note("returns", "late"))}
	own := []wire.Edit{y.edit(crew, create("new")), y.edit(crew, note("new", "mine"))}
	for _, id := range []string{"j", "returns", "new"} {
		y.tour(id, crew, otherCrew)
	}
	y.tour("returns", otherCrew, crew)
	y.gets("", office, crew, y.edit(crew, create("j")))
	y.runPastRetention()
	y.gets(lens.RecordMissing, van, crew, edits[0])
	y.gets(lens.RecordMissing, van, crew, edits[1])
	y.gets("", van, crew, edits[2])
	y.tour("j", crew, thirdCrew)
	y.gets(lens.RecordMissing, van, crew, edits[0])
	y.holds(thirdCrew, "j", "notes", "<nil>")
	for _, edit := range own { // whoever creates the id had not seen the record that left with it
		y.gets("", van, crew, edit)
	}
}

// A device gives positions to items that its user has not touched, to make room beside them.
func TestToPlaceAnErasedItemDoesNotRejectAnEdit(t *testing.T) {
	y := startYard(t, "j")
	y.gets("", office, crew, y.edit(crew, photoOf("p", "j")))
	photos := y.catalog().Version(1).Table("inspections.photos")
	edit, changing := y.edit(crew, note("j", "mine")), y.edit(crew, op("update", "inspections.photos", "p", map[string]any{"url": "2"}))
	place := lens.Op{Kind: lens.Update, Table: photos.Slot, ID: "p", Sets: []lens.Set{{Slot: photos.List.Order, Value: must.Get(value.Encode("a0"))}}}
	edit.Ops, changing.Ops = append(edit.Ops, place), append(changing.Ops, place)
	y.erase(recordOf(&place))
	y.gets("", van, crew, edit)
	y.gets(lens.RecordErased, van, crew, changing)
	y.holds(crew, "j", "notes", "mine")
}

// Tom adds a photo in the old space, and gives it a value in the new one, where his device shows it too.
func TestALateChildOfAnErasedRecordIsErasedWhereItsParentWent(t *testing.T) {
	y := startYard(t, "j")
	photo := photoOf("p", "j")
	photo.Set = map[string]any{"url": "SECRET"}
	adding := y.edit(crew, photo)
	y.tour("j", crew, otherCrew)
	changing := y.edit(otherCrew, op("update", "inspections.photos", "p", map[string]any{"url": "SECRET"}))
	y.eraseIn(ErasureQuestion{Space: otherCrew, Root: y.inspection("j")})
	y.eraseIn(ErasureQuestion{Space: crew, Root: y.inspection("j"), Next: otherCrew, Records: []wire.Key{y.inspection("j")}})
	y.gets(lens.RecordErased, van, crew, adding)
	y.gets(lens.RecordErased, van, otherCrew, changing)
	if y.mentions("SECRET") {
		t.Error("the photo's value is stored")
	}
	// The old space has had the value in a delivery, so it must compact its tables again.
	if y.writeBack(); !slices.Contains(must.Get(y.store.OpenErasures(y.shard)), OpenErasure{Space: crew}) {
		t.Error("the old space has no erasure to announce")
	}
}

func TestAnErasureLeavesNoValueInARejection(t *testing.T) {
	y, clerk := startYard(t, "j"), Writer{"clerk", "script", 0}
	send := func(seq uint64, reason, ops string) {
		y.submit(clerk, Run{
			Space: crew, Seq: seq, Version: 1, Edits: wire.MakeEdits(""), Drafts: []Draft{{JSON: ops}},
			Refused: []wire.Rejection{{Seq: seq, Count: 1, Code: lens.Invalid, Reason: reason}},
		})
	}
	send(1, `"SECRET" is not a number`, `[{"id": "j", "set": {"risk": "SECRET"}}]`)
	y.runPastRetention()
	send(2, "ops must be an array", `{"id": "j", "set": {"notes": "SECRET"}}`)
	send(3, "unknown op", `[{"op": "what", "ID": "j", "set": {"notes": "SECRET"}}]`)
	if y.erase(y.inspection("j")); y.mentions("SECRET") {
		t.Error("a rejection still has the value")
	}
}

func TestARedactionThatAQuarantinePutOffIsMadeOnRelease(t *testing.T) {
	y := startYard(t, "j")
	y.gets("", van, crew, y.edit(crew, note("j", "SECRET")))
	y.erase(y.inspection("j"))
	for _, quarantined := range []bool{true, false} {
		y.execute(QuarantineCommand(crew, quarantined))
		y.steps()
	}
	y.view(crew, func(v *View) {
		if v.redacted != v.head {
			t.Errorf("no work is due, and the log is redacted through %d of %d", v.redacted, v.head)
		}
	})
}

// Two nodes carry out one erasure, and the slower announces the first round once the other has closed it.
func TestALateAnnouncementDoesNotEndAnErasureBetweenItsRounds(t *testing.T) {
	r := startErasedRig(t)
	r.write(office, create("x"))
	for edit := range roundBytes/erasedRecordBytes/lens.MaxOps + 1 {
		var ops []lens.NamedOp
		for i := range lens.MaxOps {
			ops = append(ops, photoOf(fmt.Sprint(edit, ".", i), "x"))
		}
		r.follow(r.nextBatch(office, bodyOf(0, r.resolve(ops...)...)))
	}
	plan := func() *ErasurePlan {
		return new(must.Get(PlanErasure.Answer(must.Get(r.Query(must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: r.inspection("x")})))))))
	}
	p := plan()
	for ; !p.More.IsEmpty(); p = plan() {
		for more := true; more; more = p.Added() {
			r.execute(p.Add(crew, "ops", 1))
		}
	}
	r.execute(p.Announce(crew, 1))
	r.execute(plan().Open.Close(crew))
	r.execute(p.Announce(crew, 1))
	r.eraseWholly(r.inspection("x"))
	r.view(crew, func(v *View) {
		if v.Count() != 0 {
			t.Errorf("%d records are left", v.Count())
		}
	})
}

// The edit leaves its space, and follows the inspection back there. By then the new photo has an address in that space.
func TestALateChildOfARecordThatHasComeBackIsErasedWithIt(t *testing.T) {
	for _, way := range [][]string{{crew, otherCrew, crew}, {crew, otherCrew, thirdCrew, otherCrew}, {crew, otherCrew, crew, thirdCrew, crew}} {
		y := startYard(t, "j")
		child := photoOf("p", "j")
		child.Set = map[string]any{"url": "SECRET"}
		late := y.edit(crew, child)
		y.tour("j", way...)
		last := way[len(way)-1]
		y.eraseIn(ErasureQuestion{Space: last, Root: y.inspection("j")})
		y.gets(lens.RecordErased, van, crew, late)
		for _, kept := range y.keptIn(last) {
			t.Errorf("by the way %v, the space keeps %q", way, kept.Body)
		}
	}
}
