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
