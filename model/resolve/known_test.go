package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Most held edits are applied in the end, so a write on top of one is not doubted. Nothing looks at it again if that one never is.
func TestATextOnTopOfAHeldEditThatIsNeverAppliedIsInDoubt(t *testing.T) {
	h := newLostHistory()
	held := must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "open approved"}), false))
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "open approved today"}), false))
	h.ana.Send(held, lens.RuleUndecided)
	h.ana.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "open today" && len(h.conflicts()) == 0 {
		must.KnownBug(t, "the status is %q, with no conflict", job["status"])
	}
}

// The op's cursor for the whole stays where the pending write was made.
func TestToChangeAPartThatShowsThroughAPendingWriteIsNoConflict(t *testing.T) {
	f := cutFields[2]
	r := f.start([]string{"Elm", "York", "YO1"})
	r.save(r.ana, f.whole, values{"w": "Oak York YO1"})
	r.save(r.bo, f.apart, values{"b": "Hull"})
	r.bo.Sync()
	r.ana.Pull()
	if shown, _, _ := r.ana.Get(f.whole, "c", "r"); shown["w"] != "Oak Hull YO1" {
		t.Fatalf("Ana sees %v", shown["w"])
	}
	r.save(r.ana, f.whole, values{"w": "Oak Leeds YO1"})
	r.ana.Sync()
	if got, conflicts := r.read(); !sameMembers(got, []string{"oak", "leeds", "yo1"}) {
		t.Errorf("it reads %v", got)
	} else if len(conflicts) > 0 {
		must.KnownBug(t, "Bo has lost a city that Ana had on show")
	}
}
