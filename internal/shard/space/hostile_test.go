package space

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests send what no honest app would.

var mallory = Writer{"mallory", "laptop", 1}

func (r *rig) resolve(named ...lens.NamedOp) []lens.Op {
	return must.Get(r.translator.Load().Resolve(1, named))
}

func bodyOf(seen uint64, ops ...lens.Op) string {
	return string((&wire.Edit{Seen: seen, Ops: ops}).Append(nil))
}

// nextBatch makes a writer's next batch of some bodies.
func (r *rig) nextBatch(w Writer, bodies ...string) Batch {
	seq := r.next[w] + 1
	r.next[w] += uint64(len(bodies))
	return batchOf(w, Run{Space: crew, Seq: seq, Version: 1, Edits: wire.MakeEdits(bodies...)})
}

// refused makes a writer's next batch, of one edit that has failed validation.
func (r *rig) refused(w Writer, code lens.Code, draft Draft) Batch {
	b := r.nextBatch(w, "")
	b.Runs[0].Refused, b.Runs[0].Drafts = []wire.Rejection{{Seq: b.Runs[0].Seq, Count: 1, Code: code}}, []Draft{draft}
	return b
}

// bytesWritten applies a batch, and returns how much it has added to the store's next commit.
func (r *rig) bytesWritten(b Batch) int {
	r.batch = r.store.db.NewBatch()
	defer r.batch.Close()
	r.arena = wire.NewArena()
	must.Get(r.machine.execute(b.Command()))
	return r.batch.Len()
}

func codesOf(outcome wire.Outcome) (codes []lens.Code) {
	for _, j := range outcome.Rejections {
		codes = append(codes, j.Code)
	}
	return codes
}

func hashNumber(i int) string { return fmt.Sprintf("%064x", i) }

// fileRefs returns text that names so many files.
func fileRefs(first, count int) string {
	var text strings.Builder
	for i := range count {
		text.WriteString("sha256:" + hashNumber(first+i) + ":")
	}
	return text.String()
}

func (r *rig) inspection(id string) wire.Key { return r.moveOf(id, "", "").Record }

func TestAnEditThatWasRefusedBeforehandIsNotJudgedByAnotherEditsOps(t *testing.T) {
	r := startRig(t, fernhollow())
	r.publishRules(`{name: broken, collection: inspections, on: create, allow: size(after.notes) > 0}`)
	for p := r.proposal("ana", 1, 1, create("held"), note("held", "n")); !r.turn(p); {
	}
	b := r.nextBatch(mallory, bodyOf(0, r.resolve(note("held", "n"))...), "")
	b.Runs[0].Refused = []wire.Rejection{{Seq: 2, Count: 1, Code: lens.RecordMissing}}
	if got := codesOf(r.follow(b)); !slices.Equal(got, []lens.Code{lens.RuleUndecided, lens.RecordMissing}) {
		t.Errorf("with an edit to a held record, the verdicts are %v", got)
	}
	r.publishRules()
	r.write(office, create("other"))
	r.edit.Ops[0].Table = 1 << 20 // as after an edit to a collection that version 1 lacks
	if got := codesOf(r.follow(r.refused(mallory, lens.RecordMissing, Draft{JSON: "[]"}))); !slices.Equal(got, []lens.Code{lens.RecordMissing}) {
		t.Errorf("after an edit of a later version, the verdict is %v", got)
	}
}

func TestAHeldEditWithNoBodyIsNotDamage(t *testing.T) {
	r := startRig(t, fernhollow())
	r.follow(r.refused(mallory, lens.RuleUndecided, Draft{JSON: "[]"}))
	r.publishRules(ownRule)
	answer, err := r.Query(must.Get(ReadHeld.Query(HeldQuestion{})))
	if err != nil || len(must.Get(ReadHeld.Answer(answer)).Edits) != 1 {
		t.Errorf("the held edits are %s, %v", answer, err)
	}
}

func TestNoEditGetsANumberThatCannotBeReadBack(t *testing.T) {
	r := startRig(t, fernhollow())
	r.next[mallory] = value.MaxSafeInt - 1
	b := r.nextBatch(mallory, bodyOf(0, r.resolve(create("x"))...))
	b.Skip = true
	if result := r.execute(b.Command()); result.Refusal == NotRefused || r.head() != 0 {
		t.Errorf("the result is %+v", result)
	}
}

func TestTheTracesOfARejectedEditAreInProportionToIt(t *testing.T) {
	r := startRig(t, fernhollow())
	ops := r.resolve(note("x", fileRefs(0, 500)))
	ops[0].ID = strings.Repeat("i", 20_000)
	b := r.refused(mallory, lens.Invalid, Draft{Body: bodyOf(0, ops...)})
	b.Quotas.Rejected = 1
	if size, written := len(b.Command()), r.bytesWritten(b); written > 10*size {
		t.Errorf("a command of %d bytes has written %d", size, written)
	}
}

// A request's names are read without regard to case, and "parent" has 64 spellings.
func TestAnOpThatSpellsItsParentInEveryWayLeavesFewTraces(t *testing.T) {
	r := startRig(t, fernhollow())
	op := map[string]any{"set": map[string]any{"notes": fileRefs(0, 2000)}}
	for spelling := range 64 {
		name := []byte("parent")
		for i := range name {
			name[i] -= byte(spelling >> i & 1 * ('a' - 'A'))
		}
		op[string(name)] = fmt.Sprintf("%0*d", lens.MaxIDBytes, spelling)
	}
	b := r.refused(mallory, lens.Invalid, Draft{JSON: string(must.Get(json.Marshal([]any{op})))})
	b.Quotas.Rejected = 1
	if size, written := len(b.Command()), r.bytesWritten(b); written > 25*size {
		t.Errorf("a command of %d bytes has written %d", size, written)
	}
}

func TestADraftWithAHostOfIDsIsNotSearchedForErasedRecords(t *testing.T) {
	r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure}})
	t.Cleanup(r.close)
	r.write(office, create("gone"))
	r.erase(r.inspection("gone"))
	for _, count := range []int{3 * lens.MaxOps, 25 * lens.MaxOps} {
		named, ops := make([]map[string]string, count), make([]lens.Op, count)
		for i := range count {
			id := fmt.Sprint(count, i)
			named[i], ops[i] = map[string]string{"id": id, "parent": "p" + id}, lens.Op{Kind: lens.Update, Table: r.inspection("").Table, ID: id}
		}
		for _, draft := range []Draft{{JSON: string(must.Get(json.Marshal(named)))}, {Body: bodyOf(0, ops...)}} {
			b := r.refused(Writer{"mallory", fmt.Sprint(count, len(draft.Body)), 1}, lens.TooLarge, draft)
			searched := b
			r.search(&searched)
			for _, b := range []Batch{b, searched} {
				r.rows = rows{}
				r.bytesWritten(b)
				if looked := r.rows.values.places.count; looked > 9*lens.MaxOps {
					t.Errorf("an edit with %d ids has made the shard look for %d rows", count, looked)
				}
			}
		}
	}
}

// markMuch has a record take so many edits, each of which leaves thousands of marks.
func (r *rig) markMuch(id string, edits uint64) {
	r.write(office, create(id))
	for edit := range edits {
		ops := slices.Repeat([]lens.Op{{Kind: lens.Update, Table: r.inspection(id).Table, ID: id}}, 3600)
		for i := range ops {
			ops[i].SetRepeats(1 + 3600*edit + uint64(i))
		}
		r.follow(r.nextBatch(mallory, bodyOf(1, ops...)))
	}
}

func TestAMoveWithMarksThatWouldTakeLongToSendIsRefusedAtOnce(t *testing.T) {
	r, id := startRig(t, fernhollow()), strings.Repeat("i", lens.MaxIDBytes)
	r.markMuch(id, maxAheadBytes/(movedMarkBytes+lens.MaxIDBytes)/3600+1)
	d := r.begin(r.moveOf(id, crew, otherCrew))
	if d.marksAhead {
		t.Fatal("the marks are to be sent")
	} else if reply := must.Get(DecodeReply(r.execute(d.Arrive(NoObstacle, 0)))); reply.Obstacle != TooLarge {
		t.Errorf("the reply is %+v", reply)
	}
}

func TestAMoveWhoseMarksWouldNotFitInACommandIsRefused(t *testing.T) {
	r, id := startRig(t, fernhollow()), strings.Repeat("i", lens.MaxIDBytes)
	r.markMuch(id, 9)
	d := r.begin(r.moveOf(id, crew, otherCrew))
	if !d.marksAhead {
		t.Fatal("no marks are to go ahead")
	}
	r.view(crew, func(v *View) { d.marks, d.marksAhead = slices.Collect(v.marks(mark{record: d.Move.Record})), false }) // as if none could go ahead
	arrive := d.Arrive(NoObstacle, 0)
	if len(arrive) > cluster.MaxCommandBytes {
		t.Fatalf("the command has %d bytes", len(arrive))
	}
	r.execute(d.Finish(must.Get(DecodeReply(r.execute(arrive))), 0))
	if result := r.write(office, note(id, "thawed")); result.Refusal != NotRefused || !slices.Equal(r.holders(d.Move), []string{crew}) {
		t.Errorf("the record is in %v, and an edit gets %+v", r.holders(d.Move), result)
	}
}

func TestALateEditClaimsNoIDUnlessItIsApplied(t *testing.T) {
	r := startRig(t, fernhollow())
	r.write(mallory, create("x"), photoOf("deleted", "x"), op("delete", "inspections.photos", "deleted", nil))
	r.tour("x", crew, otherCrew)
	caption := func(id string) lens.NamedOp {
		return op("update", "inspections.photos", id, map[string]any{"url": "hers"})
	}
	if got := codesOf(r.follow(r.nextBatch(mallory, bodyOf(3, r.resolve(photoOf("p", "x"), caption("deleted"))...)))); len(got) != 1 {
		t.Fatalf("the claim got %v", got)
	}
	theirs := r.run(1, 1, create("y"), photoOf("p", "y"))
	theirs.Space = otherCrew
	r.submit(office, theirs)
	if got := codesOf(r.follow(r.nextBatch(mallory, bodyOf(3, r.resolve(caption("p"))...)))); !slices.Equal(got, []lens.Code{lens.Forbidden}) {
		t.Errorf("her write to the other crew's photo got %v", got)
	}
	if got := codesOf(r.follow(r.nextBatch(mallory, bodyOf(3, r.resolve(photoOf("q", "x"), caption("q"))...), bodyOf(3, r.resolve(caption("q"))...)))); got != nil {
		t.Errorf("her writes to a photo of her own got %v", got)
	}
}

// Each move makes each of these positions ten bytes longer.
func TestALateEditThatGrowsOnItsWayGetsAVerdict(t *testing.T) {
	for name, edits := range map[string]int{"one large edit": 1, "many small edits": 2048} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t, fernhollow())
			r.write(mallory, create("x"), photoOf("p", "x"))
			for range 60 {
				r.tour("x", crew, otherCrew, thirdCrew, fourthCrew, crew)
			}
			place := r.resolve(lens.NamedOp{Op: "update", Collection: "inspections.photos", ID: "p", Position: "i000000001"})
			body, before := bodyOf(2, slices.Repeat(place, lens.MaxOps/edits)...), len(r.log)
			b := r.nextBatch(mallory, slices.Repeat([]string{body}, edits)...)
			outcome := r.follow(b)
			for _, entry := range r.log[before:] {
				if len(entry.Command) > cluster.MaxCommandBytes {
					t.Fatalf("a command has %d bytes", len(entry.Command))
				}
			}
			if rejected := codesOf(outcome); outcome.Next != r.next[mallory]+1 || (edits == 1) != slices.Equal(rejected, []lens.Code{lens.TooLarge}) {
				t.Errorf("the next number is %d, and the rejections are %v", outcome.Next, rejected)
			}
		})
	}
}

// The spaces on an edit's way note its new records before the last space has judged it.
func TestALateEditThatIsRejectedFurtherOnClaimsNoIDOnItsWay(t *testing.T) {
	r := startRig(t, fernhollow())
	r.write(mallory, create("x"), photoOf("deleted", "x"), op("delete", "inspections.photos", "deleted", nil))
	r.tour("x", crew, otherCrew, thirdCrew)
	spoiler := op("update", "inspections.photos", "deleted", map[string]any{"url": "hers"})
	if got := codesOf(r.follow(r.nextBatch(mallory, bodyOf(3, r.resolve(photoOf("p", "x"), spoiler)...)))); len(got) != 1 {
		t.Fatalf("the claim got %v", got)
	}
	theirs := r.run(1, 1, create("y"), photoOf("p", "y"))
	theirs.Space = otherCrew
	if outcome := r.follow(batchOf(office, theirs)); outcome.Next != 3 || outcome.Rejections != nil {
		t.Fatalf("the other crew's edits got %+v", outcome)
	}
	r.tour("x", thirdCrew, crew)
	seen := r.head()
	r.tour("x", crew, otherCrew)
	if got := codesOf(r.follow(r.nextBatch(mallory, bodyOf(seen, r.resolve(photoOf("p", "x"))...)))); !slices.Equal(got, []lens.Code{lens.Forbidden}) {
		t.Errorf("her attempt to take the other crew's photo got %v", got)
	}
	r.check(ReadBackup(r.transferred(), func(Item) error { return nil }))
}

func TestAGuestThatHasGoneForGoodGivesNoClaimOnItsID(t *testing.T) {
	for name, leaves := range map[string]bool{"it has expired": false, "its address has expired": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, fernhollow(), Config{keptDeletes: 1})
			t.Cleanup(r.close)
			send := func(w Writer, space string, seen uint64, named ...lens.NamedOp) []lens.Code {
				w.Author = fmt.Sprint("device ", len(r.log))
				b := r.nextBatch(w, bodyOf(seen, r.resolve(named...)...))
				b.Runs[0].Space = space
				return codesOf(r.follow(b))
			}
			r.write(mallory, create("x"), create("y"))
			if r.tour("x", crew, otherCrew); leaves {
				r.tour("x", otherCrew, thirdCrew)
			} else {
				send(office, otherCrew, 0, remove("x"))
				send(office, otherCrew, 0, create("later"), remove("later"))
			}
			r.runPastRetention()
			if got := send(office, otherCrew, must.Get(r.store.Head(r.shard, otherCrew)), create("x"), photoOf("p", "x")); got != nil {
				t.Fatalf("the other crew's edit got %v", got)
			}
			seen := r.head()
			r.tour("y", crew, otherCrew)
			if got := send(mallory, crew, seen, photoOf("p", "y")); !slices.Equal(got, []lens.Code{lens.Forbidden}) {
				t.Errorf("her attempt to take the other crew's photo got %v", got)
			}
		})
	}
}

func TestACreateUnderAnErasedParentDoesNotEraseARecordThatHasMovedAway(t *testing.T) {
	for name, hasSeenTheMove := range map[string]bool{"after the move": true, "before the move": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, fernhollow(), Config{Reads: []Runner{PlanErasure, ReadErased}})
			t.Cleanup(r.close)
			r.write(office, create("gone"), create("x"), photoOf("p", "x"))
			seen, late := r.head(), wire.Edit{Seen: r.head()}
			r.eraseWholly(r.inspection("gone"))
			if r.tour("x", crew, otherCrew); hasSeenTheMove {
				seen = r.head()
			}
			ops := r.resolve(photoOf("p", "gone"), note("gone", "n"))
			if got := codesOf(r.follow(r.nextBatch(mallory, bodyOf(seen, ops...)))); !slices.Equal(got, []lens.Code{lens.RecordErased}) {
				t.Fatalf("her edit got %v", got)
			}
			question := ErasedQuestion{Space: crew, Reads: true, Records: []wire.Key{recordOf(&ops[0])}}
			told := must.Get(ReadErased.Answer(must.Get(r.Query(must.Get(ReadErased.Query(question))))))
			if len(told.Keys) > 0 && !wire.Spared(told.Since).Has(late.Seen) {
				t.Error("a device with a late edit to the photo is told to empty it")
			}
			if r.tour("x", otherCrew, crew); !slices.Equal(r.holders(r.moveOf("x", "", "")), []string{crew}) {
				t.Error("the inspection cannot come back")
			}
			r.view(crew, func(v *View) {
				if v.IsErased(recordOf(&ops[0])) {
					t.Error("the photo that has come back counts as erased")
				}
			})
		})
	}
}
