package space

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A namesakes is a shard in whose three spaces every job has the id j, and a model of it.
type namesakes struct {
	*yard
	jobs  map[uint64]string    // by its first identity, the space of each job that has not been erased
	first map[uint64]uint64    // by any identity, the first of the job that has it
	knows map[knownIn]struct{} // the identities that each space has had
	spent map[string]bool      // the spaces in which the id has been erased
}

type knownIn struct {
	space    string
	identity uint64
}

var threeCrews = []string{crew, otherCrew, thirdCrew}

func (n *namesakes) jobIn(space string) uint64 {
	for job, at := range n.jobs {
		if at == space {
			return job
		}
	}
	return 0
}

func (n *namesakes) arrive(job uint64, space string) {
	n.jobs[job] = space
	for identity, first := range n.first {
		if first == job {
			n.knows[knownIn{space, identity}] = struct{}{}
		}
	}
}

// create makes a job, or gives the one that is there an alias.
func (n *namesakes) create(space string, identity uint64) {
	n.gets("", office, space, n.createAs(space, identity))
	if n.first[identity] = n.jobIn(space); n.first[identity] == 0 {
		n.first[identity] = identity
	}
	n.arrive(n.first[identity], space)
}

// copied returns what a restore brings back. After an unsafe recovery, the spaces do not know where their logs had ended.
func (n *namesakes) copied(t *testing.T, isUnsafe bool) *namesakes {
	y := n.restoredBy(t, func(item Item) []Item {
		if isUnsafe {
			return []Item{item}
		}
		return item.Restored()
	})
	return &namesakes{y, maps.Clone(n.jobs), maps.Clone(n.first), maps.Clone(n.knows), maps.Clone(n.spent)}
}

// check sends an edit that names an identity. It must reach the job that has that, or else nothing.
func (n *namesakes) check(t *testing.T, to knownIn, edit wire.Edit, text string) {
	want, wantIn := lens.RecordMissing, ""
	if _, isKnown := n.knows[to]; isKnown {
		if want, wantIn = "", n.jobs[n.first[to.identity]]; wantIn == "" {
			want = lens.RecordErased
		}
	}
	if verdict := n.send(van, to.space, edit); verdict.Code != want {
		t.Fatalf("%s, for %v, has the verdict %+v, want %q", text, to, verdict, want)
	}
	for _, space := range threeCrews {
		n.view(space, func(v *View) {
			if doc, _ := n.translator.Load().Get(1, "inspections", "j", v); mentionsText(doc, text) != (space == wantIn) {
				t.Fatalf("%s is for %v, and %s has %v", text, to, space, doc)
			}
		})
	}
	if n.mentions(text) == (want == lens.RecordErased) {
		t.Fatalf("%s has the code %q, and whether the shard keeps it is wrong", text, want)
	}
}

func mentionsText(doc map[string]any, text string) bool {
	return strings.Contains(fmt.Sprint(doc), text)
}

func playNamesakes(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	n := &namesakes{startYard(t), map[uint64]string{}, map[uint64]uint64{}, map[knownIn]struct{}{}, map[string]bool{}}
	for _, space := range threeCrews {
		n.execute(MeetCommand(space, van.Subject, Quotas{}, 0))
		n.gets("", office, space, n.edit(space, op("create", "inspections", "other", nil)))
	}
	var backups []*namesakes
	var created []knownIn
	var pending []func()
	for step := range 40 {
		space, other := threeCrews[r.IntN(3)], threeCrews[r.IntN(3)]
		job, isFree := n.jobIn(space), func(space string) bool { return n.jobIn(space) == 0 && !n.spent[space] }
		switch dice := r.IntN(20); {
		case dice < 3 && (isFree(space) || job != 0 && dice == 0):
			created = append(created, knownIn{space, uint64(100 + step)})
			n.create(space, uint64(100+step))
			t.Log("create", created[len(created)-1])
		case dice == 3 && len(created) > 0:
			if lost := created[r.IntN(len(created))]; n.first[lost.identity] == 0 && !n.spent[lost.space] {
				n.create(lost.space, lost.identity)
				t.Log("create again", lost)
			}
		case dice > 3 && dice < 10 && job != 0 && isFree(other):
			n.tour("j", space, other)
			n.arrive(job, other)
			t.Log("move", job, "to", other)
		case dice == 10 && job != 0:
			n.eraseIn(ErasureQuestion{Space: space, Root: n.inspection("j")})
			delete(n.jobs, job)
			n.spent[space] = true
			t.Log("erase", job)
		case dice == 11 || dice == 12:
			backups = append(backups, n.copied(t, r.IntN(3) == 0))
			t.Log("backup", len(backups)-1)
		case dice == 13 && len(backups) > 0:
			i := r.IntN(len(backups))
			n = backups[i].copied(t, true)
			t.Log("restore", i)
		case dice > 13 && job != 0:
			text, to := fmt.Sprintf("edit %d.", step), knownIn{space, job}
			edit := n.edit(space, note("j", text))
			meant := lens.Meant("").WithRecord(lens.Named{Identity: job})
			if dice%2 == 0 {
				photo := photoOf(fmt.Sprint("p", step), "j")
				photo.Set = map[string]any{"url": text}
				edit = n.edit(space, photo)
				link := n.catalog().Version(1).TableBySlot(edit.Ops[0].Table).Link.Slot
				meant = lens.Meant("").WithRecord(lens.Named{Identity: 99, New: true}).WithParent(link, lens.Named{Identity: job})
			}
			edit.Seen, edit.Ops[0].Meant = 0, meant.WithBefore(edit.Seen)
			pending = append(pending, func() { n.check(t, to, edit, text) })
			t.Log(text, to)
		}
	}
	n.crash()
	for _, send := range pending {
		send()
	}
}

func TestAnEditReachesOnlyTheRecordThatItNamesInRandomStories(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playNamesakes(t, 9100+seed) })
	}
}

// The van had seen the first job leave, and has made a second. The restore brings the first back, or leaves it away.
func TestACreateThatIsSentAfterARestoreChangesNoEarlierRecordWithItsID(t *testing.T) {
	for name, want := range map[string]lens.Code{"it is back": lens.IDTaken, "it is away": "", "it is erased": lens.IDTaken} {
		t.Run(name, func(t *testing.T) {
			y := startYard(t, "j")
			backup := y.restored(t)
			if y.tour("j", crew, otherCrew); name == "it is away" {
				backup = y.restored(t)
			}
			edit := y.edit(crew, op("create", "inspections", "j", map[string]any{"notes": "Second"}))
			edit.Seen, edit.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: 7, New: true}).WithBefore(edit.Seen)
			if y = backup; name == "it is erased" {
				y.erase(y.inspection("j"))
			}
			if y.gets(want, van, crew, edit); want == "" {
				y.holds(crew, "j", "notes", "Second")
				y.holds(otherCrew, "j", "notes", "<nil>")
			} else if !y.mentions("Second") {
				t.Error("the edit is not kept")
			}
		})
	}
}

// The office and the van each create the job, and the van goes on to change it. The restore has lost both creates.
func TestTwoCreatesOfOneIDAreOneRecordAfterARestore(t *testing.T) {
	y := startYard(t, "other").restored(t)
	send := func(w Writer, identity uint64, named lens.NamedOp) {
		edit := y.edit(crew, named)
		edit.Seen, edit.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: identity, New: true}).WithBefore(9)
		y.gets("", w, crew, edit)
	}
	send(office, 7, op("create", "inspections", "j", nil))
	send(van, 8, op("create", "inspections", "j", nil))
	y.tour("j", crew, otherCrew)
	y.gets("", office, crew, y.createAs(crew, 9))
	send(van, 8, note("j", "Leaks"))
	y.holds(otherCrew, "j", "notes", "Leaks")
}

// The first job's create is lost for good. The van edits that job having read through 5, and a second create comes again.
func TestAnEditToALostRecordGoesToOneThatWouldHaveMergedWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		read    uint64 // by the author of the second create
		movedIn bool
		then    string
		want    lens.Code
	}{
		"it had not seen the first":   {3, false, "", ""},
		"and its job has left":        {3, false, "leave", ""},
		"and its job is erased":       {3, false, "erase", lens.RecordErased},
		"and a third has the id":      {3, false, "leave create", lens.RecordMissing},
		"it had seen the first leave": {6, false, "", lens.RecordMissing},
		"the first had moved in":      {3, true, "", lens.RecordMissing},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYard(t, "other").restored(t)
			create, edit := y.createAs(crew, 8), y.edit(crew, note("j", "Leaks"))
			create.Seen, create.Ops[0].Meant = 0, create.Ops[0].Meant.WithBefore(c.read)
			if edit.Seen, edit.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: 7}).WithBefore(5); c.movedIn {
				edit.Ops[0].Meant = edit.Ops[0].Meant.WithMovedIn()
			}
			y.gets("", office, crew, create)
			for step := range strings.FieldsSeq(c.then) {
				map[string]func(){
					"leave":  func() { y.tour("j", crew, otherCrew) },
					"erase":  func() { y.erase(y.inspection("j")) },
					"create": func() { y.gets("", office, crew, y.createAs(crew, 9)) },
				}[step]()
			}
			y.gets(c.want, van, crew, edit)
		})
	}
}

func TestAKeptEditToALostRecordOutlivesTheErasureOfANamesake(t *testing.T) {
	y, edit := playRestore(t, "create", "backup", "leave", "create", "edit", "restore")
	y.gets(lens.RecordMissing, van, crew, edit)
	if y.erase(y.inspection("j")); !y.mentions("Leaks") {
		t.Error("the kept edit has lost its values")
	}
}

// An operator repeats the erasure of a job that the backup lacks, or somebody makes the job again before it is erased.
func TestAnEditToALostRecordIsErasedWithIt(t *testing.T) {
	for _, end := range [][]string{{"erase"}, {"create again", "erase"}} {
		y, edit := playRestore(t, slices.Concat([]string{"other", "backup", "create", "edit", "restore"}, end)...)
		if y.gets(lens.RecordErased, van, crew, edit); y.mentions("Leaks") {
			t.Errorf("after %v, the shard keeps the edit's values", end)
		}
	}
}

// The second job was erased after the backup, and an operator repeats that.
func TestAnErasureThatReservesAnIDTakesTheEditsToALostRecordToo(t *testing.T) {
	y, edit := playRestore(t, "create", "backup", "leave", "create", "edit", "restore")
	plan := must.Get(PlanErasure.Answer(must.Get(y.Query(must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: y.inspection("j")}))))))
	plan.Reserves = true
	y.execute(plan.Add(crew, "ops", 1))
	if y.gets(lens.RecordErased, van, crew, edit); y.mentions("Leaks") {
		t.Error("the shard keeps the edit's values")
	}
}

func TestABacklogFromBeforeARestoreIsDecidedInOneBatch(t *testing.T) {
	y := startYard(t, "a", "b", "c").restored(t)
	var bodies []string
	for _, id := range []string{"a", "b", "c"} {
		edit := y.edit(crew, note(id, "Leaks"))
		y.view(crew, func(v *View) {
			op := &edit.Ops[0]
			op.Meant = op.Meant.WithRecord(lens.Named{Identity: v.Record(op.Table, id).Identity(crew)}).WithBefore(3)
		})
		edit.Seen = 0
		bodies = append(bodies, string(edit.Append(nil)))
	}
	b := batchOf(van, Run{Space: crew, Seq: 1, Version: 1, Edits: wire.MakeEdits(bodies...)})
	b.Prepaid = true
	if outcome := y.execute(b.Command()).Outcomes[0]; outcome.Next != 4 || len(outcome.Rejections) > 0 {
		t.Errorf("got %+v", outcome)
	}
}

// naming returns an edit to the job j that has no seen, and whose op has some names.
func (y *yard) naming(meant lens.Meant, named lens.NamedOp) wire.Edit {
	edit := y.edit(crew, named)
	edit.Seen, edit.Ops[0].Meant = 0, meant
	return edit
}

func known(identity uint64) lens.Meant {
	return lens.Meant("").WithRecord(lens.Named{Identity: identity})
}
func pendingAs(identity uint64) lens.Meant {
	return lens.Meant("").WithRecord(lens.Named{Identity: identity, New: true})
}

var createJob = op("create", "inspections", "j", nil)

// Many vans each create the job on their first launch, with no seen. The first to do so then changes it.
func TestAnEditReachesARecordThatHasForgottenItsAlias(t *testing.T) {
	for name, c := range map[string]struct{ before, after []string }{
		"it has moved in": {[]string{crew, otherCrew, crew}, []string{crew}},
		"and has left":    {[]string{crew, otherCrew, crew}, []string{crew, otherCrew}},
		"it had left":     {[]string{crew, otherCrew}, []string{otherCrew}},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYard(t, "j")
			y.tour("j", c.before...)
			for i := range uint64(70) {
				y.gets("", van, crew, y.naming(pendingAs(100+i), createJob))
			}
			y.tour("j", c.after...)
			y.gets("", van, crew, y.naming(pendingAs(100), note("j", "Leaks")))
			y.holds(c.after[len(c.after)-1], "j", "notes", "Leaks")
		})
	}
}

func TestManyLateCreatesDoNotMakeASpaceForgetTheirRecord(t *testing.T) {
	y := startYard(t, "other")
	y.gets("", office, crew, y.createAs(crew, 7))
	y.tour("j", crew, otherCrew)
	for i := range uint64(70) {
		y.gets("", van, crew, y.naming(pendingAs(100+i), createJob))
	}
	y.gets("", van, crew, y.naming(known(7).WithBefore(2), note("j", "Leaks")))
	y.holds(otherCrew, "j", "notes", "Leaks")
}

// A writer sends a late create of the job that has left, with the identity of the one that is here.
func TestAForgedCreateDivertsNoEditToANamesake(t *testing.T) {
	for _, identity := range []uint64{0, lens.AnyLost, 8} {
		y := startYard(t, "j")
		forged := y.edit(crew, createJob)
		forged.Ops[0].Meant = lens.Meant(lens.MakeFollows(lens.Followed{Seq: identity, Shown: true}))
		y.tour("j", crew, otherCrew)
		y.gets("", office, crew, y.createAs(crew, 8))
		y.gets("", van, crew, forged)
		y.gets("", office, crew, y.naming(known(8).WithBefore(99), note("j", "Leaks")))
		y.holds(crew, "j", "notes", "Leaks")
		y.view(crew, func(v *View) {
			if stays := v.historyOf(y.inspection("j")).stays; identity != 8 && len(stays) != 1 {
				t.Errorf("with the identity %d, the stays are %v", identity, stays)
			}
		})
	}
}

// The backup lacks the whole space. The first job's create is lost for good, and a second comes again.
func TestAnEditToALostRecordOfALostSpaceGoesToOneThatWouldHaveMergedWithIt(t *testing.T) {
	y := startYard(t).restored(t)
	y.gets("", office, crew, y.naming(pendingAs(8).WithBefore(0), createJob))
	y.gets("", van, crew, y.naming(known(7).WithBefore(5), note("j", "Leaks")))
}

// The van's edit names a lost job, and so is for the one that has been made in its place.
func TestAnEditToARemadeRecordIsErasedWithIt(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.naming(pendingAs(8).WithBefore(3), createJob))
	y.gets("", van, crew, y.naming(known(7).WithBefore(5), note("j", "Applied")))
	edit := y.edit(crew, note("j", "Leaks"), note("missing", "x"))
	edit.Seen, edit.Ops[0].Meant = 0, known(7).WithBefore(5)
	y.gets(lens.RecordMissing, van, crew, edit)
	if y.erase(y.inspection("j")); y.mentions("Leaks") {
		t.Error("the kept edit has its values")
	}
	y.view(crew, func(v *View) {
		if v.historyOf(y.inspection("j")).stays.Find(7) == 0 {
			t.Error("the van is not told that its edits were for the erased job")
		}
	})
}

// An HTTP writer's create is as much an update of a record that it has read.
func TestAKeptCreateWithALostCursorIsErasedWithItsRecord(t *testing.T) {
	y := startYard(t, "j").restored(t)
	edit := y.edit(crew, op("create", "inspections", "j", map[string]any{"notes": "Leaks"}), note("missing", "x"))
	edit.Seen, edit.Ops[0].Meant = 0, pendingAs(7).WithShared(1).WithBefore(5)
	y.gets(lens.RecordMissing, office, crew, edit)
	if y.erase(y.inspection("j")); y.mentions("Leaks") {
		t.Error("the kept edit has its values")
	}
}

func createJobWith(notes string) lens.NamedOp {
	return op("create", "inspections", "j", map[string]any{"notes": notes})
}

// The van has seen the first job leave, and has made a second. An unsafe recovery brings the first back.
func TestACreateThatIsSentAfterAnUnsafeRecoveryChangesNoEarlierRecordWithItsID(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		y := startYard(t, "j")
		if y.execute(RecoveredCommand(5)); crashes {
			y.crash()
		}
		y.gets("", office, crew, y.edit(crew, op("create", "inspections", "k", nil)))
		y.execute(RecoveredCommand(5)) // by another node
		y.gets(lens.IDTaken, van, crew, y.naming(pendingAs(7).WithBefore(9), createJobWith("Second")))
		y.holds(crew, "j", "notes", "<nil>")
		y.gets("", van, crew, y.naming(pendingAs(8).WithBefore(9), op("create", "inspections", "k", nil)))
	}
}

// The recovery comes while the space is frozen. Its new shard is filled before that, or afterwards.
func TestASpaceThatIsBeingSplitGetsARestorePoint(t *testing.T) {
	for _, isFilledFirst := range []bool{false, true} {
		const id = Import("attempt")
		parent, r := startYard(t, "j"), newRig(t, schema.NewCatalog(), Config{})
		t.Cleanup(r.close)
		fill := func() { r.execute(append([][]byte{id.Restart()}, id.Items(itemsOf(parent.rig))...)...) }
		if parent.execute(HandOverCommand(Frozen, 0)); isFilledFirst {
			fill()
		}
		parent.execute(RecoveredCommand(5))
		if r.execute(RecoveredCommand(5)); !isFilledFirst {
			fill()
		}
		r.crash()
		r.publish(parent.catalog())
		r.execute(id.End())
		child := &yard{r, parent.sent}
		child.gets(lens.IDTaken, van, crew, child.naming(pendingAs(7).WithBefore(9), createJobWith("Second")))
	}
}

// The van's create races with the office's, whose job then leaves. The second restore loses nothing.
func TestACreateFollowsTheRecordThatItRacedWithAfterASecondRestore(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.edit(crew, note("other", "Read by the van")))
	y.gets("", office, crew, y.createAs(crew, 8))
	y.tour("j", crew, otherCrew)
	y = y.restored(t)
	y.gets("", van, crew, y.naming(pendingAs(7).WithBefore(2), createJobWith("Leaks")))
	y.holds(otherCrew, "j", "notes", "Leaks")
}

// The restore has lost a job, its departure, and a second job with its id. The first is sent again.
func TestTwoLostRecordsWithOneIDDoNotBecomeOne(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.naming(pendingAs(7).WithBefore(1).WithMadeIn(1), createJobWith("First")))
	y.gets(lens.RecordMissing, van, crew, y.naming(known(8).WithBefore(5), note("j", "Leaks")))
	y.gets(lens.RecordMissing, van, crew, y.naming(known(8).WithReadIn(1).WithBefore(5), note("j", "Leaks")))
	y.gets(lens.IDTaken, van, crew, y.naming(pendingAs(8).WithBefore(4).WithMadeIn(1), createJobWith("Second")))
	y.holds(crew, "j", "notes", "First")
	y.gets("", van, crew, y.naming(pendingAs(9).WithBefore(1), createJobWith("Merged")))
	y.gets("", office, crew, y.naming(pendingAs(7).WithBefore(1).WithMadeIn(1), createJob))
}

// The customer's record has come since the histories parted, but the writer had read the customer that an order implies.
func TestAWriteWithALostCursorReachesAnEntity(t *testing.T) {
	d := startWithCustomers(t)
	edit := d.madeAt(2, op("update", "customers", "Wile", map[string]any{"note": "Pays"}))
	edit.Seen, edit.Ops[0].Meant = 0, lens.Meant("").WithShared(1).WithBefore(1)
	d.sendAt(2, Writer{"api", "script", 0}, edit)
	d.lists(2, "customers", "note", "[Pays]")
}

// One restore has lost a job. The same job was then made by another create, which a second restore has lost.
func TestRecordsWithOneIDFromTwoLostHistoriesAreOne(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.naming(pendingAs(7).WithBefore(1).WithMadeIn(2), createJob))
	y.gets("", van, crew, y.naming(known(8).WithReadIn(1).WithBefore(5), note("j", "Leaks")))
	y.gets("", van, crew, y.naming(pendingAs(8).WithBefore(1).WithMadeIn(1), createJob))
}

// The first job was made at position 2. The second create was still pending, and its author had read that far or not.
func TestAPendingCreateIsOfAnotherRecordThanOneThatItsAuthorSawLeave(t *testing.T) {
	for read, want := range map[uint64]lens.Code{1: "", 4: lens.IDTaken} {
		all := []lens.Meant{pendingAs(7).WithReadIn(1).WithBefore(1).WithMadeIn(1).WithMadeAt(2), pendingAs(8).WithReadIn(1).WithBefore(read)}
		for first := range all {
			y := startYard(t, "other").restored(t)
			y.gets("", office, crew, y.naming(all[first], createJob))
			y.gets(want, van, crew, y.naming(all[1-first], createJob))
		}
	}
}

// The van has downloaded the restored space, and shows its second create on top of the first. It edits that before the verdict.
func TestAnEditOnTopOfARejectedCreateStaysOffTheRecordThatHasItsID(t *testing.T) {
	for _, y := range []*yard{startYard(t, "other").restored(t), startYard(t).restored(t)} {
		y.gets("", office, crew, y.naming(pendingAs(7).WithBefore(1).WithMadeIn(1), createJobWith("First")))
		onTop := y.edit(crew, note("j", "About the second"))
		verdict := y.gets(lens.IDTaken, van, crew, y.naming(pendingAs(8).WithBefore(4).WithMadeIn(1), createJobWith("Second")))
		if want := []wire.Key{recordOf(&onTop.Ops[0])}; !slices.Equal(verdict.Taken, want) {
			t.Errorf("the verdict names %v, want %v", verdict.Taken, want)
		}
		y.gets(lens.RecordMissing, van, crew, onTop)
		y.holds(crew, "j", "notes", "First")
		y.gets("", office, crew, onTop)
		y.gets("", van, crew, y.naming(known(7).WithBefore(2), note("j", "Made before the restore")))
		y.gets("", van, crew, y.edit(crew, note("j", "Made after the verdict")))
	}
}

// The office's create was applied, but it never heard so. Its job left, and the van made a second. The restore has lost all of that.
func TestASuccessorStaysApartFromAnEarlierRecordWhoseCreateWasNotAcknowledged(t *testing.T) {
	all := []lens.Meant{pendingAs(7).WithReadIn(1).WithBefore(1), pendingAs(8).WithReadIn(1).WithBefore(4).WithRemade(lens.Successor)}
	for first := range all {
		y := startYard(t, "other").restored(t)
		y.gets("", office, crew, y.naming(all[first], createJobWith("Stands")))
		y.gets(lens.RecordMissing, van, crew, y.naming(known(uint64(8-first)).WithReadIn(1).WithBefore(5).WithMovedIn(), note("j", "Leaks")))
		y.gets(lens.IDTaken, van, crew, y.naming(all[1-first], createJobWith("Rejected")))
		y.holds(crew, "j", "notes", "Stands")
	}
}

// The restore has lost the departure of the first job, so only the second one's create can say that there was one.
func TestARecordIsASuccessorIfItsCreateSaysSo(t *testing.T) {
	y := startYard(t, "other").restored(t)
	create := y.naming(pendingAs(8).WithReadIn(1).WithBefore(4).WithRemade(lens.Successor), createJob)
	y.gets("", van, crew, create)
	y.view(crew, func(v *View) {
		if got := v.Record(create.Ops[0].Table, "j").Remade; got != lens.Successor {
			t.Errorf("it takes the edits from position %d", got)
		}
	})
}

// The job is made again after the first restore, and the second has it.
func TestAnEditToALostRecordReachesOneThatWasRemadeBeforeASecondRestore(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.naming(pendingAs(7).WithReadIn(1).WithBefore(1), createJob))
	y = y.restored(t)
	y.gets("", van, crew, y.naming(known(8).WithReadIn(1).WithBefore(9), note("j", "Leaks")))
}

// The first job has been sent again after each of two restores. The edit to the second is from before both.
func TestARecordThatHasBeenMadeInTwoHistoriesTakesNoOthersEdit(t *testing.T) {
	y := startYard(t, "other").restored(t)
	several := lens.Meant(lens.MakeFollows(lens.Followed{Launch: 4, Seq: lens.SeveralEpochs}))
	y.gets("", office, crew, y.naming(pendingAs(7).WithReadIn(1).WithBefore(1)+several, createJob))
	y.gets(lens.RecordMissing, van, crew, y.naming(known(8).WithReadIn(1).WithBefore(5), note("j", "Leaks")))
}

// A replica applies as many entries at once as it happens to have, and it may or may not have the space in memory.
func TestReplicasAgreeOnARestorePointHoweverTheyApplyTheRecovery(t *testing.T) {
	var want map[string]string
	for _, isLoaded := range []bool{true, false} {
		y := startYard(t, "j")
		edit := y.naming(pendingAs(7).WithBefore(9), createJobWith("Second"))
		b := batchOf(van, Run{Space: crew, Seq: 1, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})
		if b.Prepaid = true; !isLoaded {
			y.check(y.Sync())
			y.crash()
		}
		if got := y.execute(RecoveredCommand(5), b.Command()).Outcomes[0].Rejections; len(got) != 1 || got[0].Code != lens.IDTaken {
			t.Errorf("if it is %v that the space is loaded, the rejections are %+v", isLoaded, got)
		}
		if want == nil {
			want = y.allRows()
		} else if !maps.Equal(y.allRows(), want) {
			t.Error("the two replicas differ")
		}
	}
}

// A writer gives the first job the identity of a second, which has yet to come.
func TestAForgedAliasDivertsNoEditToANamesakeThatComesLater(t *testing.T) {
	for _, story := range []string{"forge leave create", "leave forge create", "forge leave arrive", "leave forge arrive"} {
		y := startYard(t, "j")
		forged := y.createAs(crew, 8)
		for step := range strings.FieldsSeq(story) {
			map[string]func(){
				"forge":  func() { y.gets("", van, crew, forged) },
				"leave":  func() { y.tour("j", crew, otherCrew) },
				"create": func() { y.gets("", office, crew, y.createAs(crew, 8)) },
				"arrive": func() {
					y.gets("", office, thirdCrew, y.createAs(thirdCrew, 8))
					y.tour("j", thirdCrew, crew)
				},
			}[step]()
		}
		y.send(office, crew, y.naming(known(8).WithBefore(99), note("j", "Leaks")))
		if y.field(otherCrew, "j", "notes") == "Leaks" || !y.mentions("Leaks") {
			t.Errorf("after %q, the edit has reached the first job or is not kept", story)
		}
	}
}

// The office's job and a forger's have one id and one identity, and the office's leaves. The office's edit names that, and has no seen.
func TestAForgedIdentityDivertsNoEditOnceBothRecordsHaveLeft(t *testing.T) {
	for _, story := range []string{
		"create leave forge depart", "forge depart create leave", "create leave crowd crowd crowd forge depart",
		"create leave forge depart crowd crowd return depart", "forge depart create leave return depart",
		"create leave crowd crowd crowd forge",
	} {
		y, alias := startYard(t, "other"), uint64(100)
		for step := range strings.FieldsSeq(story) {
			map[string]func(){
				"create": func() { y.gets("", office, crew, y.createAs(crew, 8)) },
				"leave":  func() { y.tour("j", crew, thirdCrew) },
				"forge":  func() { y.gets("", van, crew, y.createAs(crew, 8)) },
				"depart": func() { y.tour("j", crew, otherCrew) },
				"return": func() { y.tour("j", otherCrew, crew) },
				"crowd": func() { // so many identities leave that the space's list has no room for the first
					for range lens.MaxAliases {
						alias++
						y.gets("", van, crew, y.createAs(crew, alias))
					}
					y.tour("j", crew, fmt.Sprint("crew:", alias))
				},
			}[step]()
		}
		y.gets(lens.RecordMissing, office, crew, y.naming(known(8).WithBefore(999), note("j", "Leaks")))
		if !y.mentions("Leaks") {
			t.Errorf("after %q, the edit is not kept", story)
		}
	}
}

func TestAnEditThatNamesTheIdentityOfTwoRecordsIsErasedWithEither(t *testing.T) {
	stays := lens.Stays{{Position: 1, Identity: 8}, {Position: 5, Identity: 8}}
	for _, stay := range stays {
		if erased, _ := stays.Erased(lens.Named{Identity: 8}, 0, func(position uint64) bool { return position == stay.Position }); !erased {
			t.Errorf("it outlives the record at position %d", stay.Position)
		}
	}
}

// The restore has lost two jobs with one id. The second is made again and moves, and only then is the first sent again.
func TestALostCreateDoesNotFollowALaterRecordWithItsID(t *testing.T) {
	for _, tour := range [][]string{{crew, otherCrew}, {crew, otherCrew, crew}, {crew, otherCrew, crew, thirdCrew}} {
		y, end := startYard(t, "other").restored(t), tour[len(tour)-1]
		y.gets("", van, crew, y.naming(pendingAs(8).WithReadIn(1).WithBefore(3).WithMadeIn(1).WithMadeAt(4), createJobWith("Second")))
		y.tour("j", tour...)
		y.gets(lens.IDTaken, office, crew, y.naming(pendingAs(7).WithReadIn(1).WithBefore(1).WithMadeIn(1).WithMadeAt(2), createJobWith("First")))
		y.holds(end, "j", "notes", "Second")
		y.gets("", office, crew, y.naming(pendingAs(9).WithReadIn(1).WithBefore(1), createJobWith("Merged")))
		y.holds(end, "j", "notes", "Merged")
	}
}

// The job has forgotten the van's alias, and has left. The van's edit is rejected, before the job is erased or after.
func TestAnEditByAForgottenAliasIsErasedWithARecordThatHasLeft(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		y := startYard(t, "j")
		for i := range uint64(70) {
			y.gets("", van, crew, y.naming(pendingAs(100+i), createJob))
		}
		y.tour("j", crew, otherCrew)
		job, edit := y.inspection("j"), y.edit(crew, note("j", "Leaks"), note("missing", "x"))
		if edit.Seen, edit.Ops[0].Meant = 0, pendingAs(100); !isLate {
			y.gets(lens.RecordMissing, van, crew, edit)
		}
		y.eraseIn(ErasureQuestion{Space: otherCrew, Root: job})
		y.eraseIn(ErasureQuestion{Space: crew, Root: job, Next: otherCrew, Records: []wire.Key{job}})
		if isLate {
			y.send(van, crew, edit)
		}
		if y.mentions("Leaks") {
			t.Errorf("if it is %v that the edit is late, it keeps its values", isLate)
		}
	}
}

// The van's edit is rejected because its job is lost. That is then made again by another create, and erased.
func eraseAfterALateRemaking(t *testing.T) *yard {
	y := startYard(t, "other").restored(t)
	y.gets(lens.RecordMissing, van, crew, y.naming(known(7).WithBefore(5), note("j", "Leaks")))
	y.gets("", office, crew, y.naming(pendingAs(8).WithBefore(3), createJob))
	y.erase(y.inspection("j"))
	return y
}

func TestAnEditThatWasKeptBeforeItsRecordWasRemadeIsErasedWithIt(t *testing.T) {
	if eraseAfterALateRemaking(t).mentions("Leaks") {
		t.Error("the kept edit has its values")
	}
}

// A customer goes from space to space with its orders, before and after the van has read them. No op names an entity's identity,
// and the van's create of the order b races with the office's. The whole edit must be rejected if the order a has been deleted.
func TestAnEditFromBeforeARestoreStaysWholeWhereverItsRecordsHaveGoneTogether(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, d, at := rand.New(rand.NewPCG(seed, 0)), startWithCustomers(t, ordersCascade), crew
			customer := wire.Key{Table: d.catalog().Version(3).Table("customers.source").Slot, ID: "Wile"}
			moveTo := func(to string) {
				if to != at {
					d.carry(d.begin(&Move{From: at, To: to, Record: customer}))
					at = to
				}
			}
			moveTo(threeCrews[r.IntN(3)])
			moveTo(crew)
			order := func(id string) lens.NamedOp { return op("create", "orders", id, map[string]any{"customer_id": "Wile"}) }
			second := []lens.NamedOp{op("update", "customers", "Wile", map[string]any{"note": "Leaks"}), order("b"), order("c")}[seed%3]
			edit := d.madeAt(3, op("update", "orders", "a", map[string]any{"item": "Anvil"}))
			edit.Ops = append(edit.Ops, d.madeAt(3, second).Ops...)
			d.view(crew, func(v *View) { edit.Ops[0].Meant = known(v.Record(edit.Ops[0].Table, "a").Identity(crew)) })
			if edit.Ops[1].Kind == lens.Create {
				edit.Ops[1].Meant = pendingAs(7)
			}
			for i := range edit.Ops {
				edit.Ops[i].Meant = edit.Ops[i].Meant.WithBefore(edit.Seen)
			}
			edit.Seen = 0
			d.takeOrder("b", "Wile")
			for range 2 + r.IntN(5) {
				moveTo(threeCrews[r.IntN(3)])
			}
			var want lens.Code
			if r.IntN(2) > 0 {
				want = lens.RecordDeleted
				d.gets("", office, at, d.edit(at, op("delete", "orders", "a", nil)))
			}
			y := d.restored(t)
			run, head := Run{Space: crew, Seq: 1, Version: 3, Edits: wire.MakeEdits(string(edit.Append(nil)))}, y.edit(crew).Seen
			if verdict := append(y.follow(batchOf(van, run)).Rejections, wire.Rejection{})[0]; verdict.Code != want {
				t.Errorf("the verdict is %+v, want %q", verdict, want)
			} else if logged := y.edit(crew).Seen - head; logged != 1 {
				t.Errorf("the first space has logged the edit in %d parts", logged)
			}
		})
	}
}

// meetReturned has the van make a job, and then a second with its id once the first has left. The first goes on by some spaces meanwhile.
func meetReturned(t *testing.T, spaces ...string) (*yard, wire.Rejection) {
	y := startYard(t, "other")
	createAs := func(identity uint64, notes string) wire.Edit {
		edit := y.edit(crew, createJobWith(notes))
		edit.Ops[0].Meant = pendingAs(identity)
		return edit
	}
	y.gets("", van, crew, createAs(7, "First"))
	y.tour("j", crew, otherCrew)
	second := createAs(8, "Second")
	y.tour("j", append([]string{otherCrew}, spaces...)...)
	return y, y.send(van, crew, second)
}

func TestACreateThatMeetsARecordWhichHasComeBackIsAConflictWithItsAuthorsOwnValues(t *testing.T) {
	for _, way := range [][]string{{crew}, {thirdCrew, crew}, {crew, thirdCrew}, {crew, thirdCrew, crew}} {
		y, _ := meetReturned(t, way...)
		all := y.conflictsIn(way[len(way)-1])
		if len(all) != 1 || all[0].Lost.Value.Text() != "First" {
			t.Errorf("by way of %v, the conflicts are %+v", way, all)
		}
	}
	if y, _ := meetReturned(t, thirdCrew); len(y.conflictsIn(crew)) != 0 || y.field(crew, "j", "notes") != "Second" {
		t.Error("the second job is not an ordinary one if the first stays away")
	}
}

// The van sees a reading leave with its job, and gives its id to a new reading of another job. Both jobs are here when that is sent.
func TestACreateBelowAnotherParentIsAConflictWithARecordThatHasComeBack(t *testing.T) {
	for name, job := range map[string]string{"a new job with the same id": "j", "another job that had left": "k"} {
		t.Run(name, func(t *testing.T) {
			y := startYardOf(t, twoParents)
			createAs := func(identity uint64, named lens.NamedOp) wire.Edit {
				edit := y.edit(crew, named)
				edit.Ops[0].Meant = pendingAs(identity) // a device sends no parent's identity with a seen
				return edit
			}
			y.gets("", office, crew, y.edit(crew, createJob, create("k")))
			y.gets("", van, crew, createAs(7, reading("create", map[string]any{"job": "j", "note": "First"})))
			y.tour("j", crew, otherCrew)
			y.tour("k", crew, otherCrew)
			newJob, second := createAs(8, create("j")), createAs(9, reading("create", map[string]any{"job": job, "note": "Second"}))
			y.tour("j", otherCrew, crew)
			y.tour("k", otherCrew, crew)
			if job == "j" {
				y.gets("", van, crew, newJob)
			}
			if y.send(van, crew, second).Code == "" && len(y.conflictsIn(crew)) == 0 {
				t.Error("the first reading's note has been replaced, and nobody is told")
			}
		})
	}
}
