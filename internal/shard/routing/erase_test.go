package routing_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A journey is an inspection with one photo, in spaces of its own that are each named by a letter.
type journey struct {
	device
	name  string
	been  string // the spaces in order, from a to the one that has the inspection now
	photo wire.Key
}

func (d device) beginJourney(name string) *journey {
	j := &journey{d, name, "a", wire.Key{Table: d.Translator().Catalog().Version(1).Table("inspections.photos").Slot, ID: "p"}}
	d.submit(d.run(j.space('a'), 1, d.create("x", "Boiler")))
	return j
}

func (j *journey) space(letter byte) string { return fmt.Sprintf("%s:%c", j.name, letter) }

func (j *journey) check(err error) {
	if err != nil {
		j.t.Errorf("%s: %v", j.name, err)
	}
}

// addPhoto sends the photo to the first space, from a device that has heard of no move.
func (j *journey) addPhoto() error {
	op := lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: j.photo.ID, Parent: "x"}
	edit := wire.Edit{Seen: 1, Ops: must.Get(j.Translator().Resolve(1, []lens.NamedOp{op}))}
	runs := []routing.Run{j.run(j.space('a'), 2, string(edit.Append(nil)))}
	_, err := j.Submit(j.t.Context(), routing.Submission{Author: "ana", Caller: 1, Runs: runs})
	return err
}

func (j *journey) hasPhoto(letter byte) bool {
	q := space.ErasureQuestion{Space: j.space(letter), Root: j.photo}
	return !must.Get(routing.AskAbout(j.t.Context(), j.Client, q.Space, space.PlanErasure, q)).Absent
}

// move takes the inspection through some spaces. A capital letter is a move that the old space has yet to finish.
func (j *journey) move(through string) {
	for i, to := range []byte(strings.ToLower(through)) {
		mv := space.Move{From: j.space(j.been[len(j.been)-1]), To: j.space(to)}
		mv.Record = wire.Key{Table: j.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "x"}
		if j.been += string(to); to == through[i] {
			must.Get(j.Move(j.t.Context(), mv, j.head(mv.From), nil))
		} else {
			j.check(j.MoveHalfWay(j.t.Context(), mv, j.head(mv.From)))
		}
	}
}

// erase erases the photo, and checks that each space in which it has been has then finished erasing it.
func (j *journey) erase(askedAt byte, meanwhile func(space.ErasurePlan)) {
	j.check(j.EraseWhile(j.t.Context(), j.space(askedAt), j.photo, meanwhile))
	for _, letter := range []byte(j.been) {
		q := space.ErasureQuestion{Space: j.space(letter), Root: j.photo, After: j.head(j.space(letter))}
		plan := must.Get(routing.AskAbout(j.t.Context(), j.Client, q.Space, space.PlanErasure, q))
		if !plan.Absent || !plan.Known || plan.Moved.To != "" || !plan.More.IsEmpty() || !plan.Open.IsEmpty() {
			j.t.Errorf("%s has not erased the photo, which went through %s: %+v", q.Space, j.been, plan)
		}
	}
}

// A record that has left is not judged, so that to ask again for its move succeeds.
func TestARecordThatComesBackAfterTheRulesHaveLookedDoesNotMove(t *testing.T) {
	j := start(t, 1)[0].beginJourney("g")
	j.move("b")
	judged := j.head(j.space('a'))
	j.move("a")
	mv := space.Move{From: j.space('a'), To: j.space('c')}
	mv.Record = wire.Key{Table: j.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "x"}
	if _, err := j.Move(t.Context(), mv, judged, nil); !errors.Is(err, routing.ErrNoRecord) {
		t.Errorf("the move got %v", err)
	}
}

func TestAnErasureReachesEverySpaceOfARecordThatKeepsMoving(t *testing.T) {
	d := start(t, 1)[0]
	var all sync.WaitGroup
	// The first part has the moves before the erasure, and each other part has those after one of its reads.
	for _, story := range []string{
		"b-ac", "b-a-c", "b-a-b", "b-ab-a", "b-a-b-a-c", "b-c-a-d", "-b-a", "-bac", "b-aC", "B", "B-c", "Bc", "baCb",
		"bcaDcb",
	} {
		for _, asked := range []string{"first", "last"} {
			all.Go(func() {
				j, parts := d.beginJourney(story+"."+asked), strings.Split(story, "-")
				next := func(space.ErasurePlan) {
					if len(parts) > 0 {
						j.move(parts[0])
						parts = parts[1:]
					}
				}
				j.check(j.addPhoto())
				next(space.ErasurePlan{})
				j.erase(map[string]byte{"first": 'a', "last": j.been[len(j.been)-1]}[asked], next)
			})
		}
	}
	all.Wait()
}

// The edit is pinned to go straight from the first space to the third, and the second has yet to hear of the photo.
func TestAnErasureWaitsForALateEditThatCreatesItsRecord(t *testing.T) {
	j := start(t, 1)[0].beginJourney("late")
	j.move("bc")
	j.check(j.HoldMoves(t.Context(), true))
	if err := j.addPhoto(); !space.Is(err, space.ErrHeld) {
		t.Fatalf("the edit was not held back: %v", err)
	}
	j.check(j.HoldMoves(t.Context(), false))
	j.check(j.Pin(t.Context(), j.space('a'), space.Writer{Author: "ana", Launch: 1}))
	j.check(j.HoldMoves(t.Context(), true))
	j.erase('a', func(plan space.ErasurePlan) {
		if plan.Busy {
			j.check(j.HoldMoves(t.Context(), false))
			j.check(j.addPhoto())
		}
	})
}

// The carrier has told some of the spaces that the edit skips where the photo goes, and has then stalled.
func TestAnErasureThatNamesASkippedSpaceWaitsForTheEdit(t *testing.T) {
	d := start(t, 1)[0]
	for way, told := range map[string]string{"bcd": "b", "dcd": "dc"} {
		j, ana := d.beginJourney(way), space.Writer{Author: "ana", Launch: 1}
		j.move(way)
		j.check(j.HoldMoves(t.Context(), true))
		if err := j.addPhoto(); !space.Is(err, space.ErrHeld) {
			t.Fatalf("the edit was not held back: %v", err)
		}
		j.check(j.HoldMoves(t.Context(), false))
		j.check(j.Pin(t.Context(), j.space('a'), ana))
		for _, letter := range []byte(told) {
			j.check(j.LayTrail(t.Context(), j.space('a'), ana, j.space(letter)))
		}
		j.check(j.HoldMoves(t.Context(), true))
		waited := false
		j.erase(told[len(told)-1], func(plan space.ErasurePlan) {
			// The leader's own carrier may have delivered the edit while moves were not held.
			if waited = waited || plan.Busy || j.hasPhoto('d'); !waited && !plan.More.IsEmpty() {
				t.Errorf("by way of %s, the erasure begins before the edit has arrived", way)
			} else if plan.Busy {
				j.check(j.HoldMoves(t.Context(), false))
				j.check(j.addPhoto())
			}
		})
	}
}

// Another inspection gets the id in a space that the first has passed through.
func TestAnErasureTellsARecordFromItsNamesake(t *testing.T) {
	d := start(t, 1)[0]
	x := wire.Key{Table: d.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "x"}
	for asked, left := range map[string]string{"a": "b", "b": "c", "bb": "c", "ba": "", "bc": "", "ab": ""} {
		j := d.beginJourney(asked)
		j.move("bc")
		edit := wire.Edit{Seen: j.head(j.space('b')), Ops: must.Get(j.Translator().Resolve(1, []lens.NamedOp{
			{Op: "create", Collection: "inspections", ID: "x", Set: map[string]any{"title": "Another"}},
		}))}
		j.submit(j.run(j.space('b'), 1, string(edit.Append(nil))))
		for _, letter := range []byte(asked) {
			must.Get(j.Erase(t.Context(), j.space(letter), x, "ops", false))
		}
		var holders string
		for _, letter := range []byte("abc") {
			q := space.WhereQuestion{Space: j.space(letter), Record: x}
			if must.Get(routing.AskAbout(t.Context(), j.Client, q.Space, space.Where, q)).Status == lens.Live {
				holders += string(letter)
			}
		}
		q := space.ErasureQuestion{Space: j.space('a'), Root: x, After: j.head(j.space('a'))}
		if erased := len(must.Get(routing.AskAbout(t.Context(), j.Client, q.Space, space.PlanErasure, q)).More.Records) == 0; erased == strings.Contains(left, "c") {
			t.Errorf("after erasures that named %q, whether the first space has erased its traces is %v", asked, erased)
		}
		if holders != left {
			t.Errorf("after erasures that named %q, the spaces %q have an inspection, want %q", asked, holders, left)
		}
	}
}

func TestAnErasureOfVeryManyChildrenGoesInRounds(t *testing.T) {
	const photos = 10 * lens.MaxOps
	j := start(t, 1)[0].beginJourney("many")
	name, root := j.space('a'), wire.Key{Table: j.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "x"}
	all := space.ErasedQuestion{Space: name, Reads: true}
	for seq := uint64(2); len(all.Records) < photos; seq++ {
		var ops []lens.NamedOp
		for range lens.MaxOps {
			id := fmt.Sprint(len(all.Records))
			ops = append(ops, lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: id, Parent: "x"})
			all.Records = append(all.Records, wire.Key{Table: j.photo.Table, ID: id})
		}
		j.submit(j.run(name, seq, string((&wire.Edit{Ops: must.Get(j.Translator().Resolve(1, ops))}).Append(nil))))
	}
	searches, largest := 0, 0
	j.check(j.EraseWhile(t.Context(), name, root, func(plan space.ErasurePlan) {
		if largest = max(largest, len(plan.Open.Records)); !plan.More.IsEmpty() {
			searches++
		}
	}))
	if largest >= photos || searches >= photos/lens.MaxOps {
		t.Errorf("a plan has had %d records, and %d plans have found more", largest, searches)
	}
	if erased := must.Get(routing.AskAbout(t.Context(), j.Client, name, space.ReadErased, all)); len(erased.Keys) != photos {
		t.Errorf("%d photos are erased", len(erased.Keys))
	}
}

// A leader that carries on with the erasure in b goes to each space from which anything has come to b, and that can be c.
// If it took over the erasure there, it would close that before a was done, and a caller who asked again would be told that all was.
func TestAnErasureIsNotTakenOverFromAnEarlierSpace(t *testing.T) {
	j := start(t, 1)[0].beginJourney("onward")
	j.check(j.addPhoto())
	j.move("bc")
	j.erase('c', func(space.ErasurePlan) {
		q := space.ErasureQuestion{Space: j.space('c'), Root: j.photo, Next: j.space('b'), Records: []wire.Key{j.photo}}
		if plan := must.Get(routing.AskAbout(t.Context(), j.Client, q.Space, space.PlanErasure, q)); !plan.Open.IsEmpty() {
			t.Errorf("an erasure that comes from b is to carry on with that in c: %+v", plan.Open)
		}
	})
}

// The photo has gone from a to c, and then to and fro between c and 0. Its erasure is cut short in c, whose leader carries on.
// That leader comes to 0 before it comes to a. Once the erasure in 0 is over, a caller who asks again is told that all is done.
func TestAnErasureEndsInNoSpaceBeforeItIsDoneInAll(t *testing.T) {
	j := start(t, 1)[0].beginJourney("twice")
	j.check(j.addPhoto())
	j.move("c0c0")
	resuming := func(letter byte) space.ErasureQuestion {
		return space.ErasureQuestion{Space: j.space(letter), Root: j.photo, Resume: true}
	}
	openIn := func(letter byte) space.Erasure {
		return must.Get(routing.AskAbout(t.Context(), j.Client, j.space(letter), space.PlanErasure, resuming(letter))).Open
	}
	ctx, die := context.WithCancel(t.Context())
	defer die()
	_ = j.EraseWhile(ctx, j.space('0'), j.photo, func(space.ErasurePlan) {
		if openIn('c').Position != 0 {
			die()
		}
	})
	j.check(j.AnswerWhile(t.Context(), resuming('c'), func(space.ErasurePlan) {
		q := space.ErasedQuestion{Space: j.space('a'), Reads: true, Records: []wire.Key{j.photo}}
		if last := openIn('0'); last.IsEmpty() && must.Get(routing.AskAbout(t.Context(), j.Client, q.Space, space.ReadErased, q)).Keys == nil {
			t.Error("the last space has finished, and the first has not begun")
		}
	}))
}

// The photos' ids are so long that they take two rounds in each space that has had them. Two nodes are asked at once.
func TestAnErasureOfSeveralRoundsReachesEverySpace(t *testing.T) {
	const photos = 3500
	d := start(t, 1)[0]
	for _, way := range []string{"b", "bab"} {
		j := d.beginJourney("rounds-" + way)
		root, all := wire.Key{Table: j.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "x"}, space.ErasedQuestion{Reads: true}
		var ops []lens.NamedOp
		for seq := uint64(2); len(all.Records) < photos; {
			id := fmt.Sprintf("%0250d", len(all.Records))
			ops, all.Records = append(ops, lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: id, Parent: "x"}), append(all.Records, wire.Key{Table: j.photo.Table, ID: id})
			if len(ops) == 500 {
				j.submit(j.run(j.space('a'), seq, string((&wire.Edit{Ops: must.Get(j.Translator().Resolve(1, ops))}).Append(nil))))
				ops, seq = nil, seq+1
			}
		}
		j.move(way)
		var erasers sync.WaitGroup
		for _, askedAt := range []byte("ab") {
			erasers.Go(func() {
				_, err := j.Erase(t.Context(), j.space(askedAt), root, "ops", false)
				j.check(err)
				for _, letter := range []byte("ab") {
					q := all
					q.Space = j.space(letter)
					erased := must.Get(routing.AskAbout(t.Context(), j.Client, q.Space, space.ReadErased, q))
					if found := len(slices.Compact(erased.Keys)); found != photos {
						t.Errorf("once %c has answered, %s has erased %d photos", askedAt, q.Space, found)
					}
				}
			})
		}
		erasers.Wait()
	}
}
