package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The base looks just like one that was read through a lens which swapped the parts, where the position is what counts.
func TestARejectedSwapOfPartsLeavesNoTrace(t *testing.T) {
	f := cutFields[2]
	r := f.start([]string{"Lee", "Ada"})
	r.save(r.ana, f.whole, values{"w": "Ada Lee"})
	r.save(r.ana, f.whole, values{"w": "Ida Lee"})
	r.ana.Send(r.ana.Unsent(), lens.RuleRefused)
	r.ana.Sync()
	if got, conflicts := r.read(); len(conflicts) == 0 && !sameMembers(got, []string{"Ida", "Lee"}) {
		must.KnownBug(t, "the name is %v, with no conflict", got)
	}
}

// The ops are exactly those of two withdrawals of 200.
func TestTwoRecountsThatStayAboveZeroAreAConflict(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.ana, "j", values{"used": 500})
	h.bo.Sync()
	must.Get(h.bo.Edit(1, update("jobs", "j", values{"used": 300}), false))
	saveKnowingly(h.ana, "j", values{"used": 300})
	h.bo.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); number(job["used"]) != 300 && len(h.conflicts()) == 0 {
		must.KnownBug(t, "the sum is %v, with no conflict", job["used"])
	}
}

func TestAPlainTextLeavesOutARejectedEditsWords(t *testing.T) {
	h := newLostHistory()
	rejected := must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "open approved"}), false))
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "open approved today"}), false))
	h.ana.Send(rejected, lens.RuleRefused)
	h.ana.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "open today" && len(h.conflicts()) == 0 {
		must.KnownBug(t, "the status is %q, with no conflict", job["status"])
	}
}

func TestAFollowerHasTheLeadersClaimsInAKnownHistory(t *testing.T) {
	if broken := try(&trial{seed: 638}, followLog); broken != nil && broken.law == "a follower has the leader's claims" {
		must.KnownBug(t, "the claims on %s differ", broken.detail)
	} else if broken != nil {
		t.Error(broken.law, broken.detail)
	}
}
