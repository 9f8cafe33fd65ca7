package space

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Whatever the two authors had read, a device can tell from the record whether the server will give it the edit.
func TestARemadeRecordSaysWhichEditsItTakes(t *testing.T) {
	for _, created := range []uint64{3, 4, 5, forEver / 2} {
		for _, edited := range []uint64{4, 5} {
			y := startYard(t, "other").restored(t)
			create, edit := y.createAs(crew, 8), y.edit(crew, note("j", "Leaks"))
			create.Seen, create.Ops[0].Meant = 0, create.Ops[0].Meant.WithBefore(created)
			edit.Seen, edit.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: 7}).WithBefore(edited)
			y.gets("", office, crew, create)
			var isShown bool
			y.view(crew, func(v *View) { isShown = v.Record(create.Ops[0].Table, "j").MayBeRemade(edit.Ops[0].Meant) })
			if verdict := y.send(van, crew, edit); isShown != (verdict.Code == "") || isShown != (created < edited) {
				t.Errorf("they had read as far as %d and %d: the verdict is %+v, and whether it shows is %v", created, edited, verdict, isShown)
			}
		}
	}
}

// The create had made its record in the second history, and the edit is from the first.
func TestARecordThatHasBeenMadeAgainTwiceSaysThatItTakesAnEditFromAnotherHistory(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.naming(pendingAs(8).WithReadIn(1).WithBefore(1).WithMadeIn(2), createJob))
	edit := y.naming(known(7).WithReadIn(1).WithBefore(5), note("j", "Leaks"))
	y.view(crew, func(v *View) {
		if !v.Record(edit.Ops[0].Table, "j").MayBeRemade(edit.Ops[0].Meant) {
			t.Error("a device hides the edit")
		}
	})
	y.gets("", van, crew, edit)
}

func TestARecordSaysWhetherItTakesACreateOfALostOne(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		y := startYard(t, "other").restored(t)
		if hasLeft {
			y.gets("", office, crew, y.createAs(crew, 7))
			y.tour("j", crew, otherCrew)
		}
		y.gets("", office, crew, y.createAs(crew, 8))
		again := y.edit(crew, op("create", "inspections", "j", map[string]any{"notes": "Leaks"}))
		again.Seen, again.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: 7}).WithBefore(5)
		var isShown bool
		y.view(crew, func(v *View) { isShown = v.Record(again.Ops[0].Table, "j").TakesCreate(again.Ops[0].Meant) })
		y.gets("", van, crew, again)
		y.view(crew, func(v *View) {
			if doc, _ := y.translator.Load().Get(1, "inspections", "j", v); isShown == hasLeft || mentionsText(doc, "Leaks") != isShown {
				t.Errorf("the first has left: %v; the create shows on the second: %v; that is %v", hasLeft, isShown, doc)
			}
		})
	}
}

// takes sends the van's edit to a lost job. It reports whether that is applied, which a device must be able to tell beforehand.
func (y *yard) takes(t *testing.T, meant lens.Meant) bool {
	t.Helper()
	edit := y.naming(meant, note("j", "Leaks"))
	var isShown bool
	y.view(crew, func(v *View) {
		record := v.Record(edit.Ops[0].Table, "j")
		isShown = record.Is(crew, meant.Record().Identity) || record.MayBeRemade(meant)
	})
	verdict := y.send(van, crew, edit)
	if isShown != (verdict.Code == "") {
		t.Errorf("the verdict is %+v, and whether the edit shows is %v", verdict, isShown)
	}
	return verdict.Code == ""
}

// The van had read to 5 in the second of two lost histories. The office's create has been pending since it read to 9.
func TestAnEditReachesARecordThatACreateFromAnotherLostHistoryHasRemade(t *testing.T) {
	for name, c := range map[string]struct {
		create lens.Meant
		want   bool
	}{
		"it is from the first":                 {pendingAs(7).WithReadIn(1), true},
		"which began at the space's backup":    {pendingAs(7).WithReadIn(1).WithBegan(1), true},
		"which began at a later backup":        {pendingAs(7).WithReadIn(1).WithBegan(7), false},
		"it is from the same":                  {pendingAs(7).WithReadIn(2), false},
		"it does not say":                      {pendingAs(7), false},
		"its author saw a job leave":           {pendingAs(7).WithReadIn(1).WithRemade(lens.Successor), false},
		"its author had the job":               {known(7).WithReadIn(1), true},
		"which had taken the id of an earlier": {known(7).WithReadIn(1).WithMovedIn(), false},
	} {
		for restores := range 2 {
			y := startYard(t, "other").restored(t)
			if y.gets("", office, crew, y.naming(c.create.WithBefore(9), createJob)); restores > 0 {
				y = y.restored(t)
			}
			if y.takes(t, known(8).WithReadIn(2).WithBefore(5)) != c.want {
				t.Errorf("%s, and %d more restores follow: whether the edit is applied is not %v", name, restores, c.want)
			}
		}
	}
}

func TestASecondRestoreDoesNotChangeWhichEditsARemadeRecordTakes(t *testing.T) {
	for _, create := range []lens.Meant{pendingAs(7), pendingAs(7).WithReadIn(1).WithBegan(7), known(7).WithReadIn(2)} {
		y := startYard(t, "other").restored(t)
		y.gets("", office, crew, y.naming(create.WithBefore(8), createJob))
		if !y.restored(t).takes(t, known(8).WithReadIn(2).WithBefore(9)) {
			t.Errorf("the edit is rejected after the create %v", slices.Collect(lens.Follows(create).All))
		}
	}
}

// The van is offline through two restores, and the office makes the same job between them. Or the van has read on after the first.
func TestACreateMergesWithOneThatWasMadeBetweenTwoRestores(t *testing.T) {
	for meant, want := range map[lens.Meant]lens.Code{
		pendingAs(7):                            "",
		pendingAs(7).WithBegan(1):               lens.IDTaken,
		pendingAs(7).WithRemade(lens.Successor): lens.IDTaken,
	} {
		y := startYard(t, "other").restored(t)
		y.gets("", office, crew, y.createAs(crew, 8))
		y.restored(t).gets(want, van, crew, y.naming(meant.WithBefore(9), createJob))
	}
}

// madeInBoth is what a create says that has made its record in two epochs.
func madeInBoth(earlier, later uint64) lens.Meant {
	tag := func(epoch uint64) uint64 { return lens.Meant("").WithMadeIn(epoch).MadeIn() }
	return lens.Meant(lens.MakeFollows(lens.Followed{Launch: 4, Seq: tag(earlier)*lens.TagSpan + tag(later)}))
}

func TestARecordThatHasBeenMadeInTwoHistoriesIsAnotherOnlyToThose(t *testing.T) {
	for epoch, isOther := range map[uint64]bool{1: true, 2: false, 3: true} {
		y := startYard(t, "other").restored(t)
		y.gets("", office, crew, y.naming(pendingAs(7).WithReadIn(1).WithBefore(1)+madeInBoth(1, 3), createJob))
		edit := y.send(van, crew, y.naming(known(8).WithReadIn(epoch).WithBefore(5), note("j", "Leaks")))
		create := y.send(van, crew, y.naming(pendingAs(8).WithReadIn(epoch).WithBefore(1).WithMadeIn(epoch), createJob))
		if (edit.Code != "") != isOther || (create.Code != "") != isOther {
			t.Errorf("from epoch %d, the edit has the code %q and the create %q", epoch, edit.Code, create.Code)
		}
	}
}

// Job 7 was made in the first history. In the second it was made again and left, and a device that never had it made job 8.
func TestARemadeRecordTakesNoEditFromAnotherHistoryOnceItHasARival(t *testing.T) {
	for _, created := range []uint64{4, 9} {
		y := startYard(t, "other").restored(t)
		y.gets("", office, crew, y.naming(pendingAs(8).WithBegan(1).WithReadIn(2).WithBefore(created), createJob))
		y.gets(lens.IDTaken, ana, crew, y.naming(pendingAs(7).WithReadIn(1).WithBefore(1).WithMadeIn(2).WithMadeAt(2), createJob))
		y.gets(lens.RecordMissing, van, crew, y.naming(known(7).WithReadIn(1).WithBefore(5), note("j", "First")))
		y.gets("", van, crew, y.naming(known(8).WithReadIn(3).WithBefore(2), note("j", "Second")))
		y.gets("", van, crew, y.naming(known(9).WithReadIn(2).WithBefore(10), note("j", "Raced with the second")))
	}
}

// A remade job is deleted and expires, and another takes its id. The next restore brings the first back.
func TestARemadeRecordTakesNoEditToOneThatCameAfterItHadExpired(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.machine.store.config.keptDeletes = 1
	y.gets("", office, crew, y.naming(pendingAs(7).WithReadIn(1).WithBefore(1), createJob))
	backup := y.restored(t)
	for i, w := range []Writer{ana, bo} { // the space forgets idle writers too
		other, identity := fmt.Sprint(i), uint64(8+i)
		for _, named := range []lens.NamedOp{remove("j"), create(other), remove(other)} {
			y.gets("", []Writer{office, ana}[i], crew, y.edit(crew, named))
		}
		y.runPastRetention()
		y.gets("", w, crew, y.createAs(crew, identity))
		meant := known(identity).WithReadIn(2).WithBefore(y.edit(crew).Seen)
		y.view(crew, func(v *View) {
			if v.Record(y.inspection("j").Table, "j").Remade == lens.Successor {
				meant = meant.WithMovedIn()
			}
		})
		if backup.takes(t, meant) {
			t.Errorf("the first job has the edit to the one with the identity %d", identity)
		}
	}
}

// Several devices create one job, and none ever leaves. So each edit is for whichever job a create from before a restore has made.
func playLostHistories(t *testing.T, seed uint64) {
	type history struct {
		*yard
		began    uint64
		isRemade bool
		cameIn   uint64 // where the history in which its job came had begun
	}
	type creator struct {
		meant  lens.Meant
		madeIn []uint64
	}
	r, epoch := rand.New(rand.NewPCG(seed, 0)), uint64(1)
	h := history{yard: startYard(t, "other")}
	var backup history
	var creators []*creator
	var edits []lens.Meant
	back := func() { backup = history{h.restored(t), h.edit(crew).Seen, h.isRemade, h.cameIn} }
	identity := func() (identity uint64) {
		h.view(crew, func(v *View) { identity = v.Record(h.inspection("j").Table, "j").Identity(crew) })
		return identity
	}
	for back(); epoch <= 4; epoch++ {
		for step := range uint64(12) {
			job, seen := identity(), h.edit(crew).Seen
			switch dice := r.IntN(12); {
			case dice < 3:
				for range r.IntN(8) {
					h.gets("", office, crew, h.edit(crew, note("other", fmt.Sprint(step))))
				}
			case dice == 3 && (job == 0 || h.isRemade):
				back()
			case dice == 4 && job == 0 && epoch == 1:
				h.gets("", office, crew, h.createAs(crew, 1000+step))
			case dice < 7 && job == 0:
				creators = append(creators, &creator{meant: pendingAs(100*epoch + step).WithBegan(h.began).WithReadIn(epoch).WithBefore(seen)})
			case dice < 9 && job != 0:
				edits = append(edits, known(job).WithReadIn(epoch).WithBefore(seen))
			case len(creators) > 0:
				c := creators[r.IntN(len(creators))]
				if c.meant.ReadIn() == known(0).WithReadIn(epoch).ReadIn() || slices.Contains(c.madeIn, epoch) {
					continue
				} else if job != 0 && h.cameIn < h.began && h.cameIn == c.meant.Began() {
					continue // see TestACreateMergesWithOneFromAnotherHistoryThatBeganAtTheSameBackup
				}
				meant := c.meant
				if len(c.madeIn) == 1 {
					meant = meant.WithMadeIn(c.madeIn[0])
				} else if len(c.madeIn) == 2 {
					meant += madeInBoth(c.madeIn[0], c.madeIn[1])
				}
				if h.gets("", van, crew, h.naming(meant, createJob)); job == 0 {
					c.madeIn, h.isRemade, h.cameIn = append(c.madeIn, epoch), true, h.began
				}
			}
		}
		for _, meant := range edits {
			if h.isRemade && !h.takes(t, meant) {
				t.Fatalf("in epoch %d, the edit %v is rejected", epoch, slices.Collect(lens.Follows(meant).All))
			}
		}
		h = history{backup.restored(t), backup.began, backup.isRemade, backup.cameIn}
	}
}

func TestAnEditReachesARemadeRecordInRandomStoriesOfLostHistories(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playLostHistories(t, 10910+seed) })
	}
}

// A device keeps the points that its last download gave.
func TestEveryDownloadSaysWhereTheSpaceWasRestored(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.createAs(crew, 8))
	for _, cursor := range []uint64{0, 1} {
		pull := Pull{Space: crew, Subject: van.Subject, Author: van.Author, Snapshot: true, Cursor: cursor}
		var last *wire.Snapshot
		for rest := must.Get(DecodePulled(must.Get(y.Query(pull.Query())))).Frames; rest != ""; {
			frame, after, err := wire.NextFrame(rest)
			y.check(err)
			last, rest = frame.(*wire.Snapshot), after
		}
		if !slices.Equal(last.Restored, []uint64{1}) {
			t.Errorf("a download from %d gives the points %v", cursor, last.Restored)
		}
	}
}
