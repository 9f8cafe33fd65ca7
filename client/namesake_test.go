package client_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Bo's write to "j" is covered by Ana's pending edit. Then "k" moves away, and another record takes its id. Ana sees that one, and
// changes both in one edit, which does not claim to have seen Bo's write.
func TestAnEditThatMissedACoveredWriteReachesTheNamesakeOnItsScreen(t *testing.T) {
	t.Parallel()
	url := startNode(t)
	for i, erased := range []string{"never", "before the edit", "after the edit"} {
		t.Run(fmt.Sprint("the first is erased ", erased), func(t *testing.T) {
			w, tablet := &world{T: t, ctx: t.Context(), url: url, space: fmt.Sprint("north:", i)}, client.NewMemory()
			other := fmt.Sprint("south:", i)
			signIn := func(user string) (*client.Client, *client.Space) {
				config := w.config(1, tablet)
				config.User = user
				return w.open(config)
			}
			config := w.config(1, client.NewMemory())
			config.Spaces = append(config.Spaces, other)
			bo, bos := w.open(config)
			for _, id := range []string{"j", "k"} {
				must.Get(bos.Create(inspections, id, fields{"title": "First"}))
			}
			ana, anas := signIn("ana")
			w.sync(bo, ana)
			must.Get(anas.Update(inspections, "j", fields{"notes": "one"}))
			ana.Close()
			hear := func(when string) {
				if erased == when {
					must.Get(admin.New(url, "").EraseRecord(w.ctx, other, inspections, "k", 1, model.Erase{}))
				}
				cy, _ := signIn("cy") // who sends none of Ana's edits
				w.sync(bo, cy)
				cy.Close()
			}

			must.Get(bos.Update(inspections, "j", fields{"notes": "Bo's"}))
			bo.Connect()
			must.Do(t, bos.Move(w.ctx, inspections, "k", other))
			must.Get(bos.Create(inspections, "k", fields{"title": "Second"}))
			w.sync(bo)
			hear("before the edit")
			ana, anas = signIn("ana")
			must.Get(anas.Edit(
				lens.NamedOp{Op: "update", Collection: inspections, ID: "j", Set: fields{"notes": "two"}},
				lens.NamedOp{Op: "update", Collection: inspections, ID: "k", Set: fields{"notes": "For the second"}},
			))
			ana.Close()
			hear("after the edit")

			ana, anas = signIn("ana")
			w.shows(anas, "k", "notes", "For the second")
			w.sync(ana, bo)
			w.shows(bos, "j", "notes", "two")
			w.shows(bos, "k", "notes", "For the second")
			if first, _ := bo.Space(other).Get(inspections, "k"); first["notes"] == "For the second" || len(ana.Rejected()) > 0 {
				t.Errorf("the first record is %v, and %d edits are rejected", first, len(ana.Rejected()))
			}
		})
	}
}

// Ana's tablet withholds "x", since her edit to it has gone to a space that she does not follow. Then "y" moves away. An edit to "x" can
// have seen nothing of it, and is still for the "y" that is on the screen, or makes a new one.
func TestAnEditToAWithheldRecordSparesOneThatHasLeft(t *testing.T) {
	t.Parallel()
	for _, op := range []string{"update", "create"} {
		t.Run(op, func(t *testing.T) {
			t.Parallel()
			r := newRelay(t, northCrew)
			anas, theirs := r.ana.Space(northCrew), r.office.Space(northCrew)
			r.move("x", northCrew, westCrew)
			r.await(r.ana, northCrew, "title", nil)
			release := r.block("north:blocked")
			must.Get(r.ana.Space(westCrew).Update(inspections, "x", fields{"mark": "Ana's"}))
			r.move("x", westCrew, northCrew)
			r.move("y", northCrew, southCrew)
			if op == "update" {
				must.Get(theirs.Create(inspections, "y", fields{"title": "Second"}))
			}
			r.sync(r.office)
			for changed := r.ana.Changed(); anas.Cursor() < theirs.Cursor(); changed = r.ana.Changed() {
				<-changed
			}
			r.expect(northCrew, "title", nil)
			must.Get(anas.Edit(
				lens.NamedOp{Op: "update", Collection: inspections, ID: "x", Set: fields{"title": "Ana's"}},
				lens.NamedOp{Op: op, Collection: inspections, ID: "y", Set: fields{"title": "Ana's"}},
			))
			release()
			r.sync(r.ana, r.office)
			r.shows(theirs, "x", "title", "Ana's")
			r.shows(theirs, "y", "title", "Ana's")
		})
	}
}

func TestAPendingEditToARecordThatHasLeftDoesNotShowOnItsNamesake(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew)
	release := r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	r.move("x", northCrew, southCrew)
	must.Get(r.office.Space(northCrew).Create(inspections, "x", fields{"title": "Second"}))
	r.hear(northCrew)
	r.expect(northCrew, "title", "Second")
	release()
	r.sync(r.ana)
	r.expect(northCrew, "title", "Second")
}

func TestAPendingEditDoesNotShowOnANamesakeThatHasMovedIn(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew)
	r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	r.move("x", northCrew, southCrew)
	must.Get(r.office.Space(westCrew).Create(inspections, "x", fields{"title": "Second"}))
	r.move("x", westCrew, northCrew)
	r.hear(northCrew)
	r.expect(northCrew, "title", "Second")
	r.move("x", northCrew, westCrew)
	r.move("x", southCrew, northCrew)
	r.hear(northCrew)
	r.expect(northCrew, "title", "Ana's")
}

func TestAPendingEditAndItsNewChildShowOnTheRecordThatHasLeftAndNotOnItsNamesake(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	r.block("north:blocked")
	anas := r.ana.Space(northCrew)
	must.Get(anas.Update(inspections, "x", fields{"title": "Ana's"}))
	must.Get(anas.Create("photos", "p", fields{"job": "x"}))
	r.ana.Disconnect()
	r.move("x", northCrew, westCrew) // it is changed on its way, so that only a barrier lets it show
	must.Get(r.office.Space(westCrew).Update(inspections, "x", fields{"mark": "On its way"}))
	r.move("x", westCrew, southCrew)
	must.Get(r.office.Space(northCrew).Create(inspections, "x", fields{"title": "Second"}))
	r.sync(r.office)
	r.ana.Connect()
	for space, want := range map[string]string{northCrew: "Second 0", southCrew: "Ana's 1"} {
		r.hear(space)
		job, _ := r.ana.Space(space).Get(inspections, "x")
		if got := fmt.Sprint(job["title"], " ", len(r.ana.Space(space).List("photos"))); got != want {
			t.Errorf("%s shows %q, want %q", space, got, want)
		}
	}
}

func TestAPendingChildDoesNotShowBelowANamesakeThatArrivesInAnotherSpace(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Create("photos", "p", fields{"job": "x"}))
	must.Get(r.office.Space(westCrew).Create(inspections, "x", fields{"title": "Unrelated"}))
	r.move("x", westCrew, southCrew)
	r.hear(southCrew)
	if here, there := r.ana.Space(northCrew).List("photos"), r.ana.Space(southCrew).List("photos"); len(here) != 1 || len(there) != 0 {
		t.Errorf("its own space shows %v, and the other %v", here, there)
	}
}

func TestTheNewsOfARestoreLeavesAPendingEditOnARecordThatHasMoved(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	r.move("x", northCrew, southCrew)
	r.hear(southCrew)
	r.ana.Disconnect()
	must.Do(t, r.ana.HearOfRestore())
	r.expect(southCrew, "title", "Ana's")
	r.hear(southCrew)
	r.expect(southCrew, "title", "Ana's")
}

func TestAfterARestoreAPendingEditStaysOffANamesakeInAnotherSpace(t *testing.T) {
	t.Parallel()
	r := newRelay(t, westCrew, southCrew)
	r.move("x", northCrew, southCrew)
	must.Get(r.office.Space(northCrew).Create(inspections, "x", fields{"title": "Valve"}))
	r.sync(r.office)
	r.move("x", northCrew, westCrew)
	r.sync(r.ana)
	r.block("north:blocked")
	must.Get(r.ana.Space(westCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	r.ana.Disconnect()
	must.Do(t, r.ana.HearOfRestore())
	for space, want := range map[string]string{southCrew: "Pump", westCrew: "Ana's"} {
		r.hear(space)
		r.expect(space, "title", want)
	}
}

// Ana's create is in an edit that is rejected for another of its ops, so the server gives her later edits to the office's record.
func TestAPendingEditShowsOnAColleaguesRecordIfItsOwnCreateIsRejected(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew)
	anas := r.ana.Space(northCrew)
	r.ana.Disconnect()
	create := must.Get(anas.Edit(
		lens.NamedOp{Op: "create", Collection: inspections, ID: "j", Set: fields{"title": "First"}},
		lens.NamedOp{Op: "update", Collection: inspections, ID: "missing", Set: fields{"title": "None"}},
	))
	release := r.block("north:blocked")
	must.Get(anas.Update(inspections, "j", fields{"title": "Ana's"}))
	must.Get(anas.Create("photos", "p", fields{"job": "j"}))
	r.ana.Connect()
	if verdict := must.Get(create.Wait(r.ctx)); verdict.Code != lens.RecordMissing {
		t.Fatalf("the create's verdict is %v", verdict)
	}
	must.Get(anas.Create(inspections, "j", fields{"mark": "Again"}))
	r.shows(anas, "j", "title", "Ana's") // as an edit that names no record would
	must.Get(r.office.Space(northCrew).Create(inspections, "j", fields{"title": "The office's"}))
	r.hear(northCrew)
	check := func() {
		t.Helper()
		r.shows(anas, "j", "title", "Ana's")
		if photos := anas.List("photos"); len(photos) != 1 {
			t.Errorf("the photos are %v", photos)
		}
	}
	check()
	release()
	r.sync(r.ana)
	check()
}

// The server gives Ana's edits to the first job that had the id after she made them. She must show them on that one, and on no other.
func TestAPendingEditOnARejectedCreateShowsOnANewcomerOnlyIfItWillReachIt(t *testing.T) {
	t.Parallel()
	for name, hadLeft := range map[string]bool{"the first job had left": true, "the first job leaves later": false} {
		t.Run(name, func(t *testing.T) {
			r := newRelay(t, northCrew)
			anas, want := r.ana.Space(northCrew), any(nil)
			passFirst := func() {
				must.Get(r.office.Space(northCrew).Create(inspections, "j", nil))
				r.sync(r.office)
				r.move("j", northCrew, westCrew)
				r.hear(northCrew)
			}
			if hadLeft {
				passFirst()
				want = "Ana's"
			}
			r.ana.Disconnect()
			create := must.Get(anas.Edit(
				lens.NamedOp{Op: "create", Collection: inspections, ID: "j"},
				lens.NamedOp{Op: "update", Collection: inspections, ID: "missing", Set: fields{"title": "None"}},
			))
			release := r.block("north:blocked")
			must.Get(anas.Update(inspections, "j", fields{"title": "Ana's"}))
			r.ana.Connect()
			if must.Get(create.Wait(r.ctx)); !hadLeft {
				passFirst()
			}
			must.Get(r.office.Space(northCrew).Create(inspections, "j", nil))
			r.hear(northCrew)
			r.shows(anas, "j", "title", want)
			release()
			r.sync(r.ana)
			r.shows(anas, "j", "title", want)
		})
	}
}
